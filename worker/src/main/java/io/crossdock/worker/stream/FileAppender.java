package io.crossdock.worker.stream;

import io.crossdock.connectors.parquet.TableWriter;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends rows to new files of a table. It creates nothing if there are no rows. Not thread-safe.
 */
final class FileAppender implements AutoCloseable {
  private final WorkerContext worker;
  private final WriteTarget target;
  private final MemoryReservation memory;
  private @Nullable TableWriter writer;

  FileAppender(WorkerContext worker, WriteTarget target) {
    this.worker = worker;
    this.target = target;
    memory = worker.memoryPool().createReservation(MemoryClass.STREAM);
  }

  /** See {@link TableWriter#appendBatch}. */
  void appendBatch(RowBatch batch) {
    getWriter().appendBatch(batch);
    memory.forceResize(getWriter().getRetainedBytes());
  }

  /** See {@link TableWriter#appendInterleaved}. */
  RowBatch appendInterleaved(RowBatch batch, long maxBytes) {
    RowBatch remainingRows = getWriter().appendInterleaved(batch, maxBytes);
    memory.forceResize(getWriter().getRetainedBytes());
    return remainingRows;
  }

  private TableWriter getWriter() {
    if (writer == null) {
      writer =
          new TableWriter(
              target,
              worker.blobStore(),
              worker.connectors().getDiskCache(),
              worker.ioScheduler(),
              IoClass.CHECKPOINT,
              "");
    }
    return writer;
  }

  /** Makes the following steps wait while the writer is behind. */
  void addWaitStep(StepQueue steps) {
    TableWriter current = writer;
    if (current != null && current.getBlockedFuture() != null) {
      steps.addStep(Step.ofLoop(() -> true, current::getBlockedFuture));
    }
  }

  /** Returns a future that completes when the files are durable. The appender is then closed. */
  CompletableFuture<List<WrittenFile>> addFinishStep(StepQueue steps) {
    CompletableFuture<CompletableFuture<List<WrittenFile>>> result = new CompletableFuture<>();
    steps.addAction(() -> result.complete(finish()));
    return result.thenCompose(writtenFiles -> writtenFiles);
  }

  /** Does at once what the step of {@link #addFinishStep} does. */
  CompletableFuture<List<WrittenFile>> finish() {
    TableWriter finishing = writer;
    if (finishing == null) {
      memory.close();
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<WrittenFile>> files = finishing.finish();
    writer = null;
    return files.whenComplete((_, _) -> Resources.closeAll(finishing, memory));
  }

  @Override
  public void close() {
    Resources.closeAll(writer, memory);
  }
}
