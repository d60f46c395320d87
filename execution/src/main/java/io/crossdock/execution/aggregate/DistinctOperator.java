package io.crossdock.execution.aggregate;

import io.crossdock.execution.hash.DistinctCodes;
import io.crossdock.execution.hash.KeyCodec;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.PlanNode;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Any step of an aggregation without calls. It needs no group ids, so it keeps each key that fits
 * one word in {@link DistinctCodes}. The other keys go to the general operator of the node. So do
 * all keys of a final step that exceeds its memory, because only that operator can spill.
 */
public final class DistinctOperator implements Operator {
  /** A smaller first batch is probably the whole input. */
  private static final int MIN_SAMPLE_ROW_COUNT = 128;

  /** The general operator indexes an array with keys of this many bits. */
  private static final int MAX_ARRAY_BITS = 18;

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
  private boolean hasSampled;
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
    memory = new OperatorMemory(context);
  }

  public static boolean isSupported(PlanNode.Aggregate node) {
    return FeatureFlag.PACKED_DISTINCT.isEnabled()
        && node.calls().isEmpty()
        && !node.groupKeys().isEmpty()
        && Set.copyOf(node.groupKeys()).containsAll(node.input().getOutputColumns())
        && node.input().getOutputTypes().stream().allMatch(KeyCodec::isSupported);
  }

  @Override
  public boolean needsInput() {
    return !isInputFinished && !isDraining && general.needsInput();
  }

  @Override
  public void addInput(RowBatch batch) {
    boolean hasWideRows = batch.getMaxRowBytes() > RowBatch.MAX_NARROW_ROW_BYTES;
    if (!hasSampled) {
      hasSampled = true;
      codec = hasWideRows ? null : tryCreateCodec(batch);
    }
    if (codec == null) {
      general.addInput(batch);
    } else if (hasWideRows) {
      // A drained batch could repeat a wide value in each of its rows.
      general.addInput(batch);
      startDraining(true);
    } else {
      addRows(codec, batch);
      if (refusedRowCount > encodedRowCount) {
        startDraining(true);
      } else if (distinctCodes.isFull()
          || !memory.tryReserve(distinctCodes.getRetainedBytes() + codec.getRetainedBytes())) {
        startDraining(!isPartial);
      }
    }
  }

  private @Nullable KeyCodec tryCreateCodec(RowBatch sample) {
    KeyCodec candidate =
        sample.rowCount() < MIN_SAMPLE_ROW_COUNT ? null : KeyCodec.tryCreate(sample);
    int maxGeneralBits = sample.getColumnCount() == 1 ? MAX_DIRECT_BITS : MAX_ARRAY_BITS;
    if (candidate == null || candidate.getSampleBitCount() <= maxGeneralBits) {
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
    if (codec != null) {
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
    if (isInputFinished) {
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
