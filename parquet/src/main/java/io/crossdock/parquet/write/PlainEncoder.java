package io.crossdock.parquet.write;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.XxHash64;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.BooleanValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.encoding.ByteSink;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Encodes booleans, 128-bit values and bytes of a fixed length as PLAIN. */
final class PlainEncoder implements ValueEncoder {
  private static final int INT128_BYTES = 16;

  private final LeafColumn leaf;
  private final PageBuffers buffers;
  private final ValueSketches sketches;
  private final FlatVector pending;
  private boolean isFirstPage = true;

  PlainEncoder(LeafColumn leaf, PageBuffers buffers, ValueSketches sketches) {
    this.leaf = leaf;
    this.buffers = buffers;
    this.sketches = sketches;
    this.pending = FlatVector.create(leaf.type());
  }

  @Override
  public void appendValues(
      FlatVector values, int @Nullable [] rows, int offset, int count, boolean isDictionary) {
    if (rows == null) {
      pending.appendRange(values, offset, count);
    } else {
      pending.appendRows(values, rows, offset, count);
    }
  }

  @Override
  public EncodedValues encodePage(ByteSink sink) {
    if (pending.getSize() == 0) {
      return new EncodedValues(Encoding.PLAIN, ScalarValue.ofNull(), ScalarValue.ofNull(), 0);
    }
    EncodedValues result =
        switch (pending) {
          case BooleanVector booleans -> encodeBooleans(booleans, sink);
          case BytesVector bytes -> encodeFixedBytes(bytes, sink);
          default -> encodeInt128((Int128Vector) pending, sink);
        };
    pending.clear();
    isFirstPage = false;
    return result;
  }

  private EncodedValues encodeBooleans(BooleanVector vector, ByteSink sink) {
    boolean[] values = vector.getValues();
    int count = vector.getSize();
    int trueCount = 0;
    for (int start = 0; start < count; start += Byte.SIZE) {
      int bits = 0;
      for (int i = start; i < Math.min(count, start + Byte.SIZE); i++) {
        bits |= (values[i] ? 1 : 0) << (i - start);
      }
      trueCount += Integer.bitCount(bits);
      sink.write(bits);
    }
    boolean min = trueCount == count;
    boolean max = trueCount > 0;
    sketches.addHashes(
        new long[] {XxHash64.hashInt(min ? 1 : 0), XxHash64.hashInt(max ? 1 : 0)}, 2);
    return new EncodedValues(Encoding.PLAIN, new BooleanValue(min), new BooleanValue(max), 0);
  }

  /** Omits the bounds, which would lack the column's length if they were truncated. */
  private EncodedValues encodeFixedBytes(BytesVector vector, ByteSink sink) {
    int width = leaf.typeLength();
    TypeModifier length = TypeModifier.ofFixedLength(width);
    long[] hashes = buffers.getLongs(vector.getSize());
    for (int i = 0; i < vector.getSize(); i++) {
      length.checkFixedLength(vector.getLengths()[i]);
      sink.write(vector.getData(), vector.getStarts()[i], width);
      hashes[i] = XxHash64.hashBytes(vector.getData(), vector.getStarts()[i], width);
    }
    sketches.addHashes(hashes, vector.getSize());
    return new EncodedValues(Encoding.PLAIN, ScalarValue.ofNull(), ScalarValue.ofNull(), 0);
  }

  private EncodedValues encodeInt128(Int128Vector vector, ByteSink sink) {
    int count = vector.getSize();
    int width = leaf.typeLength();
    byte[] output = sink.reserve((long) count * width);
    long[] hashes = buffers.getLongs(count);
    int minRow = 0;
    int maxRow = 0;
    for (int i = 0; i < count; i++) {
      int position = sink.getSize() + i * width;
      LittleEndian.setLong(
          output,
          position,
          Long.reverseBytes(vector.getHighs()[i] << ((INT128_BYTES - width) * Byte.SIZE)));
      LittleEndian.setLong(
          output, position + width - Long.BYTES, Long.reverseBytes(vector.getLows()[i]));
      hashes[i] = XxHash64.hashBytes(output, position, width);
      minRow = compareRows(vector, i, minRow) < 0 ? i : minRow;
      maxRow = compareRows(vector, i, maxRow) > 0 ? i : maxRow;
    }
    sink.setSize(sink.getSize() + count * width);
    if (isFirstPage && leaf.type().kind() == TypeKind.UUID) {
      sketches.requestBloomFilter(count);
    }
    sketches.addHashes(hashes, count);
    return new EncodedValues(
        Encoding.PLAIN,
        ScalarValue.readRow(vector, minRow),
        ScalarValue.readRow(vector, maxRow),
        0);
  }

  /** Decimals bypass the type dispatch of {@link ValueOrder#compareRows}. */
  private static int compareRows(Int128Vector vector, int leftRow, int rightRow) {
    long[] highs = vector.getHighs();
    long[] lows = vector.getLows();
    return vector.getType().kind() == TypeKind.NUMERIC
        ? ValueOrder.compareInt128(highs[leftRow], lows[leftRow], highs[rightRow], lows[rightRow])
        : ValueOrder.compareRows(vector, leftRow, vector, rightRow);
  }

  @Override
  public int finishChunk(ByteSink sink) {
    isFirstPage = true;
    return 0;
  }

  @Override
  public long getBufferedBytes() {
    return (long) pending.getSize() * Math.max(1, leaf.typeLength());
  }

  @Override
  public long getRetainedBytes() {
    return pending.getRetainedBytes();
  }
}
