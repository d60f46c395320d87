package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import java.util.Optional;

/**
 * Says that a view's entry differs from that of {@code baseVersion} only in its parallelism. The
 * checkpoint in progress can then commit, which keeps the view at the offsets of its job.
 */
public record Rescale(long baseVersion) {
  /** By output id. An entry counts only while it has the version of the output's entry. */
  private static final Keyspace<Rescale> KEYSPACE =
      new Keyspace<>("stream_rescales", Rescale.class);

  /** Follows the write of the new parallelism, which was the transaction's first for the view. */
  public static void recordRescale(MetadataTransaction transaction, String outputId) {
    transaction.put(
        KEYSPACE, outputId, new Rescale(getOutputVersion(transaction.getSnapshot(), outputId)));
  }

  /** Accompanies every other write of a view's entry that can be in the same transaction. */
  public static void removeRescale(MetadataTransaction transaction, String outputId) {
    transaction.remove(KEYSPACE, outputId);
  }

  /** Returns true if the work of tasks that were deployed with {@code version} may commit. */
  public static boolean acceptsVersion(MetadataSnapshot snapshot, String outputId, long version) {
    long currentVersion = getOutputVersion(snapshot, outputId);
    return currentVersion == version
        || (snapshot.getVersion(KEYSPACE.name(), outputId) == currentVersion
            && snapshot.get(KEYSPACE, outputId).equals(Optional.of(new Rescale(version))));
  }

  private static long getOutputVersion(MetadataSnapshot snapshot, String outputId) {
    return snapshot.getVersion(StreamCatalog.OUTPUTS.name(), outputId);
  }
}
