package io.crossdock.execution.aggregate;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accumulators of a list of calls, with their filters and literal arguments. See {@link
 * Accumulator} for the contracts.
 */
final class AggregateSet {
  private final StateWords store = new StateWords();
  private final List<BoundCall> calls = new ArrayList<>();
  private final List<DataType> stateTypes = new ArrayList<>();
  private final List<FlatVector> stateVectors;
  private final List<FlatVector> resultVectors;
  private int[] selectedRows = new int[0];
  private int[] selectedGroupIds = new int[0];

  /**
   * {@code inputColumns} is the layout of the batches of {@link #addRows}; it can be empty if only
   * states are merged.
   */
  AggregateSet(List<AggregateCall> aggregateCalls, List<Column> inputColumns) {
    for (AggregateCall call : aggregateCalls) {
      int stateOffset = stateTypes.size();
      stateTypes.addAll(AggregateRegistry.getStateTypes(call));
      calls.add(new BoundCall(call, store, inputColumns, stateOffset, stateTypes.size()));
    }
    stateVectors = stateTypes.stream().map(FlatVector::create).toList();
    resultVectors =
        aggregateCalls.stream().map(call -> FlatVector.create(call.output().type())).toList();
  }

  /** Returns the concatenated state types of the calls. */
  List<DataType> getStateTypes() {
    return stateTypes;
  }

  void ensureGroupCount(int groupCount) {
    for (BoundCall call : calls) {
      call.accumulator.ensureGroupCount(groupCount);
    }
  }

  void addRows(int[] groupIds, RowBatch batch) {
    for (BoundCall call : calls) {
      RowBatch arguments = call.readArguments(batch);
      ColumnVector filter = call.filterIndex < 0 ? null : batch.getColumn(call.filterIndex);
      if (filter == null || filter instanceof ConstantVector) {
        if (filter == null || (!filter.getBase().isNull(0) && filter.getBase().getBoolean(0))) {
          call.accumulator.addRows(groupIds, arguments.columns(), batch.rowCount());
        }
      } else {
        int count = selectRows(filter, groupIds, batch.rowCount());
        call.accumulator.addRows(
            selectedGroupIds,
            call.selector.selectRows(arguments, selectedRows, count).columns(),
            count);
      }
    }
  }

  /** See {@link Accumulator#marksGroups}. */
  boolean marksGroups(RowBatch batch, boolean hasStates) {
    for (BoundCall call : calls) {
      var inputs =
          hasStates
              ? batch.columns().subList(call.stateStart, call.stateEnd)
              : call.readArguments(batch).columns();
      if (call.filterIndex < 0 && call.accumulator.marksGroups(inputs, hasStates)) {
        return true;
      }
    }
    return false;
  }

  StateWords getStateWords() {
    return store;
  }

  void addArguments(int[] groupIds, int callIndex, RowBatch arguments) {
    calls.get(callIndex).accumulator.addRows(groupIds, arguments.columns(), arguments.rowCount());
  }

  /** {@code states} has the layout of {@link #getStateTypes}. */
  void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    for (BoundCall call : calls) {
      call.accumulator.mergeStates(
          groupIds, states.subList(call.stateStart, call.stateEnd), rowCount);
    }
  }

  /**
   * Returns the states of the first {@code count} of {@code groupIds}, valid until the next call.
   */
  List<FlatVector> readStates(int[] groupIds, int count) {
    for (BoundCall call : calls) {
      call.accumulator.readStates(
          groupIds, count, stateVectors.subList(call.stateStart, call.stateEnd));
    }
    return stateVectors;
  }

  /**
   * Returns one vector per call with the results of the first {@code count} of {@code groupIds},
   * valid until the next call.
   */
  List<FlatVector> readResults(int[] groupIds, int count) {
    for (int i = 0; i < calls.size(); i++) {
      calls.get(i).accumulator.readResults(groupIds, count, resultVectors.get(i));
    }
    return resultVectors;
  }

  /** See {@link Accumulator#prepareResults}. */
  boolean prepareResults(int[] groupIds, int count) {
    return calls.stream().allMatch(call -> call.accumulator.prepareResults(groupIds, count));
  }

  void clear() {
    calls.forEach(call -> call.accumulator.clear());
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (BoundCall call : calls) {
      byteCount += call.accumulator.getRetainedBytes();
    }
    return byteCount;
  }

  private int selectRows(ColumnVector filter, int[] groupIds, int rowCount) {
    if (selectedRows.length < rowCount) {
      selectedRows = new int[rowCount];
      selectedGroupIds = new int[rowCount];
    }
    boolean[] values = ((BooleanVector) filter.getBase()).getValues();
    boolean[] nulls = filter.getBase().getNulls();
    boolean isFlat = filter instanceof FlatVector;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int index = isFlat ? row : filter.getBaseIndex(row);
      selectedRows[count] = row;
      selectedGroupIds[count] = groupIds[row];
      count += (values[index] ? 1 : 0) & (nulls != null && nulls[index] ? 0 : 1);
    }
    return count;
  }

  /** A call and the positions of its inputs. */
  private static final class BoundCall {
    final Accumulator accumulator;
    final RowSelector selector;
    final int filterIndex;
    final int stateStart;
    final int stateEnd;
    private final int[] inputIndexes;
    private final @Nullable ConstantVector[] constants;

    BoundCall(
        AggregateCall call,
        StateWords store,
        List<Column> inputColumns,
        int stateStart,
        int stateEnd) {
      this.stateStart = stateStart;
      this.stateEnd = stateEnd;
      accumulator = AggregateRegistry.createAccumulator(call, store);
      List<Expression> inputs = AggregateRegistry.getInputs(call);
      selector = new RowSelector(inputs.stream().map(Expression::type).toList());
      boolean readsRows = !inputColumns.isEmpty();
      filterIndex =
          readsRows && call.filter() != null
              ? ColumnLayout.getIndex(inputColumns, call.filter())
              : -1;
      inputIndexes = new int[inputs.size()];
      constants = new ConstantVector[inputs.size()];
      for (int i = 0; i < inputIndexes.length; i++) {
        if (inputs.get(i) instanceof Expression.Literal literal) {
          constants[i] = ConstantVector.of(literal.type(), literal.value(), 0);
        } else if (readsRows) {
          inputIndexes[i] = ColumnLayout.getIndex(inputColumns, (Column) inputs.get(i));
        }
      }
    }

    RowBatch readArguments(RowBatch batch) {
      ColumnVector[] arguments = new ColumnVector[inputIndexes.length];
      for (int i = 0; i < arguments.length; i++) {
        ConstantVector constant = constants[i];
        arguments[i] =
            constant == null ? batch.getColumn(inputIndexes[i]) : constant.resize(batch.rowCount());
      }
      return RowBatch.of(batch.rowCount(), arguments);
    }
  }
}
