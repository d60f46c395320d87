package io.crossdock.parquet.write;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.plan.table.WrittenFile.ColumnMetrics;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.encoding.ByteSink;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.CompressionCodec;

/** Buffers the levels and values of one primitive column, and turns them into pages and chunks. */
final class LeafWriter {
  private final LeafColumn leaf;
  private final List<String> path;
  private final PageBuffers buffers;
  private final CompressionCodec codec;
  final ValueSketches sketches = new ValueSketches();
  private final ValueEncoder encoder;
  private ChunkBuilder chunk;
  private int previousChunkBytes;
  private ValueStatistics fileStatistics = ValueStatistics.EMPTY;
  private long fileBytes;

  // A flat column stores definition levels only from the page's first batch that can have NULLs.
  private int[] definitionLevels = new int[0];
  private int[] repetitionLevels = new int[0];
  private int levelCount;
  private int entryCount;
  private int rowCount;
  private int nullCount;

  LeafWriter(LeafColumn leaf, List<String> path, PageBuffers buffers, CompressionCodec codec) {
    this.leaf = leaf;
    this.path = path;
    this.buffers = buffers;
    this.codec = codec;
    this.encoder =
        ValueEncoder.create(leaf, buffers, sketches, codec != CompressionCodec.UNCOMPRESSED);
    this.chunk = new ChunkBuilder(leaf, buffers, codec);
  }

  /** Appends rows of a flat column and returns the number of NULLs among them. */
  int appendRows(ColumnVector vector, int offset, int count) {
    FlatVector base = vector.getBase();
    int[] rows = null;
    int rowOffset = offset;
    if (vector instanceof DictionaryVector dictionary) {
      rows = dictionary.getIndexes();
    } else if (vector != base) {
      rows = buffers.getInts(count);
      rowOffset = 0;
      Arrays.fill(rows, 0, count, 0);
    }
    int presentCount = count;
    boolean[] nulls = base.getNulls();
    if (nulls != null) {
      int[] levels = extendDefinitionLevels(count);
      int[] presentRows = buffers.getInts(count);
      presentCount = 0;
      for (int i = 0; i < count; i++) {
        int row = rows == null ? rowOffset + i : rows[rowOffset + i];
        int level = nulls[row] ? 0 : 1;
        levels[entryCount + i] = level;
        presentRows[presentCount] = row;
        presentCount += level;
      }
      rows = presentRows;
      rowOffset = 0;
    }
    if (presentCount > 0) {
      encoder.appendValues(base, rows, rowOffset, presentCount, vector instanceof DictionaryVector);
    }
    entryCount += count;
    rowCount += count;
    nullCount += count - presentCount;
    return count - presentCount;
  }

  /** Stores the levels of all earlier entries, and makes room for those of {@code count} more. */
  private int[] extendDefinitionLevels(int count) {
    if (definitionLevels.length < entryCount + count) {
      definitionLevels =
          Arrays.copyOf(
              definitionLevels, Math.max(entryCount + count, 2 * definitionLevels.length));
    }
    Arrays.fill(definitionLevels, levelCount, entryCount, leaf.maxDefinitionLevel());
    levelCount = entryCount + count;
    return definitionLevels;
  }

  /** Appends one entry of a nested column that has no value. */
  void appendLevels(int repetitionLevel, int definitionLevel) {
    extendDefinitionLevels(1)[entryCount] = definitionLevel;
    if (repetitionLevels.length <= entryCount) {
      repetitionLevels = Arrays.copyOf(repetitionLevels, definitionLevels.length);
    }
    repetitionLevels[entryCount++] = repetitionLevel;
    rowCount += repetitionLevel == 0 ? 1 : 0;
    nullCount += definitionLevel < leaf.maxDefinitionLevel() ? 1 : 0;
  }

  /** Appends one entry of a nested column, with a value that is not NULL. */
  void appendValue(int repetitionLevel, FlatVector values, int row) {
    appendLevels(repetitionLevel, leaf.maxDefinitionLevel());
    encoder.appendValues(values, null, row, 1, false);
  }

  /** Ends the current page, if it has rows. Called between rows only. */
  void flushPage() {
    if (entryCount == 0) {
      return;
    }
    ByteSink page = buffers.rawPage;
    page.clear();
    writeLevels(repetitionLevels, leaf.maxRepetitionLevel(), false, page);
    if (nullCount > 0) {
      var _ = extendDefinitionLevels(0);
    }
    writeLevels(definitionLevels, leaf.maxDefinitionLevel(), nullCount == 0, page);
    ValueEncoder.EncodedValues values = encoder.encodePage(page);
    chunk.addDataPage(
        values.encoding(),
        entryCount,
        rowCount,
        new ValueStatistics(values.min(), values.max(), nullCount, values.nanCount()),
        previousChunkBytes + previousChunkBytes / 16);
    levelCount = 0;
    entryCount = 0;
    rowCount = 0;
    nullCount = 0;
  }

  private void writeLevels(int[] levels, int maxLevel, boolean areAllMaximum, ByteSink page) {
    if (maxLevel == 0) {
      return;
    }
    int lengthOffset = page.getSize();
    page.writeInt(0);
    if (areAllMaximum) {
      RleEncoder.writeRun(maxLevel, entryCount, BitPacker.getBitWidth(maxLevel), page);
    } else {
      buffers.rleEncoder.encodeValues(levels, entryCount, BitPacker.getBitWidth(maxLevel), page);
    }
    LittleEndian.setInt(
        page.getBytes(), lengthOffset, page.getSize() - lengthOffset - Integer.BYTES);
  }

  ChunkBuilder.EncodedChunk finishChunk(long fileOffset) {
    flushPage();
    buffers.rawPage.clear();
    int dictionarySize = encoder.finishChunk(buffers.rawPage);
    ChunkBuilder.EncodedChunk encoded =
        chunk.finishChunk(path, dictionarySize, sketches.finishChunk(), fileOffset);
    fileStatistics = fileStatistics.merge(leaf.type(), chunk.getStatistics());
    fileBytes += encoded.metadata().meta_data.total_compressed_size;
    previousChunkBytes = chunk.getDataPages().getSize();
    chunk = new ChunkBuilder(leaf, buffers, codec);
    return encoded;
  }

  /** Returns the metrics of the finished chunks. */
  ColumnMetrics getMetrics(int fieldId) {
    boolean hasOrder = leaf.type().kind() != TypeKind.INTERVAL;
    return new ColumnMetrics(
        fieldId,
        fileBytes,
        fileStatistics.nullCount(),
        fileStatistics.nanCount(),
        hasOrder ? fileStatistics.getLowerBound() : ScalarValue.ofNull(),
        hasOrder ? fileStatistics.getUpperBound() : ScalarValue.ofNull(),
        sketches.getFileRegisters());
  }

  /** Returns the approximate size of the current page before it is encoded. */
  long getPageBytes() {
    return encoder.getBufferedBytes() + entryCount;
  }

  int getChunkBytes() {
    return chunk.getDataPages().getSize();
  }

  long getRetainedBytes() {
    return encoder.getRetainedBytes()
        + sketches.getRetainedBytes()
        + chunk.getDataPages().getBytes().length
        + ((long) definitionLevels.length + repetitionLevels.length) * Integer.BYTES;
  }
}
