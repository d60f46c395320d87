package io.crossdock.execution.aggregate;

import io.crossdock.execution.hash.DistinctCodes;
import io.crossdock.execution.hash.KeyCodec;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowSelector;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Any step of an aggregation without calls. It needs no group ids, so it keeps each key that fits
 * one word in {@link DistinctCodes}. The other keys go to the general operator of the node. So do
 * all keys of a final step that exceeds its memory, because only that operator can spill.
 */
public final class DistinctOperator implements Operator, DeferredRows.Producer {
  /** A smaller input goes to the general operator. */
  private static final int MIN_SAMPLE_ROW_COUNT = 512;

  /** The general operator indexes an array with keys of this many bits. */
  private static final int MAX_ARRAY_BITS = 18;

  // The first keys of an ordered input are as close together, so the keys must also repeat.
  private static final int MIN_ARRAY_ROW_COUNT = 1 << 15;
  private static final int MIN_ARRAY_ROWS_PER_KEY = 4;

  /** It addresses one integer directly if the values are dense, as they can be in such a range. */
  private static final int MAX_DIRECT_BITS = 28;

  private static final long MAX_FINAL_BYTES = 256 << 20;

  private final Operator general;
  private final OperatorContext context;
  private final OperatorMemory memory;
  private final boolean isPartial;
  private final int[] keyIndexes;
  private final RowSelector selector;
  private final DistinctCodes distinctCodes;

  /** Null before the first batch, and whenever all rows go to the general operator. */
  private @Nullable KeyCodec codec;

  private long[] codes = new long[0];
  private int[] refusedRows = new int[0];
  private long encodedRowCount;
  private long refusedRowCount;

  /** The first rows, until they suffice to choose the codec. */
  private @Nullable RowBuffer sampleRows;

  /** The input that follows {@link #sampleRows}. */
  private @Nullable RowBatch deferredBatch;

  private boolean isDraining;
  private boolean drainsToGeneral;
  private boolean isInputFinished;

  /** Takes ownership of {@code general}. */
  public DistinctOperator(PlanNode.Aggregate node, Operator general, OperatorContext context) {
    this.general = general;
    this.context = context;
    isPartial = node.step().outputsStates();
    keyIndexes = ColumnLayout.getIndexes(node.input().getOutputColumns(), node.groupKeys());
    selector = new RowSelector(node.input().getOutputTypes());
    distinctCodes = new DistinctCodes(isPartial ? context.getWorkingSetBytes() : MAX_FINAL_BYTES);
    sampleRows = new RowBuffer(node.input().getOutputTypes());
    memory = new OperatorMemory(context);
  }

  public static boolean isSupported(PlanNode.Aggregate node) {
    return node.calls().isEmpty()
        && !node.groupKeys().isEmpty()
        && Set.copyOf(node.groupKeys()).containsAll(node.input().getOutputColumns())
        && node.input().getOutputTypes().stream().allMatch(KeyCodec::isSupported);
  }

  @Override
  public void setDeferredRowsConsumer(Consumer<DeferredRows> consumer) {
    if (general instanceof DeferredRows.Producer producer) {
      producer.setDeferredRowsConsumer(consumer);
    }
  }

  @Override
  public boolean needsInput() {
    return !isInputFinished && !isDraining && deferredBatch == null && general.needsInput();
  }

  @Override
  public void addInput(RowBatch batch) {
    boolean hasWideRows = batch.getMaxRowBytes() > RowBatch.MAX_NARROW_ROW_BYTES;
    if (sampleRows != null && (hasWideRows || batch.rowCount() >= MIN_SAMPLE_ROW_COUNT)) {
      deferredBatch = batch;
      finishSampling(sampleRows, hasWideRows ? null : tryCreateCodec(batch));
    } else if (sampleRows != null) {
      sampleRows.appendBatch(batch);
      if (sampleRows.getRowCount() >= MIN_SAMPLE_ROW_COUNT) {
        finishSampling(sampleRows, tryCreateCodec(sampleRows.getBatch()));
      }
    } else if (codec == null) {
      general.addInput(batch);
    } else if (hasWideRows) {
      // A drained batch could repeat a wide value in each of its rows.
      general.addInput(batch);
      startDraining(true);
    } else {
      addRows(codec, batch);
      if (refusedRowCount > encodedRowCount || prefersArray(codec)) {
        startDraining(true);
      } else if (distinctCodes.isFull()
          || !memory.tryReserve(distinctCodes.getRetainedBytes() + codec.getRetainedBytes())) {
        startDraining(!isPartial);
      }
    }
  }

  private void finishSampling(RowBuffer rows, @Nullable KeyCodec chosenCodec) {
    codec = chosenCodec;
    sampleRows = null;
    if (rows.getRowCount() > 0) {
      addInput(rows.getBatch());
    }
  }

  private boolean prefersArray(KeyCodec keyCodec) {
    return keyCodec.getSampleBitCount() <= MAX_ARRAY_BITS
        && encodedRowCount >= MIN_ARRAY_ROW_COUNT
        && distinctCodes.getRepeatFactor() >= MIN_ARRAY_ROWS_PER_KEY;
  }

  private @Nullable KeyCodec tryCreateCodec(RowBatch sample) {
    KeyCodec candidate = KeyCodec.tryCreate(sample);
    if (candidate == null
        || (sample.getColumnCount() == 1 && candidate.getSampleBitCount() <= MAX_DIRECT_BITS)) {
      return null;
    }
    codes = new long[RowBatch.MAX_ROW_COUNT];
    refusedRows = new int[RowBatch.MAX_ROW_COUNT];
    memory.setRevocable(true);
    return candidate;
  }

  private void addRows(KeyCodec keyCodec, RowBatch batch) {
    int count = batch.rowCount();
    if (!keyCodec.encodeRows(batch, codes)) {
      count = 0;
      for (int row = 0; row < batch.rowCount(); row++) {
        if (codes[row] == 0) {
          refusedRows[row - count] = row;
        } else {
          codes[count++] = codes[row];
        }
      }
      general.addInput(selector.selectRows(batch, refusedRows, batch.rowCount() - count));
    }
    distinctCodes.addCodes(codes, count);
    encodedRowCount += count;
    refusedRowCount += batch.rowCount() - count;
  }

  private void startDraining(boolean isPermanent) {
    isDraining = true;
    drainsToGeneral = isPermanent;
    memory.setRevocable(false);
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
    if (sampleRows != null) {
      finishSampling(sampleRows, null);
    } else if (codec != null) {
      startDraining(false);
    }
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (!general.needsInput()) {
      return general.isFinished() ? null : general.pollOutput();
    }
    if (isDraining) {
      return drainKeys();
    }
    if (deferredBatch != null) {
      RowBatch batch = deferredBatch;
      deferredBatch = null;
      addInput(batch);
    } else if (isInputFinished) {
      general.finishInput();
    }
    return null;
  }

  private @Nullable RowBatch drainKeys() {
    int count = distinctCodes.drainCodes(codes);
    memory.forceReserve(distinctCodes.getRetainedBytes());
    if (count == 0) {
      isDraining = false;
      codec = drainsToGeneral ? null : codec;
      memory.setRevocable(codec != null);
      return null;
    }
    RowBatch keys = Objects.requireNonNull(codec).decodeRows(codes, count);
    if (drainsToGeneral) {
      general.addInput(keys);
      return null;
    }
    return keys.selectColumns(keyIndexes);
  }

  @Override
  public boolean isFinished() {
    return general.isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return general.getBlockingFuture();
  }

  @Override
  public void close() {
    if (encodedRowCount > 0) {
      context.addMetric("distinct_packed_rows", encodedRowCount);
    }
    Resources.closeAll(general, memory);
  }
}
