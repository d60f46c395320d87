package io.crossdock.metastore.job;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.QueryException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Stops what a restored cluster would write outside its warehouse even during a pause, until RESUME
 * JOB: the unfinished runs of a job, the committed messages of a Kafka sink, or the offsets for a
 * source's consumer group. The original cluster may still use those targets.
 *
 * @param lastRunNumber the last run that a job had at the restore, or that its predecessor has
 *     queued since; 0 for a sink or a source
 */
public record RestoreHold(long lastRunNumber) {
  /** By the id of the job, the output or the source. */
  private static final Keyspace<RestoreHold> KEYSPACE =
      new Keyspace<>("restore_holds", RestoreHold.class);

  public static boolean isHeld(MetadataView view, String id) {
    return view.get(KEYSPACE, id).isPresent();
  }

  public static boolean isHeld(MetadataView view, DurableJob job, JobRun run) {
    return !run.state().isTerminal()
        && view.get(KEYSPACE, job.jobId())
            .filter(hold -> run.runNumber() <= hold.lastRunNumber)
            .isPresent();
  }

  public static void releaseHold(MetadataTransaction transaction, String id) {
    transaction.remove(KEYSPACE, id);
  }

  public static void releaseAllHolds(MetadataTransaction transaction) {
    transaction.list(KEYSPACE).keySet().forEach(id -> releaseHold(transaction, id));
  }

  /** Returns the changes that pause and hold the writers in the restored {@code view}. */
  public static List<Consumer<MetadataTransaction>> listChanges(MetadataView view, Instant now) {
    List<Consumer<MetadataTransaction>> changes = new ArrayList<>();
    view.list(DurableJob.KEYSPACE).values().stream()
        .filter(RestoreHold::canStartExport)
        .forEach(job -> changes.add(transaction -> holdJob(transaction, job, now)));
    view.list(StreamCatalog.OUTPUTS)
        .forEach((key, output) -> {
          if (output.spec().topic() != null) {
            changes.add(transaction -> holdSink(transaction, key, output));
          }
        });
    view.list(StreamCatalog.SOURCES)
        .forEach((sourceId, source) -> {
          if (source.options().containsKey(StartupOptions.GROUP_ID)) {
            changes.add(transaction -> transaction.put(KEYSPACE, sourceId, new RestoreHold(0)));
          }
        });
    return changes;
  }

  private static boolean canStartExport(DurableJob job) {
    boolean hasTrigger = job.schedule() != null || job.predecessorName() != null;
    return Stream.concat(
            Stream.ofNullable(hasTrigger ? job.sql() : null),
            job.getUnfinishedRuns().stream().map(run -> job.getDefinition(run).sql()))
        .distinct()
        .anyMatch(RestoreHold::hasExport);
  }

  private static boolean hasExport(String sql) {
    try {
      return SqlParser.parseStatements(sql).stream()
          .anyMatch(parsed -> parsed.statement() instanceof Statement.CopyTo);
    } catch (QueryException _) {
      // A run fails with the same error, before its first statement.
      return false;
    }
  }

  private static void holdJob(MetadataTransaction transaction, DurableJob job, Instant now) {
    DurableJob paused = job.withTrigger(job.schedule(), job.predecessorName(), true, now);
    // The runs of missed due times must not count as a definition that exceeds the quota.
    transaction.putEncoded(DurableJob.KEYSPACE.name(), job.name(), RecordCodec.encode(paused));
    if (!job.isPaused() || !paused.getUnfinishedRuns().isEmpty()) {
      holdRuns(transaction, paused);
    }
  }

  /** Holds the runs that {@code job} has so far. */
  static void holdRuns(MetadataTransaction transaction, DurableJob job) {
    transaction.put(
        KEYSPACE,
        job.jobId(),
        new RestoreHold(job.runs().isEmpty() ? 0 : job.runs().getLast().runNumber()));
  }

  private static void holdSink(MetadataTransaction transaction, String key, StreamOutput sink) {
    transaction.put(StreamCatalog.OUTPUTS, key, sink.withStatus(StreamOutput.Status.PAUSED, null));
    // A change of the joined table would resume a failed sink.
    transaction.remove(StreamCatalog.FAILED_JOINS, sink.getId());
    if (!Outbox.listBatches(transaction.getSnapshot(), sink.getId()).isEmpty()) {
      transaction.put(KEYSPACE, sink.getId(), new RestoreHold(0));
    }
  }
}
