package io.crossdock.parquet.write;

import io.crossdock.parquet.format.BloomFilter;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.MetadataChecksums;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.RecordedTypes;
import io.crossdock.parquet.format.SchemaParser;
import io.crossdock.parquet.write.ChunkBuilder.EncodedChunk;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget.Compression;
import io.crossdock.plan.table.WrittenFile.ColumnMetrics;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one Parquet file, and hands out its bytes a row group at a time. Not thread-safe. Each
 * row group is followed by its Bloom filters; the page indexes precede the footer.
 */
public final class ParquetEncoder {
  static final int ROW_GROUP_ROW_COUNT = 1 << 17;

  private static final int MAX_ROW_GROUP_BYTES = 16 << 20;
  private static final int PAGE_ROW_COUNT = 2 * RowBatch.MAX_ROW_COUNT;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final String CREATED_BY = "crossdock version 0.1.0 (build release)";

  private record ChunkIndexes(
      ColumnChunk chunk, @Nullable ColumnIndex columnIndex, OffsetIndex offsetIndex) {}

  private final List<TableColumn> fileColumns;
  private final List<ParquetField> fields;
  private final List<DataType> leafTypes;
  private final int columnCount;
  private final PageBuffers buffers = new PageBuffers();
  private final List<LeafWriter> leafWriters = new ArrayList<>();
  private final Queue<LeafWriter> leavesWithFullPage = new ArrayDeque<>();
  private final List<EncodedChunk> finishedChunks = new ArrayList<>();
  private final List<FieldWriter> fieldWriters;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final List<ChunkIndexes> indexes = new ArrayList<>();
  private List<ByteSink> output = new ArrayList<>();
  private @Nullable List<KeyValue> recordedTypes;
  private boolean omitsExactCopies;
  private long outputBytes;
  private long rowCount;
  private int rowGroupRowCount;

  public ParquetEncoder(List<TableColumn> columns, Compression compression) {
    fileColumns = StoredNumerics.listFileColumns(columns);
    SchemaBuilder builder = new SchemaBuilder(fileColumns);
    columnCount = columns.size();
    leafTypes = builder.getLeaves().stream().map(SchemaBuilder.Leaf::type).toList();
    fields = SchemaParser.parseSchema(builder.getElements(), List.of(), "");
    CompressionCodec codec =
        switch (compression) {
          case NONE -> CompressionCodec.UNCOMPRESSED;
          case ZSTD -> CompressionCodec.ZSTD;
          case LZ4 -> CompressionCodec.LZ4_RAW;
          case SNAPPY -> CompressionCodec.SNAPPY;
          case GZIP -> CompressionCodec.GZIP;
        };
    for (ParquetField field : fields) {
      for (LeafColumn stored : field.getLeaves()) {
        // The declared type replaces the parsed one, which does not tell an interval from bytes.
        SchemaBuilder.Leaf declared = builder.getLeaves().get(stored.index());
        LeafColumn leaf =
            new LeafColumn(
                stored.index(),
                stored.storageType(),
                stored.typeLength(),
                declared.type(),
                stored.representation(),
                stored.maxDefinitionLevel(),
                stored.maxRepetitionLevel(),
                null);
        leafWriters.add(new LeafWriter(leaf, declared.path(), buffers, codec));
      }
    }
    fieldWriters = fields.stream().map(field -> new FieldWriter(field, leafWriters)).toList();
  }

  /** Called for a file that no table's properties describe. See {@link RecordedTypes}. */
  public void recordSqlTypes() {
    recordedTypes =
        IntStream.range(0, leafTypes.size())
            .mapToObj(i -> RecordedTypes.createEntry(i, leafTypes.get(i)))
            .flatMap(Optional::stream)
            .toList();
  }

  /** Makes the footer omit the exact copies of {@link StoredNumerics}, whose chunks stay unused. */
  public void omitExactCopies() {
    omitsExactCopies = true;
  }

  /** Called before the first row of a file that no lookup by value reads. */
  public void disableBloomFilters() {
    leafWriters.forEach(leaf -> leaf.sketches.disableBloomFilters());
  }

  public void appendBatch(RowBatch batch) {
    bufferBatch(batch);
    encodePendingRows();
  }

  /**
   * Copies the rows of {@code batch}. If they end a page, the caller can encode it one column at a
   * time with {@link #encodeNextPart}; otherwise the next call encodes all columns.
   */
  public void bufferBatch(RowBatch batch) {
    RowBatch fileBatch = fields.size() == columnCount ? batch : StoredNumerics.convertBatch(batch);
    for (int offset = 0; offset < batch.rowCount(); ) {
      encodePendingRows();
      int count =
          Math.min(batch.rowCount() - offset, PAGE_ROW_COUNT - rowGroupRowCount % PAGE_ROW_COUNT);
      for (int i = 0; i < fieldWriters.size(); i++) {
        fieldWriters.get(i).appendRows(fileBatch.getColumn(i), offset, count);
      }
      offset += count;
      rowCount += count;
      rowGroupRowCount += count;
      for (LeafWriter leaf : leafWriters) {
        if (rowGroupRowCount % PAGE_ROW_COUNT == 0 || leaf.getPageBytes() > MAX_PAGE_BYTES) {
          leavesWithFullPage.add(leaf);
        }
      }
    }
  }

  /** Returns whether a page or a row group is full, and not encoded yet. */
  public boolean hasPendingPart() {
    return !leavesWithFullPage.isEmpty()
        || !finishedChunks.isEmpty()
        || rowGroupRowCount == ROW_GROUP_ROW_COUNT
        || getRowGroupBytes() >= MAX_ROW_GROUP_BYTES;
  }

  /** Encodes one column's page, or ends its chunk. Requires {@link #hasPendingPart}. */
  public void encodeNextPart() {
    if (!leavesWithFullPage.isEmpty()) {
      leavesWithFullPage.remove().flushPage();
    } else if (finishedChunks.size() < leafWriters.size() - 1) {
      finishNextChunk();
    } else {
      flushRowGroup();
    }
  }

  private void encodePendingRows() {
    while (hasPendingPart()) {
      encodeNextPart();
    }
  }

  private long getRowGroupBytes() {
    long byteCount = 0;
    for (LeafWriter leaf : leafWriters) {
      byteCount += leaf.getChunkBytes();
    }
    return byteCount;
  }

  private void startFile() {
    if (outputBytes == 0) {
      ByteSink magic = new ByteSink();
      magic.write(ParquetFooter.MAGIC.getBytes(StandardCharsets.US_ASCII));
      addOutput(magic);
    }
  }

  /** The chunks become output together, so that a row group is one write. */
  private void finishNextChunk() {
    startFile();
    long offset =
        outputBytes
            + finishedChunks.stream()
                .flatMap(chunk -> chunk.parts().stream())
                .mapToLong(ByteSink::getSize)
                .sum();
    finishedChunks.add(leafWriters.get(finishedChunks.size()).finishChunk(offset));
  }

  private void flushRowGroup() {
    startFile();
    if (rowGroupRowCount == 0) {
      return;
    }
    while (finishedChunks.size() < leafWriters.size()) {
      finishNextChunk();
    }
    long startOffset = outputBytes;
    List<EncodedChunk> chunks = List.copyOf(finishedChunks);
    finishedChunks.clear();
    for (EncodedChunk chunk : chunks) {
      chunk.parts().forEach(this::addOutput);
      indexes.add(new ChunkIndexes(chunk.metadata(), chunk.columnIndex(), chunk.offsetIndex()));
    }
    long uncompressedBytes =
        chunks.stream()
            .mapToLong(chunk -> chunk.metadata().meta_data.total_uncompressed_size)
            .sum();
    rowGroups.add(
        new RowGroup(
                chunks.stream().map(EncodedChunk::metadata).toList(),
                uncompressedBytes,
                rowGroupRowCount)
            .setFile_offset(startOffset)
            .setTotal_compressed_size(outputBytes - startOffset));
    chunks.forEach(this::writeBloomFilter);
    rowGroupRowCount = 0;
  }

  private void writeBloomFilter(EncodedChunk chunk) {
    BloomFilter filter = chunk.bloomFilter();
    if (filter != null) {
      ByteSink sink = new ByteSink();
      try {
        filter.writeTo(sink);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      chunk
          .metadata()
          .meta_data
          .setBloom_filter_offset(outputBytes)
          .setBloom_filter_length(sink.getSize());
      MetadataChecksums.recordBloomFilter(chunk.metadata().meta_data, sink);
      addOutput(sink);
    }
  }

  /** Encodes the remaining rows and the footer. */
  public void finishFile() {
    encodePendingRows();
    flushRowGroup();
    SchemaBuilder schema =
        new SchemaBuilder(omitsExactCopies ? fileColumns.subList(0, columnCount) : fileColumns);
    int leafCount = schema.getLeaves().size();
    if (leafCount < leafWriters.size()) {
      retainLeadingChunks(leafCount);
    }
    ByteSink tail = new ByteSink();
    try {
      writePageIndexes(tail);
      FileMetaData metadata =
          new FileMetaData(2, schema.getElements(), rowCount, rowGroups)
              .setCreated_by(CREATED_BY)
              .setKey_value_metadata(recordedTypes)
              .setColumn_orders(
                  Collections.nCopies(leafCount, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
      MetadataChecksums.writeFooter(metadata, tail);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    tail.write(ParquetFooter.MAGIC.getBytes(StandardCharsets.US_ASCII));
    addOutput(tail);
  }

  private void retainLeadingChunks(int leafCount) {
    for (int index = rowGroups.size() - 1; index >= 0; index--) {
      RowGroup rowGroup = rowGroups.get(index);
      for (ColumnChunk chunk : rowGroup.columns.subList(leafCount, leafWriters.size())) {
        rowGroup.total_byte_size -= chunk.meta_data.total_uncompressed_size;
        rowGroup.total_compressed_size -= chunk.meta_data.total_compressed_size;
      }
      rowGroup.setColumns(rowGroup.columns.subList(0, leafCount));
      int firstIndex = index * leafWriters.size();
      indexes.subList(firstIndex + leafCount, firstIndex + leafWriters.size()).clear();
    }
  }

  private void writePageIndexes(ByteSink tail) throws IOException {
    for (ChunkIndexes entry : indexes) {
      int start = tail.getSize();
      if (entry.columnIndex() != null) {
        Util.writeColumnIndex(entry.columnIndex(), tail);
        entry
            .chunk()
            .setColumn_index_offset(outputBytes + start)
            .setColumn_index_length(tail.getSize() - start);
      }
    }
    for (ChunkIndexes entry : indexes) {
      int start = tail.getSize();
      Util.writeOffsetIndex(entry.offsetIndex(), tail);
      entry
          .chunk()
          .setOffset_index_offset(outputBytes + start)
          .setOffset_index_length(tail.getSize() - start);
    }
  }

  private void addOutput(ByteSink part) {
    output.add(part);
    outputBytes += part.getSize();
  }

  /** Returns the next bytes of the file, possibly none. The caller owns the buffers. */
  public List<ByteSink> takeOutput() {
    if (output.isEmpty() || !finishedChunks.isEmpty()) {
      return List.of();
    }
    List<ByteSink> parts = output;
    output = new ArrayList<>();
    return parts;
  }

  /** Returns the size of the finished row groups, or of the file once it is finished. */
  public long getOutputBytes() {
    return outputBytes;
  }

  public long getRowCount() {
    return rowCount;
  }

  public List<Long> getSplitOffsets() {
    return rowGroups.stream().map(RowGroup::getFile_offset).toList();
  }

  /** Returns the metrics of the top-level flat columns of a finished file. */
  public List<ColumnMetrics> getColumnMetrics() {
    return fields.stream()
        .limit(columnCount)
        .filter(field -> !field.type().isNested())
        .map(field -> leafWriters.get(field.requireLeaf().index()).getMetrics(field.fieldId()))
        .toList();
  }

  public long getRetainedBytes() {
    long byteCount = buffers.getRetainedBytes();
    for (LeafWriter leaf : leafWriters) {
      byteCount += leaf.getRetainedBytes();
    }
    return byteCount;
  }
}
