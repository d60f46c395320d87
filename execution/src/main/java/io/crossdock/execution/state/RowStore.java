package io.crossdock.execution.state;

import io.crossdock.execution.stream.Step;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of rows of any size, with lookups by key. A write reads nothing: it adds weighted rows
 * as a run, and a row's multiplicity is the sum over all runs. Not thread-safe.
 */
class RowStore extends SortedStore {
  final RowLayout layout;
  private WeightedRows chunk;
  private @Nullable StateFileWriter runWriter;
  private long maxLoadedBytes = Long.MAX_VALUE;
  private int expiryIndex;
  private long firstRetainedMicros = Long.MIN_VALUE;

  RowStore(SharedResources shared, RowLayout layout, List<StateFileManifest> manifests) {
    super(shared, layout, manifests);
    this.layout = layout;
    chunk = new WeightedRows(layout);
  }

  /**
   * Adds the steps that load the rows of ascending {@code keyHashes} into {@code buffer}, and
   * consolidate them, one interval of hashes at a time. Keys can share a hash.
   *
   * @param keepsKeysWhole whether an interval must have all rows of its keys, and so can exceed the
   *     budget
   * @param listener receives the exclusive end of each interval. The last is {@link Long#MAX_VALUE}
   */
  final void addLoadSteps(
      long[] keyHashes, boolean keepsKeysWhole, WeightedRows buffer, LongConsumer listener) {
    new RowLookup(this, keyHashes)
        .addSteps(
            keepsKeysWhole,
            (_, stored, rows, count) -> loadRows(buffer, stored, rows, count),
            endHash -> addIntervalSteps(buffer, endHash, listener));
  }

  /**
   * Like {@link #addLoadSteps} of whole keys, but omits a key that exceeds {@link #limitLoads}, and
   * adds its hash to {@code oversizedHashes} before its interval ends.
   */
  final void addFittingKeyLoadSteps(
      long[] keyHashes, WeightedRows buffer, Set<Long> oversizedHashes, LongConsumer listener) {
    new RowLookup(this, keyHashes)
        .addSteps(
            true,
            (_, stored, rows, count) -> {
              int fittingCount = oversizedHashes.isEmpty() ? count : 0;
              long[] hashes = layout.getHashes(stored);
              for (int i = fittingCount; i < count; i++) {
                rows[fittingCount] = rows[i];
                fittingCount +=
                    oversizedHashes.contains(RowLayout.getKeyHash(hashes[rows[i]])) ? 0 : 1;
              }
              buffer.addStoredRows(stored, rows, 0, fittingCount);
              if (fittingCount > 0 && isLastKeyOversized(buffer)) {
                long keyHash = RowLayout.getKeyHash(hashes[rows[fittingCount - 1]]);
                oversizedHashes.add(keyHash);
                buffer.cancelKey(keyHash);
              }
            },
            endHash -> addIntervalSteps(buffer, endHash, listener));
  }

  private void addIntervalSteps(WeightedRows buffer, long endHash, LongConsumer listener) {
    buffer.addConsolidationSteps(steps);
    steps.addAction(() -> listener.accept(endHash));
    steps.addAction(buffer::clear);
  }

  private boolean isLastKeyOversized(WeightedRows buffer) {
    return buffer.getRetainedBytes() > maxLoadedBytes
        && buffer.estimateLastKeyBytes() > maxLoadedBytes;
  }

  /**
   * Makes the load of a larger key fail instead of exhausting the memory that other outputs use
   * too.
   */
  final void limitLoads(long maxBytes) {
    maxLoadedBytes = maxBytes;
  }

  final void loadRows(WeightedRows buffer, RowBatch stored, int[] rows, int count) {
    buffer.addStoredRows(stored, rows, 0, count);
    if (count > 0 && isLastKeyOversized(buffer)) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows that one changed partition, group or session needs exceed %d MB; use a finer key, or give the workers more memory"
              .formatted(maxLoadedBytes >> 20));
    }
  }

  /**
   * Adds the step that appends sorted {@code rows}, which follow the earlier ones, to the next run.
   */
  final void addAppendStep(WeightedRows changes, int[] rows) {
    if (rows.length > 0) {
      runWriter = runWriter == null ? createWriter(0) : runWriter;
      addWriteStep(runWriter, changes, rows);
    }
  }

  /** Adds the step that ends the run, which lookups then read. */
  final void addFinishRunStep() {
    steps.addAction(() -> {
      if (runWriter != null) {
        finishFlush(runWriter);
        runWriter = null;
      }
    });
  }

  /**
   * Adds the steps that remove the rows whose time is before {@code endTime}, and pass them on,
   * consolidated.
   */
  final void addDrainSteps(long endTime, Consumer<WeightedRows> listener) {
    rewriter.addDrainSteps(
        new StateKey(endTime, 0), () -> addChunkSteps(() -> listener.accept(chunk)));
  }

  /**
   * Makes merges omit the rows whose column {@code timeIndex} is before {@code firstMicros}.
   * Lookups can still find them.
   */
  final void expireRows(int timeIndex, long firstMicros) {
    expiryIndex = timeIndex;
    firstRetainedMicros = firstMicros;
  }

  @Override
  final void addChunkRows(RowBatch stored, int[] rows, int count) {
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      if (firstRetainedMicros == Long.MIN_VALUE
          || stored.getColumn(expiryIndex).getLong(rows[i]) >= firstRetainedMicros) {
        rows[retainedCount++] = rows[i];
      }
    }
    chunk.addStoredRows(stored, rows, 0, retainedCount);
  }

  @Override
  final void addChunkWriteSteps(StateFileWriter output, List<StateRun> inputs) {
    addChunkSteps(() -> addWriteStep(output, chunk, selectMergedRows(chunk)));
  }

  @Override
  final void releaseChunk() {
    chunk = new WeightedRows(layout);
  }

  @Override
  final long getRetainedBytes() {
    return super.getRetainedBytes() + chunk.getRetainedBytes();
  }

  /** Adds the steps that order the rows of a merge. */
  void addOrderSteps(WeightedRows rows) {
    rows.addConsolidationSteps(steps);
  }

  /** Returns the sorted rows of {@code rows} that a merge writes. */
  int[] selectMergedRows(WeightedRows rows) {
    return rows.getSortedRows();
  }

  /** Returns the location of each of {@code rows}, whose leading columns are the values. */
  ColumnVector locateRows(StateFileWriter output, RowBatch rows) {
    return ConstantVector.of(
        DataType.INTEGER, new ScalarValue.LongValue(StateFile.NO_LOCATION), rows.rowCount());
  }

  /**
   * Writes sorted rows of the stored columns without the location, and adds a step that waits for
   * the disk.
   */
  final void writeRows(StateFileWriter output, RowBatch rows) {
    List<ColumnVector> columns = new ArrayList<>(rows.columns());
    columns.add(locateRows(output, rows));
    output.appendRows(new RowBatch(columns, rows.rowCount()), layout.getStateKeys(rows));
    if (layout.timeIndex() < 0) {
      output.addFilterKeys(layout.getHashes(rows), rows.rowCount());
    }
    steps.addStep(Step.ofLoop(() -> true, output::getBlockingFuture));
  }

  private void addChunkSteps(Runnable action) {
    addOrderSteps(chunk);
    steps.addAction(action);
    steps.addAction(chunk::clear);
  }

  private void addWriteStep(StateFileWriter output, WeightedRows source, int[] rows) {
    steps.addStep(
        source.createReadStep(
            rows, source.getBatch().getColumnCount(), batch -> writeRows(output, batch)));
  }
}
