package io.crossdock.execution.hash;

import java.util.Arrays;

/** Maps dense codes to ids by indexing an array. The code -1 is always absent. */
final class CodeArray {
  /** The id plus one, at the code plus one. */
  private int[] entries = new int[0];

  /** The entries from this index are 0. */
  private int usedLength;

  /** Removes all entries and admits the codes below {@code codeCount}. */
  void reset(int codeCount) {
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

  /** Sets each id to that of its code, or to -1. */
  void findCodes(int[] codes, int count, int[] ids) {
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
    findCodes(codes, count, ids);
    int pendingCount = IdSelection.selectNegativeRows(ids, count, newRows);
    int[] table = entries;
    if (pendingCount == count && isAscending(codes, count)) {
      for (int row = 0; row < count; row++) {
        table[codes[row] + 1] = entryCount + row + 1;
      }
      for (int row = 0; row < count; row++) {
        ids[row] = entryCount + row;
      }
      return count;
    }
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

  private static boolean isAscending(int[] codes, int count) {
    int sign = 0;
    for (int row = 1; row < count; row++) {
      sign |= codes[row] - codes[row - 1] - 1;
    }
    return sign >= 0;
  }

  long getRetainedBytes() {
    return (long) entries.length * Integer.BYTES;
  }
}
