package io.crossdock.parquet.write;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.XxHash64;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.encoding.ByteSink;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Encodes strings with a dictionary while they repeat, and otherwise as DELTA_LENGTH_BYTE_ARRAY.
 */
final class BytesEncoder implements ValueEncoder {
  private static final int MAX_DICTIONARY_BYTES = 1 << 20;
  private static final int MAX_BLOOM_MEAN_LENGTH = 64;

  /** A larger input dictionary is not worth translating entry by entry. */
  private static final int MAX_TRANSLATED_DICTIONARY_SIZE = 1 << 17;

  private static final int UNKNOWN = -1;

  private final PageBuffers buffers;
  private final ValueSketches sketches;
  private final BytesDictionary dictionary = new BytesDictionary();

  /** The buffered values without a dictionary. They are contiguous in its data. */
  private final BytesVector pendingValues;

  private int[] pendingIndexes = new int[0];
  private int pendingIndexCount;
  private boolean isFirstPage = true;
  private boolean usesDictionary = true;

  /** For each entry of {@link #inputDictionary}, its index in the chunk's dictionary, or -1. */
  private int[] translatedIndexes = new int[0];

  private int[] missingEntries = new int[0];
  private @Nullable FlatVector inputDictionary;

  BytesEncoder(LeafColumn leaf, PageBuffers buffers, ValueSketches sketches) {
    this.buffers = buffers;
    this.sketches = sketches;
    this.pendingValues = new BytesVector(leaf.type());
  }

  @Override
  public void appendValues(
      FlatVector values, int @Nullable [] rows, int offset, int count, boolean isDictionary) {
    if (usesDictionary) {
      if (pendingIndexes.length < pendingIndexCount + count) {
        pendingIndexes =
            Arrays.copyOf(
                pendingIndexes, Math.max(pendingIndexCount + count, 2 * pendingIndexes.length));
      }
      if (isDictionary && rows != null && values.getSize() <= MAX_TRANSLATED_DICTIONARY_SIZE) {
        translateIndexes((BytesVector) values, rows, offset, count);
      } else if (isDictionary && rows != null) {
        addRuns(values, rows, offset, count);
      } else {
        // The values may be scattered over a join's build side. The cache misses of a copy overlap,
        // and those of the dictionary's branching probes do not.
        copyValues(values, rows, offset, count);
        movePendingValuesToDictionary();
      }
      pendingIndexCount += count;
    } else {
      copyValues(values, rows, offset, count);
    }
  }

  private void copyValues(FlatVector values, int @Nullable [] rows, int offset, int count) {
    if (rows == null) {
      pendingValues.appendRange(values, offset, count);
    } else {
      pendingValues.appendRows(values, rows, offset, count);
    }
  }

  /** Writes their indexes after the pending indexes. */
  private void movePendingValuesToDictionary() {
    dictionary.addValues(
        pendingValues,
        buffers.getLongs(pendingValues.getSize()),
        pendingIndexes,
        pendingIndexCount);
    pendingValues.clear();
  }

  /** Looks up only the first row of each run of one entry, which a sorted join produces. */
  private void addRuns(FlatVector entries, int[] rows, int offset, int count) {
    missingEntries = missingEntries.length < count ? new int[count] : missingEntries;
    int runCount = 1;
    missingEntries[0] = rows[offset];
    for (int i = 1; i < count; i++) {
      missingEntries[runCount] = rows[offset + i];
      runCount += -(rows[offset + i] ^ rows[offset + i - 1]) >>> 31;
    }
    copyValues(entries, missingEntries, 0, runCount);
    movePendingValuesToDictionary();
    // The expansion runs backwards, because it is in place.
    for (int i = count - 1; i > 0; i--) {
      pendingIndexes[pendingIndexCount + i] = pendingIndexes[pendingIndexCount + runCount - 1];
      runCount -= -(rows[offset + i] ^ rows[offset + i - 1]) >>> 31;
    }
  }

  private void translateIndexes(BytesVector entries, int[] rows, int offset, int count) {
    if (entries != inputDictionary) {
      inputDictionary = entries;
      if (translatedIndexes.length < entries.getSize()) {
        translatedIndexes = new int[entries.getSize()];
      }
      Arrays.fill(translatedIndexes, 0, entries.getSize(), UNKNOWN);
    }
    int[] translated = translatedIndexes;
    if (missingEntries.length < count) {
      missingEntries = new int[count];
    }
    int missingCount = 0;
    for (int i = 0; i < count; i++) {
      int entry = rows[offset + i];
      missingEntries[missingCount] = entry;
      missingCount += translated[entry] >>> 31;
      translated[entry] &= Integer.MAX_VALUE;
    }
    int[] output = pendingIndexes;
    copyValues(entries, missingEntries, 0, missingCount);
    movePendingValuesToDictionary();
    for (int i = 0; i < missingCount; i++) {
      translated[missingEntries[i]] = output[pendingIndexCount + i];
    }
    for (int i = 0; i < count; i++) {
      output[pendingIndexCount + i] = translated[rows[offset + i]];
    }
  }

  @Override
  public EncodedValues encodePage(ByteSink sink) {
    if (pendingIndexCount == 0 && pendingValues.getSize() == 0) {
      return new EncodedValues(Encoding.PLAIN, ScalarValue.ofNull(), ScalarValue.ofNull(), 0);
    }
    BytesVector entries = dictionary.getValues();
    if (isFirstPage && entries.getSize() > pendingIndexCount * 3L / 4) {
      pendingValues.appendRows(entries, pendingIndexes, 0, pendingIndexCount);
      if (pendingValues.getDataSize() <= (long) pendingIndexCount * MAX_BLOOM_MEAN_LENGTH) {
        sketches.requestBloomFilter(pendingIndexCount);
      }
      pendingIndexCount = 0;
      dictionary.clear();
      usesDictionary = false;
    }
    isFirstPage = false;
    return usesDictionary ? encodeIndexes(entries, sink) : encodeLengthsAndBytes(sink);
  }

  private EncodedValues encodeIndexes(BytesVector entries, ByteSink sink) {
    int count = pendingIndexCount;
    buffers.writeIndexes(pendingIndexes, count, entries.getSize(), sink);
    // The bounds compare each entry that the page uses once, instead of each row.
    int[] usedEntries = buffers.getInts(entries.getSize());
    Arrays.fill(usedEntries, 0, entries.getSize(), 0);
    for (int i = 0; i < count; i++) {
      usedEntries[pendingIndexes[i]] = 1;
    }
    int usedCount = 0;
    for (int entry = 0; entry < entries.getSize(); entry++) {
      int isUsed = usedEntries[entry];
      usedEntries[usedCount] = entry;
      usedCount += isUsed;
    }
    pendingIndexCount = 0;
    usesDictionary =
        entries.getDataSize() + (long) entries.getSize() * Integer.BYTES <= MAX_DICTIONARY_BYTES;
    return summarizeValues(Encoding.RLE_DICTIONARY, entries, usedEntries, usedCount);
  }

  private EncodedValues encodeLengthsAndBytes(ByteSink sink) {
    int count = pendingValues.getSize();
    long[] lengths = buffers.getLongs(count);
    for (int i = 0; i < count; i++) {
      lengths[i] = pendingValues.getLengths()[i];
    }
    buffers.deltaEncoder.encodeValues(lengths, count, true, sink);
    sink.write(pendingValues.getData(), 0, pendingValues.getDataSize());
    addHashes(pendingValues);
    EncodedValues result =
        summarizeValues(Encoding.DELTA_LENGTH_BYTE_ARRAY, pendingValues, null, count);
    pendingValues.clear();
    return result;
  }

  private static EncodedValues summarizeValues(
      Encoding encoding, BytesVector values, int @Nullable [] rows, int count) {
    int minRow = rows == null ? 0 : rows[0];
    int maxRow = minRow;
    int commonBytes = countCommonBytes(values, rows, count);
    long minPrefix = readPrefix(values, minRow, commonBytes);
    long maxPrefix = minPrefix;
    for (int i = 1; i < count; i++) {
      int row = rows == null ? i : rows[i];
      long prefix = readPrefix(values, row, commonBytes);
      if (prefix <= minPrefix && ValueOrder.compareBytes(values, row, values, minRow) < 0) {
        minRow = row;
        minPrefix = prefix;
      } else if (prefix >= maxPrefix && ValueOrder.compareBytes(values, row, values, maxRow) > 0) {
        maxRow = row;
        maxPrefix = prefix;
      }
    }
    return new EncodedValues(
        encoding, ScalarValue.readRow(values, minRow), ScalarValue.readRow(values, maxRow), 0);
  }

  /** Returns the length of a prefix that the values share, in whole words. */
  private static int countCommonBytes(BytesVector values, int @Nullable [] rows, int count) {
    int firstRow = rows == null ? 0 : rows[0];
    for (int offset = 0; ; offset += Long.BYTES) {
      for (int i = 0; i < count; i++) {
        int row = rows == null ? i : rows[i];
        if (values.getLengths()[row] < offset + Long.BYTES
            || readPrefix(values, row, offset) != readPrefix(values, firstRow, offset)) {
          return offset;
        }
      }
    }
  }

  /**
   * Returns 8 bytes from {@code offset} as a signed number of the same order. An owned buffer is
   * padded.
   */
  private static long readPrefix(BytesVector values, int row, int offset) {
    int length = values.getLengths()[row] - offset;
    long word =
        Long.reverseBytes(LittleEndian.getLong(values.getData(), values.getStarts()[row] + offset));
    return (length >= Long.BYTES ? word : word & ~(-1L >>> (length * Byte.SIZE))) ^ Long.MIN_VALUE;
  }

  private void addHashes(BytesVector values) {
    long[] hashes = buffers.getLongs(values.getSize());
    for (int i = 0; i < values.getSize(); i++) {
      hashes[i] =
          XxHash64.hashBytes(values.getData(), values.getStarts()[i], values.getLengths()[i]);
    }
    sketches.addHashes(hashes, values.getSize());
  }

  @Override
  public int finishChunk(ByteSink sink) {
    BytesVector entries = dictionary.getValues();
    int size = entries.getSize();
    for (int i = 0; i < size; i++) {
      sink.writeInt(entries.getLengths()[i]);
      sink.write(entries.getData(), entries.getStarts()[i], entries.getLengths()[i]);
    }
    addHashes(entries);
    dictionary.clear();
    inputDictionary = null;
    usesDictionary = true;
    isFirstPage = true;
    return size;
  }

  @Override
  public long getBufferedBytes() {
    return usesDictionary
        ? (long) pendingIndexCount * Integer.BYTES + dictionary.getValues().getDataSize() / 2
        : pendingValues.getDataSize();
  }

  @Override
  public long getRetainedBytes() {
    return pendingValues.getRetainedBytes()
        + dictionary.getRetainedBytes()
        + ((long) pendingIndexes.length + translatedIndexes.length) * Integer.BYTES;
  }
}
