package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.LONGS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** Boolean arrays as one bit per value, least significant bit first. */
final class Bitmaps {
  private static final VectorSpecies<Byte> SPECIES =
      ByteVector.SPECIES_PREFERRED.length() <= Long.SIZE
          ? ByteVector.SPECIES_PREFERRED
          : ByteVector.SPECIES_512;

  private Bitmaps() {}

  static int getByteCount(int bitCount) {
    return (bitCount + 7) >>> 3;
  }

  static void write(boolean[] values, int offset, int count, ByteSink sink) {
    int start = sink.allocate(getByteCount(count));
    byte[] bytes = sink.getBytes();
    int vectorEnd = SPECIES.loopBound(count);
    for (int first = 0; first < vectorEnd; first += SPECIES.length()) {
      LONGS.set(
          bytes,
          start + (first >>> 3),
          VectorMask.fromArray(SPECIES, values, offset + first).toLong());
    }
    for (int first = vectorEnd; first < count; first += 8) {
      int bits = 0;
      for (int bit = 0; bit < Math.min(8, count - first); bit++) {
        bits |= (values[offset + first + bit] ? 1 : 0) << bit;
      }
      bytes[start + (first >>> 3)] = (byte) bits;
    }
  }

  static void read(byte[] bytes, int offset, int @Nullable [] rows, int count, boolean[] output) {
    // Each vector loads 8 bytes of the bitmap, which must lie within the array.
    int vectorEnd =
        rows == null
            ? SPECIES.loopBound(Math.clamp(8L * (bytes.length - offset - Long.BYTES), 0, count))
            : 0;
    for (int i = 0; i < vectorEnd; i += SPECIES.length()) {
      VectorMask.fromLong(SPECIES, (long) LONGS.get(bytes, offset + (i >>> 3)))
          .intoArray(output, i);
    }
    for (int i = vectorEnd; i < count; i++) {
      int row = rows == null ? i : rows[i];
      output[i] = (bytes[offset + (row >>> 3)] >>> (row & 7) & 1) != 0;
    }
  }
}
