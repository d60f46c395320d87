package io.crossdock.parquet.format;

import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.memory.HeapGuard;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.zip.CRC32C;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The validated metadata of a file. Immutable; the Thrift objects must not be modified.
 *
 * @param rowGroups the row groups that have rows
 * @param hasColumnOrders whether the writer declared the sort order of its statistics
 * @param checksum the CRC32C of the encoded footer
 */
public record ParquetFooter(
    List<ParquetField> fields,
    List<RowGroupMetadata> rowGroups,
    long rowCount,
    boolean hasColumnOrders,
    int encodedSizeBytes,
    long checksum,
    OptionalInt pageIndexChecksum) {
  public static final String MAGIC = "PAR1";

  private static final String ENCRYPTED_MAGIC = "PARE";
  private static final int MAGIC_BYTES = 4;
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;
  private static final int FIRST_READ_BYTES = 64 << 10;
  private static final int MAX_FOOTER_BYTES = 96 << 20;
  private static final int PARSED_BYTES_PER_FOOTER_BYTE = 10;
  private static final int MAX_CHUNK_BYTES = Integer.MAX_VALUE - (1 << 20);

  /**
   * One row group.
   *
   * @param firstRow the index in the file of its first row
   */
  public record RowGroupMetadata(
      int index, long firstRow, int rowCount, long startOffset, List<ColumnChunk> chunks) {
    public ColumnMetaData getChunk(LeafColumn leaf) {
      return chunks.get(leaf.index()).meta_data;
    }
  }

  /** Reads a footer with one request, or two if it is large. Blocks. */
  public static ParquetFooter readFooter(BlobStore blobStore, String path, long fileSizeBytes) {
    return readFooter(blobStore, new BlobInfo(path, fileSizeBytes, 0));
  }

  /** Reads the footer of one version of a file. */
  public static ParquetFooter readFooter(BlobStore blobStore, BlobInfo file) {
    try (BlobReader reader = blobStore.openReader(file.location(), file.contentVersion())) {
      return readFooter(reader, file.location(), file.sizeBytes());
    } catch (IOException failure) {
      throw ParquetFormatException.describeFailure(file.location(), failure);
    }
  }

  /** Reads the footer of an open file; {@code path} is for error messages. */
  public static ParquetFooter readFooter(BlobReader reader, String path, long fileSizeBytes) {
    try {
      if (fileSizeBytes < MAGIC_BYTES + TRAILER_BYTES) {
        throw new ParquetFormatException("it has only %d bytes".formatted(fileSizeBytes));
      }
      byte[] tail =
          readTail(reader, fileSizeBytes, (int) Math.min(fileSizeBytes, FIRST_READ_BYTES));
      String magic =
          new String(tail, tail.length - MAGIC_BYTES, MAGIC_BYTES, StandardCharsets.US_ASCII);
      if (magic.equals(ENCRYPTED_MAGIC)) {
        throw QueryException.createUnsupported("encrypted Parquet files");
      }
      if (!magic.equals(MAGIC)) {
        throw new ParquetFormatException("it does not end with the magic number " + MAGIC);
      }
      int length = LittleEndian.getInt(tail, tail.length - TRAILER_BYTES);
      if (length <= 0
          || length > Math.min(MAX_FOOTER_BYTES, fileSizeBytes - MAGIC_BYTES - TRAILER_BYTES)) {
        throw new ParquetFormatException("the footer length %d is out of range".formatted(length));
      }
      HeapGuard.checkAllocation((long) PARSED_BYTES_PER_FOOTER_BYTE * length);
      int tailLength =
          (int) Math.min(fileSizeBytes, MetadataChecksums.BLOCK_BYTES + length + TRAILER_BYTES);
      if (tailLength > tail.length) {
        tail = readTail(reader, fileSizeBytes, tailLength);
      }
      return parseFooter(tail, tail.length - TRAILER_BYTES - length, length, fileSizeBytes);
    } catch (IOException | RuntimeException failure) {
      throw ParquetFormatException.describeFailure(path, failure);
    }
  }

  private static byte[] readTail(BlobReader reader, long fileSizeBytes, int length)
      throws IOException {
    byte[] tail = new byte[length];
    reader.readFully(fileSizeBytes - length, tail, 0, length);
    return tail;
  }

  private static ParquetFooter parseFooter(
      byte[] bytes, int offset, int length, long fileSizeBytes) {
    OptionalInt pageIndexChecksum = MetadataChecksums.verifyFooter(bytes, offset, length);
    FileMetaData metadata;
    try {
      metadata = Util.readFileMetaData(new ByteArrayInputStream(bytes, offset, length), length);
    } catch (IOException failure) {
      throw new ParquetFormatException("the footer cannot be parsed", failure);
    }
    if (metadata.isSetEncryption_algorithm()) {
      throw QueryException.createUnsupported("encrypted Parquet files");
    }
    List<ParquetField> fields =
        SchemaParser.parseSchema(
            metadata.schema,
            Objects.requireNonNullElse(metadata.key_value_metadata, List.of()),
            Objects.requireNonNullElse(metadata.created_by, ""));
    List<LeafColumn> leaves = fields.stream().flatMap(field -> field.getLeaves().stream()).toList();
    List<RowGroupMetadata> rowGroups = new ArrayList<>();
    long rowCount = 0;
    for (RowGroup group : metadata.row_groups) {
      if (group.num_rows != 0) {
        rowGroups.add(
            new RowGroupMetadata(
                rowGroups.size(),
                rowCount,
                (int) group.num_rows,
                validateRowGroup(group, leaves, fileSizeBytes),
                group.columns));
        rowCount += group.num_rows;
      }
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return new ParquetFooter(
        fields,
        List.copyOf(rowGroups),
        rowCount,
        metadata.isSetColumn_orders(),
        length,
        checksum.getValue(),
        pageIndexChecksum);
  }

  /**
   * Checks that the chunks match the schema and lie in the file, and returns their least offset.
   */
  private static long validateRowGroup(
      RowGroup group, List<LeafColumn> leaves, long fileSizeBytes) {
    if (group.num_rows < 0
        || group.num_rows > Integer.MAX_VALUE
        || leaves.isEmpty()
        || group.columns.size() != leaves.size()) {
      throw new ParquetFormatException(
          "a row group has %d rows and %d of %d columns"
              .formatted(group.num_rows, group.columns.size(), leaves.size()));
    }
    long startOffset = Long.MAX_VALUE;
    for (LeafColumn leaf : leaves) {
      ColumnMetaData chunk = group.columns.get(leaf.index()).meta_data;
      if (chunk == null
          || chunk.type != leaf.storageType()
          || (leaf.maxRepetitionLevel() == 0 && chunk.num_values != group.num_rows)) {
        throw new ParquetFormatException(
            "the chunk of column %d does not match the schema or the row count"
                .formatted(leaf.index()));
      }
      long start = getChunkStart(chunk);
      if (start < 0
          || chunk.total_compressed_size <= 0
          || chunk.total_compressed_size > Math.min(MAX_CHUNK_BYTES, fileSizeBytes - start)) {
        throw new ParquetFormatException(
            "the chunk of column %d has the invalid offset %d or size %d"
                .formatted(leaf.index(), start, chunk.total_compressed_size));
      }
      startOffset = Math.min(startOffset, start);
    }
    return startOffset;
  }

  /** Returns the offset of a chunk's first page. Some writers store 0 for a missing page. */
  public static long getChunkStart(ColumnMetaData chunk) {
    boolean hasDictionary =
        chunk.dictionary_page_offset > 0
            && (chunk.dictionary_page_offset < chunk.data_page_offset
                || chunk.data_page_offset == 0);
    return hasDictionary ? chunk.dictionary_page_offset : chunk.data_page_offset;
  }

  /**
   * Returns the field that stores {@code column}: by id if both sides have ids, otherwise by name.
   */
  public static @Nullable ParquetField findField(List<ParquetField> fields, TableColumn column) {
    if (column.fieldId() != TableColumn.NO_FIELD_ID) {
      ParquetField exactCopy = findExactCopy(fields, column.fieldId());
      return exactCopy != null ? exactCopy : findPrimaryField(fields, column);
    }
    ParquetField field = findPrimaryField(fields, column);
    return field != null && StoredNumerics.needsExactCopy(column.type())
        ? Objects.requireNonNullElse(findExactCopy(fields, field.fieldId()), field)
        : field;
  }

  /** Returns the field that has the exact values of another. See {@link StoredNumerics}. */
  public static @Nullable ParquetField findExactCopy(List<ParquetField> fields, int fieldId) {
    for (ParquetField field : fields) {
      if (StoredNumerics.isExactFieldId(field.fieldId())
          && field.fieldId() == StoredNumerics.getExactFieldId(fieldId)) {
        return field;
      }
    }
    return null;
  }

  private static @Nullable ParquetField findPrimaryField(
      List<ParquetField> fields, TableColumn column) {
    for (ParquetField field : fields) {
      boolean hasIds =
          column.fieldId() != TableColumn.NO_FIELD_ID && field.fieldId() != TableColumn.NO_FIELD_ID;
      if (hasIds ? field.fieldId() == column.fieldId() : field.name().equals(column.name())) {
        if (hasIds) {
          checkUniqueId(fields, field, column);
        }
        return field;
      }
    }
    for (ParquetField field : fields) {
      boolean hasIds =
          column.fieldId() != TableColumn.NO_FIELD_ID && field.fieldId() != TableColumn.NO_FIELD_ID;
      if (!hasIds && field.name().equalsIgnoreCase(column.name())) {
        return field;
      }
    }
    return null;
  }

  /** A name mapping gives two fields one id if a file has both names of a renamed column. */
  private static void checkUniqueId(
      List<ParquetField> fields, ParquetField field, TableColumn column) {
    for (ParquetField other : fields) {
      if (other.fieldId() == field.fieldId() && !other.name().equals(field.name())) {
        throw QueryException.createUnsupported(
            "a file whose fields \"%s\" and \"%s\" both store the column \"%s\""
                .formatted(field.name(), other.name(), column.name()));
      }
    }
  }
}
