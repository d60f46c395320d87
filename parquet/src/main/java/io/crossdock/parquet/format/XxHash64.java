package io.crossdock.parquet.format;

/**
 * XXH64 with seed 0, the hash of Parquet Bloom filters, with entry points that inline for numbers.
 */
public final class XxHash64 {
  private static final long PRIME_1 = 0x9E3779B185EBCA87L;
  private static final long PRIME_2 = 0xC2B2AE3D27D4EB4FL;
  private static final long PRIME_3 = 0x165667B19E3779F9L;
  private static final long PRIME_4 = 0x85EBCA77C2B2AE63L;
  private static final long PRIME_5 = 0x27D4EB2F165667C5L;
  private static final int STRIPE_BYTES = 32;

  private XxHash64() {}

  public static long hashInt(int value) {
    return finishHash(addInt(PRIME_5 + Integer.BYTES, value));
  }

  public static long hashLong(long value) {
    return finishHash(addLong(PRIME_5 + Long.BYTES, value));
  }

  /**
   * Like {@link #hashLong} for each value, or with {@code is32Bits} like {@link #hashInt}. The JIT
   * vectorizes only short loops.
   */
  public static void hashNumbers(long[] values, int count, boolean is32Bits, long[] hashes) {
    if (is32Bits) {
      for (int i = 0; i < count; i++) {
        hashes[i] = addInt(PRIME_5 + Integer.BYTES, values[i]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        hashes[i] = addLong(PRIME_5 + Long.BYTES, values[i]);
      }
    }
    for (int i = 0; i < count; i++) {
      hashes[i] = finishHash(hashes[i]);
    }
  }

  public static long hashBytes(byte[] data, int offset, int length) {
    int end = offset + length;
    long hash = length + (length < STRIPE_BYTES ? PRIME_5 : hashStripes(data, offset, end));
    int position = offset + (length & -STRIPE_BYTES);
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = addLong(hash, LittleEndian.getLong(data, position));
    }
    if (position + Integer.BYTES <= end) {
      hash = addInt(hash, LittleEndian.getInt(data, position));
      position += Integer.BYTES;
    }
    for (; position < end; position++) {
      hash = Long.rotateLeft(hash ^ ((data[position] & 0xFFL) * PRIME_5), 11) * PRIME_1;
    }
    return finishHash(hash);
  }

  private static long hashStripes(byte[] data, int offset, int end) {
    long first = 0x60EA27EEADC0B5D6L; // PRIME_1 + PRIME_2, modulo 2^64
    long second = PRIME_2;
    long third = 0;
    long fourth = -PRIME_1;
    for (int position = offset; position + STRIPE_BYTES <= end; position += STRIPE_BYTES) {
      first = mixLane(first, LittleEndian.getLong(data, position));
      second = mixLane(second, LittleEndian.getLong(data, position + 8));
      third = mixLane(third, LittleEndian.getLong(data, position + 16));
      fourth = mixLane(fourth, LittleEndian.getLong(data, position + 24));
    }
    long hash =
        Long.rotateLeft(first, 1)
            + Long.rotateLeft(second, 7)
            + Long.rotateLeft(third, 12)
            + Long.rotateLeft(fourth, 18);
    return mergeLane(mergeLane(mergeLane(mergeLane(hash, first), second), third), fourth);
  }

  private static long mixLane(long lane, long value) {
    return Long.rotateLeft(lane + value * PRIME_2, 31) * PRIME_1;
  }

  private static long mergeLane(long hash, long lane) {
    return (hash ^ mixLane(0, lane)) * PRIME_1 + PRIME_4;
  }

  private static long addLong(long hash, long value) {
    return Long.rotateLeft(hash ^ mixLane(0, value), 27) * PRIME_1 + PRIME_4;
  }

  private static long addInt(long hash, long value) {
    return Long.rotateLeft(hash ^ ((value & 0xFFFFFFFFL) * PRIME_1), 23) * PRIME_2 + PRIME_3;
  }

  private static long finishHash(long hash) {
    hash = (hash ^ (hash >>> 33)) * PRIME_2;
    hash = (hash ^ (hash >>> 29)) * PRIME_3;
    return hash ^ (hash >>> 32);
  }
}
