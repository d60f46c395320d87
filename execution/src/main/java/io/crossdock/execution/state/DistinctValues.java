package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The values that one {@code DISTINCT} call has seen, in a store of their own, so that no set has
 * to fit in memory. When that store is flushed, each value that is new in a window is added to the
 * window's group, whose state is that of the call without {@code DISTINCT}.
 *
 * <p>A row covers a <i>period</i> of consecutive windows, with one bit for each, so an event of a
 * {@code HOP} takes about one lookup instead of one per window. Not thread-safe.
 */
final class DistinctValues implements StateStore.FlushListener {
  /** Longer periods split fewer events, but keep expired values for longer. */
  private static final int PERIOD_LENGTH_FACTOR = 4;

  private static final Column WINDOW_BITS = new Column(0, "window_bits", DataType.BIGINT);

  private final StepQueue steps;
  private final StateStore groups;
  private final StateStore store;
  private final int callIndex;
  private final int groupKeyCount;
  private final int periodLength;
  private final RowSelector inputSelector;
  private final RowSelector outputSelector;
  private final IntVector inputRows = new IntVector(DataType.INTEGER);
  private final IntVector inputElements = new IntVector(DataType.INTEGER);
  private final LongVector inputPeriods = new LongVector(DataType.BIGINT);
  private final LongVector inputBits = new LongVector(DataType.BIGINT);
  private final IntVector outputRows = new IntVector(DataType.INTEGER);
  private final LongVector outputWindows = new LongVector(DataType.BIGINT);

  /** During a flush, the windows that already had each value of the table. */
  private long[] storedBits = new long[0];

  DistinctValues(
      SharedResources shared,
      AggregationPlan plan,
      int callIndex,
      List<StateFileManifest> manifests,
      StateStore groups) {
    this.groups = groups;
    this.callIndex = callIndex;
    steps = shared.context().steps();
    groupKeyCount = plan.groupKeys().size();
    // Stored rows depend on the period length, so its formula must never change.
    long overlapCount =
        Math.ceilDiv(plan.getLayout().slicesPerWindow(), plan.getLayout().slicesPerSlide()) - 1;
    periodLength = Math.clamp(PERIOD_LENGTH_FACTOR * overlapCount, 1, Long.SIZE);
    StateLayout layout =
        new StateLayout(
            callIndex + 1,
            plan.groupKeys(),
            plan.calls().get(callIndex).arguments().stream().map(Expression::type).toList(),
            List.of(AggregateCall.of(WINDOW_BITS, "bit_or", List.of(WINDOW_BITS))));
    inputSelector = new RowSelector(layout.getKeyTypes());
    outputSelector = new RowSelector(layout.getKeyTypes());
    store = new StateStore(shared, layout, manifests, null, this);
  }

  StateStore getStore() {
    return store;
  }

  /** Returns the first key of the store's rows for {@code window}. */
  long getPeriod(long window) {
    return Math.floorDiv(window, periodLength);
  }

  /**
   * Adds the step that records the values of a batch of partial states.
   *
   * @param arguments the call's state: one array of values per argument
   */
  void addInputStep(WindowedStates input, List<? extends ColumnVector> arguments) {
    steps.addStep(new InputStep(input, arguments.stream().map(ArrayVector.class::cast).toList()));
  }

  @Override
  public void onStoredStates(int[] ids, RowBatch stored) {
    long[] bitsById = getStoredBits();
    ColumnVector bits = stored.getColumn(stored.getColumnCount() - 2);
    for (int row = 0; row < stored.rowCount(); row++) {
      bitsById[ids[row]] = bits.getLong(row);
    }
  }

  @Override
  public void onStatesMerged(AggregationTable table) {
    long[] bitsById = getStoredBits();
    storedBits = new long[0];
    steps.addStep(
        Step.ofChunks(
            table.getGroupCount(),
            (offset, count) -> {
              RowBatch states =
                  table.readStates(IntStream.range(offset, offset + count).toArray(), count);
              ColumnVector bits = states.columns().getLast();
              long[] newBits = new long[count];
              Arrays.setAll(newBits, row -> bits.getLong(row) & ~bitsById[offset + row]);
              steps.addStep(() -> addNewValues(table.getKeys(states), newBits));
            }));
  }

  private long[] getStoredBits() {
    if (storedBits.length == 0) {
      storedBits = new long[store.getTable().getGroupCount()];
    }
    return storedBits;
  }

  /**
   * Adds one batch of {@code values} to the groups of their {@code newBits}, and clears those bits.
   * Returns true if none was left.
   */
  private boolean addNewValues(RowBatch values, long[] newBits) {
    outputRows.clear();
    outputWindows.clear();
    int maxCount = groups.getMaxInputRowCount();
    ColumnVector periods = values.getColumn(0);
    for (int row = 0; row < newBits.length && outputRows.getSize() < maxCount; row++) {
      if (newBits[row] != 0) {
        outputRows.appendInt(row);
        outputWindows.appendLong(
            periods.getLong(row) * periodLength + Long.numberOfTrailingZeros(newBits[row]));
        newBits[row] &= newBits[row] - 1;
      }
    }
    int count = outputRows.getSize();
    if (count == 0) {
      return true;
    }
    List<ColumnVector> columns =
        new ArrayList<>(outputSelector.selectRows(values, outputRows.getValues(), count).columns());
    columns.set(0, outputWindows);
    AggregationTable table = groups.getTable();
    // The form of these keys can be that of another window of the period.
    int[] ids =
        table.addGroupsWithoutMinimums(new RowBatch(columns.subList(0, 1 + groupKeyCount), count));
    groups.markChanged(ids, count);
    table.addArguments(
        ids, callIndex, new RowBatch(columns.subList(1 + groupKeyCount, columns.size()), count));
    groups.addFlushStepsIfFull();
    return false;
  }

  /** Adds a row for each element and period of the input to the store's table. */
  private final class InputStep implements Step {
    private final WindowedStates input;
    private final List<ArrayVector> arguments;
    private int row;
    private int periodOffset;
    private int elementOffset;

    InputStep(WindowedStates input, List<ArrayVector> arguments) {
      this.input = input;
      this.arguments = arguments;
    }

    @Override
    public boolean runOnce() {
      List.of(inputRows, inputElements, inputPeriods, inputBits).forEach(FlatVector::clear);
      int maxCount = store.getMaxInputRowCount();
      while (row < input.states().rowCount() && inputRows.getSize() < maxCount) {
        selectElements(maxCount);
      }
      int count = inputRows.getSize();
      List<ColumnVector> columns = new ArrayList<>(List.of(inputPeriods));
      for (int i = 1; i <= groupKeyCount; i++) {
        columns.add(
            inputSelector.selectRows(i, input.states().getColumn(i), inputRows.getValues(), count));
      }
      for (ArrayVector argument : arguments) {
        columns.add(
            inputSelector.selectRows(
                columns.size(), argument.getElements(), inputElements.getValues(), count));
      }
      columns.add(inputBits);
      store.getTable().mergeStates(new RowBatch(columns, count));
      store.addFlushStepsIfFull();
      return row == input.states().rowCount();
    }

    /** Selects elements of the current row for its current period, and advances. */
    private void selectElements(int maxCount) {
      long period = getPeriod(input.getFirstWindow(row)) + periodOffset;
      long firstBit = Math.max(0, input.getFirstWindow(row) - period * periodLength);
      long lastBit = Math.min(periodLength - 1, input.getLastWindow(row) - period * periodLength);
      if (firstBit > lastBit) {
        row++;
        periodOffset = 0;
        return;
      }
      // The arrays of all arguments have the same ranges.
      int start = arguments.getFirst().getStarts()[row];
      int length = arguments.getFirst().getLengths()[row];
      for (; elementOffset < length && inputRows.getSize() < maxCount; elementOffset++) {
        inputRows.appendInt(row);
        inputElements.appendInt(start + elementOffset);
        inputPeriods.appendLong(period);
        inputBits.appendLong((-1L << firstBit) & (-1L >>> (Long.SIZE - 1 - lastBit)));
      }
      if (elementOffset == length) {
        elementOffset = 0;
        periodOffset++;
      }
    }
  }
}
