package io.crossdock.connectors.bucket;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BitUnpacker;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.encoding.ColumnDecoder;
import io.crossdock.vector.encoding.FixedLengthStrings;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Decodes the chunks of a {@link ChunkEncoder} of the same type. Not thread-safe. */
final class ChunkDecoder {
  private static final ChunkEncoder.Encoding[] ENCODINGS = ChunkEncoder.Encoding.values();
  private static final int GAP_BYTES = Integer.BYTES + Long.BYTES;

  private final ColumnDecoder exchangeDecoder;
  private final FlatVector output;
  private final ByteSink strings = new ByteSink();

  private long[] words = new long[0];

  ChunkDecoder(DataType type) {
    exchangeDecoder = new ColumnDecoder(type);
    output = FlatVector.create(type);
  }

  /**
   * Returns a vector that is valid until the next call. {@code min} is that of the chunk's bounds.
   */
  ColumnVector decodeChunk(byte[] bytes, int offset, long min, int count) {
    output.reset(count);
    switch (ENCODINGS[bytes[offset]]) {
      case EXCHANGE -> {
        return exchangeDecoder.decode(bytes, offset + 1);
      }
      case PACKED -> decodePacked(bytes, offset + 1, min, count);
      case ASCENDING -> decodeAscending(bytes, offset + 1, min, count);
      case FIXED_LENGTH -> decodeFixedLength(bytes, offset + 1, (BytesVector) output, count);
    }
    return output;
  }

  private void decodePacked(byte[] bytes, int body, long min, int count) {
    long divisor = LittleEndian.getLong(bytes, body);
    int start = body + 1 + Long.BYTES;
    long base = divisor == 1 ? min : 0;
    if (output instanceof IntVector ints) {
      int[] values = ints.getValues();
      BitUnpacker.unpackInts(bytes, start, bytes[start - 1], (int) base, values, 0, count);
      for (int i = divisor == 1 ? count : 0; i < count; i++) {
        values[i] = (int) min + values[i] * (int) divisor;
      }
    } else {
      long[] values = ((LongVector) output).getValues();
      BitUnpacker.unpackLongs(bytes, start, bytes[start - 1], base, values, 0, count);
      for (int i = divisor == 1 ? count : 0; i < count; i++) {
        values[i] = min + values[i] * divisor;
      }
    }
  }

  private void decodeAscending(byte[] bytes, int body, long min, int count) {
    long[] values = output instanceof LongVector longs ? longs.getValues() : reserveWords();
    int gapStart = body + Integer.BYTES;
    int gapEnd = gapStart + LittleEndian.getInt(bytes, body) * GAP_BYTES;
    BitUnpacker.unpackLongs(bytes, gapEnd + 1, bytes[gapEnd], 0, values, 0, count);
    for (int gap = gapStart; gap < gapEnd; gap += GAP_BYTES) {
      values[LittleEndian.getInt(bytes, gap)] = LittleEndian.getLong(bytes, gap + Integer.BYTES);
    }
    long sum = min;
    for (int i = 0; i < count; i++) {
      sum += values[i];
      values[i] = sum;
    }
    if (output instanceof IntVector ints) {
      int[] narrowValues = ints.getValues();
      for (int i = 0; i < count; i++) {
        narrowValues[i] = (int) values[i];
      }
    }
  }

  private void decodeFixedLength(byte[] bytes, int body, BytesVector vector, int count) {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(body);
    int length = input.getInt();
    strings.clear();
    FixedLengthStrings.decompressStrings(input, bytes, length, count, strings);
    int[] starts = vector.getStarts();
    for (int i = 0; i < count; i++) {
      starts[i] = i * length;
    }
    Arrays.fill(vector.getLengths(), 0, count, length);
    vector.borrowData(strings.getBytes());
  }

  private long[] reserveWords() {
    if (words.length == 0) {
      words = new long[RowBatch.MAX_ROW_COUNT];
    }
    return words;
  }
}
