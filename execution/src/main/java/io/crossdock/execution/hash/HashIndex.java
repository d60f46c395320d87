package io.crossdock.execution.hash;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Maps 64-bit hashes to dense ids by linear probing. A slot is one {@code long}: the high bits of
 * the hash (the tag), then the id plus one in as many bits as index the table. The top bits of the
 * tag are the home slot, so growth needs no keys and is sequential.
 *
 * <p>Batches are probed in passes without data-dependent branches, so that their cache misses
 * overlap.
 */
final class HashIndex {
  private static final int MIN_ID_BITS = 6;
  private static final int MAX_ID_BITS = 30;

  private long[] slots = new long[1 << MIN_ID_BITS];
  private int idBits = MIN_ID_BITS;

  /**
   * Returns the number of high hash bits that a slot keeps if the index has {@code entryCount}
   * entries.
   */
  int getTagBits(long entryCount) {
    return Long.SIZE - Math.max(idBits, getIdBits(entryCount));
  }

  static long estimateBytes(long entryCount) {
    return (long) Long.BYTES << getIdBits(entryCount);
  }

  private static int getIdBits(long entryCount) {
    return Math.max(MIN_ID_BITS, Long.SIZE - Long.numberOfLeadingZeros(2 * entryCount));
  }

  /** Keeps the load factor below one half for {@code entryCount} entries. */
  void ensureCapacity(int entryCount) {
    int newIdBits = getIdBits(entryCount);
    if (newIdBits <= idBits) {
      return;
    }
    if (newIdBits > MAX_ID_BITS) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a hash table of %d keys exceeds the limit of %d"
              .formatted(entryCount, 1 << (MAX_ID_BITS - 1)));
    }
    long[] oldSlots = slots;
    int oldMask = oldSlots.length - 1;
    // Compacting first keeps the unpredictable test for an empty slot out of the insertion loop.
    int oldCount = 0;
    for (long slot : oldSlots) {
      oldSlots[oldCount] = slot;
      oldCount += (int) ((slot | -slot) >>> 63);
    }
    slots = new long[1 << newIdBits];
    idBits = newIdBits;
    for (int i = 0; i < oldCount; i++) {
      insertEntry(oldSlots[i], ((int) oldSlots[i] & oldMask) - 1);
    }
  }

  /** Adds an entry without a search for its tag. Requires capacity. */
  void insertEntry(long hash, int id) {
    int mask = slots.length - 1;
    int position = (int) (hash >>> -idBits);
    while (slots[position] != 0) {
      position = (position + 1) & mask;
    }
    slots[position] = (hash & ~(long) mask) | (id + 1);
  }

  /** Like {@link #insertEntry}, for a batch with consecutive ids. */
  void insertEntries(KeyLookup batch, int count, int firstId) {
    // Loads the home slots into the cache.
    matchHomeSlots(batch.hashes, count, batch.homeSlots, batch.rows);
    for (int row = 0; row < count; row++) {
      insertEntry(batch.hashes[row], firstId + row);
    }
  }

  /** Sets each id to that of the first entry with the tag of its hash, or to -1. */
  void findHashes(KeyLookup batch, int count, int[] ids) {
    long[] hashes = batch.hashes;
    long[] homeSlots = batch.homeSlots;
    int[] pendingRows = batch.rows;
    matchHomeSlots(hashes, count, homeSlots, ids);
    int mask = slots.length - 1;
    int pendingCount = 0;
    for (int row = 0; row < count; row++) {
      pendingRows[pendingCount] = row;
      pendingCount += (ids[row] & -((int) homeSlots[row] & mask)) >>> 31;
    }
    for (int distance = 1; pendingCount > 0; distance++) {
      pendingCount = probeNextSlots(hashes, distance, ids, pendingRows, pendingCount);
    }
  }

  private void matchHomeSlots(long[] hashes, int count, long[] homeSlots, int[] ids) {
    long[] table = slots;
    int bits = idBits;
    long mask = table.length - 1L;
    // The shorter this loop is, the more of its cache misses fit in the processor's reorder buffer.
    for (int row = 0; row < count; row++) {
      homeSlots[row] = table[(int) (hashes[row] >>> -bits)];
    }
    for (int row = 0; row < count; row++) {
      ids[row] =
          (int)
              (((homeSlots[row] & mask) - 1) | (-((homeSlots[row] ^ hashes[row]) >>> bits) >> 63));
    }
  }

  private int probeNextSlots(long[] hashes, int distance, int[] ids, int[] pendingRows, int count) {
    long[] table = slots;
    int bits = idBits;
    int mask = table.length - 1;
    int pendingCount = 0;
    for (int i = 0; i < count; i++) {
      int row = pendingRows[i];
      long slot = table[((int) (hashes[row] >>> -bits) + distance) & mask];
      int mismatchMask = (int) (-((slot ^ hashes[row]) >>> bits) >> 63);
      int idPlusOne = (int) slot & mask;
      ids[row] = (idPlusOne - 1) | mismatchMask;
      pendingRows[pendingCount] = row;
      pendingCount += (mismatchMask & -idPlusOne) >>> 31;
    }
    return pendingCount;
  }

  /**
   * Like {@link #findHashes}, but adds an entry for each absent tag, with ids from {@code
   * entryCount}.
   *
   * @return the number of added entries, whose rows start {@code batch.rows}
   */
  int addHashes(KeyLookup batch, int count, int[] ids, int entryCount) {
    matchHomeSlots(batch.hashes, count, batch.homeSlots, ids);
    int[] pendingRows = batch.rows;
    int pendingCount = IdSelection.selectNegativeRows(ids, count, pendingRows);
    ensureCapacity(entryCount + pendingCount);
    return addPendingHashes(batch.hashes, pendingCount, ids, pendingRows, entryCount);
  }

  private int addPendingHashes(
      long[] hashes, int pendingCount, int[] ids, int[] rows, int entryCount) {
    long[] table = slots;
    int bits = idBits;
    int mask = table.length - 1;
    int newCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = rows[i];
      long hash = hashes[row];
      int position = (int) (hash >>> -bits);
      long slot;
      while ((slot = table[position]) != 0 && (slot ^ hash) >>> bits != 0) {
        position = (position + 1) & mask;
      }
      if (slot == 0) {
        rows[newCount++] = row;
        slot = (hash & ~(long) mask) | (entryCount + newCount);
        table[position] = slot;
      }
      ids[row] = ((int) slot & mask) - 1;
    }
    return newCount;
  }

  /**
   * Returns the id of an entry with the tag of {@code hash} that {@code isMatch} accepts, or -1.
   */
  int findEntry(long hash, IntPredicate isMatch) {
    int mask = slots.length - 1;
    for (int position = (int) (hash >>> -idBits);
        slots[position] != 0;
        position = (position + 1) & mask) {
      int id = ((int) slots[position] & mask) - 1;
      if ((slots[position] ^ hash) >>> idBits == 0 && isMatch.test(id)) {
        return id;
      }
    }
    return -1;
  }

  void clear() {
    Arrays.fill(slots, 0);
  }

  long getRetainedBytes() {
    return (long) slots.length * Long.BYTES;
  }
}
