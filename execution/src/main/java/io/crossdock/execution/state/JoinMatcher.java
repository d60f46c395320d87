package io.crossdock.execution.state;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.IsolatingPipeline;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pairs of two sorted sets of rows that satisfy a join's condition, by merging their key
 * hashes. Not thread-safe.
 */
final class JoinMatcher implements AutoCloseable {
  /**
   * Receives at most one batch of pairs. The arrays are valid until the steps that it adds have
   * run.
   */
  interface Listener {
    void onPairs(int[] probeRows, int[] otherRows, int count);

    /** Returns false if the further matches of {@code probeRow} make no difference. */
    boolean needsMatches(int probeRow);

    /** The condition has failed for a pair, which then does not match. */
    void onError(int probeRow, int otherRow, String values, String reason);
  }

  private final PlanNode.Join join;
  private final int[] leftKeyIndexes;
  private final int[] rightKeyIndexes;
  private final List<Column> filterColumns;
  private final PairColumns filterInput;
  private final @Nullable IsolatingPipeline filter;
  private final IntVector pairIndexes = new IntVector(DataType.INTEGER);
  private final int[] probeRows = new int[RowBatch.MAX_ROW_COUNT];
  private final int[] otherRows = new int[RowBatch.MAX_ROW_COUNT];

  JoinMatcher(PlanNode.Join join, OperatorContext context) {
    this.join = join;
    leftKeyIndexes =
        ColumnLayout.getIndexes(
            join.left().getOutputColumns(), join.keys().stream().map(JoinKey::left).toList());
    rightKeyIndexes =
        ColumnLayout.getIndexes(
            join.right().getOutputColumns(), join.keys().stream().map(JoinKey::right).toList());
    filterColumns = List.copyOf(Expressions.findColumns(join.filter()));
    filterInput = new PairColumns(join, filterColumns);
    filter = join.filter() == null ? null : createFilter(join.filter(), context);
  }

  /**
   * Returns a step that matches the sorted {@code rows} of {@code probe} with the consolidated
   * {@code other}.
   */
  Step createStep(
      boolean isProbeLeft, WeightedRows probe, int[] rows, WeightedRows other, Listener listener) {
    return new MatchStep(isProbeLeft, probe, rows, other, listener);
  }

  @Override
  public void close() {
    Resources.closeAll(filter);
  }

  private IsolatingPipeline createFilter(Expression predicate, OperatorContext context) {
    PlanNode input =
        new PlanNode.Values(
            Stream.concat(filterColumns.stream(), Stream.of(StreamOperators.ORIGIN_COLUMN))
                .toList(),
            List.of());
    PlanNode plan =
        PlanNode.Project.ofColumns(
            new PlanNode.Filter(input, predicate), List.of(StreamOperators.ORIGIN_COLUMN));
    return new IsolatingPipeline(
        () -> StreamOperators.createOperators(plan, context),
        input.getOutputTypes(),
        plan.getOutputTypes(),
        false);
  }

  private final class MatchStep implements Step, IsolatingPipeline.Listener {
    private final boolean isProbeLeft;
    private final WeightedRows probe;
    private final int[] rows;
    private final WeightedRows other;
    private final Listener listener;
    private int probeIndex;

    /**
     * The index of the first sorted row of {@code other} that is not before the probe row's key.
     */
    private int keyStart;

    private int keyOffset;
    private int pairCount;
    private List<ColumnVector> filterValues = List.of();

    MatchStep(
        boolean isProbeLeft,
        WeightedRows probe,
        int[] rows,
        WeightedRows other,
        Listener listener) {
      this.isProbeLeft = isProbeLeft;
      this.probe = probe;
      this.rows = rows;
      this.other = other;
      this.listener = listener;
      int[] others = other.getSortedRows();
      probeIndex =
          others.length == 0
              ? rows.length
              : probe.countRowsBefore(rows, RowLayout.getKeyHash(other.getHashes()[others[0]]));
    }

    @Override
    public boolean runOnce() {
      listCandidates();
      for (int i = 0; i < join.keys().size(); i++) {
        retainEqualKeys(
            probe.getColumn((isProbeLeft ? leftKeyIndexes : rightKeyIndexes)[i]),
            other.getColumn((isProbeLeft ? rightKeyIndexes : leftKeyIndexes)[i]));
      }
      if (filter != null && pairCount > 0) {
        int count = pairCount;
        filterValues =
            filterInput.selectColumns(isProbeLeft, probe, probeRows, other, otherRows, count);
        pairIndexes.reset(count);
        Arrays.setAll(pairIndexes.getValues(), index -> index);
        filterValues.add(pairIndexes);
        pairCount = 0;
        filter.processBatch(new RowBatch(filterValues, count), 0, this);
      }
      if (pairCount > 0) {
        listener.onPairs(probeRows, otherRows, pairCount);
      }
      return probeIndex == rows.length || keyStart == other.getSortedRows().length;
    }

    @Override
    public void onRows(RowBatch matches) {
      for (int row = 0; row < matches.rowCount(); row++) {
        retainPair(matches.getColumn(0).getInt(row));
      }
    }

    @Override
    public void onError(int pairIndex, String reason) {
      listener.onError(
          probeRows[pairIndex],
          otherRows[pairIndex],
          StreamOperators.describeRow(filterColumns, filterValues, pairIndex),
          reason);
    }

    private void listCandidates() {
      long[] probeHashes = probe.getHashes();
      long[] otherHashes = other.getHashes();
      int[] others = other.getSortedRows();
      int count = 0;
      for (; probeIndex < rows.length && keyStart < others.length; probeIndex++) {
        int row = rows[probeIndex];
        long keyHash = RowLayout.getKeyHash(probeHashes[row]);
        while (keyStart < others.length && otherHashes[others[keyStart]] < keyHash) {
          keyStart++;
        }
        int next = listener.needsMatches(row) ? keyStart + keyOffset : others.length;
        for (;
            next < others.length && RowLayout.getKeyHash(otherHashes[others[next]]) == keyHash;
            next++) {
          if (count == probeRows.length) {
            keyOffset = next - keyStart;
            pairCount = count;
            return;
          }
          probeRows[count] = row;
          otherRows[count++] = others[next];
        }
        keyOffset = 0;
      }
      pairCount = count;
    }

    private void retainEqualKeys(FlatVector probeKeys, FlatVector otherKeys) {
      int count = pairCount;
      pairCount = 0;
      for (int i = 0; i < count; i++) {
        if (ValueOrder.compareRows(probeKeys, probeRows[i], otherKeys, otherRows[i]) == 0) {
          retainPair(i);
        }
      }
    }

    private void retainPair(int index) {
      probeRows[pairCount] = probeRows[index];
      otherRows[pairCount++] = otherRows[index];
    }
  }
}
