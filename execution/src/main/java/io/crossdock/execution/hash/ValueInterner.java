package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the values of one column, NULL included, to their ids in a table of distinct values. The id
 * of a dictionary entry is looked up once per dictionary. Not thread-safe.
 */
public final class ValueInterner {
  /** A dictionary gets a cache once it has served one row for this many entries. */
  private static final int ENTRIES_PER_ROW = 128;

  private static final int SMALL_BYTES_PER_ROW = 2;

  // The cache holds the id plus ID_BIAS, so that 0 means unknown and 1 absent.
  private static final int ID_BIAS = 2;

  private final GroupTable table;
  private final KeyLookup lookup;
  private final FlatVector missingEntries;
  private final IntVector ids = new IntVector(DataType.INTEGER);
  private @Nullable FlatVector dictionary;
  private long dictionaryRowCount;
  private boolean isCacheValid;
  private int[] cachedIds = new int[0];
  private boolean hasAbsentEntry;
  private int cachedValueCount;
  private int[] missingIndexes = new int[0];
  private long totalRowCount;
  private long lookupCount;

  public ValueInterner(DataType type) {
    this(GroupTable.createUnpacked(List.of(type)), type);
  }

  ValueInterner(GroupTable table, DataType type) {
    this.table = table;
    lookup = table.createLookup();
    missingEntries = FlatVector.create(type);
  }

  /** Returns the distinct values by id. They can include unused entries of dictionaries. */
  public FlatVector getValues() {
    return table.getKeyColumn(0);
  }

  /** Returns true if the distinct values exceed {@code maxCount} or {@code maxBytes}. */
  public boolean exceedsSize(int maxCount, long maxBytes) {
    return getValues().getSize() > maxCount || getValues().getRetainedBytes() > maxBytes;
  }

  GroupTable getTable() {
    return table;
  }

  /** Returns true if the cache has answered most rows. */
  boolean isCacheEffective() {
    return 2 * lookupCount < totalRowCount;
  }

  long getRetainedBytes() {
    return table.getRetainedBytes() + (long) cachedIds.length * Integer.BYTES;
  }

  /**
   * Returns the id of each row in a vector that the next call reuses. An absent value is added if
   * {@code addsValues}, and otherwise has id -1.
   */
  public IntVector internValues(ColumnVector column, int rowCount, boolean addsValues) {
    ids.reset(rowCount);
    totalRowCount += rowCount;
    if (column instanceof ConstantVector && rowCount > 0) {
      resolveIds(column.getBase(), 1, addsValues);
      Arrays.fill(ids.getValues(), 1, rowCount, ids.getInt(0));
    } else if (!(column instanceof DictionaryVector vector)
        || !prepareCache(vector.getBase(), rowCount, addsValues)) {
      resolveIds(column, rowCount, addsValues);
    } else if (dictionaryRowCount == rowCount && isSmall(vector.getBase(), rowCount)) {
      int[] entries = IntStream.range(0, vector.getBase().getSize()).toArray();
      cacheEntries(vector.getBase(), entries, entries.length, addsValues);
      gatherIds(vector.getIndexes(), rowCount);
    } else if (!gatherIds(vector.getIndexes(), rowCount)) {
      cacheEntries(vector.getBase(), vector.getIndexes(), rowCount, addsValues);
      gatherIds(vector.getIndexes(), rowCount);
    }
    return ids;
  }

  /** Returns true if looking up all entries costs less than finding those that the rows use. */
  private static boolean isSmall(FlatVector entries, int rowCount) {
    return entries.getType().hasByteOrder()
        && entries.getSize() <= rowCount
        && entries.getSize() * entries.getMaxEntryBytes() <= (long) SMALL_BYTES_PER_ROW * rowCount;
  }

  /** Returns false if {@code entries} is too large to cache so far. */
  private boolean prepareCache(FlatVector entries, int rowCount, boolean addsValues) {
    if (entries != dictionary
        || (hasAbsentEntry && (addsValues || cachedValueCount != table.getGroupCount()))) {
      dictionary = entries;
      dictionaryRowCount = 0;
      hasAbsentEntry = false;
      isCacheValid = false;
    }
    dictionaryRowCount += rowCount;
    if (!isCacheValid && dictionaryRowCount * ENTRIES_PER_ROW >= entries.getSize()) {
      isCacheValid = true;
      if (cachedIds.length < entries.getSize()) {
        cachedIds = new int[entries.getSize()];
      } else {
        Arrays.fill(cachedIds, 0, entries.getSize(), 0);
      }
    }
    return isCacheValid;
  }

  /** Returns false if an entry is unknown. */
  private boolean gatherIds(int[] indexes, int rowCount) {
    int[] cache = cachedIds;
    int[] output = ids.getValues();
    int unknownSign = 0;
    for (int row = 0; row < rowCount; row++) {
      int cached = cache[indexes[row]];
      unknownSign |= cached - 1;
      output[row] = cached - ID_BIAS;
    }
    return unknownSign >= 0;
  }

  private void cacheEntries(FlatVector entries, int[] indexes, int rowCount, boolean addsValues) {
    if (missingIndexes.length < rowCount) {
      missingIndexes = new int[rowCount];
    }
    int missingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (cachedIds[indexes[row]] == 0) {
        cachedIds[indexes[row]] = 1;
        missingIndexes[missingCount++] = indexes[row];
      }
    }
    missingEntries.selectRows(entries, missingIndexes, missingCount);
    resolveIds(missingEntries, missingCount, addsValues);
    for (int i = 0; i < missingCount; i++) {
      cachedIds[missingIndexes[i]] = ids.getInt(i) + ID_BIAS;
      hasAbsentEntry |= ids.getInt(i) < 0;
    }
    cachedValueCount = table.getGroupCount();
  }

  private void resolveIds(ColumnVector column, int rowCount, boolean addsValues) {
    lookupCount += rowCount;
    if (addsValues) {
      table.addRows(List.of(column), rowCount, ids.getValues());
    } else {
      lookup.findRows(List.of(column), rowCount, ids.getValues());
    }
  }
}
