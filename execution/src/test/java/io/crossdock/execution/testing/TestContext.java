package io.crossdock.execution.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * An operator context with its own memory pool and with spill files in memory, which block after
 * every third batch.
 */
public final class TestContext implements OperatorContext {
  private final MemoryPool pool;
  private final long guaranteedBytes;
  private final Map<String, Long> metrics = new HashMap<>();
  private final List<CompletableFuture<Void>> pendingWrites = new ArrayList<>();
  private int openSpillFileCount;
  private long workingSetBytes = OperatorContext.super.getWorkingSetBytes();
  private long directTableBytes = workingSetBytes;

  public TestContext() {
    this(1L << 30, 4 << 20);
  }

  public TestContext(long poolBytes, long guaranteedBytes) {
    pool = new MemoryPool(poolBytes);
    this.guaranteedBytes = guaranteedBytes;
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return new EvaluationContext(0, 0, "UTC", "test");
  }

  @Override
  public WorkloadClass getWorkloadClass() {
    return WorkloadClass.INTERACTIVE;
  }

  @Override
  public MemoryReservation createReservation() {
    return pool.createReservation(MemoryClass.INTERACTIVE);
  }

  @Override
  public long getGuaranteedBytes() {
    return guaranteedBytes;
  }

  @Override
  public long getDirectTableBytes() {
    return directTableBytes;
  }

  @Override
  public long getWorkingSetBytes() {
    return workingSetBytes;
  }

  public void setWorkingSetBytes(long byteCount) {
    workingSetBytes = byteCount;
  }

  public void setDirectTableBytes(long byteCount) {
    directTableBytes = byteCount;
  }

  @Override
  public void addMetric(String name, long value) {
    metrics.merge(name, value, Long::sum);
  }

  public long getMetric(String name) {
    return metrics.getOrDefault(name, 0L);
  }

  /** Completes the futures on which spill files block. */
  public void completeWrites() {
    pendingWrites.forEach(future -> future.complete(null));
    pendingWrites.clear();
  }

  public void assertReleased() {
    assertThat(pool.getUsedBytes()).as("reserved bytes").isZero();
    assertThat(openSpillFileCount).as("open spill files").isZero();
  }

  @Override
  public SpillFile createSpillFile(List<DataType> types, int partitionCount) {
    openSpillFileCount++;
    List<List<RowBatch>> partitions =
        Stream.<List<RowBatch>>generate(ArrayList::new).limit(partitionCount).toList();
    return new SpillFile() {
      private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
      private boolean isSealed;

      @Override
      public void append(int partition, RowBatch batch) {
        assertThat(isSealed).isFalse();
        assertThat(batch.rowCount()).isBetween(1, RowBatch.MAX_ROW_COUNT);
        partitions.get(partition).add(batch.copy());
        addMetric("spilled_rows", batch.rowCount());
        if (partitions.get(partition).size() % 3 == 0) {
          write = new CompletableFuture<>();
          pendingWrites.add(write);
        }
      }

      @Override
      public CompletableFuture<?> getBlockingFuture() {
        return write.isDone() ? null : write;
      }

      @Override
      public void seal() {
        isSealed = true;
      }

      @Override
      public SourceOperator openPartitions(int start, int end) {
        assertThat(isSealed).isTrue();
        return new BatchSource(
            partitions.subList(start, end).stream().flatMap(List::stream).iterator());
      }

      @Override
      public void close() {
        openSpillFileCount--;
      }
    };
  }
}
