package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns dense ids from 0 to distinct keys, and stores the keys by id. NULL equals NULL. Not
 * thread-safe, except through {@link #createLookup}.
 *
 * <p>The representation follows the data. Columns that are not integers are interned, and the
 * integers are packed into words by a {@link KeyPacking}, which is replaced when a key falls
 * outside it.
 */
public final class GroupTable {
  /**
   * Beyond this many distinct values in a column, interning pays only if dictionaries make it
   * cheap.
   */
  private static final int MAX_INTERNED_VALUE_COUNT = 1 << 15;

  private static final int MIN_SAMPLE_VALUE_COUNT = 1 << 10;

  private enum Mode {
    UNDECIDED,
    /** One dense code indexes an array. */
    ARRAY,
    /** The code that a {@link PagedIndex} gives one integer indexes an array. */
    PAGED,
    /** One code fits in the tag of a hash slot, so no keys are compared. */
    TAGGED,
    /** The words are the keys of another table. */
    WORDS,
    /** No packing: the columns are hashed and compared. */
    UNPACKED
  }

  /** A smaller table finds a key about as fast as {@link KeyRuns} skips it. */
  private static final int MIN_GROUP_COUNT_FOR_RUNS = 1024;

  private final List<DataType> types;
  private final ArrayLimits limits;
  private final GroupKeys keys;
  private final KeyLookup lookup;
  private boolean allowsPages;
  private boolean avoidsInterning;
  private Mode mode = Mode.UNDECIDED;
  private @Nullable KeyPacking packing;
  private HashIndex index = new HashIndex();
  private CodeArray array = new CodeArray();
  private @Nullable GroupTable wordTable;
  private int expectedGroupCount;
  private @Nullable PagedIndex pagedIndex;
  private @Nullable KeyRuns runs;

  /** The group count from which the keys are next tested for pages. */
  private long nextPagingGroupCount;

  public GroupTable(List<DataType> types) {
    this(types, Long.MAX_VALUE);
  }

  /** Keys whose codes would need an array of more than {@code maxArrayBytes} are hashed. */
  public GroupTable(List<DataType> types, long maxArrayBytes) {
    limits = new ArrayLimits(maxArrayBytes);
    this.types = types;
    allowsPages = types.size() == 1 && IntegerColumns.isSupported(types.getFirst());
    keys = new GroupKeys(types);
    lookup = createLookup();
  }

  static GroupTable createUnpacked(List<DataType> types) {
    GroupTable table = new GroupTable(types);
    table.mode = Mode.UNPACKED;
    return table;
  }

  /** Returns the bytes of a hash index for {@code groupCount} groups. */
  public static long estimateIndexBytes(long groupCount) {
    return HashIndex.estimateBytes(groupCount);
  }

  /**
   * Returns true if it can pay to pass all keys to {@link #reservePages} before {@link
   * #reserveGroups}, which has the same arguments.
   */
  public boolean prefersPages(int groupCount, List<ValueRange> ranges) {
    return allowsPages
        && !limits.allowsArray((double) ranges.getFirst().getSize() + 1, groupCount, true);
  }

  /**
   * Adds the pages of some of {@code groupCount} keys to an empty table. Returns false, and
   * discards all pages, if the keys are too sparse.
   */
  public boolean reservePages(ColumnVector key, int rowCount, int groupCount) {
    pagedIndex = Objects.requireNonNullElseGet(pagedIndex, PagedIndex::new);
    lookup.ensureCapacity(rowCount);
    pagedIndex.computeCodes(lookup, key, rowCount, true);
    if (pagedIndex.getCodeCount() > ArrayLimits.getReservedPageLimit(groupCount)) {
      pagedIndex = null;
    }
    return pagedIndex != null;
  }

  /**
   * Sizes an empty table for at most {@code groupCount} rows that are known in advance. The table
   * then serves only ids: it may not store its keys, and cannot be cleared.
   *
   * @param ranges for each column, the range of its values; used only if all columns are integers
   */
  public void reserveGroups(int groupCount, List<ValueRange> ranges) {
    expectedGroupCount = groupCount;
    allowsPages = false;
    if (pagedIndex != null) {
      mode = Mode.PAGED;
      array.reset(pagedIndex.getCodeCount());
    } else if (types.stream().allMatch(IntegerColumns::isSupported)) {
      rebuildIndex(KeyPacking.create(ranges, false, null), groupCount);
    }
    // An index that covers all keys is never replaced, so nothing reads them.
    keys.reserveKeys(groupCount, packing == null && pagedIndex == null);
  }

  /**
   * Sets {@code groupIds[i]} to the id of the key in row {@code i}, and adds the keys that are
   * absent.
   */
  public void addRows(List<? extends ColumnVector> keyColumns, int rowCount, int[] groupIds) {
    if (getGroupCount() >= MIN_GROUP_COUNT_FOR_RUNS && KeyRuns.hasRuns(keyColumns, rowCount)) {
      runs = Objects.requireNonNullElseGet(runs, () -> new KeyRuns(types));
      runs.addRows(this, keyColumns, rowCount, groupIds);
    } else {
      addEachRow(keyColumns, rowCount, groupIds);
    }
  }

  void addEachRow(List<? extends ColumnVector> keyColumns, int rowCount, int[] groupIds) {
    if (rowCount == 0) {
      return;
    }
    lookup.ensureCapacity(rowCount);
    if (pagedIndex != null) {
      addPages(pagedIndex, keyColumns.getFirst(), rowCount);
    }
    List<ColumnVector> integerKeys =
        mode == Mode.UNPACKED || mode == Mode.PAGED
            ? List.of()
            : packForInsertion(keyColumns, rowCount);
    int newCount =
        switch (mode) {
          case ARRAY, PAGED ->
              array.addCodes(lookup.arrayCodes, rowCount, groupIds, lookup.rows, getGroupCount());
          case WORDS -> addWords(rowCount, groupIds);
          default -> {
            computeHashes(lookup, keyColumns, rowCount);
            yield index.addHashes(lookup, rowCount, groupIds, getGroupCount());
          }
        };
    if (newCount > 0) {
      boolean isWholeBatch = newCount == rowCount && mode != Mode.WORDS;
      keys.appendKeys(keyColumns, integerKeys, isWholeBatch ? null : lookup.rows, newCount);
    }
    if (mode == Mode.UNPACKED && newCount < rowCount) {
      // A row that has added its key needs no comparison, which skips negative ids.
      for (int i = 0; i < newCount; i++) {
        groupIds[lookup.rows[i]] |= Integer.MIN_VALUE;
      }
      resolveCollisions(lookup, keyColumns, rowCount, groupIds, true);
      for (int row = 0; newCount > 0 && row < rowCount; row++) {
        groupIds[row] &= Integer.MAX_VALUE;
      }
    }
  }

  /** Prepares the index for many lookups. The table must not change afterwards. */
  public void sealIndex() {
    array.findRuns();
  }

  /** Sets {@code groupIds[i]} to the id of the key in row {@code i}, or to -1 if it is absent. */
  public void findRows(List<? extends ColumnVector> keyColumns, int rowCount, int[] groupIds) {
    findRows(lookup, keyColumns, rowCount, groupIds);
  }

  /**
   * Returns a lookup for one thread. Lookups may run concurrently while the table does not change.
   */
  public KeyLookup createLookup() {
    return new KeyLookup(this, types.size());
  }

  /** Returns true if a key indexes an array, so that neighbouring keys share cache lines. */
  public boolean isIndexedDirectly() {
    return mode == Mode.ARRAY || mode == Mode.PAGED;
  }

  /** Returns true if a column that is not an integer is looked up by the ids of its values. */
  public boolean internsValues() {
    return IntStream.range(0, types.size()).anyMatch(column -> keys.getValueTable(column) != null);
  }

  /** Returns true if keys have arrived in runs, each of which needs only one lookup. */
  public boolean hasSeenRuns() {
    return runs != null;
  }

  public int getGroupCount() {
    return keys.getGroupCount();
  }

  /** Returns the keys indexed by group id, valid until the table changes. */
  public RowBatch getKeys() {
    return keys.getBatch();
  }

  public FlatVector getKeyColumn(int column) {
    return keys.getColumn(column);
  }

  /**
   * Returns one key column of {@code count} groups from {@code firstGroupId}, in one of the two
   * scratch vectors. Only a string column can be dictionary-encoded.
   */
  public ColumnVector readKeys(
      int column, int firstGroupId, int count, FlatVector flat, DictionaryVector encoded) {
    return keys.readRange(column, firstGroupId, count, flat, encoded);
  }

  /** Removes all groups and keeps the arrays for reuse. */
  public void clear() {
    // The next rows, such as another hash partition, probably resemble these.
    avoidsInterning |= isInterningWasteful(Math.max(MIN_SAMPLE_VALUE_COUNT, getGroupCount() / 4));
    keys.clear();
    discardInternedValues();
    mode = avoidsInterning ? Mode.UNPACKED : Mode.UNDECIDED;
    if (avoidsInterning) {
      index.clear();
    }
    packing = null;
    wordTable = null;
    nextPagingGroupCount = pagedIndex == null ? nextPagingGroupCount : 0;
    pagedIndex = null;
  }

  /**
   * Includes the copies of interned strings that a read of the keys allocates, unless the table
   * serves only ids.
   */
  public long getRetainedBytes() {
    long byteCount =
        keys.getRetainedBytes()
            + (expectedGroupCount > 0 ? 0 : keys.getPendingValueBytes())
            + index.getRetainedBytes()
            + array.getRetainedBytes()
            + lookup.getRetainedBytes()
            + (pagedIndex == null ? 0 : pagedIndex.getRetainedBytes());

    return byteCount + (wordTable == null ? 0 : wordTable.getRetainedBytes());
  }

  /** Returns the distinct values of a column that is interned, or null for an integer column. */
  @Nullable GroupTable getValueTable(int column) {
    return keys.getValueTable(column);
  }

  void findRows(
      KeyLookup state, List<? extends ColumnVector> keyColumns, int rowCount, int[] groupIds) {
    if (getGroupCount() == 0) {
      Arrays.fill(groupIds, 0, rowCount, -1);
      return;
    }
    state.ensureCapacity(rowCount);
    if (packing != null) {
      packKeys(state, packing, state.internKeys(keyColumns, rowCount, false), rowCount);
    } else if (pagedIndex != null) {
      pagedIndex.computeCodes(state, keyColumns.getFirst(), rowCount, false);
    }
    if (isIndexedDirectly()) {
      array.findCodes(state.arrayCodes, rowCount, groupIds);
    } else if (wordTable != null) {
      state.findWords(wordTable, rowCount, groupIds);
    } else {
      computeHashes(state, keyColumns, rowCount);
      index.findHashes(state, rowCount, groupIds);
      if (mode == Mode.UNPACKED) {
        resolveCollisions(state, keyColumns, rowCount, groupIds, false);
      } else {
        rejectInvalidCodes(state.getCodes(), rowCount, groupIds);
      }
    }
  }

  /**
   * Packs the keys, after changing the representation if necessary, and returns them with interned
   * values.
   */
  private List<ColumnVector> packForInsertion(
      List<? extends ColumnVector> keyColumns, int rowCount) {
    if (mode == Mode.UNDECIDED) {
      keys.startInterning();
    }
    List<ColumnVector> integerKeys = lookup.internKeys(keyColumns, rowCount, true);
    int groupBound = getGroupCount() + rowCount;
    // Without a dictionary, the values of a single column are as costly to look up as the keys.
    boolean isSingleFlatKey = types.size() == 1 && keyColumns.getFirst() instanceof FlatVector;
    if (isInterningWasteful(isSingleFlatKey ? MIN_SAMPLE_VALUE_COUNT : MAX_INTERNED_VALUE_COUNT)) {
      avoidsInterning = true;
      rebuildIndex(null, groupBound);
      return integerKeys;
    }
    if (mode == Mode.TAGGED && tryStartPaging(keyColumns, rowCount)) {
      return integerKeys;
    }
    if (packing != null && chooseMode(packing, groupBound) == mode) {
      packKeys(lookup, packing, integerKeys, rowCount);
      if (mode == Mode.ARRAY
          ? !IdSelection.hasNegativeId(lookup.arrayCodes, rowCount)
          : lookup.areWordsValid(rowCount)) {
        return integerKeys;
      }
    }
    List<ValueRange> ranges = Stream.generate(ValueRange::new).limit(types.size()).toList();
    extendRanges(new RowBatch(integerKeys, rowCount), ranges);
    visitStoredKeys((batch, _) -> extendRanges(batch, ranges));
    KeyPacking candidate = KeyPacking.create(ranges, true, packing);
    // Unlike a large array, pages need no rebuild when the range grows.
    boolean isCachedArray =
        candidate != null
            && ArrayLimits.allowsCachedArray((double) candidate.getCodeCount(), groupBound);
    if (!isCachedArray && tryStartPaging(keyColumns, rowCount)) {
      return integerKeys;
    }
    rebuildIndex(candidate, groupBound);
    if (packing != null) {
      packKeys(lookup, packing, integerKeys, rowCount);
    }
    return integerKeys;
  }

  private void packKeys(
      KeyLookup state, KeyPacking current, List<? extends ColumnVector> integerKeys, int rowCount) {
    if (mode == Mode.ARRAY) {
      state.packArrayCodes(current, integerKeys, rowCount);
    } else {
      state.packKeys(current, integerKeys, rowCount);
    }
  }

  /** Changes to pages and computes the codes of a batch, unless the keys are too sparse. */
  private boolean tryStartPaging(List<? extends ColumnVector> keyColumns, int rowCount) {
    if (!allowsPages || getGroupCount() < nextPagingGroupCount) {
      return false;
    }
    // Half of the limit keeps the next batches from undoing the change.
    long codeLimit = limits.getPageLimit(getGroupCount() + rowCount) / 2;
    PagedIndex candidate = new PagedIndex();
    candidate.computeCodes(lookup, keyColumns.getFirst(), rowCount, true);
    visitStoredKeys((batch, _) -> {
      if (candidate.getCodeCount() <= codeLimit) {
        candidate.computeCodes(lookup, batch.getColumn(0), batch.rowCount(), true);
      }
    });
    if (candidate.getCodeCount() > codeLimit) {
      nextPagingGroupCount = 2L * getGroupCount() + rowCount;
      return false;
    }
    mode = Mode.PAGED;
    pagedIndex = candidate;
    packing = null;
    index = new HashIndex();
    array.reset(candidate.getCodeCount());
    visitStoredKeys(this::indexDistinctKeys);
    candidate.computeCodes(lookup, keyColumns.getFirst(), rowCount, false);
    return true;
  }

  /** Computes the codes of a batch, or discards the index if the keys have become too sparse. */
  private void addPages(PagedIndex pages, ColumnVector key, int rowCount) {
    pages.computeCodes(lookup, key, rowCount, true);
    if (allowsPages && pages.getCodeCount() > limits.getPageLimit(getGroupCount() + rowCount)) {
      mode = Mode.UNDECIDED;
      pagedIndex = null;
      nextPagingGroupCount = 2L * getGroupCount() + rowCount;
    } else {
      array.extend(pages.getCodeCount());
    }
  }

  private void extendRanges(RowBatch integerKeys, List<ValueRange> ranges) {
    for (int i = 0; i < ranges.size(); i++) {
      lookup.extendRange(integerKeys.getColumn(i), integerKeys.rowCount(), ranges.get(i));
    }
  }

  private Mode chooseMode(@Nullable KeyPacking candidate, int groupBound) {
    if (candidate == null) {
      return Mode.UNPACKED;
    }
    long groupCount = Math.max(groupBound, expectedGroupCount);
    // The bound falls when a smaller batch follows, which must not undo an earlier choice.
    if (candidate == packing && mode != Mode.TAGGED) {
      return mode;
    }
    if (limits.allowsArray((double) candidate.getCodeCount(), groupCount, expectedGroupCount > 0)) {
      return Mode.ARRAY;
    }
    return candidate.getCodeBits() <= index.getTagBits(groupCount) ? Mode.TAGGED : Mode.WORDS;
  }

  private boolean isInterningWasteful(int maxValueCount) {
    for (ValueInterner interner : lookup.interners) {
      if (interner != null
          && interner.getValues().getSize() > maxValueCount
          && !interner.isCacheEffective()) {
        return true;
      }
    }
    return false;
  }

  private void discardInternedValues() {
    keys.stopInterning();
    Arrays.fill(lookup.interners, null);
  }

  private void rebuildIndex(@Nullable KeyPacking candidate, int groupBound) {
    mode = chooseMode(candidate, groupBound);
    packing = candidate;
    wordTable = null;
    int capacity = Math.max(getGroupCount(), expectedGroupCount);
    if (candidate == null) {
      discardInternedValues();
    } else if (mode == Mode.ARRAY) {
      array.reset((int) candidate.getCodeCount());
    } else if (mode == Mode.WORDS) {
      wordTable = createUnpacked(Collections.nCopies(candidate.getWordCount(), DataType.BIGINT));
      wordTable.index.ensureCapacity(capacity);
    }
    if (mode != Mode.ARRAY) {
      array = new CodeArray();
    }
    if (mode == Mode.ARRAY || mode == Mode.WORDS) {
      index = new HashIndex();
    } else {
      index.clear();
      index.ensureCapacity(capacity);
    }
    visitStoredKeys(this::indexDistinctKeys);
  }

  private void indexDistinctKeys(RowBatch batch, int firstGroupId) {
    int rowCount = batch.rowCount();
    lookup.ensureCapacity(rowCount);
    if (packing != null) {
      packKeys(lookup, packing, batch.columns(), rowCount);
    } else if (pagedIndex != null) {
      pagedIndex.computeCodes(lookup, batch.getColumn(0), rowCount, false);
    }
    if (isIndexedDirectly()) {
      int[] codes = lookup.arrayCodes;
      for (int row = 0; row < rowCount; row++) {
        array.insertEntry(codes[row], firstGroupId + row);
      }
    } else if (wordTable != null) {
      RowBatch words = new RowBatch(lookup.words, rowCount);
      wordTable.keys.appendKeys(lookup.words, List.of(), null, rowCount);
      wordTable.indexDistinctKeys(words, firstGroupId);
    } else {
      computeHashes(lookup, batch.columns(), rowCount);
      index.insertEntries(lookup, rowCount, firstGroupId);
    }
  }

  private void visitStoredKeys(ObjIntConsumer<RowBatch> visitor) {
    lookup.ensureCapacity(Math.min(getGroupCount(), RowBatch.MAX_ROW_COUNT));
    keys.visitIntegerKeys(visitor);
  }

  private void computeHashes(
      KeyLookup state, List<? extends ColumnVector> keyColumns, int rowCount) {
    if (packing == null) {
      state.hashKeys(keyColumns, rowCount);
    } else {
      packing.hashCodes(state.getCodes(), rowCount, state.hashes);
    }
  }

  /**
   * Adds the packed keys to the word table. Returns the number of new groups, and writes a row of
   * each to the lookup.
   */
  private int addWords(int rowCount, int[] groupIds) {
    GroupTable table = Objects.requireNonNull(wordTable);
    table.addRows(lookup.words, rowCount, groupIds);
    int oldCount = getGroupCount();
    int newCount = table.getGroupCount() - oldCount;
    for (int row = rowCount - 1; newCount > 0 && row >= 0; row--) {
      if (groupIds[row] >= oldCount) {
        lookup.rows[groupIds[row] - oldCount] = row;
      }
    }
    return newCount;
  }

  private static void rejectInvalidCodes(long[] codes, int rowCount, int[] groupIds) {
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] |= (int) (codes[row] >> 63);
    }
  }

  /** Corrects the rows that matched the tag of another key. */
  private void resolveCollisions(
      KeyLookup state,
      List<? extends ColumnVector> keyColumns,
      int rowCount,
      int[] groupIds,
      boolean addsKeys) {
    int mismatchCount = state.findMismatches(keyColumns, rowCount, groupIds);
    for (int i = 0; i < mismatchCount; i++) {
      int row = state.rows[i];
      int groupId =
          index.findEntry(state.hashes[row], candidate -> isEqualKey(keyColumns, row, candidate));
      if (groupId < 0 && addsKeys) {
        groupId = getGroupCount();
        index.ensureCapacity(groupId + 1);
        index.insertEntry(state.hashes[row], groupId);
        keys.appendKeys(keyColumns, List.of(), new int[] {row}, 1);
      }
      groupIds[row] = groupId;
    }
  }

  private boolean isEqualKey(List<? extends ColumnVector> keyColumns, int row, int groupId) {
    for (int i = 0; i < keyColumns.size(); i++) {
      if (ValueOrder.compareRows(keyColumns.get(i), row, keys.getColumn(i), groupId) != 0) {
        return false;
      }
    }
    return true;
  }
}
