package io.crossdock.execution.hash;

import java.util.Arrays;

/**
 * Computes the id of an integer key from the key itself: the keys of one page have consecutive ids.
 * Unlike a {@link GroupTable}, it has no entry per key that could miss the CPU cache, only one per
 * page and one bit per id. Ids of absent keys stay unused. Not thread-safe.
 */
public final class DirectKeyIndex {
  private static final int PAGE_BITS = PagedIndex.PAGE_BITS;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;
  private static final int ABSENT = Integer.MIN_VALUE;

  /** The directory covers a key range of at most this many pages. */
  private static final int MAX_DIRECTORY_LENGTH = 1 << 20;

  /** The first id of each page from {@link #firstPage}. The last entry is always absent. */
  private int[] directory = {ABSENT};

  private long firstPage;
  private long[] usedBits = new long[0];
  private int idCount;
  private int keyCount;

  // The position of readKeys.
  private int cursorWord;
  private long cursorBits;

  /** Returns the bound of the ids, unused ones included. */
  public int getIdCount() {
    return idCount;
  }

  /** Returns the number of ids that {@link #markUsed} has seen. */
  public int getKeyCount() {
    return keyCount;
  }

  /** Sets the id of each key, negative if its page is absent. Returns true if none is. */
  public boolean findIds(long[] keys, int count, int[] ids) {
    int[] firstIds = directory;
    long origin = firstPage;
    long lastIndex = firstIds.length - 1L;
    int sign = 0;
    for (int row = 0; row < count; row++) {
      long index = ((keys[row] >> PAGE_BITS) - origin) & Long.MAX_VALUE;
      int id = firstIds[(int) Math.min(index, lastIndex)] | ((int) keys[row] & (PAGE_SIZE - 1));
      ids[row] = id;
      sign |= id;
    }
    return sign >= 0;
  }

  /**
   * Returns the id of {@code key} after adding its page if necessary, or a negative number if that
   * would exceed {@code maxIdCount} or the directory's range.
   */
  public int addKey(long key, long maxIdCount) {
    long page = key >> PAGE_BITS;
    if (Long.compareUnsigned(page - firstPage, directory.length - 1L) >= 0 && !tryCoverPage(page)) {
      return ABSENT;
    }
    int index = (int) (page - firstPage);
    if (directory[index] == ABSENT && idCount + PAGE_SIZE <= maxIdCount) {
      directory[index] = idCount;
      idCount += PAGE_SIZE;
      if (usedBits.length < idCount / Long.SIZE) {
        usedBits = Arrays.copyOf(usedBits, 2 * (idCount / Long.SIZE));
      }
    }
    return directory[index] | ((int) key & (PAGE_SIZE - 1));
  }

  private boolean tryCoverPage(long page) {
    int oldLength = directory.length - 1;
    long oldFirst = oldLength == 0 ? page : firstPage;
    long requiredLength = Math.max(page + 1, oldFirst + oldLength) - Math.min(page, oldFirst);
    if (requiredLength > MAX_DIRECTORY_LENGTH) {
      return false;
    }
    int length = Math.clamp(2L * oldLength, (int) requiredLength, MAX_DIRECTORY_LENGTH);
    int shift = page < oldFirst ? length - oldLength : 0;
    int[] grown = new int[length + 1];
    Arrays.fill(grown, ABSENT);
    System.arraycopy(directory, 0, grown, shift, oldLength);
    directory = grown;
    firstPage = oldFirst - shift;
    return true;
  }

  /** Records that the keys of the first {@code count} of {@code ids} exist. */
  public void markUsed(int[] ids, int count) {
    long[] bits = usedBits;
    long newCount = 0;
    for (int row = 0; row < count; row++) {
      int id = ids[row];
      long word = bits[id >>> 6];
      newCount += (~word >>> id) & 1;
      bits[id >>> 6] = word | (1L << id);
    }
    keyCount += (int) newCount;
  }

  /**
   * Writes the next used keys in ascending order, and their ids. Returns their count, which is 0
   * after the last. No key may be added after the first call.
   */
  public int readKeys(long[] keys, int[] ids) {
    int wordsPerPage = PAGE_SIZE / Long.SIZE;
    int count = 0;
    while (count < ids.length) {
      if (cursorBits == 0) {
        if (cursorWord == (directory.length - 1) * wordsPerPage) {
          break;
        }
        int firstId = directory[cursorWord / wordsPerPage];
        cursorBits =
            firstId == ABSENT ? 0 : usedBits[firstId / Long.SIZE + cursorWord % wordsPerPage];
        cursorWord += firstId == ABSENT ? wordsPerPage : 1;
        continue;
      }
      int word = cursorWord - 1;
      int firstId = directory[word / wordsPerPage] + word % wordsPerPage * Long.SIZE;
      long firstKey = (firstPage << PAGE_BITS) + (long) word * Long.SIZE;
      long bits = cursorBits;
      for (; bits != 0 && count < ids.length; bits &= bits - 1) {
        int offset = Long.numberOfTrailingZeros(bits);
        keys[count] = firstKey + offset;
        ids[count++] = firstId + offset;
      }
      cursorBits = bits;
    }
    return count;
  }

  public long getRetainedBytes() {
    return (long) directory.length * Integer.BYTES + (long) usedBits.length * Long.BYTES;
  }
}
