package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.Step;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The final aggregation of one key group of a view. It merges partial states into stores of any
 * size, within a memory budget, and maintains the view's rows. Its methods add steps to the
 * context's queue, and require that the earlier ones have run. Not thread-safe.
 */
public final class KeyedAggregation extends SteppedOperator {
  private final StateContext context;

  private final AggregationPlan plan;
  private final SharedResources shared;
  private final ResultProjector projector;
  private final StateStore groups;
  private final @Nullable GroupChanges changes;
  private final WindowMerger windowMerger;
  private final Map<Integer, DistinctValues> distinctValuesByCall = new TreeMap<>();

  /** In the order of flushing: the distinct values add to the groups. */
  private final List<StateStore> stores = new ArrayList<>();

  /** By call, its stored state for a group without rows. */
  private final List<RowBatch> emptyStates = new ArrayList<>();

  /** If windows overlap, it combines the senders' rows of a slice before they go to each window. */
  private SortedGroups slices;

  private long firstRetainedWindow;

  /**
   * Restores a key group. It reads state only when input needs it.
   *
   * @param manifests the files that can have keys of the key group
   * @param checkpointId the next checkpoint; the ids of later ones are consecutive
   */
  public KeyedAggregation(
      StateContext context,
      OperatorContext operatorContext,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros) {
    super(context);
    this.context = context;
    plan = requireNonNull(context.stage().findAggregation());
    firstRetainedWindow = context.spec().getFirstRetainedWindow(plan, nowMicros);

    int distinctCount = (int) plan.calls().stream().filter(AggregateCall::isDistinct).count();
    shared =
        SharedResources.create(
            context, checkpointId, nowMicros, distinctCount + (hasOverlappingWindows() ? 2 : 1));
    projector = new ResultProjector(plan, operatorContext);
    List<AggregateCall> calls =
        plan.calls().stream()
            .map(call -> AggregateCall.of(call.output(), call.name(), call.arguments()))
            .toList();
    StateLayout layout = new StateLayout(0, plan.groupKeys(), List.of(), calls);
    changes =
        context.emitsChanges()
            ? new GroupChanges(
                context, layout, projector, plan.output().getOutputTypes(), this::addOutputStep)
            : null;
    groups =
        new StateStore(
            shared,
            layout,
            manifests,
            context.maintainsTable() ? projector : null,
            changes != null ? changes : new StateStore.FlushListener() {});
    for (int i = 0; i < calls.size(); i++) {
      if (plan.calls().get(i).isDistinct()) {
        DistinctValues values = new DistinctValues(shared, plan, i, manifests, groups);
        distinctValuesByCall.put(i, values);
        stores.add(values.getStore());
      }
      emptyStates.add(
          new AggregationTable(List.of(), List.of(calls.get(i)), List.of(), 0)
              .readStates(new int[1], 1));
    }
    stores.add(groups);
    windowMerger = new WindowMerger(groups);
    slices = createSliceTable();
    if (plan.isGlobal() && manifests.isEmpty()) {
      addEmptyGroup();
    }
  }

  /** Returns the column types of the input: the slice number, the other keys and the states. */
  public List<DataType> getInputTypes() {
    return slices.getTable().getStateTypes();
  }

  /** Adds the only group of a global aggregation, which exists without input. */
  private void addEmptyGroup() {
    ColumnVector window = ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(0), 1);
    groups.getTable().addGroups(RowBatch.of(1, window));
  }

  /** Merges partial states by slice. */
  @Override
  public void addInput(int inputIndex, RowBatch states) {
    if (!hasOverlappingWindows()) {
      addSliceSteps(states);
      return;
    }
    slices.getTable().mergeStates(states);
    if (slices.getTable().getRetainedBytes() > shared.getMaxTableBytes()) {
      addDrainSteps();
      steps.addAction(() -> slices = createSliceTable());
    }
  }

  /** Like {@link #addInput}, for given windows. */
  public void addWindowSteps(WindowedStates input) {
    List<? extends ColumnVector> inputColumns = input.states().columns();
    int rowCount = input.states().rowCount();
    int offset = 1 + plan.groupKeys().size();
    List<ColumnVector> columns = new ArrayList<>(inputColumns.subList(0, offset));
    Map<Integer, List<? extends ColumnVector>> argumentsByCall = new TreeMap<>();
    for (int i = 0; i < plan.calls().size(); i++) {
      int end = offset + AggregateRegistry.getStateTypes(plan.calls().get(i)).size();
      if (!distinctValuesByCall.containsKey(i)) {
        columns.addAll(inputColumns.subList(offset, end));
      } else {
        argumentsByCall.put(i, inputColumns.subList(offset, end));
        for (ColumnVector state : emptyStates.get(i).columns()) {
          columns.add(new ConstantVector(state.getBase(), rowCount));
        }
      }
      offset = end;
    }
    steps.addStep(windowMerger.createMergeStep(input, new RowBatch(columns, rowCount)));
    // A group must have the form of its keys before a flush can add a distinct value to it.
    distinctValuesByCall.forEach((callIndex, values) ->
        values.addInputStep(input, requireNonNull(argumentsByCall.get(callIndex))));
  }

  /** Writes all input, and expires the windows beyond the retention at {@code nowMicros}. */
  @Override
  public CompletableFuture<StateSnapshot> finishStep(long nowMicros, long watermarkMicros) {
    addFlushSteps();
    steps.addAction(() -> {
      firstRetainedWindow = context.spec().getFirstRetainedWindow(plan, nowMicros);
      groups.addExpirySteps(
          firstRetainedWindow, changes == null ? null : changes::addRetractionSteps);
      for (DistinctValues values : distinctValuesByCall.values()) {
        values.getStore().addExpirySteps(values.getPeriod(firstRetainedWindow), null);
      }
    });
    if (context.spec().isCopyOnWrite()) {
      steps.addAction(groups::addCopyOnWriteSteps);
    }
    return shared.addSnapshotStep(nowMicros, file -> precedesWatermark(file, watermarkMicros));
  }

  @Override
  public void startMerges() {
    stores.forEach(store -> steps.addAction(store::addMergeSteps));
  }

  @Override
  public void startSpill() {
    addFlushSteps();
    steps.addAction(() -> {
      slices = createSliceTable();
      stores.forEach(StateStore::releaseTable);
    });
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = slices.getRetainedBytes() + shared.cache().getRetainedBytes();
    for (StateStore store : stores) {
      byteCount += store.getRetainedBytes();
    }
    return byteCount + (changes == null ? 0 : changes.getRetainedBytes());
  }

  @Override
  public void close() {
    Resources.closeAll(() -> Resources.closeAll(stores), projector);
  }

  private boolean hasOverlappingWindows() {
    return plan.getLayout().slicesPerWindow() > plan.getLayout().slicesPerSlide();
  }

  private boolean precedesWatermark(StateFile file, long watermarkMicros) {
    if (plan.window() == null || watermarkMicros == Long.MIN_VALUE) {
      return false;
    }
    long openWindow = plan.getLayout().getFirstWindowEndingAfter(watermarkMicros);
    DistinctValues values = distinctValuesByCall.get(file.getSegment().storeIndex() - 1);
    return file.getSegment().lastKey().window()
        < (values == null ? openWindow : values.getPeriod(openWindow));
  }

  private SortedGroups createSliceTable() {
    return new SortedGroups(
        new StateLayout(0, plan.groupKeys(), List.of(), plan.calls()), shared.getMaxTableBytes());
  }

  private void addSliceSteps(RowBatch states) {
    addWindowSteps(
        new WindowedStates(states, plan.getLayout(), firstRetainedWindow, Long.MAX_VALUE));
  }

  /** Input in key order numbers the groups in that order, so a flush accesses them sequentially. */
  private void addDrainSteps() {
    AggregationTable table = slices.getTable();
    slices.addSortSteps(steps);
    steps.addStep(
        Step.ofChunks(
            table.getGroupCount(),
            (offset, count) ->
                addSliceSteps(table.readStates(slices.copyIds(offset, count), count))));
    steps.addAction(slices::clear);
  }

  private void addFlushSteps() {
    addDrainSteps();
    stores.forEach(store -> steps.addAction(store::addFlushSteps));
  }
}
