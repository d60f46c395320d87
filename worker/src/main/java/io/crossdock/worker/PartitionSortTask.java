package io.crossdock.worker;

import io.crossdock.exchange.SegmentId;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.JoinInputCache;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.pipeline.TaskExecutor;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.execution.shuffle.EncodedRows;
import io.crossdock.execution.shuffle.RowRecorder;
import io.crossdock.execution.sort.SortOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a cached partition by a sorted copy. It runs as batch work, because the sort would take
 * longer than the rest of the query that filled the partition. If it fails, the partition stays
 * unsorted.
 */
final class PartitionSortTask implements CooperativeTask {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionSortTask.class);

  /** The sorts of a process run in turn, because each holds a decoded copy of its partition. */
  private static final ExecutorService SUBMITTER =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("partition-sorts").factory());

  private static final AtomicLong NEXT_TASK_NUMBER = new AtomicLong();
  private static final String JOB_ID = "partition-sort";

  private final JoinInputCache cache;
  private final JoinInputCache.Key<EncodedRows> key;
  private final List<Column> columns;
  private final List<SortKey> sortKeys;
  private final TaskContext context;
  private @Nullable SourceOperator pipeline;
  private boolean isEvicted;

  private PartitionSortTask(
      JoinInputCache cache,
      JoinInputCache.Key<EncodedRows> key,
      List<Column> columns,
      List<SortKey> sortKeys,
      TaskContext context) {
    this.cache = cache;
    this.key = key;
    this.columns = columns;
    this.sortKeys = sortKeys;
    this.context = context;
  }

  static void scheduleSort(
      WorkerContext worker,
      JoinInputCache.Key<EncodedRows> key,
      List<Column> columns,
      List<SortKey> sortKeys,
      EvaluationContext evaluationContext) {
    TaskContext context =
        new TaskContext(
            worker,
            new SegmentId(JOB_ID, "task-" + NEXT_TASK_NUMBER.getAndIncrement()),
            WorkloadClass.BATCH,
            evaluationContext);
    PartitionSortTask task =
        new PartitionSortTask(worker.joinInputCache(), key, columns, sortKeys, context);
    SUBMITTER.execute(() -> {
      try {
        worker.cpuScheduler().submit(JOB_ID, WorkloadClass.BATCH, task).getCompletion().join();
      } catch (RuntimeException e) {
        LOG.info("The sort of cached partition {} failed", key, e);
      } finally {
        worker.cpuScheduler().releaseJob(JOB_ID);
      }
    });
  }

  @Override
  public @Nullable CompletableFuture<?> runQuantum(long deadlineNanos) {
    if (pipeline == null) {
      JoinInputCache.Lease<EncodedRows> lease = cache.acquireValue(key);
      if (lease == null) {
        isEvicted = true;
        return null;
      }
      List<DataType> types = ColumnLayout.getTypes(columns);
      pipeline =
          new Pipeline(
              new Pipeline(
                  EncodedRows.openRows(lease, types),
                  new SortOperator(columns, sortKeys, false, Long.MAX_VALUE, context)),
              new RowRecorder(
                  types, true, context, rows -> cache.replaceValue(key, rows, rows.sizeBytes())));
    }
    return TaskExecutor.driveSource(pipeline, deadlineNanos);
  }

  @Override
  public boolean isFinished() {
    return isEvicted || (pipeline != null && pipeline.isFinished());
  }

  @Override
  public void close() {
    Resources.closeAll(pipeline, context);
  }
}
