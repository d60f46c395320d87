package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.parquet.read.FieldReader;
import io.crossdock.parquet.write.ParquetEncoder;
import io.crossdock.plan.stream.CountedReason;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobWriter;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.jspecify.annotations.Nullable;

/**
 * A data file of an error table, with the rows that a checkpoint removes from it. A master reads it
 * one row group at a time. Not thread-safe.
 */
final class ErrorFile {
  private static final int OFFSET_INDEX = 2;
  private static final int PAYLOAD_INDEX = 3;
  private static final int REASON_INDEX = 4;

  /** Few rows are decoded at once, because the payload of an event can be large. */
  private static final int BATCH_ROW_COUNT = 256;

  /** Receives the errors that belong to no Kafka record. */
  interface ErrorVisitor {
    /** Returns how many of the error's rows to remove. */
    long visitError(String payload, CountedReason reason);
  }

  private interface BatchVisitor {
    void visitBatch(RowBatch rows, int firstPosition) throws IOException;
  }

  private final BlobStore blobStore;
  private final WriteTarget table;
  private final String path;
  private final long sizeBytes;
  private final @Nullable DeleteFile deletionVector;
  private final BitSet removedPositions = new BitSet();

  /** By position, the reasons of the rows whose count has fallen. */
  private final Map<Integer, CountedReason> reducedReasons = new HashMap<>();

  private @Nullable PositionDeleteIndex deletedPositions;

  ErrorFile(
      BlobStore blobStore,
      WriteTarget table,
      String path,
      long sizeBytes,
      @Nullable DeleteFile deletionVector) {
    this.blobStore = blobStore;
    this.table = table;
    this.path = path;
    this.sizeBytes = sizeBytes;
    this.deletionVector = deletionVector;
  }

  String getPath() {
    return path;
  }

  boolean isChanged() {
    return !removedPositions.isEmpty() || !reducedReasons.isEmpty();
  }

  void visitErrors(ErrorVisitor visitor) {
    ParquetFooter footer = ParquetFooter.readFooter(blobStore, path, sizeBytes);
    readBatches(
        footer,
        rowGroup -> mayHaveNullOffset(footer, rowGroup),
        (rows, firstPosition) -> {
          for (int row = 0; row < rows.rowCount(); row++) {
            if (rows.getColumn(OFFSET_INDEX).isNull(row) && isPresent(firstPosition + row)) {
              visitError(visitor, rows, row, firstPosition + row);
            }
          }
        });
  }

  private void visitError(ErrorVisitor visitor, RowBatch rows, int row, int position) {
    CountedReason reason = reducedReasons.get(position);
    if (reason == null) {
      reason = CountedReason.parseText(readText(rows, REASON_INDEX, row));
    }
    long removedCount = visitor.visitError(readText(rows, PAYLOAD_INDEX, row), reason);
    if (removedCount == reason.rowCount()) {
      removedPositions.set(position);
    } else if (removedCount > 0) {
      reducedReasons.put(
          position, new CountedReason(reason.reason(), reason.rowCount() - removedCount));
    }
  }

  /** Copies the remaining rows to the table's directory. Returns empty if there are none. */
  Optional<WrittenFile> writeRemainingRows() {
    String newPath = table.directory() + "/" + UUID.randomUUID() + ".parquet";
    ParquetEncoder encoder = new ParquetEncoder(table.columns(), table.compression());
    try (BlobWriter writer = blobStore.createWriter(newPath)) {
      readBatches(
          ParquetFooter.readFooter(blobStore, path, sizeBytes),
          _ -> true,
          (rows, firstPosition) -> {
            encoder.appendBatch(selectRemainingRows(rows, firstPosition));
            writeOutput(encoder, writer);
          });
      if (encoder.getRowCount() == 0) {
        return Optional.empty();
      }
      encoder.finishFile();
      writeOutput(encoder, writer);
      writer.commit();
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not write file %s: %s".formatted(newPath, failure), failure);
    }
    return Optional.of(
        new WrittenFile(
            newPath,
            encoder.getOutputBytes(),
            encoder.getRowCount(),
            List.of(),
            encoder.getSplitOffsets(),
            encoder.getColumnMetrics(),
            table.partitionSpecId()));
  }

  private RowBatch selectRemainingRows(RowBatch rows, int firstPosition) {
    RowBuffer remaining = new RowBuffer(table.columns().stream().map(TableColumn::type).toList());
    for (int row = 0; row < rows.rowCount(); row++) {
      if (!isPresent(firstPosition + row)) {
        continue;
      }
      CountedReason reason = reducedReasons.get(firstPosition + row);
      if (reason == null) {
        remaining.appendRange(rows, row, 1);
      } else {
        List<ScalarValue> values = new ArrayList<>();
        for (ColumnVector column : rows.columns()) {
          values.add(ScalarValue.readRow(column, row));
        }
        values.set(REASON_INDEX, ScalarValue.ofText(reason.formatText()));
        remaining.appendValues(values);
      }
    }
    return remaining.getBatch();
  }

  private static void writeOutput(ParquetEncoder encoder, BlobWriter writer) throws IOException {
    for (ByteSink part : encoder.takeOutput()) {
      writer.write(part.getBytes(), 0, part.getSize());
    }
  }

  private boolean isPresent(int position) {
    return !removedPositions.get(position)
        && (deletedPositions == null || !deletedPositions.isDeleted(position));
  }

  private boolean mayHaveNullOffset(ParquetFooter footer, RowGroupMetadata rowGroup) {
    var statistics =
        rowGroup.getChunk(footer.fields().get(OFFSET_INDEX).requireLeaf()).getStatistics();
    return statistics == null || !statistics.isSetNull_count() || statistics.getNull_count() > 0;
  }

  private void readBatches(
      ParquetFooter footer, Predicate<RowGroupMetadata> isSelected, BatchVisitor visitor) {
    try (BlobReader blob = blobStore.openReader(path)) {
      if (deletionVector != null && deletedPositions == null) {
        deletedPositions = readDeletedPositions(deletionVector);
      }
      int position = 0;
      for (RowGroupMetadata rowGroup : footer.rowGroups()) {
        if (isSelected.test(rowGroup)) {
          List<FieldReader> readers = new ArrayList<>();
          for (TableColumn column : table.columns()) {
            readers.add(
                ColumnChunks.openChunk(
                    blob,
                    rowGroup,
                    requireNonNull(ParquetFooter.findField(footer.fields(), column)),
                    column));
          }
          for (int firstRow = 0; firstRow < rowGroup.rowCount(); firstRow += BATCH_ROW_COUNT) {
            int count = Math.min(BATCH_ROW_COUNT, rowGroup.rowCount() - firstRow);
            List<ColumnVector> columns = new ArrayList<>();
            for (FieldReader reader : readers) {
              columns.add(reader.readRows(firstRow, null, count));
            }
            visitor.visitBatch(new RowBatch(columns, count), position + firstRow);
          }
        }
        position += rowGroup.rowCount();
      }
    } catch (IOException failure) {
      throw ParquetFormatException.describeFailure(path, failure);
    }
  }

  private PositionDeleteIndex readDeletedPositions(DeleteFile vector) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(vector.contentSizeInBytes())];
    try (BlobReader blob = blobStore.openReader(vector.location())) {
      blob.readFully(vector.contentOffset(), bytes, 0, bytes.length);
    }
    return PositionDeleteIndex.deserialize(bytes, vector);
  }

  private static String readText(RowBatch rows, int columnIndex, int row) {
    return ScalarValue.readRow(rows.getColumn(columnIndex), row).toString();
  }
}
