package io.crossdock.execution.join;

import io.crossdock.execution.hash.ColumnStore;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.ValueRange;
import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the build side of a join and indexes it. It holds the memory of its {@link JoinTable}
 * until it is closed.
 */
public final class JoinTableBuilder implements AutoCloseable {
  /** Keeps every array far below the limit of 2^31 entries. */
  private static final long MAX_TABLE_BYTES = 1L << 30;

  /** What the builder does when the next rows would exceed its memory. */
  public enum OverflowPolicy {
    /** Waits for memory, and fails with SQLSTATE 53200 if there is none. */
    WAIT,
    /** Stops without a table. */
    STOP,
    /** Stops and indexes the rows that it has. */
    INDEX_PREFIX
  }

  private final PlanNode.Join join;
  private final OperatorMemory memory;
  private final OverflowPolicy policy;
  private final EvaluationContext context;
  private final int[] keyIndexes;
  private final boolean hasRangeCondition;
  private final List<ValueRange> keyRanges = new ArrayList<>();
  private ColumnStore[] columns;
  private long[] valueScratch = new long[0];
  private boolean[] nullScratch = new boolean[0];
  private int rowCount;
  private int expectedRowCount;
  private long requiredBytes;
  private boolean isOverflowed;
  private @Nullable JoinIndexer indexer;
  private @Nullable JoinTable table;

  /** Takes ownership of {@code memory}. */
  public JoinTableBuilder(
      PlanNode.Join join, OperatorMemory memory, OverflowPolicy policy, EvaluationContext context) {
    this.context = context;
    this.join = join;
    this.memory = memory;
    this.policy = policy;
    keyIndexes = JoinSemantics.getBuildKeyIndexes(join);
    hasRangeCondition = RangeCondition.findCondition(join) != null;
    join.keys().forEach(_ -> keyRanges.add(new ValueRange()));
    columns =
        join.right().getOutputTypes().stream().map(ColumnStore::new).toArray(ColumnStore[]::new);
    memory.setRevocable(policy == OverflowPolicy.STOP);
  }

  /** Avoids growing the columns in steps up to {@code count} rows. */
  void expectRows(int count) {
    expectedRowCount = count;
  }

  /**
   * Returns a source without output that builds from {@code source}, the rows of the join's right
   * input. The caller closes {@code source}.
   */
  public SourceOperator createLoader(SourceOperator source) {
    return new SourceOperator() {
      @Override
      public @Nullable RowBatch pollOutput() {
        if (isOverflowed || source.isFinished()) {
          runIndexStep();
        } else {
          RowBatch batch = source.pollOutput();
          if (batch != null) {
            addBatch(batch);
          }
        }
        return null;
      }

      @Override
      public boolean isFinished() {
        return table != null || (isOverflowed && policy == OverflowPolicy.STOP);
      }

      @Override
      public @Nullable CompletableFuture<?> getBlockingFuture() {
        CompletableFuture<?> future = memory.getBlockingFuture();
        return future != null || isOverflowed || source.isFinished()
            ? future
            : source.getBlockingFuture();
      }
    };
  }

  /** Returns the table once the loader has finished, unless the policy STOP applied. */
  public JoinTable getTable() {
    return Objects.requireNonNull(table, "the join build has no table");
  }

  /** Returns the memory that the rows so far need, whether or not the pool has granted it. */
  public long getRequiredBytes() {
    return table == null ? requiredBytes : table.getRetainedBytes();
  }

  boolean isOverflowed() {
    return isOverflowed;
  }

  /** Returns the rows that a stopped build has collected. */
  SourceOperator openRows() {
    List<FlatVector> slices =
        join.right().getOutputTypes().stream().map(FlatVector::create).toList();
    List<DictionaryVector> dictionaries =
        join.right().getOutputTypes().stream().map(DictionaryVector::new).toList();
    return BatchSource.ofRanges(
        rowCount,
        (offset, count) -> {
          int[] rows = IntStream.range(offset, offset + count).toArray();
          ColumnVector[] vectors = new ColumnVector[columns.length];
          Arrays.setAll(
              vectors, i -> columns[i].gatherRows(rows, count, slices.get(i), dictionaries.get(i)));
          return RowBatch.of(count, vectors);
        });
  }

  @Override
  public void close() {
    columns = new ColumnStore[0];
    indexer = null;
    table = null;
    memory.close();
  }

  private void addBatch(RowBatch batch) {
    int count = batch.rowCount();
    rowCount = Math.addExact(rowCount, count);
    long byteCount = JoinIndexer.estimateBytes(join, hasRangeCondition, rowCount);
    long largestColumnBytes = 0;
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRows(batch.getColumn(i), count);
      columns[i].ensureCapacity(expectedRowCount);
      byteCount += columns[i].getRetainedBytes();
      largestColumnBytes = Math.max(largestColumnBytes, columns[i].getRetainedBytes());
    }
    for (int i = 0; i < keyIndexes.length; i++) {
      extendRange(batch.getColumn(keyIndexes[i]), count, keyRanges.get(i));
      byteCount += columns[keyIndexes[i]].getRetainedBytes();
    }
    // A column that grows exists twice while it is copied.
    byteCount += largestColumnBytes;
    requiredBytes = byteCount;
    if (policy == OverflowPolicy.WAIT) {
      memory.requireBytes(byteCount);
    } else if (byteCount > MAX_TABLE_BYTES || !memory.tryReserve(byteCount)) {
      isOverflowed = true;
    }
  }

  private void extendRange(ColumnVector key, int count, ValueRange range) {
    if (IntegerColumns.isSupported(key.getType())) {
      if (valueScratch.length < count) {
        valueScratch = new long[count];
        nullScratch = new boolean[count];
      }
      range.addValues(
          IntegerColumns.readValues(key, count, valueScratch),
          IntegerColumns.readNulls(key, count, nullScratch),
          count);
    }
  }

  private void runIndexStep() {
    if (indexer == null) {
      memory.setRevocable(false);
      indexer = new JoinIndexer(join, columns, rowCount, keyRanges, context);
    }
    table = indexer.runStep();
    if (table != null) {
      indexer = null;
      columns = new ColumnStore[0];
      memory.forceReserve(table.getRetainedBytes());
    }
  }
}
