package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LittleEndian;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Unpacks values that are stored least significant bit first. The input array must be padded. */
final class BitUnpacker {
  /** A value of up to 25 bits lies within four bytes at every bit offset. */
  private static final int MAX_VECTOR_BIT_WIDTH = 25;

  private static final int MAX_SINGLE_LOAD_BIT_WIDTH = 57;
  private static final int GROUP_SIZE = 8;
  private static final boolean HAS_WIDE_VECTORS =
      IntVector.SPECIES_PREFERRED.length() >= GROUP_SIZE;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_256;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_256;
  private static final byte[][] BYTE_INDEXES =
      new byte[MAX_VECTOR_BIT_WIDTH + 1][GROUP_SIZE * Integer.BYTES];
  private static final int[][] SHIFTS = new int[MAX_VECTOR_BIT_WIDTH + 1][GROUP_SIZE];

  static {
    for (int bitWidth = 0; bitWidth <= MAX_VECTOR_BIT_WIDTH; bitWidth++) {
      for (int lane = 0; lane < GROUP_SIZE; lane++) {
        SHIFTS[bitWidth][lane] = lane * bitWidth % Byte.SIZE;
        for (int i = 0; i < Integer.BYTES; i++) {
          BYTE_INDEXES[bitWidth][lane * Integer.BYTES + i] =
              (byte) (lane * bitWidth / Byte.SIZE + i);
        }
      }
    }
  }

  private BitUnpacker() {}

  /** Unpacks {@code count} values of at most 32 bits. */
  static void unpackInts(
      byte[] input, int offset, int bitWidth, int[] output, int outputOffset, int count) {
    long mask = (1L << bitWidth) - 1;
    int i = 0;
    if (HAS_WIDE_VECTORS && bitWidth <= MAX_VECTOR_BIT_WIDTH) {
      i = count & -GROUP_SIZE;
      unpackGroups(input, offset, bitWidth, output, outputOffset, i / GROUP_SIZE);
    }
    for (long bit = (long) i * bitWidth; i < count; i++, bit += bitWidth) {
      output[outputOffset + i] =
          (int) ((LittleEndian.getLong(input, offset + (int) (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  private static void unpackGroups(
      byte[] input, int offset, int bitWidth, int[] output, int outputOffset, int groupCount) {
    ByteVector byteIndexes = ByteVector.fromArray(BYTES, BYTE_INDEXES[bitWidth], 0);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS[bitWidth], 0);
    int mask = (1 << bitWidth) - 1;
    for (int group = 0; group < groupCount; group++) {
      byteIndexes
          .selectFrom(ByteVector.fromArray(BYTES, input, offset + group * bitWidth))
          .reinterpretAsInts()
          .lanewise(VectorOperators.LSHR, shifts)
          .and(mask)
          .intoArray(output, outputOffset + group * GROUP_SIZE);
    }
  }

  /** Unpacks {@code count} values of 1 to 64 bits. */
  static void unpackLongs(
      byte[] input, int offset, int bitWidth, long[] output, int outputOffset, int count) {
    long mask = -1L >>> (Long.SIZE - bitWidth);
    long bit = 0;
    for (int i = 0; i < count; i++, bit += bitWidth) {
      int position = offset + (int) (bit >>> 3);
      int shift = (int) bit & 7;
      long value = LittleEndian.getLong(input, position) >>> shift;
      if (bitWidth > MAX_SINGLE_LOAD_BIT_WIDTH && shift > 0) {
        value |= (long) input[position + Long.BYTES] << (Long.SIZE - shift);
      }
      output[outputOffset + i] = value & mask;
    }
  }
}
