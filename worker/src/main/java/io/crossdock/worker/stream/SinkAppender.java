package io.crossdock.worker.stream;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.sort.SortOperator;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.context.WorkerContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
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
  private final Queue<RowBatch> unsortedBatches = new ArrayDeque<>();
  private @Nullable SortOperator sort;

  SinkAppender(WorkerContext worker, WriteTarget target, OperatorContext context) {
    this.context = context;
    files = new FileAppender(worker, target);
    tableColumnIndexes = IntStream.range(0, target.columns().size()).toArray();
  }

  void appendBatch(RowBatch batch) {
    RowBatch remainingRows = files.appendInterleaved(batch, context.getWorkingSetBytes());
    if (remainingRows.rowCount() > 0) {
      sort = sort == null ? createSort(remainingRows) : sort;
      unsortedBatches.add(remainingRows.copy());
    }
  }

  /** The columns of {@code rows} after those of the table are the partition values. */
  private SortOperator createSort(RowBatch rows) {
    List<Column> columns =
        IntStream.range(0, rows.getColumnCount())
            .mapToObj(index -> new Column(index, "column" + index, rows.getColumn(index).getType()))
            .toList();
    List<SortKey> keys =
        columns.stream().skip(tableColumnIndexes.length).map(SortKey::ofAscending).toList();
    return new SortOperator(columns, keys, false, Long.MAX_VALUE, context);
  }

  /** Adds the steps that must follow calls of {@link #appendBatch}. */
  void addFlushSteps(StepQueue steps) {
    SortOperator target = sort;
    if (target != null) {
      steps.addStep(Step.ofLoop(() -> advanceSort(target), target::getBlockingFuture));
    }
    files.addWaitStep(steps);
  }

  private boolean advanceSort(SortOperator target) {
    if (!target.needsInput()) {
      target.pollOutput();
    } else if (!unsortedBatches.isEmpty()) {
      target.addInput(unsortedBatches.remove());
    }
    return target.needsInput() && unsortedBatches.isEmpty();
  }

  /**
   * Adds the steps that write the remaining rows and close the appender. Returns a future that
   * completes when the files are durable.
   */
  CompletableFuture<List<WrittenFile>> addFinishSteps(StepQueue steps) {
    SortOperator source = sort;
    if (source != null) {
      steps.addAction(source::finishInput);
      steps.addStep(Step.ofLoop(() -> writeSortedRows(source, steps), source::getBlockingFuture));
    }
    CompletableFuture<CompletableFuture<List<WrittenFile>>> result = new CompletableFuture<>();
    steps.addAction(() -> {
      Resources.closeAll(sort);
      sort = null;
      result.complete(files.finish());
    });
    return result.thenCompose(writtenFiles -> writtenFiles);
  }

  private boolean writeSortedRows(SortOperator source, StepQueue steps) {
    RowBatch batch = source.pollOutput();
    if (batch != null) {
      files.appendBatch(batch.selectColumns(tableColumnIndexes));
      files.addWaitStep(steps);
    }
    return source.isFinished();
  }

  @Override
  public void close() {
    Resources.closeAll(sort, files);
  }
}
