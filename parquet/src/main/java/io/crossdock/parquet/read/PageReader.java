package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.PageCodec;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.memory.HeapGuard;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the data pages of a column chunk, and decodes those that the caller asks for.
 *
 * <p>An entry is one pair of levels: a row of a flat column. Entry {@code i} of a decoded page has
 * the value {@code getValues()[getValueIndexes()[i]]}, for dictionary pages and pages with NULLs
 * alike. The decoded arrays are valid until the next {@link #decodePage}.
 */
final class PageReader {
  private static final int MAX_PAGE_ENTRY_COUNT = 1 << 26;
  private static final int MAX_PAGE_BYTES = 500 << 20;

  private record Page(PageHeader header, ByteSource body) {}

  private final LeafColumn leaf;
  private final DataType targetType;
  private final ValueDecoder valueDecoder;
  private final ByteSink decompressedBytes = new ByteSink();
  private final CRC32 checksum = new CRC32();

  private ColumnMetaData chunk = new ColumnMetaData();
  private Iterator<PageRun> runs = List.<PageRun>of().iterator();
  private ByteSource run = new ByteSource(new byte[0], 0, 0);
  private @Nullable Page dictionaryPage;
  private @Nullable FlatVector dictionary;
  private @Nullable Page page;
  private int startEntry;
  private int entryCount;

  private int[] repetitionLevels = new int[0];
  private int[] definitionLevels = new int[0];
  private int[] valueIndexes = new int[0];
  private int[] presentIndexes = new int[0];
  private int[] presentEntries = new int[0];
  private boolean hasValueIndexes;
  private boolean hasPresentEntries;
  private FlatVector values;
  private int presentCount;
  private boolean isDictionaryEncoded;

  PageReader(LeafColumn leaf, DataType targetType) {
    this.leaf = leaf;
    this.targetType = targetType;
    this.valueDecoder = new ValueDecoder(leaf, targetType);
    this.values = FlatVector.create(targetType);
  }

  void openChunk(ColumnMetaData newChunk, List<PageRun> pageRuns) {
    chunk = newChunk;
    runs = pageRuns.iterator();
    run = new ByteSource(new byte[0], 0, 0);
    dictionaryPage = null;
    dictionary = null;
    page = null;
    startEntry = 0;
    entryCount = 0;
  }

  /** Moves to the next data page without decoding it. Returns false at the end of the chunk. */
  boolean advancePage() {
    startEntry += entryCount;
    entryCount = 0;
    while (startEntry < chunk.num_values) {
      if (run.available() == 0) {
        if (!runs.hasNext()) {
          return false;
        }
        PageRun next = runs.next();
        run = new ByteSource(next.bytes(), next.offset(), next.length());
        startEntry = next.firstRow();
        continue;
      }
      PageHeader header = PageHeaders.readHeader(run);
      Page next = new Page(header, run.takeSource(header.compressed_page_size));
      if (header.type == PageType.DICTIONARY_PAGE && header.isSetDictionary_page_header()) {
        dictionaryPage = next;
      } else if (header.type != PageType.INDEX_PAGE) {
        page = next;
        entryCount = getEntryCount(header);
        if (entryCount > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private int getEntryCount(PageHeader header) {
    int count;
    if (header.type == PageType.DATA_PAGE && header.isSetData_page_header()) {
      count = header.data_page_header.num_values;
    } else if (header.type == PageType.DATA_PAGE_V2 && header.isSetData_page_header_v2()) {
      count = header.data_page_header_v2.num_values;
    } else {
      throw new ParquetFormatException(
          "a page of type %s has no header of that type".formatted(header.type));
    }
    if (count < 0 || count > chunk.num_values - startEntry) {
      throw new ParquetFormatException(
          "a page of %d values exceeds its chunk of %d".formatted(count, chunk.num_values));
    }
    checkLimit(count, MAX_PAGE_ENTRY_COUNT, "values");
    return count;
  }

  private static void checkLimit(int count, int limit, String unit) {
    if (count > limit) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a Parquet page of %d %s exceeds the limit of %d".formatted(count, unit, limit));
    }
  }

  /** Decodes the current page. Called at most once for each page. */
  void decodePage() {
    Page current = Objects.requireNonNull(page);
    PageHeader header = current.header();
    ByteSource body = current.body();
    verifyChecksum(current);
    presentCount = entryCount;
    hasValueIndexes = false;
    hasPresentEntries = false;
    Encoding encoding;
    if (header.type == PageType.DATA_PAGE) {
      DataPageHeader dataHeader = header.data_page_header;
      body = decompressBody(body, header.uncompressed_page_size, decompressedBytes);
      decodeV1Levels(body, dataHeader);
      encoding = dataHeader.encoding;
    } else {
      DataPageHeaderV2 dataHeader = header.data_page_header_v2;
      int levelStart = body.getPosition();
      decodeRepetitionLevels(body.takeSource(dataHeader.repetition_levels_byte_length));
      decodeDefinitionLevels(body.takeSource(dataHeader.definition_levels_byte_length));
      if (!dataHeader.isSetIs_compressed() || dataHeader.is_compressed) {
        body =
            decompressBody(
                body,
                header.uncompressed_page_size - (body.getPosition() - levelStart),
                decompressedBytes);
      }
      encoding = dataHeader.encoding;
    }
    isDictionaryEncoded =
        encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    if (isDictionaryEncoded) {
      decodeIndexes(body);
    } else {
      values = valueDecoder.decodeValues(encoding, body, presentCount);
      if (presentCount < entryCount) {
        values.appendNull();
      }
    }
  }

  private void verifyChecksum(Page checkedPage) {
    if (checkedPage.header().isSetCrc()) {
      checksum.reset();
      checksum.update(
          checkedPage.body().bytes,
          checkedPage.body().getPosition(),
          checkedPage.body().available());
      if ((int) checksum.getValue() != checkedPage.header().crc) {
        throw new ParquetFormatException(
            "a page of column %s does not match its checksum"
                .formatted(String.join(".", chunk.path_in_schema)));
      }
    }
  }

  private ByteSource decompressBody(ByteSource body, int rawLength, ByteSink buffer) {
    if (chunk.codec == CompressionCodec.UNCOMPRESSED) {
      return body;
    }
    if (rawLength < 0 || rawLength > chunk.total_uncompressed_size) {
      throw new ParquetFormatException(
          "a page of %d bytes exceeds its chunk of %d"
              .formatted(rawLength, chunk.total_uncompressed_size));
    }
    checkLimit(rawLength, MAX_PAGE_BYTES, "bytes");
    byte[] output = buffer.reserve(rawLength);
    PageCodec.decompress(
        chunk.codec, body.bytes, body.getPosition(), body.available(), output, rawLength);
    return new ByteSource(output, 0, rawLength);
  }

  private void decodeV1Levels(ByteSource body, DataPageHeader header) {
    if (leaf.maxRepetitionLevel() > 0) {
      if (header.repetition_level_encoding == Encoding.BIT_PACKED) {
        repetitionLevels = ensureEntryCapacity(repetitionLevels);
        RleDecoder.decodeLegacyLevels(
            body, getBitWidth(leaf.maxRepetitionLevel()), repetitionLevels, entryCount);
      } else {
        decodeRepetitionLevels(body.takeSource(body.readInt()));
      }
    }
    if (leaf.maxDefinitionLevel() > 0) {
      if (header.definition_level_encoding == Encoding.BIT_PACKED) {
        definitionLevels = ensureEntryCapacity(definitionLevels);
        RleDecoder.decodeLegacyLevels(
            body, getBitWidth(leaf.maxDefinitionLevel()), definitionLevels, entryCount);
        countPresentValues();
      } else {
        decodeDefinitionLevels(body.takeSource(body.readInt()));
      }
    }
  }

  private void decodeRepetitionLevels(ByteSource input) {
    if (leaf.maxRepetitionLevel() > 0) {
      repetitionLevels = ensureEntryCapacity(repetitionLevels);
      RleDecoder.decodeValues(
          input, getBitWidth(leaf.maxRepetitionLevel()), repetitionLevels, entryCount);
    }
  }

  private void decodeDefinitionLevels(ByteSource input) {
    int maxLevel = leaf.maxDefinitionLevel();
    if (maxLevel > 0
        && !RleDecoder.startsWithRun(input, getBitWidth(maxLevel), maxLevel, entryCount)) {
      definitionLevels = ensureEntryCapacity(definitionLevels);
      RleDecoder.decodeValues(input, getBitWidth(maxLevel), definitionLevels, entryCount);
      countPresentValues();
    }
  }

  private void countPresentValues() {
    int[] levels = definitionLevels;
    int maxLevel = leaf.maxDefinitionLevel();
    int count = 0;
    for (int i = 0; i < entryCount; i++) {
      count += isPresent(levels[i], maxLevel);
    }
    presentCount = count;
  }

  /** Returns 1 or 0, without a branch: NULLs are unpredictable. */
  private static int isPresent(int level, int maxLevel) {
    return (maxLevel - 1 - level) >>> 31;
  }

  /** Points each entry at its value, or at the NULL that follows the values. */
  private void indexPresentValues() {
    valueIndexes = ensureEntryCapacity(valueIndexes);
    int[] indexes = valueIndexes;
    int[] levels = definitionLevels;
    int maxLevel = leaf.maxDefinitionLevel();
    int nullIndex = presentCount;
    int next = 0;
    for (int i = 0; i < entryCount; i++) {
      int present = isPresent(levels[i], maxLevel);
      indexes[i] = nullIndex + ((next - nullIndex) & -present);
      next += present;
    }
    if (isDictionaryEncoded) {
      int[] dictionaryIndexes = presentIndexes;
      for (int i = 0; i < entryCount; i++) {
        indexes[i] = dictionaryIndexes[indexes[i]];
      }
    }
  }

  private void decodeIndexes(ByteSource body) {
    FlatVector entries = dictionary == null ? decodeDictionary() : dictionary;
    int valueCount = entries.getSize() - (entries.mayHaveNulls() ? 1 : 0);
    boolean hasNulls = presentCount < entryCount;
    presentIndexes = ensureEntryCapacity(presentIndexes);
    int[] indexes = presentIndexes;
    if (presentCount > 0) {
      RleDecoder.decodeValues(body, body.readUnsignedByte(), indexes, presentCount);
    }
    int signBits = 0;
    for (int i = 0; i < presentCount; i++) {
      signBits |= indexes[i] | (valueCount - 1 - indexes[i]);
    }
    if (signBits < 0) {
      throw new ParquetFormatException(
          "an index exceeds the dictionary of %d values".formatted(valueCount));
    }
    if (hasNulls) {
      if (!entries.mayHaveNulls()) {
        // A published dictionary is immutable, so the NULL entry goes into a copy.
        entries = dictionary == null ? entries : entries.copy();
        entries.appendNull();
      }
      indexes[presentCount] = valueCount;
    }
    dictionary = entries;
    values = entries;
  }

  private FlatVector decodeDictionary() {
    if (dictionaryPage == null) {
      throw new ParquetFormatException("a dictionary-encoded page has no dictionary");
    }
    PageHeader header = dictionaryPage.header();
    int count = header.dictionary_page_header.num_values;
    if (count < 0) {
      throw new ParquetFormatException("a dictionary has %d values".formatted(count));
    }
    verifyChecksum(dictionaryPage);
    ByteSource body =
        decompressBody(dictionaryPage.body(), header.uncompressed_page_size, new ByteSink());
    // Consumers can retain a dictionary, so it shares no array with the chunk or with this reader.
    if (body == dictionaryPage.body()) {
      ByteSink copy = new ByteSink();
      copy.write(body.bytes, body.getPosition(), body.available());
      body = new ByteSource(copy.getBytes(), 0, copy.getSize());
    }
    return new ValueDecoder(leaf, targetType).decodeValues(Encoding.PLAIN, body, count);
  }

  private int[] ensureEntryCapacity(int[] array) {
    if (array.length >= entryCount) {
      return array;
    }
    HeapGuard.checkAllocation((long) entryCount * Integer.BYTES);
    return new int[entryCount];
  }

  private static int getBitWidth(int maxLevel) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
  }

  /** Returns the index in the chunk of the current page's first entry. */
  int getStartEntry() {
    return startEntry;
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the larger of the mean value sizes of the current page and of the dictionary. */
  int estimateEntryBytes() {
    int entryBytes = Objects.requireNonNull(page).header().uncompressed_page_size / entryCount;
    if (dictionaryPage == null) {
      return entryBytes;
    }
    PageHeader header = dictionaryPage.header();
    return Math.max(
        entryBytes,
        header.uncompressed_page_size / Math.max(1, header.dictionary_page_header.num_values));
  }

  boolean isDictionaryEncoded() {
    return isDictionaryEncoded;
  }

  FlatVector getValues() {
    return values;
  }

  /** Returns the index of each entry's value, or null if entry {@code i} has value {@code i}. */
  int @Nullable [] getValueIndexes() {
    if (presentCount == entryCount) {
      return getPresentIndexes();
    }
    if (!hasValueIndexes) {
      indexPresentValues();
      hasValueIndexes = true;
    }
    return valueIndexes;
  }

  int getPresentCount() {
    return presentCount;
  }

  /** Like {@link #getValueIndexes}, for the entries that are not NULL. */
  int @Nullable [] getPresentIndexes() {
    return isDictionaryEncoded ? presentIndexes : null;
  }

  /** Returns the entries that are not NULL. Requires a page that has a NULL. */
  int[] getPresentEntries() {
    if (!hasPresentEntries) {
      presentEntries = ensureEntryCapacity(presentEntries);
      int[] entries = presentEntries;
      int[] levels = definitionLevels;
      int maxLevel = leaf.maxDefinitionLevel();
      for (int i = 0, count = 0; i < entryCount; i++) {
        entries[count] = i;
        count += isPresent(levels[i], maxLevel);
      }
      hasPresentEntries = true;
    }
    return presentEntries;
  }

  int getRepetitionLevel(int entry) {
    return leaf.maxRepetitionLevel() == 0 ? 0 : repetitionLevels[entry];
  }

  int getDefinitionLevel(int entry) {
    return presentCount == entryCount ? leaf.maxDefinitionLevel() : definitionLevels[entry];
  }

  long getRetainedBytes() {
    long arrayBytes =
        ((long) repetitionLevels.length
                + definitionLevels.length
                + valueIndexes.length
                + presentIndexes.length)
            * Integer.BYTES;
    return arrayBytes
        + decompressedBytes.getBytes().length
        + valueDecoder.getRetainedBytes()
        + (dictionary == null ? 0 : dictionary.getRetainedBytes());
  }
}
