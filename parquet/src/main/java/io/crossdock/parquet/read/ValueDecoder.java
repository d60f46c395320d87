package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.encoding.ByteSink;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** Decodes the non-NULL values of a page, in every encoding except the dictionary's indexes. */
final class ValueDecoder {
  private final LeafColumn leaf;
  private final ValueConverter converter;
  private final FlatVector stored;
  private final DeltaDecoder deltaDecoder = new DeltaDecoder();
  private final ByteSink expandedBytes = new ByteSink();
  private int[] scratch = new int[0];

  ValueDecoder(LeafColumn leaf, DataType targetType) {
    this.leaf = leaf;
    this.converter = new ValueConverter(leaf, targetType);
    this.stored = converter.createStoredVector();
  }

  /** Returns a reused vector of the target type, which may borrow the bytes of {@code input}. */
  FlatVector decodeValues(Encoding encoding, ByteSource input, int count) {
    if (encoding == Encoding.PLAIN && count > (long) input.available() * Byte.SIZE) {
      throw new ParquetFormatException(
          "%d bytes cannot hold %d values".formatted(input.available(), count));
    }
    stored.reset(count);
    if (count > 0) {
      switch (encoding) {
        case PLAIN -> decodePlain(input, count);
        case BYTE_STREAM_SPLIT -> decodePlain(joinByteStreams(input, count), count);
        case DELTA_BINARY_PACKED -> decodeDelta(input, count);
        case DELTA_LENGTH_BYTE_ARRAY -> decodeDeltaLengths(input, count);
        case DELTA_BYTE_ARRAY -> decodePrefixes(input, count);
        case RLE -> decodeBooleanRuns(input, count);
        default -> throw QueryException.createUnsupported("Parquet value encoding " + encoding);
      }
    }
    return converter.convertValues(stored);
  }

  long getRetainedBytes() {
    return stored.getRetainedBytes()
        + converter.getRetainedBytes()
        + expandedBytes.getBytes().length
        + (long) scratch.length * Integer.BYTES;
  }

  private void decodePlain(ByteSource input, int count) {
    long byteCount = (long) count * getValueWidth();
    switch (leaf.storageType()) {
      case INT32 ->
          input.takeBuffer(byteCount).asIntBuffer().get(((IntVector) stored).getValues(), 0, count);
      case INT64 ->
          input
              .takeBuffer(byteCount)
              .asLongBuffer()
              .get(((LongVector) stored).getValues(), 0, count);
      case DOUBLE ->
          input
              .takeBuffer(byteCount)
              .asDoubleBuffer()
              .get(((DoubleVector) stored).getValues(), 0, count);
      case FLOAT -> {
        int offset = input.takeBytes(byteCount);
        double[] values = ((DoubleVector) stored).getValues();
        for (int i = 0; i < count; i++) {
          values[i] =
              Float.intBitsToFloat(LittleEndian.getInt(input.bytes, offset + i * Float.BYTES));
        }
      }
      case BOOLEAN -> {
        int offset = input.takeBytes(Math.ceilDiv(count, Byte.SIZE));
        boolean[] values = ((BooleanVector) stored).getValues();
        for (int i = 0; i < count; i++) {
          values[i] = ((input.bytes[offset + (i >>> 3)] >> (i & 7)) & 1) != 0;
        }
      }
      case BYTE_ARRAY -> decodePlainByteArrays(input, count);
      case FIXED_LEN_BYTE_ARRAY, INT96 -> {
        BytesVector values = (BytesVector) stored;
        int offset = input.takeBytes(byteCount);
        values.borrowData(input.bytes);
        for (int i = 0; i < count; i++) {
          values.getStarts()[i] = offset + i * leaf.typeLength();
          values.getLengths()[i] = leaf.typeLength();
        }
      }
    }
  }

  private void decodePlainByteArrays(ByteSource input, int count) {
    BytesVector values = (BytesVector) stored;
    byte[] bytes = input.bytes;
    int[] starts = values.getStarts();
    int[] lengths = values.getLengths();
    int position = input.getPosition();
    int end = position + input.available();
    values.borrowData(bytes);
    for (int i = 0; i < count; i++) {
      int length = LittleEndian.getInt(bytes, position);
      position += Integer.BYTES;
      if (length < 0 || length > end - position) {
        throw new ParquetFormatException("a value of %d bytes exceeds its page".formatted(length));
      }
      starts[i] = position;
      lengths[i] = length;
      position += length;
    }
  }

  private int getValueWidth() {
    return switch (leaf.storageType()) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      default -> leaf.typeLength();
    };
  }

  /** Converts BYTE_STREAM_SPLIT to PLAIN. */
  private ByteSource joinByteStreams(ByteSource input, int count) {
    int width = getValueWidth();
    checkEncoding(width > 0, Encoding.BYTE_STREAM_SPLIT);
    int offset = input.takeBytes((long) count * width);
    byte[] plain = expandedBytes.reserve((long) count * width);
    for (int stream = 0; stream < width; stream++) {
      for (int i = 0; i < count; i++) {
        plain[i * width + stream] = input.bytes[offset + stream * count + i];
      }
    }
    return new ByteSource(plain, 0, count * width);
  }

  private void decodeDelta(ByteSource input, int count) {
    checkEncoding(
        leaf.storageType() == Type.INT32 || leaf.storageType() == Type.INT64,
        Encoding.DELTA_BINARY_PACKED);
    if (stored instanceof IntVector ints) {
      deltaDecoder.decodeInts(input, ints.getValues(), count);
    } else {
      deltaDecoder.decodeLongs(input, ((LongVector) stored).getValues(), count);
    }
  }

  private void decodeDeltaLengths(ByteSource input, int count) {
    checkEncoding(stored instanceof BytesVector, Encoding.DELTA_LENGTH_BYTE_ARRAY);
    BytesVector values = (BytesVector) stored;
    int[] starts = values.getStarts();
    int[] lengths = values.getLengths();
    deltaDecoder.decodeInts(input, lengths, count);
    long position = input.getPosition();
    int signBits = 0;
    for (int i = 0; i < count; i++) {
      starts[i] = (int) position;
      position += lengths[i];
      signBits |= lengths[i];
    }
    if (signBits < 0) {
      throw new ParquetFormatException("a value has a negative length");
    }
    input.takeBytes(position - input.getPosition());
    values.borrowData(input.bytes);
  }

  /** Decodes DELTA_BYTE_ARRAY: each value is a prefix of the previous one and a stored suffix. */
  private void decodePrefixes(ByteSource input, int count) {
    int[] prefixLengths = getScratch(count);
    deltaDecoder.decodeInts(input, prefixLengths, count);
    decodeDeltaLengths(input, count);
    BytesVector values = (BytesVector) stored;
    int[] starts = values.getStarts();
    int[] lengths = values.getLengths();
    long byteCount = 0;
    long previousLength = 0;
    for (int i = 0; i < count; i++) {
      if (prefixLengths[i] < 0 || prefixLengths[i] > previousLength) {
        throw new ParquetFormatException(
            "a prefix of %d bytes follows a value of %d"
                .formatted(prefixLengths[i], previousLength));
      }
      previousLength = (long) prefixLengths[i] + lengths[i];
      byteCount += previousLength;
    }
    byte[] output = expandedBytes.reserve(byteCount);
    int position = 0;
    for (int i = 0; i < count; i++) {
      System.arraycopy(output, i == 0 ? 0 : starts[i - 1], output, position, prefixLengths[i]);
      System.arraycopy(input.bytes, starts[i], output, position + prefixLengths[i], lengths[i]);
      starts[i] = position;
      lengths[i] += prefixLengths[i];
      position += lengths[i];
    }
    values.borrowData(output);
  }

  private void decodeBooleanRuns(ByteSource input, int count) {
    checkEncoding(leaf.storageType() == Type.BOOLEAN, Encoding.RLE);
    int[] bits = getScratch(count);
    RleDecoder.decodeValues(input.takeSource(input.readInt()), 1, bits, count);
    boolean[] values = ((BooleanVector) stored).getValues();
    for (int i = 0; i < count; i++) {
      values[i] = bits[i] != 0;
    }
  }

  private int[] getScratch(int count) {
    if (scratch.length < count) {
      scratch = new int[count];
    }
    return scratch;
  }

  private void checkEncoding(boolean isValid, Encoding encoding) {
    if (!isValid) {
      throw new ParquetFormatException(
          "the encoding %s does not apply to %s".formatted(encoding, leaf.storageType()));
    }
  }
}
