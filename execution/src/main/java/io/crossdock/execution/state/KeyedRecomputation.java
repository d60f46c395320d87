package io.crossdock.execution.state;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch plan on the rows of the changed keys, before and after their changes, and emits the
 * difference. One run covers many keys. The rows of a key must fit in memory, unless it is a {@link
 * LargeKey}. Not thread-safe.
 */
final class KeyedRecomputation extends BufferedOperator {

  private final KeyedFunction.Recomputation function;

  private final List<Column> inputColumns;
  private final RowStore store;

  /** The indexes of {@link #inputColumns} and any weight among the columns that arrive. */
  private final int[] inputIndexes;

  private final RecomputedPlan plan;
  private final @Nullable FirstRowScanner firstRows;
  private final @Nullable WholeKeyScanner wholeKeys;
  private final long maxLoadedBytes;

  /**
   * The keys that {@link #wholeKeys} recomputes, because their last load has exceeded the limit.
   */
  private final Set<Long> oversizedHashes = new TreeSet<>();

  /** Whether the stored rows are exactly the result, which then needs no second run. */
  private final boolean storesResult;

  private Buffers buffers;

  /**
   * The rows of one interval of keys.
   *
   * @param storedChanges the changes of the store, if it has only the rows of the result
   */
  private record Buffers(WeightedRows input, WeightedRows difference, WeightedRows storedChanges) {}

  KeyedRecomputation(
      StateContext context,
      KeyedFunction.Recomputation function,
      OperatorContext operatorContext,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros) {
    super(context, checkpointId, nowMicros);
    this.function = function;

    inputColumns = StreamPlan.findLeaf(function.plan()).getOutputColumns();
    List<Column> sentColumns =
        context.spec().plan().getColumns(context.stage().getInputs().getFirst());
    inputIndexes =
        sentColumns.size() <= inputColumns.size() + 1
            ? IntStream.range(0, sentColumns.size()).toArray()
            : IntStream.concat(
                    inputColumns.stream().mapToInt(sentColumns::indexOf),
                    IntStream.of(sentColumns.size() - 1))
                .toArray();
    KeyedFunction.Locality locality = function.locality();
    RowLayout layout = createLayout(inputColumns, -1, locality == null ? null : locality.order());
    store = addStore(new RowStore(shared, layout, manifests));
    // With the sort, and the results before and after, a key takes about 6 times its size.
    maxLoadedBytes = operatorContext.getDirectTableBytes();
    store.limitLoads(maxLoadedBytes);
    plan = new RecomputedPlan(function.plan(), operatorContext, store);
    firstRows =
        locality instanceof KeyedFunction.FirstRows first
            ? new FirstRowScanner(store, operatorContext, first)
            : null;
    wholeKeys =
        locality == null && storesAllRows() && WholeKeyScanner.canSpill(function.plan())
            ? new WholeKeyScanner(
                store,
                plan,
                RowLayout.ofWholeRows(function.plan().getOutputTypes()),
                operatorContext)
            : null;
    storesResult = !storesAllRows() && function.plan().getOutputColumns().equals(inputColumns);
    buffers = createBuffers();
    if (manifests.isEmpty() && store.layout.keyIndexes().isEmpty()) {
      addInitialResultSteps();
    }
  }

  @Override
  public void addInput(int inputIndex, RowBatch changes) {
    super.addInput(inputIndex, changes.selectColumns(inputIndexes));
  }

  @Override
  void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep) {
    Set<Long> largeHashes = wholeKeys == null ? new TreeSet<>() : oversizedHashes;
    if (function.locality() != null) {
      LargeKey.addSearchSteps(store, changes.listKeyHashes(changes.getSortedRows()), largeHashes);
    }
    if (firstRows != null) {
      firstRows.recordChanges(changes);
    }
    long[] hashes = changes.getHashes();
    steps.addAction(() -> {
      addWholeKeySteps(
          changes,
          largeHashes.isEmpty()
              ? changes.getSortedRows()
              : changes.selectSortedRows(
                  row -> !largeHashes.contains(RowLayout.getKeyHash(hashes[row]))));
      store.addFinishRunStep();
    });
    steps.addAction(() ->
        largeHashes.forEach(keyHash ->
            steps.addAction(
                () -> LargeKey.listKeys(store, changes, keyHash).forEach(this::addLargeKeySteps))));
    if (storesAllRows()) {
      steps.addAction(() -> store.addAppendStep(changes, changes.getSortedRows()));
    } else {
      buffers.storedChanges().addConsolidationSteps(steps);
      addStoreSteps(buffers.storedChanges());
    }
    store.addFinishRunStep();
    steps.addAction(() -> {
      changes.clear();
      buffers = createBuffers();
    });
  }

  private void addWholeKeySteps(WeightedRows changes, int[] rows) {
    int[] start = {0};
    long[] hashes = changes.getHashes();
    IntPredicate isLoaded =
        row ->
            oversizedHashes.isEmpty()
                || !oversizedHashes.contains(RowLayout.getKeyHash(hashes[row]));
    LongConsumer listener =
        endHash -> {
          int end = changes.countRowsBefore(rows, endHash);
          int[] changedRows = Arrays.stream(rows, start[0], end).filter(isLoaded).toArray();
          if (changedRows.length > 0) {
            addIntervalSteps(changes, changedRows);
            addDifferenceSteps(true);
          }
          start[0] = end;
        };
    long[] keyHashes = changes.listKeyHashes(rows);
    if (wholeKeys == null) {
      store.addLoadSteps(keyHashes, true, buffers.input(), listener);
    } else {
      store.addFittingKeyLoadSteps(keyHashes, buffers.input(), oversizedHashes, listener);
    }
  }

  private void addLargeKeySteps(LargeKey key) {
    if (wholeKeys != null) {
      wholeKeys.addScanSteps(
          key,
          this::addOutputStep,
          (failure, weight) -> addKeyError(key.changes(), key.changedRows()[0], failure, weight),
          keyBytes -> {
            if (keyBytes < maxLoadedBytes / 4) {
              oversizedHashes.remove(key.getIdentity().hash());
            }
          });
    } else if (firstRows != null) {
      firstRows.addScanSteps(key, false, best -> addRunSteps(best, best.getSortedRows(), -1));
      firstRows.addScanSteps(key, true, best -> addRunSteps(best, best.getSortedRows(), 1));
      addDifferenceSteps(false);
    } else {
      steps.addStep(
          new SessionScanner(
              key,
              function,
              buffers.input(),
              changedRows -> {
                addIntervalSteps(key.changes(), changedRows);
                addDifferenceSteps(false);
              }));
    }
  }

  @Override
  long getWorkingBytes() {
    return buffers.input().getRetainedBytes()
        + buffers.difference().getRetainedBytes()
        + buffers.storedChanges().getRetainedBytes();
  }

  @Override
  public void close() {
    Resources.closeAll(plan, firstRows, wholeKeys, super::close);
  }

  private boolean storesAllRows() {
    return function.storedRows() == KeyedFunction.StoredRows.ALL;
  }

  private Buffers createBuffers() {
    return new Buffers(
        new WeightedRows(store.layout),
        new WeightedRows(
            storesResult ? store.layout : RowLayout.ofWholeRows(function.plan().getOutputTypes())),
        new WeightedRows(store.layout));
  }

  /**
   * Emits the result for no input, which an aggregation without keys has. A row with a hash that no
   * lookup uses tells a restore that this is done.
   */
  private void addInitialResultSteps() {
    addRunSteps(buffers.input(), new int[0], 1);
    addDifferenceSteps(true);
    WeightedRows marker = new WeightedRows(store.layout);
    marker.addRows(
        new RowBatch(
            inputColumns.stream()
                .map(column -> ConstantVector.of(column.type(), ScalarValue.ofNull(), 1))
                .toList(),
            1),
        1);
    marker.getHashes()[0] = RowLayout.ROW_HASH_MASK + 1;
    store.addAppendStep(marker, new int[] {0});
    store.addFinishRunStep();
  }

  /** Applies {@code changedRows}, whose keys are loaded. */
  private void addIntervalSteps(WeightedRows changes, int[] changedRows) {
    WeightedRows input = buffers.input();
    int[] storedRows = input.getSortedRows();
    boolean keepsFirstResult = function.storedRows() == KeyedFunction.StoredRows.FIRST_RESULT;
    int[] addedRows = keepsFirstResult ? selectNewKeys(changes, changedRows) : changedRows;
    if (keepsFirstResult) {
      input.clear();
    } else if (storesResult) {
      buffers.difference().addRows(input, storedRows);
      buffers.difference().negateWeights();
    } else {
      addRunSteps(input, storedRows, -1);
    }
    steps.addAction(() -> input.addRows(changes, addedRows));
    input.addConsolidationSteps(steps);
    steps.addAction(() -> addRunSteps(input, input.getSortedRows(), 1));
  }

  /** Returns those of the sorted {@code rows} whose key has no loaded row. */
  private int[] selectNewKeys(WeightedRows changes, int[] rows) {
    WeightedRows input = buffers.input();
    int[] keyIndexes = store.layout.keyIndexes().stream().mapToInt(Integer::intValue).toArray();
    if (input.getRowCount() == 0 || keyIndexes.length == 0) {
      return input.getRowCount() == 0 ? rows : new int[0];
    }
    List<DataType> keyTypes =
        Arrays.stream(keyIndexes).mapToObj(store.layout.types()::get).toList();
    AggregationTable storedKeys =
        new AggregationTable(keyTypes, List.of(), List.of(), shared.getMaxTableBytes());
    storedKeys.addGroupsWithoutMinimums(input.getBatch().selectColumns(keyIndexes));
    int[] ids =
        storedKeys.findGroups(
            new RowSelector(keyTypes)
                .selectRows(changes.getBatch().selectColumns(keyIndexes), rows, rows.length));
    return Arrays.stream(ids, 0, IdSelection.selectNegativeRows(ids, rows.length, ids))
        .map(index -> rows[index])
        .toArray();
  }

  /**
   * Emits the difference. Changes of the store stay in their buffer unless they are in its order.
   */
  private void addDifferenceSteps(boolean isInStoreOrder) {
    WeightedRows difference = buffers.difference();
    WeightedRows storedChanges =
        storesResult && isInStoreOrder ? difference : buffers.storedChanges();
    boolean copiesDifference = !storesAllRows() && !(storesResult && isInStoreOrder);
    difference.addConsolidationSteps(steps);
    steps.addAction(() ->
        steps.addStep(
            difference.createReadStep(
                difference.getSortedRows(),
                batch -> {
                  if (copiesDifference) {
                    storedChanges.addChanges(batch);
                  }
                  addOutputStep(batch);
                })));
    if (isInStoreOrder) {
      if (copiesDifference) {
        storedChanges.addConsolidationSteps(steps);
      }
      addStoreSteps(storedChanges);
    }
    steps.addAction(difference::clear);
  }

  /** Moves consolidated {@code rows} to the next run. */
  private void addStoreSteps(WeightedRows rows) {
    steps.addAction(() -> store.addAppendStep(rows, rows.getSortedRows()));
    steps.addAction(rows::clear);
  }

  /**
   * Adds the result for the sorted {@code rows} to the difference, with {@code weight}. A run that
   * fails is bisected, and a key or session that fails has no result.
   */
  private void addRunSteps(WeightedRows input, int[] rows, long weight) {
    plan.addRunSteps(
        input,
        rows,
        buffers.difference(),
        weight,
        failure -> {
          int[] present = Arrays.stream(rows).filter(row -> input.getWeights()[row] > 0).toArray();
          int[] starts =
              IntStream.range(1, present.length)
                  .filter(i -> areIndependent(input, present[i - 1], present[i]))
                  .toArray();
          if (starts.length > 0) {
            int middle = starts[starts.length / 2];
            addRunSteps(input, Arrays.copyOf(present, middle), weight);
            addRunSteps(input, Arrays.copyOfRange(present, middle, present.length), weight);
            return;
          }
          Collection<int[]> keyRows = groupRowsByKey(input, present);
          if (keyRows.size() > 1) {
            keyRows.forEach(selected -> addRunSteps(input, selected, weight));
          } else {
            addKeyError(input, present.length == 0 ? 0 : present[0], failure, weight);
          }
        });
  }

  private void addKeyError(WeightedRows rows, int row, QueryException failure, long weight) {
    List<Integer> keyIndexes = store.layout.keyIndexes();
    context
        .sink()
        .addRowError(
            StreamOperators.describeRow(
                keyIndexes.stream().map(inputColumns::get).toList(),
                keyIndexes.stream().map(rows::getColumn).toList(),
                row),
            failure.getMessage(),
            weight);
  }

  /** Separates the keys among {@code rows}, which have one hash. */
  private Collection<int[]> groupRowsByKey(WeightedRows input, int[] rows) {
    int[] keyIndexes = Ints.toArray(store.layout.keyIndexes());
    if (keyIndexes.length == 0 || rows.length < 2) {
      return List.of(rows);
    }
    List<DataType> keyTypes =
        Arrays.stream(keyIndexes).mapToObj(store.layout.types()::get).toList();
    AggregationTable keys =
        new AggregationTable(keyTypes, List.of(), List.of(), shared.getMaxTableBytes());
    int[] ids =
        keys.addGroupsWithoutMinimums(
            new RowSelector(keyTypes)
                .selectRows(input.getBatch().selectColumns(keyIndexes), rows, rows.length));
    Map<Integer, IntStream.Builder> rowsByKey = new TreeMap<>();
    for (int index = 0; index < rows.length; index++) {
      rowsByKey.computeIfAbsent(ids[index], _ -> IntStream.builder()).add(rows[index]);
    }
    return rowsByKey.values().stream().map(selected -> selected.build().toArray()).toList();
  }

  /** Returns true if two adjacent rows are in different keys or sessions. */
  private boolean areIndependent(WeightedRows input, int previousRow, int row) {
    long[] hashes = input.getHashes();
    if (RowLayout.getKeyHash(hashes[previousRow]) != RowLayout.getKeyHash(hashes[row])) {
      return true;
    }
    if (!(storesAllRows() && function.locality() instanceof KeyedFunction.Sessions sessions)) {
      return false;
    }
    FlatVector times = input.getColumn(inputColumns.indexOf(sessions.start()));
    return LongMath.saturatedAdd(times.getLong(previousRow), sessions.gapMicros())
        < times.getLong(row);
  }
}
