package io.crossdock.scheduler.stage;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A submitted job. Thread-safe; a method waits only for the job's current event. Its futures
 * complete under the job's lock, and fail with a QueryException.
 */
public interface RunningJob {
  /** Completes when every task of the last stage has committed, with the files that they wrote. */
  CompletableFuture<WriteResult> getCompletion();

  /**
   * Requests the next result segment; empty at the end. The last stage runs only a bounded number
   * of tasks ahead of these requests.
   *
   * @param hasReadPrevious whether the segment of the previous request was read to its end. If
   *     false, the same part of the result is requested again
   */
  CompletableFuture<Optional<SegmentRef>> requestNextOutput(boolean hasReadPrevious);

  /** Completes when the job first has no task to run until its client reads more of the result. */
  CompletableFuture<?> getFirstClientWait();

  /**
   * Completes with the id of a stage once it has output more rows than {@code rowLimits} has for
   * that id. It can remain incomplete when the job ends, and a later call replaces it.
   */
  CompletableFuture<Integer> watchOutputSizes(Map<Integer, Long> rowLimits);

  /** Makes the next request return other holders of a result segment, or a recomputed one. */
  void reportOutputLost(SegmentId segment);

  JobPlan getPlan();

  JobCounters getCounters();

  /** Returns the metrics by stage id. */
  List<StageMetrics> getStageMetrics();

  /** Stops the tasks and deletes the segments. Unfinished futures fail with {@code reason}. */
  void cancel(QueryException reason);

  /** Like {@link #cancel}, when nobody waits for the job any more. */
  default void release() {
    cancel(new QueryException(SqlState.QUERY_CANCELED, "the job was released"));
  }

  /** Stops coordinating, and leaves the workers' state to the job's next epoch. */
  void abandon();
}
