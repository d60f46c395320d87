package io.crossdock.worker.stream;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.IntervalSort;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the rows of one checkpoint interval to a table with any number of partitions, in bounded
 * memory. The first partitions get an open file each. The rows of the others pass through a sort,
 * which can spill, and are written one partition at a time when the interval ends. Not thread-safe.
 */
final class SinkAppender implements AutoCloseable {
  private final FileAppender files;
  private final OperatorContext context;
  private final int[] tableColumnIndexes;
  private @Nullable IntervalSort sort;

  SinkAppender(WorkerContext worker, WriteTarget target, OperatorContext context) {
    this.context = context;
    files = new FileAppender(worker, target);
    tableColumnIndexes = IntStream.range(0, target.columns().size()).toArray();
  }

  void appendBatch(RowBatch batch) {
    RowBatch remainingRows = files.appendInterleaved(batch, context.getWorkingSetBytes());
    if (remainingRows.rowCount() > 0) {
      sort = sort == null ? createSort(remainingRows) : sort;
      sort.addRows(remainingRows);
    }
  }

  /** The columns of {@code rows} after those of the table are the partition values. */
  private IntervalSort createSort(RowBatch rows) {
    return new IntervalSort(
        rows.columns().stream().map(ColumnVector::getType).toList(),
        tableColumnIndexes.length,
        context);
  }

  /** Adds the steps that must follow calls of {@link #appendBatch}. */
  void addFlushSteps(StepQueue steps) {
    if (sort != null) {
      sort.addInputStep(steps);
    }
    files.addWaitStep(steps);
  }

  /**
   * Adds the steps that write the remaining rows and close the appender. Returns a future that
   * completes when the files are durable.
   */
  CompletableFuture<List<WrittenFile>> addFinishSteps(StepQueue steps) {
    if (sort != null) {
      sort.addOutputSteps(
          steps,
          batch -> {
            files.appendBatch(batch.selectColumns(tableColumnIndexes));
            files.addWaitStep(steps);
          });
    }
    steps.addAction(() -> {
      Resources.closeAll(sort);
      sort = null;
    });
    return files.addFinishStep(steps);
  }

  @Override
  public void close() {
    Resources.closeAll(sort, files);
  }
}
