package io.crossdock.master.system;

import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.VersionRange;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.membership.MasterGroup;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the versions of the nodes with the {@link ClusterVersion}. */
public record NodeVersions(MasterContext context, MasterGroup masters) {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A row of {@code system.node_versions}.
   *
   * @param wireVersion that of the connection from this master; null if the node does not answer
   */
  record VersionRow(String name, String role, @Nullable Integer wireVersion, int clusterVersion) {}

  public void addTo(SystemCatalog catalog) {
    catalog.addTable(
        new SystemTable<>("node_versions", VersionRow.class, false, this::listVersions));
  }

  /** Stages the highest version of this build, or throws 55000 if a node may lack it. Blocks. */
  public void finalizeUpgrade(MetadataTransaction transaction) {
    int targetVersion = VersionRange.SUPPORTED.maxVersion();
    for (VersionRow node : listVersions()) {
      Integer version = node.wireVersion();
      if (version == null || version < targetVersion) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot finalize the upgrade to cluster version %d: %s %s %s"
                .formatted(
                    targetVersion,
                    node.role(),
                    node.name(),
                    version == null ? "does not answer" : "supports at most version " + version));
      }
    }
    raiseVersion(transaction, targetVersion);
  }

  /** Stages {@code targetVersion}, which every node must support, and restarts the stream jobs. */
  public static void raiseVersion(MetadataTransaction transaction, int targetVersion) {
    if (ClusterVersion.getVersion(transaction) < targetVersion) {
      // The tasks of a stream job keep the version of their deployment.
      transaction.list(StreamCatalog.OUTPUTS).values().stream()
          .map(output -> output.spec().jobId())
          .distinct()
          .forEach(jobId -> StreamJobs.advanceEpoch(transaction, jobId));
    }
    ClusterVersion.raiseVersion(transaction, targetVersion);
  }

  private List<VersionRow> listVersions() {
    int clusterVersion = ClusterVersion.getVersion(context.log().getLocalSnapshot());
    return Stream.concat(
            masters.getMasterSet().addresses().keySet().stream()
                .map(name ->
                    new VersionRow(name, "master", probeMaster(name).orElse(null), clusterVersion)),
            context.membership().getLiveWorkers().stream()
                .map(worker ->
                    new VersionRow(
                        worker.name(),
                        "worker",
                        worker.connection().getWireVersion(),
                        clusterVersion)))
        .toList();
  }

  private Optional<Integer> probeMaster(String name) {
    if (name.equals(masters.getLocalName())) {
      return Optional.of(VersionRange.SUPPORTED.maxVersion());
    }
    Connection connection = masters.getConnection(name);
    return connection
        .request(
            Lane.CONTROL,
            new MasterGroup.GetIncarnation(),
            MasterGroup.Incarnation.class,
            PROBE_TIMEOUT)
        .thenApply(_ -> Optional.of(connection.getWireVersion()))
        .exceptionally(_ -> Optional.empty())
        .join();
  }
}
