package io.crossdock.vector;

/**
 * A vector whose rows are indexes into a dictionary. A NULL row refers to a NULL entry.
 *
 * <p>The indexes are reused, but a dictionary never changes once a vector has referred to it. A
 * consumer may therefore retain it and cache results by its identity. It may have duplicate
 * entries, entries that no row uses, and many more entries than the vector has rows.
 */
public final class DictionaryVector extends ColumnVector {
  private FlatVector dictionary;
  private int[] indexes = new int[0];

  public DictionaryVector(DataType type) {
    super(type);
    dictionary = FlatVector.create(type);
  }

  /**
   * Leaves {@code rowCount} rows over {@code newDictionary} and returns the index array to fill.
   */
  public int[] reset(FlatVector newDictionary, int rowCount) {
    if (indexes.length < rowCount) {
      indexes = new int[FlatVector.getGrownCapacity(indexes.length, rowCount)];
    }
    dictionary = newDictionary;
    size = rowCount;
    return indexes;
  }

  public int[] getIndexes() {
    return indexes;
  }

  @Override
  public FlatVector getBase() {
    return dictionary;
  }

  @Override
  public int getBaseIndex(int row) {
    return indexes[row];
  }

  @Override
  public long getMaxRowBytes() {
    return dictionary.getMaxEntryBytes();
  }

  @Override
  public long getRetainedBytes() {
    return (long) indexes.length * Integer.BYTES + dictionary.getRetainedBytes();
  }
}
