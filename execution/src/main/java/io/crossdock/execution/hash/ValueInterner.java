package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps the values of one column, NULL included, to their ids in a table of distinct values. The id
 * of a dictionary entry is looked up once per dictionary. Not thread-safe.
 */
public final class ValueInterner {
  private static final int MAX_CACHED_DICTIONARY_SIZE = 1 << 17;
  // The cache holds the id plus ID_BIAS, so that 0 means unknown and 1 absent.
  private static final int ID_BIAS = 2;

  private final GroupTable table;
  private final KeyLookup lookup;
  private final FlatVector missingEntries;
  private @Nullable FlatVector dictionary;
  private int[] cachedIds = new int[0];
  private boolean hasAbsentEntry;
  private int cachedValueCount;
  private int[] ids = new int[0];
  private int[] missingIndexes = new int[0];

  public ValueInterner(DataType type) {
    this(GroupTable.createUnpacked(type), type);
  }

  ValueInterner(GroupTable table, DataType type) {
    this.table = table;
    lookup = table.createLookup();
    missingEntries = FlatVector.create(type);
  }

  /** Returns the distinct values, indexed by id. */
  public FlatVector getValues() {
    return table.getKeyColumn(0);
  }

  GroupTable getTable() {
    return table;
  }

  /**
   * Returns the id of each row in an array that the next call reuses. An absent value is added if
   * {@code addsValues}, and otherwise has id -1.
   */
  public int[] internValues(ColumnVector column, int rowCount, boolean addsValues) {
    if (ids.length < rowCount) {
      ids = new int[rowCount];
      missingIndexes = new int[rowCount];
    }
    if (!(column instanceof DictionaryVector vector)
        || vector.getBase().getSize() > MAX_CACHED_DICTIONARY_SIZE) {
      resolveIds(column, rowCount, addsValues);
      return ids;
    }
    FlatVector entries = vector.getBase();
    if (entries != dictionary
        || (hasAbsentEntry && (addsValues || cachedValueCount != table.getGroupCount()))) {
      dictionary = entries;
      hasAbsentEntry = false;
      if (cachedIds.length < entries.getSize()) {
        cachedIds = new int[entries.getSize()];
      } else {
        Arrays.fill(cachedIds, 0, entries.getSize(), 0);
      }
    }
    if (!gatherIds(vector.getIndexes(), rowCount)) {
      cacheEntries(vector, rowCount, addsValues);
      gatherIds(vector.getIndexes(), rowCount);
    }
    return ids;
  }

  /** Returns false if an entry is unknown. */
  private boolean gatherIds(int[] indexes, int rowCount) {
    int[] cache = cachedIds;
    int[] output = ids;
    int unknownSign = 0;
    for (int row = 0; row < rowCount; row++) {
      int cached = cache[indexes[row]];
      unknownSign |= cached - 1;
      output[row] = cached - ID_BIAS;
    }
    return unknownSign >= 0;
  }

  private void cacheEntries(DictionaryVector vector, int rowCount, boolean addsValues) {
    int[] indexes = vector.getIndexes();
    int missingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (cachedIds[indexes[row]] == 0) {
        cachedIds[indexes[row]] = 1;
        missingIndexes[missingCount++] = indexes[row];
      }
    }
    missingEntries.clear();
    missingEntries.appendRows(vector.getBase(), missingIndexes, 0, missingCount);
    resolveIds(missingEntries, missingCount, addsValues);
    for (int i = 0; i < missingCount; i++) {
      cachedIds[missingIndexes[i]] = ids[i] + ID_BIAS;
      hasAbsentEntry |= ids[i] < 0;
    }
    cachedValueCount = table.getGroupCount();
  }

  private void resolveIds(ColumnVector column, int rowCount, boolean addsValues) {
    if (addsValues) {
      table.addRows(List.of(column), rowCount, ids);
    } else {
      lookup.findRows(List.of(column), rowCount, ids);
    }
  }
}
