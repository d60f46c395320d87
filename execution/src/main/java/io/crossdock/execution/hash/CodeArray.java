package io.crossdock.execution.hash;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maps dense codes to ids by indexing an array. The code -1 is always absent. */
final class CodeArray {
  private static final int RUN_BITS = 8;
  private static final int NO_RUN = Integer.MIN_VALUE;

  /** A shorter array is in the CPU cache anyway. */
  private static final int MIN_LENGTH_FOR_RUNS = 1 << 16;

  /** With more blocks that are not runs, the test for them is often mispredicted. */
  private static final int MIN_BLOCKS_PER_EXCEPTION = 16;

  /** For each block of entries, the difference of its ids and their indexes, or {@link #NO_RUN}. */
  private int @Nullable [] runOffsets;

  /** The id plus one, at the code plus one. */
  private int[] entries = new int[0];

  /** The entries from this index are 0. */
  private int usedLength;

  /** False once a row has repeated a code. */
  private boolean expectsUniqueCodes = true;

  /** Removes all entries and admits the codes below {@code codeCount}. */
  void reset(int codeCount) {
    expectsUniqueCodes = true;
    if (entries.length <= codeCount) {
      entries = new int[codeCount + 1];
    } else {
      Arrays.fill(entries, 0, usedLength, 0);
    }
    usedLength = codeCount + 1;
  }

  /** Admits the codes below {@code codeCount}, and keeps the entries. */
  void extend(int codeCount) {
    if (entries.length <= codeCount) {
      entries = Arrays.copyOf(entries, Math.max(codeCount + 1, 2 * entries.length));
    }
    usedLength = Math.max(usedLength, codeCount + 1);
  }

  void insertEntry(int code, int id) {
    entries[code + 1] = id + 1;
  }

  /**
   * Makes lookups compute the ids if most are consecutive, as those of a dimension's surrogate key
   * are. No entry may change afterwards.
   */
  void findRuns() {
    if (usedLength < MIN_LENGTH_FOR_RUNS) {
      return;
    }
    int[] offsets = new int[(usedLength >> RUN_BITS) + 1];
    int exceptionCount = 0;
    for (int block = 0; block < offsets.length; block++) {
      offsets[block] = computeRunOffset(block << RUN_BITS, (block + 1) << RUN_BITS);
      if (offsets[block] == NO_RUN
          && ++exceptionCount > offsets.length / MIN_BLOCKS_PER_EXCEPTION) {
        return;
      }
    }
    runOffsets = offsets;
  }

  private int computeRunOffset(int start, int end) {
    int[] table = entries;
    if (end > usedLength) {
      return NO_RUN;
    }
    int offset = table[start] - start;
    int difference = 0;
    for (int index = start; index < end; index++) {
      difference |= (table[index] - index) ^ offset;
    }
    return difference == 0 ? offset - 1 : NO_RUN;
  }

  private void findCodesInRuns(int[] offsets, int[] codes, int count, int[] ids) {
    int[] table = entries;
    for (int row = 0; row < count; row++) {
      int index = codes[row] + 1;
      int offset = offsets[index >> RUN_BITS];
      ids[row] = offset == NO_RUN ? table[index] - 1 : index + offset;
    }
  }

  /** Sets each id to that of its code, or to -1. */
  void findCodes(int[] codes, int count, int[] ids) {
    if (runOffsets != null) {
      findCodesInRuns(runOffsets, codes, count, ids);
      return;
    }
    int[] table = entries;
    for (int row = 0; row < count; row++) {
      ids[row] = table[codes[row] + 1] - 1;
    }
  }

  /**
   * Like {@link #findCodes}, but adds an entry for each absent code, with ids from {@code
   * entryCount}.
   *
   * @return the number of added entries, whose rows start {@code newRows}
   */
  int addCodes(int[] codes, int count, int[] ids, int[] newRows, int entryCount) {
    expectsUniqueCodes = expectsUniqueCodes && tryAddUniqueCodes(codes, count, entryCount);
    if (expectsUniqueCodes) {
      for (int row = 0; row < count; row++) {
        newRows[row] = row;
      }
      for (int row = 0; row < count; row++) {
        ids[row] = entryCount + row;
      }
      return count;
    }
    findCodes(codes, count, ids);
    int pendingCount = IdSelection.selectNegativeRows(ids, count, newRows);
    int[] table = entries;
    int newCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = newRows[i];
      int position = codes[row] + 1;
      int entry = table[position];
      // Whether a row repeats an earlier one of its batch is unpredictable, so there is no branch.
      int newMask = (entry - 1) >> 31;
      newRows[newCount] = row;
      newCount -= newMask;
      entry |= (entryCount + newCount) & newMask;
      table[position] = entry;
      ids[row] = entry - 1;
    }
    return newCount;
  }

  /** Adds an entry for each row in one pass, or none if a code is present or occurs twice. */
  private boolean tryAddUniqueCodes(int[] codes, int count, int entryCount) {
    int[] table = entries;
    for (int row = 0; row < count; row++) {
      int position = codes[row] + 1;
      if (table[position] != 0) {
        for (int addedRow = 0; addedRow < row; addedRow++) {
          table[codes[addedRow] + 1] = 0;
        }
        return false;
      }
      table[position] = entryCount + row + 1;
    }
    return true;
  }

  long getRetainedBytes() {
    return ((long) entries.length + (runOffsets == null ? 0 : runOffsets.length)) * Integer.BYTES;
  }
}
