package io.crossdock.execution.hash;

import java.util.Arrays;

/** Maps dense codes to ids by indexing an array. The code -1 is always absent. */
final class CodeArray {
  /** The id plus one, at the code plus one. */
  private int[] entries = new int[0];

  /** Removes all entries and admits the codes below {@code codeCount}. */
  void reset(int codeCount) {
    if (entries.length <= codeCount) {
      entries = new int[codeCount + 1];
    } else {
      Arrays.fill(entries, 0, codeCount + 1, 0);
    }
  }

  void insertEntry(long code, int id) {
    entries[(int) code + 1] = id + 1;
  }

  /** Sets each id to that of its code, or to -1. */
  void findCodes(long[] codes, int count, int[] ids) {
    int[] table = entries;
    for (int row = 0; row < count; row++) {
      ids[row] = table[(int) codes[row] + 1] - 1;
    }
  }

  /**
   * Like {@link #findCodes}, but adds an entry for each absent code, with ids from {@code
   * entryCount}.
   *
   * @return the number of added entries, whose rows start {@code newRows}
   */
  int addCodes(long[] codes, int count, int[] ids, int[] newRows, int entryCount) {
    findCodes(codes, count, ids);
    int pendingCount = HashIndex.selectAbsentRows(ids, count, newRows);
    int[] table = entries;
    int newCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = newRows[i];
      int position = (int) codes[row] + 1;
      if (table[position] == 0) {
        newRows[newCount++] = row;
        table[position] = entryCount + newCount;
      }
      ids[row] = table[position] - 1;
    }
    return newCount;
  }

  long getRetainedBytes() {
    return (long) entries.length * Integer.BYTES;
  }
}
