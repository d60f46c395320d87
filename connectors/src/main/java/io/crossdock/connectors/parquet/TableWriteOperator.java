package io.crossdock.connectors.parquet;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes its input to data files, and reports them once all are durable. */
final class TableWriteOperator implements Operator {
  /** The reservation moves in these steps, so that most batches do not take the pool's lock. */
  private static final long RESERVATION_STEP_BYTES = 1 << 20;

  private final TableWriter writer;
  private final DeletionVectorWriter vectorWriter;
  private final int[] columnIndexes;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final Consumer<WriteResult> resultConsumer;
  private @Nullable CompletableFuture<WriteResult> result;
  private boolean isFinished;
  private final @Nullable ChangeCollector changes;

  TableWriteOperator(
      PlanNode.TableWrite write,
      TableWriter writer,
      DeletionVectorWriter vectorWriter,
      OperatorContext context,
      Consumer<WriteResult> resultConsumer) {
    this.writer = writer;
    this.vectorWriter = vectorWriter;
    this.columnIndexes =
        write.columns().stream().mapToInt(write.input().getOutputColumns()::indexOf).toArray();
    this.context = context;
    this.changes =
        write.changes() == null
            ? null
            : new ChangeCollector(write.input(), write.changes(), vectorWriter);
    this.reservation = context.createReservation();
    this.resultConsumer = resultConsumer;
  }

  @Override
  public boolean needsInput() {
    return result == null && !writer.hasPendingPart() && getBlockingFuture() == null;
  }

  @Override
  public void addInput(RowBatch batch) {
    RowBatch rows = changes == null ? batch : changes.collectChanges(batch);
    writer.bufferBatch(rows.selectColumns(columnIndexes));
    reservation.forceResize(
        Math.ceilDiv(
                writer.getRetainedBytes() + vectorWriter.getRetainedBytes(), RESERVATION_STEP_BYTES)
            * RESERVATION_STEP_BYTES);
  }

  @Override
  public void finishInput() {
    result =
        changes == null
            ? writer
                .finish()
                .thenApply(files ->
                    new WriteResult(
                        files, List.of(), files.stream().mapToLong(WrittenFile::rowCount).sum()))
            : changes.finishWrite(writer.finish());
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (writer.hasPendingPart()) {
      writer.encodeNextPart();
    } else if (result != null && result.isDone() && !isFinished) {
      WriteResult written = result.join();
      resultConsumer.accept(written);
      context.addMetric(
          "written_bytes",
          written.files().stream().mapToLong(WrittenFile::sizeBytes).sum()
              + written.deletionVectors().stream()
                  .mapToLong(vector -> vector.location().length())
                  .sum());
      isFinished = true;
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (result == null) {
      CompletableFuture<?> future = writer.getBlockedFuture();
      return future == null ? vectorWriter.getBlockedFuture() : future;
    }
    return result.isDone() ? null : result;
  }

  @Override
  public void close() {
    writer.close();
    vectorWriter.close();
    reservation.close();
  }
}
