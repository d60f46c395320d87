package io.crossdock.metastore.stream;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Assigns outputs to jobs. Outputs that are connected by sources and views are one job, which has
 * the id and the lease of one of its sources. The leases of the other sources have no outputs. An
 * output that reads only tables has a lease too.
 */
public final class StreamJobs {
  private StreamJobs() {}

  public static String findJobId(MetadataView view, String sourceId) {
    return StreamCatalog.listReaders(view, sourceId).stream()
        .map(input -> input.findOutput(view).spec().jobId())
        .findFirst()
        .orElse(sourceId);
  }

  /** Returns the shortest interval of the job's sources. */
  public static Duration getCheckpointInterval(MetadataView view, String jobId) {
    return streamSources(view, jobId)
        .map(StreamOptions::getCheckpointInterval)
        .min(Comparator.naturalOrder())
        .orElse(StreamOptions.DEFAULT_CHECKPOINT_INTERVAL);
  }

  /**
   * Returns true if one of the job's sources {@linkplain StreamOptions#stagesCheckpoints says so}.
   */
  public static boolean stagesCheckpoints(MetadataView view, String jobId) {
    return streamSources(view, jobId).anyMatch(StreamOptions::stagesCheckpoints);
  }

  public static Stream<SourceDefinition> streamSources(MetadataView view, String jobId) {
    return Stream.concat(
            Stream.of(jobId),
            StreamCatalog.listOutputs(view, jobId).stream()
                .flatMap(output -> output.spec().sourceIds().stream()))
        .distinct()
        .flatMap(sourceId -> view.get(StreamCatalog.SOURCES, sourceId).stream());
  }

  /** Restarts all outputs of the job, under a new coordinator. */
  public static void advanceEpoch(MetadataTransaction transaction, String jobId) {
    transaction.get(JobLease.KEYSPACE, jobId).orElseThrow().advanceEpoch(transaction);
  }

  /**
   * Discards the uncommitted work of an output and of its readers, which then start again. The
   * job's other outputs continue.
   */
  public static void restartOutput(MetadataTransaction transaction, String outputId) {
    Rescale.removeRescale(transaction, outputId);
    transaction.put(
        StreamCatalog.OUTPUTS,
        outputId,
        transaction.get(StreamCatalog.OUTPUTS, outputId).orElseThrow());
  }

  /** Stores a changed source, and restarts its job. */
  public static void updateSource(
      MetadataTransaction transaction, String sourceId, SourceDefinition source) {
    transaction.put(StreamCatalog.SOURCES, sourceId, source);
    advanceEpoch(transaction, findJobId(transaction, sourceId));
  }

  /** Merges the jobs that a new output connects, and splits those that a dropped one connected. */
  public static void regroupOutputs(MetadataTransaction transaction) {
    MutableGraph<String> graph = GraphBuilder.undirected().build();
    Map<String, StreamOutput> remaining = new TreeMap<>(transaction.list(StreamCatalog.OUTPUTS));
    for (StreamOutput output : remaining.values()) {
      graph.addNode(output.getId());
      Iterables.concat(output.spec().sourceIds(), output.spec().plan().listViewIds())
          .forEach(inputId -> graph.putEdge(output.getId(), inputId));
    }
    while (!remaining.isEmpty()) {
      Set<String> ids = Graphs.reachableNodes(graph, remaining.keySet().iterator().next());
      List<StreamOutput> members =
          ids.stream()
              .map(remaining::remove)
              .filter(Objects::nonNull)
              .sorted(Comparator.comparingLong(StreamOutput::createdMillis))
              .toList();
      String jobId =
          Streams.concat(
                  members.stream().map(output -> output.spec().jobId()),
                  members.stream().flatMap(output -> output.spec().sourceIds().stream()),
                  members.stream()
                      .filter(output -> output.spec().plan().readsOnlyTables())
                      .map(StreamOutput::getId))
              .filter(ids::contains)
              .findFirst()
              .orElseThrow();
      if (!members.stream().allMatch(output -> output.spec().jobId().equals(jobId))) {
        moveOutputs(transaction, members, jobId);
      }
    }
  }

  /**
   * The job continues at the highest of all counters, so that no output reuses a directory or
   * revives an expired window.
   */
  private static void moveOutputs(
      MetadataTransaction transaction, List<StreamOutput> members, String jobId) {
    JobProgress merged = transaction.get(StreamCatalog.PROGRESS, jobId).orElseThrow();
    Set<String> jobIds = new TreeSet<>(Set.of(jobId));
    for (StreamOutput output : members) {
      OutputSpec spec = output.spec();
      JobProgress progress = transaction.get(StreamCatalog.PROGRESS, spec.jobId()).orElseThrow();
      StreamCatalog.discardUncommittedFiles(transaction, spec, progress);
      merged =
          new JobProgress(
              Math.max(merged.nextCheckpointId(), progress.nextCheckpointId()),
              Math.max(merged.nextCompactionId(), progress.nextCompactionId()),
              Math.max(merged.nowMicros(), progress.nowMicros()),
              merged.lastCheckpoint());
      jobIds.add(spec.jobId());
      for (String tableId : output.listMaintainedTableIds()) {
        StreamCatalog.readCurrentRelation(transaction, tableId)
            .ifPresent(table -> Relations.putRelation(transaction, table.withJobId(jobId)));
      }
      transaction.put(
          StreamCatalog.OUTPUTS, output.getId(), output.withSpec(spec.withJobId(jobId)));
    }
    jobIds.forEach(id -> StreamCatalog.discardUncommittedPacks(transaction, id));
    transaction.put(StreamCatalog.PROGRESS, jobId, merged);
    jobIds.forEach(id -> advanceEpoch(transaction, id));
  }
}
