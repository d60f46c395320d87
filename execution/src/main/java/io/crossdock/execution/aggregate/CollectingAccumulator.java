package io.crossdock.execution.aggregate;

import io.crossdock.plan.Expression;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayList;
import java.util.List;

/** Keeps all input rows, for the functions that need a group's values in order. Not mergeable. */
final class CollectingAccumulator extends ListAccumulator {
  /** Computes the result of one group. */
  interface Finisher {
    /**
     * Appends the result for {@code rows} of {@code arguments}. There is at least one row, and they
     * are in the call's order.
     */
    void appendResult(List<ColumnVector> arguments, int[] rows, FlatVector results);
  }

  private final Finisher finisher;
  private final int requiredArgument;
  private final List<SortKey> sortKeys;
  private final int argumentCount;
  private final boolean isSorted;

  /** One vector per input. A repeated input shares its vector, and a literal is a constant. */
  private final List<ColumnVector> inputs = new ArrayList<>();

  private final List<Integer> storedInputs = new ArrayList<>();
  private int[] keptRows = new int[0];

  /**
   * Rows in which the argument at {@code requiredArgument} is NULL are ignored; -1 keeps all rows.
   */
  CollectingAccumulator(
      AggregateRegistry.Options options, int requiredArgument, Finisher finisher) {
    this.finisher = finisher;
    this.requiredArgument = requiredArgument;
    sortKeys = options.sortKeys();
    argumentCount = options.arguments().size();
    isSorted = options.isDistinct() || !sortKeys.isEmpty();
    List<Expression> expressions = new ArrayList<>(options.arguments());
    sortKeys.forEach(key -> expressions.add(key.column()));
    for (Expression expression : expressions) {
      if (expression instanceof Expression.Literal literal) {
        inputs.add(ConstantVector.of(literal.type(), literal.value(), 0));
      } else if (expressions.indexOf(expression) < inputs.size()) {
        inputs.add(inputs.get(expressions.indexOf(expression)));
      } else {
        storedInputs.add(inputs.size());
        inputs.add(FlatVector.create(expression.type()));
      }
    }
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    if (keptRows.length < rowCount) {
      keptRows = new int[rowCount];
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (requiredArgument < 0 || !arguments.get(requiredArgument).isNull(row)) {
        keptRows[count++] = row;
        linkEntry(groupIds[row]);
      }
    }
    for (int index : storedInputs) {
      inputs.get(index).getBase().appendRows(arguments.get(index), keptRows, 0, count);
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      int[] rows = listEntries(groupIds[i]);
      if (rows.length == 0) {
        results.appendNull();
        continue;
      }
      if (isSorted) {
        sortRange(rows.clone(), rows, 0, rows.length);
      }
      finisher.appendResult(inputs, rows, results);
    }
  }

  /** Merge-sorts a range into {@code target}. Both arrays start with the same contents. */
  private void sortRange(int[] source, int[] target, int start, int end) {
    if (end - start < 2) {
      return;
    }
    int middle = (start + end) >>> 1;
    sortRange(/* source= */ target, /* target= */ source, start, middle);
    sortRange(/* source= */ target, /* target= */ source, middle, end);
    for (int i = start, left = start, right = middle; i < end; i++) {
      boolean takesLeft =
          right == end || (left < middle && compareRows(source[left], source[right]) <= 0);
      target[i] = takesLeft ? source[left++] : source[right++];
    }
  }

  /**
   * Compares by the sort keys and then by the arguments, so that the result does not depend on the
   * input order.
   */
  private int compareRows(int left, int right) {
    for (int i = 0; i < sortKeys.size(); i++) {
      ColumnVector column = inputs.get(argumentCount + i);
      if (column.isNull(left) != column.isNull(right)) {
        return column.isNull(left) == sortKeys.get(i).nullsFirst() ? -1 : 1;
      }
      int order = ValueOrder.compareRows(column, left, column, right);
      if (order != 0) {
        return sortKeys.get(i).isAscending() ? order : -order;
      }
    }
    int order = 0;
    for (int i = 0; i < argumentCount && order == 0; i++) {
      order = ValueOrder.compareRows(inputs.get(i), left, inputs.get(i), right);
    }
    return order;
  }

  @Override
  public void clear() {
    super.clear();
    storedInputs.forEach(index -> inputs.get(index).getBase().clear());
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes()
        + storedInputs.stream().mapToLong(index -> inputs.get(index).getRetainedBytes()).sum();
  }
}
