package io.crossdock.execution.sort;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RankBound;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of each partition consecutively and in order. The partitions are in key order
 * only if they are few. Rows that exceed memory go to a {@link SortOperator} instead.
 */
public final class PartitionSorter implements Operator {
  private static final long MAX_BUFFER_BYTES = 512L << 20;

  private final OperatorMemory memory;
  private final Supplier<SortOperator> externalSortFactory;
  private @Nullable PartitionBuffer buffer;
  private @Nullable SortOperator externalSort;
  private boolean isInputFinished;

  /** With a {@code bound}, rows whose rank exceeds it may be omitted. */
  public PartitionSorter(
      PlanNode.Window node,
      boolean breaksTies,
      @Nullable RankBound bound,
      OperatorContext context) {
    List<SortKey> keys =
        Stream.concat(
                node.partitionKeys().stream().map(SortKey::ofAscending), node.sortKeys().stream())
            .toList();
    externalSortFactory =
        () ->
            new SortOperator(
                node.input().getOutputColumns(), keys, breaksTies, Long.MAX_VALUE, context);
    buffer = new PartitionBuffer(node, breaksTies, bound);
    memory = new OperatorMemory(context);
    memory.setRevocable(true);
  }

  @Override
  public boolean needsInput() {
    return !isInputFinished
        && (externalSort == null || (buffer == null && externalSort.needsInput()));
  }

  @Override
  public void addInput(RowBatch batch) {
    if (buffer == null) {
      Objects.requireNonNull(externalSort).addInput(batch);
      return;
    }
    buffer.addRows(batch);
    long byteCount = buffer.getRequiredBytes();
    if (byteCount > MAX_BUFFER_BYTES || !memory.tryReserve(byteCount)) {
      memory.setRevocable(false);
      externalSort = externalSortFactory.get();
    }
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
    memory.setRevocable(false);
    if (buffer == null) {
      Objects.requireNonNull(externalSort).finishInput();
    }
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (externalSort == null) {
      return isInputFinished ? Objects.requireNonNull(buffer).pollSortedRows() : null;
    }
    if (buffer == null || !externalSort.needsInput()) {
      return externalSort.pollOutput();
    }
    RowBatch batch = buffer.pollUnsortedRows();
    if (batch != null) {
      externalSort.addInput(batch);
    } else {
      buffer = null;
      memory.forceReserve(0);
      if (isInputFinished) {
        externalSort.finishInput();
      }
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return externalSort != null
        ? externalSort.isFinished()
        : isInputFinished && Objects.requireNonNull(buffer).isExhausted();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return externalSort == null || externalSort.needsInput()
        ? null
        : externalSort.getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(externalSort, memory);
  }
}
