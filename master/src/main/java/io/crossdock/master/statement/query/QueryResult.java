package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentClient;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentLostException;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.metadata.Cancellation;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.protocol.AttemptId;
import io.crossdock.scheduler.job.JobRegistry.TrackedJob;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.HeapSizes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the segments of a job's last stage in task order, as fast as the client asks for them. */
public final class QueryResult implements StatementResult {
  private static final int MAX_LOST_SEGMENTS = 20;

  private final List<ResultColumn> columns;
  private final List<DataType> types;
  private final TrackedJob tracked;
  private final Replanner replanner;
  private RunningJob job;
  private final SegmentClient segments;
  private final Cancellation cancellation;
  private final ResultMemory memory = new ResultMemory();
  private final ReturnedRows returnedRows = new ReturnedRows();
  private @Nullable SegmentReader reader;
  private @Nullable SegmentId segmentId;
  private @Nullable SegmentLostException segmentFailure;
  private long readerBatchCount;

  /** The batches of the current segment that were processed, also from its earlier readers. */
  private long processedBatchCount;

  /** Whether the client has rows of the current segment, or of one that it replaces. */
  private boolean hasReturnedRows;

  /** A recomputed segment is first read only to check that it has all returned rows. */
  private boolean isVerifying;

  private boolean hasReadSegment;
  private boolean isFinished;
  private boolean canRestart = true;
  private int lostSegmentCount;
  private long rowCount;

  private QueryResult(
      List<ResultColumn> columns,
      List<DataType> types,
      TrackedJob tracked,
      Replanner replanner,
      RunningJob job,
      SegmentClient segments,
      Cancellation cancellation) {
    this.columns = columns;
    this.types = types;
    this.tracked = tracked;
    this.replanner = replanner;
    this.job = job;
    this.segments = segments;
    this.cancellation = cancellation;
  }

  /** Starts a job of {@code defaultClass}, unless the session has set another class. */
  public static QueryResult startQuery(
      String sql,
      List<ResultColumn> columns,
      DistributedPlan plan,
      Replanner replanner,
      WorkloadClass defaultClass,
      StatementScope scope,
      Cancellation cancellation) {
    // The stages of the job then have the id of the statement's row in system.jobs.
    String jobId =
        scope
            .services()
            .jobs()
            .findStatementId(cancellation)
            .orElseGet(scope.services().context().ownership()::generateJobId);
    return startJob(
        jobId,
        sql,
        columns,
        resolveSplits(plan, scope),
        replanner,
        defaultClass,
        scope,
        cancellation);
  }

  /** Starts a job after which the statement continues; see {@link TrackedJob#markAsStep}. */
  static QueryResult startStep(
      String sql,
      JobPlan plan,
      WorkloadClass defaultClass,
      StatementScope scope,
      Cancellation cancellation) {
    String jobId = scope.services().context().ownership().generateJobId();
    QueryResult result =
        startJob(jobId, sql, List.of(), plan, new Replanner(), defaultClass, scope, cancellation);
    result.tracked.markAsStep();
    return result;
  }

  private static QueryResult startJob(
      String jobId,
      String sql,
      List<ResultColumn> columns,
      JobPlan jobPlan,
      Replanner replanner,
      WorkloadClass defaultClass,
      StatementScope scope,
      Cancellation cancellation) {
    StatementServices services = scope.services();
    TrackedJob tracked =
        services
            .jobs()
            .enqueueJob(
                jobId,
                scope.settings().getWorkloadClass(defaultClass),
                scope.userName(),
                scope.getRoleId(),
                sql,
                cancellation);
    try {
      RunningJob job = tracked.start(jobPlan, replanner::refreshPlan);
      // The session's thread can be blocked by a client that does not read.
      cancellation.addListener(reason -> {
        if (reason.getSqlState() == SqlState.QUERY_CANCELED) {
          tracked.finish(reason);
        }
      });
      return new QueryResult(
          columns,
          jobPlan.plan().getRootStage().root().getOutputTypes(),
          tracked,
          replanner,
          job,
          services.segments(),
          cancellation);
    } catch (RuntimeException e) {
      tracked.finish(QueryException.from(e));
      throw e;
    }
  }

  public static JobPlan resolveSplits(DistributedPlan plan, StatementScope scope) {
    return scope
        .resolveSplits(plan)
        .narrowOnlyScan(
            scope.services().context().tableStore().getRowGroupSelector()::selectSplits);
  }

  public RunningJob getJob() {
    return job;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public @Nullable RowBatch readBatch() {
    try {
      while (!isFinished) {
        cancellation.throwIfCancelled();
        RowBatch batch = reader == null ? null : readSegment(reader);
        if (batch != null) {
          rowCount += batch.rowCount();
          return batch;
        }
        openNextSegment();
      }
      return null;
    } catch (RuntimeException e) {
      closeReader();
      returnedRows.reset(false);
      tracked.finish(QueryException.from(e));
      throw e;
    }
  }

  /** Returns null at the end of the segment, or if it must be requested again. */
  private @Nullable RowBatch readSegment(SegmentReader current) {
    try {
      while (!current.isFinished()) {
        RowBatch batch = current.pollBatch();
        if (batch != null && ++readerBatchCount > processedBatchCount) {
          processedBatchCount++;
          RowBatch newRows = returnedRows.removeRows(batch);
          if (isVerifying || newRows.rowCount() == 0) {
            cancellation.throwIfCancelled();
            continue;
          }
          memory.setUsedBytes(
              current.estimateHeapBytes()
                  + batch.columns().stream()
                      .mapToLong(ColumnVector::getRetainedBytes)
                      .map(HeapSizes::getArrayBytes)
                      .sum());
          hasReturnedRows = true;
          returnedRows.addRows(newRows);
          return newRows;
        }
        CompletableFuture<?> blocked = current.getBlockingFuture();
        if (blocked != null) {
          cancellation.waitFor(blocked);
        }
      }
    } catch (SegmentLostException e) {
      if (++lostSegmentCount > MAX_LOST_SEGMENTS) {
        throw e;
      }
      segmentFailure = e;
      job.reportOutputLost(e.getSegmentId());
      return null;
    }
    finishSegment();
    return null;
  }

  private void finishSegment() {
    processedBatchCount = 0;
    if (!isVerifying) {
      hasReadSegment = true;
      hasReturnedRows = false;
    } else if (returnedRows.hasRemovedAllRows()) {
      isVerifying = false;
      returnedRows.startRemoval();
    } else {
      throw requireNonNull(segmentFailure);
    }
  }

  private void openNextSegment() {
    closeReader();
    Optional<SegmentRef> next = waitForNextSegment();
    hasReadSegment = false;
    readerBatchCount = 0;
    SegmentId nextId = next.map(SegmentRef::id).orElse(null);
    if (!hasReturnedRows) {
      processedBatchCount = 0;
      // With a replica, the loss of one worker requires no rerun.
      returnedRows.reset(next.filter(ref -> ref.holders().size() == 1).isPresent());
    } else if (!requireNonNull(segmentId).equals(nextId)) {
      if (nextId == null
          || getTaskIndex(nextId) != getTaskIndex(segmentId)
          || !returnedRows.isComplete()) {
        throw requireNonNull(segmentFailure);
      }
      processedBatchCount = 0;
      isVerifying = true;
      returnedRows.startRemoval();
    }
    segmentId = nextId;
    if (next.isPresent()) {
      reader =
          segments.openReader(List.of(next.get()), types, ReadOptions.forAllInOrder(IoClass.QUERY));
    } else {
      isFinished = true;
      tracked.finish(null);
    }
  }

  private static int getTaskIndex(SegmentId segment) {
    return AttemptId.findProducer(segment).orElseThrow().taskIndex();
  }

  private Optional<SegmentRef> waitForNextSegment() {
    boolean isFirstRequest = canRestart;
    canRestart = false;
    try {
      while (true) {
        CompletableFuture<Optional<SegmentRef>> output = job.requestNextOutput(hasReadSegment);
        RunningJob next =
            isFirstRequest
                ? replanner.restartIfMisestimated(tracked, job, output, cancellation)
                : null;
        if (next == null) {
          Optional<SegmentRef> segment = cancellation.waitFor(output);
          if (segmentId == null) {
            replanner.recordSuccess(job);
          }
          return segment;
        }
        job = next;
      }
    } catch (QueryException e) {
      // A job that has started again alone can be speculative too.
      RunningJob ordinary =
          segmentId == null ? replanner.restartIfSpeculative(tracked, job, e) : null;
      if (ordinary != null) {
        job = ordinary;
        canRestart = isFirstRequest;
        return waitForNextSegment();
      }
      if (!isFirstRequest || e.getSqlState() != SqlState.DISK_FULL) {
        throw e;
      }
      job = tracked.restartAlone(job);
      return waitForNextSegment();
    }
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
      memory.setUsedBytes(0);
    }
  }

  @Override
  public String getCommandTag() {
    return "SELECT " + rowCount;
  }

  @Override
  public void close() {
    closeReader();
    returnedRows.reset(false);
    tracked.finish(
        new QueryException(SqlState.QUERY_CANCELED, "the result was closed before its end"));
  }
}
