package io.crossdock.execution.state;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.sort.SortTerm;
import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.stream.TimeBound;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A keyed operator whose state is one {@link RowStore} for each input. It buffers its input, and
 * applies it, consolidated and in the order of the stores, at the end of a step or when the buffer
 * is full. Not thread-safe.
 */
abstract class BufferedOperator extends SteppedOperator {
  final StateContext context;
  final SharedResources shared;
  private final List<RowStore> stores = new ArrayList<>();
  private final List<WeightedRows> buffers = new ArrayList<>();
  private long nextRowNumber;

  BufferedOperator(StateContext context, long checkpointId, long nowMicros) {
    super(context);
    this.context = context;
    nextRowNumber = VectorHasher.hashLong(checkpointId);
    // One share is for the rows that are loaded, and for the results.
    shared =
        SharedResources.create(
            context, checkpointId, nowMicros, context.stage().getInputs().size() + 1);
  }

  /**
   * Returns the layout of the next input, whose columns other than the weight are {@code columns}.
   */
  final RowLayout createLayout(List<Column> columns, int timeIndex) {
    return createLayout(columns, timeIndex, null);
  }

  final RowLayout createLayout(List<Column> columns, int timeIndex, @Nullable SortKey order) {
    int inputIndex = stores.size();
    return new RowLayout(
        inputIndex,
        ColumnLayout.getTypes(columns),
        context.stage().getInputs().get(inputIndex).keyIndexes(),
        timeIndex,
        order == null
            ? null
            : new SortTerm(
                columns.indexOf(order.column()), order.isAscending(), order.nullsFirst(), false));
  }

  /** Registers the store of the next input, or a further one after those of all inputs. */
  final <T extends RowStore> T addStore(T store) {
    stores.add(store);
    buffers.add(new WeightedRows(store.layout));
    return store;
  }

  /**
   * Adds the steps that apply consolidated changes, and leave only those that must wait in the
   * buffer.
   */
  abstract void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep);

  /** Adds the steps that follow the last changes of a step. */
  void addTimeSteps(long nowMicros, long watermarkMicros) {}

  /** Returns the input whose changes are applied first. */
  int getFirstInputIndex() {
    // Its lookups then do not read the changes of the larger input back from their file.
    return buffers.getLast().getRowCount() < buffers.getFirst().getRowCount() ? 1 : 0;
  }

  /** Returns the memory that the steps in progress use. */
  long getWorkingBytes() {
    return 0;
  }

  @Override
  public void addInput(int inputIndex, RowBatch changes) {
    WeightedRows buffer = buffers.get(inputIndex);
    RowLayout layout = stores.get(inputIndex).layout;
    if (changes.getColumnCount() > layout.types().size()) {
      buffer.addChanges(changes);
    } else if (changes.getColumnCount() > layout.keyIndexes().size()) {
      buffer.addNumberedRows(changes, nextRowNumber);
      nextRowNumber += changes.rowCount();
    } else {
      // The rows of a key are identical, and become one.
      buffer.addRows(changes, 1);
    }
    if (buffer.isFull(shared.getMaxBufferBytes())) {
      addFlushSteps(false);
      startMerges();
    }
  }

  @Override
  public final CompletableFuture<StateSnapshot> finishStep(long nowMicros, long watermarkMicros) {
    addFlushSteps(true);
    steps.addAction(() -> {
      addTimeSteps(nowMicros, watermarkMicros);
      for (int i = 0; i < context.stage().getInputs().size(); i++) {
        TimeBound bound = context.stage().getInputs().get(i).bound();
        if (bound != null) {
          stores
              .get(i)
              .expireRows(bound.timeIndex(), bound.getFirstRetainedMicros(watermarkMicros));
        }
      }
    });
    if (context.spec().isCopyOnWrite()) {
      stores.forEach(store -> steps.addAction(store::addCopyOnWriteSteps));
    }
    return shared.addSnapshotStep(nowMicros, _ -> false);
  }

  @Override
  public final void startMerges() {
    stores.forEach(store -> steps.addAction(store::addMergeSteps));
  }

  @Override
  public final void startSpill() {
    addFlushSteps(false);
    steps.addAction(() -> releaseBuffers(0));
  }

  @Override
  public final long getRetainedBytes() {
    long byteCount = shared.cache().getRetainedBytes() + getWorkingBytes();
    for (int i = 0; i < stores.size(); i++) {
      byteCount += stores.get(i).getRetainedBytes() + buffers.get(i).getRetainedBytes();
    }
    return byteCount;
  }

  @Override
  public void close() {
    Resources.closeAll(stores);
  }

  private void addFlushSteps(boolean endsStep) {
    int firstIndex = getFirstInputIndex();
    for (int i = 0; i < buffers.size(); i++) {
      int inputIndex = (firstIndex + i) % buffers.size();
      WeightedRows changes = buffers.get(inputIndex);
      if (changes.getRowCount() > 0) {
        changes.addConsolidationSteps(steps);
        steps.addAction(() -> addApplySteps(inputIndex, changes, endsStep));
      }
    }
    // The budget shrinks when the worker gets more tasks.
    steps.addAction(() -> releaseBuffers(2 * shared.getMaxBufferBytes()));
  }

  private void releaseBuffers(long maxBytes) {
    for (int i = 0; i < buffers.size(); i++) {
      if (buffers.get(i).getRowCount() == 0 && buffers.get(i).getRetainedBytes() > maxBytes) {
        buffers.set(i, new WeightedRows(stores.get(i).layout));
      }
    }
  }
}
