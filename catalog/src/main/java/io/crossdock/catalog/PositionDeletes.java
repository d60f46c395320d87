package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.parquet.read.FieldReader;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.io.OutputFileFactory;

/** Replaces the position delete files of a table that is being registered with deletion vectors. */
final class PositionDeletes {
  private static final TableColumn PATH_COLUMN =
      TableColumn.of(MetadataColumns.DELETE_FILE_PATH.name(), DataType.TEXT);
  private static final TableColumn POSITION_COLUMN =
      TableColumn.of(MetadataColumns.DELETE_FILE_POS.name(), DataType.BIGINT);

  private PositionDeletes() {}

  /**
   * Adds a snapshot to {@code staged}, the copy of {@code foreign}, if it has position delete
   * files.
   */
  static void convertFiles(IcebergTable foreign, StagedTable staged, BlobStore blobStore) {
    Map<String, DataFile> filesWithoutVector = new HashMap<>();
    foreign.streamDataFiles().forEach(file -> filesWithoutVector.put(file.location(), file));
    List<DeleteFile> deleteFiles = new ArrayList<>();
    for (DeleteFile file : foreign.streamDeleteFiles().toList()) {
      if (file.content() == FileContent.EQUALITY_DELETES) {
        throw QueryException.createUnsupported("Iceberg equality deletes");
      }
      switch (file.format()) {
        // A deletion vector includes all earlier deletes of its data file.
        case PUFFIN -> filesWithoutVector.remove(file.referencedDataFile());
        case PARQUET -> deleteFiles.add(file);
        default ->
            throw QueryException.createUnsupported(
                "Iceberg delete files in the format " + file.format());
      }
    }
    if (deleteFiles.isEmpty()) {
      return;
    }
    SnapshotWriter.enableDeletionVectors(staged);
    Table table = staged.getTable();
    RowDelta delta = table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
    deleteFiles.forEach(delta::removeDeletes);
    writeVectors(table, deleteFiles, filesWithoutVector, blobStore).forEach(delta::addDeletes);
    SnapshotWriter.commitUpdate(delta);
  }

  private static List<DeleteFile> writeVectors(
      Table table,
      List<DeleteFile> deleteFiles,
      Map<String, DataFile> dataFiles,
      BlobStore blobStore) {
    BaseDVFileWriter writer =
        new BaseDVFileWriter(
            OutputFileFactory.builderFor(table, 0, 0).format(FileFormat.PUFFIN).build(), _ -> null);
    try (writer) {
      for (DeleteFile deleteFile : deleteFiles) {
        readPositions(
            deleteFile,
            blobStore,
            (path, position) -> {
              DataFile file = dataFiles.get(path);
              if (file != null && file.dataSequenceNumber() <= deleteFile.dataSequenceNumber()) {
                writer.delete(
                    path,
                    Objects.checkIndex(position, file.recordCount()),
                    table.specs().get(file.specId()),
                    file.partition());
              }
            });
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return writer.result().deleteFiles();
  }

  private static void readPositions(
      DeleteFile file, BlobStore blobStore, ObjLongConsumer<String> consumer) {
    ParquetFooter footer =
        ParquetFooter.readFooter(blobStore, file.location(), file.fileSizeInBytes());
    try (BlobReader blob = blobStore.openReader(file.location())) {
      for (RowGroupMetadata rowGroup : footer.rowGroups()) {
        FieldReader pathReader = openColumn(blob, footer, rowGroup, PATH_COLUMN);
        FieldReader positionReader = openColumn(blob, footer, rowGroup, POSITION_COLUMN);
        for (int firstRow = 0; firstRow < rowGroup.rowCount(); firstRow += RowBatch.MAX_ROW_COUNT) {
          int count = Math.min(RowBatch.MAX_ROW_COUNT, rowGroup.rowCount() - firstRow);
          ColumnVector paths = pathReader.readRows(firstRow, null, count);
          ColumnVector positions = positionReader.readRows(firstRow, null, count);
          for (int row = 0; row < count; row++) {
            consumer.accept(ScalarValue.readRow(paths, row).toString(), positions.getLong(row));
          }
        }
      }
    } catch (IOException | RuntimeException failure) {
      throw ParquetFormatException.describeFailure(file.location(), failure);
    }
  }

  private static FieldReader openColumn(
      BlobReader blob, ParquetFooter footer, RowGroupMetadata rowGroup, TableColumn column)
      throws IOException {
    ParquetField field = ParquetFooter.findField(footer.fields(), column);
    if (field == null) {
      throw new ParquetFormatException(
          "a position delete file requires the column " + column.name());
    }
    return ColumnChunks.openChunk(blob, rowGroup, field, column);
  }
}
