package io.crossdock.catalog;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.crossdock.parquet.pruning.ColumnBounds;
import io.crossdock.plan.Column;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.TableStatistics.ColumnStatistics;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** One version of a table. Immutable and thread-safe. Its manifests are read on first use. */
public final class IcebergTable {
  private final TableMetadata metadata;
  private final List<TableColumn> columns;
  private final Supplier<List<ManifestContents>> manifests;
  private final Supplier<List<FileProjection.FieldMapping>> nameMapping;
  private final Supplier<Map<String, DeleteFile>> deletionVectors =
      Suppliers.memoize(this::indexDeletionVectors);
  private final Supplier<TableStatistics> statistics = Suppliers.memoize(this::computeStatistics);

  IcebergTable(TableMetadata metadata, Supplier<List<ManifestContents>> manifestLoader) {
    this.metadata = metadata;
    this.columns = IcebergTypes.toColumns(metadata.schema().columns(), metadata.properties());
    this.manifests = Suppliers.memoize(manifestLoader::get);
    this.nameMapping = Suppliers.memoize(() -> NameMappings.createScanMapping(metadata));
  }

  public String getMetadataLocation() {
    return metadata.metadataFileLocation();
  }

  /** Returns the directory that holds all metadata and data files. */
  public String getRootDirectory() {
    return metadata.location();
  }

  public List<TableColumn> getColumns() {
    return columns;
  }

  public int getSnapshotCount() {
    return metadata.snapshots().size();
  }

  public TableStatistics getStatistics() {
    return statistics.get();
  }

  /** See {@link io.crossdock.plan.ScanPlanner#listKeyBounds}. */
  public List<KeyBounds> listKeyBounds(PlanNode.TableScan scan, Column key) {
    return new SplitPlanner(this, scan).listKeyBounds(key);
  }

  /** Returns a target whose files go to the directory {@code data/<writeId>} of the table. */
  public WriteTarget createWriteTarget(String writeId) {
    for (NestedField field : metadata.schema().columns()) {
      if (field.writeDefault() != null) {
        throw QueryException.createUnsupported(
            "writing to an Iceberg table whose column \"%s\" has a write default; copy the table with CREATE TABLE AS"
                .formatted(field.name()));
      }
    }
    return TableOptions.createWriteTarget(
        metadata, columns, getRootDirectory() + "/data/" + writeId);
  }

  /** Returns the {@code WITH} options that give a new table the layout of this one. */
  public Map<String, String> getOptions() {
    return TableOptions.formatOptions(metadata);
  }

  /** Returns the data files, roughly from the oldest to the newest. */
  public List<DataFileInfo> listDataFiles() {
    List<DataFileInfo> files = new ArrayList<>();
    for (ManifestContents manifest : getManifests()) {
      for (DataFile file : manifest.getDataFiles()) {
        List<ScalarValue> partitionValues = new ArrayList<>();
        for (NestedField field : metadata.spec(file.specId()).partitionType().fields()) {
          partitionValues.add(
              IcebergTypes.toSqlValue(
                  field.type(), file.partition().get(partitionValues.size(), Object.class)));
        }
        files.add(
            new DataFileInfo(
                file.location(),
                file.fileSizeInBytes(),
                file.recordCount(),
                partitionValues,
                findDeletionVectorLocation(file),
                file.firstRowId(),
                file.dataSequenceNumber()));
      }
    }
    return files;
  }

  /**
   * Returns the version under which workers cache the contents of {@code file}. The path of a file
   * outside the table's directory can be reused, so its version differs for each import.
   */
  long getCacheVersion(DataFile file) {
    return file.location().startsWith(getRootDirectory())
        ? 0
        : Hashing.murmur3_128()
            .hashUnencodedChars(getRootDirectory() + "@" + file.fileSequenceNumber())
            .asLong();
  }

  /**
   * Returns null for the table's own files, which have field ids and store their partition columns.
   */
  @Nullable FileProjection findProjection(DataFile file) {
    if (file.location().startsWith(getRootDirectory())) {
      return null;
    }
    Map<String, ScalarValue> constants = new HashMap<>();
    for (NestedField field : metadata.schema().columns()) {
      if (field.initialDefault() != null) {
        constants.put(field.name(), IcebergTypes.toSqlValue(field.type(), field.initialDefault()));
      }
    }
    List<PartitionField> partitionFields = metadata.spec(file.specId()).fields();
    for (int i = 0; i < partitionFields.size(); i++) {
      NestedField field = metadata.schema().asStruct().field(partitionFields.get(i).sourceId());
      if (field != null && partitionFields.get(i).transform().isIdentity()) {
        constants.put(
            field.name(),
            IcebergTypes.toSqlValue(field.type(), file.partition().get(i, Object.class)));
      }
    }
    return FileProjection.of(constants, nameMapping.get());
  }

  TableMetadata getMetadata() {
    return metadata;
  }

  List<ManifestContents> getManifests() {
    return manifests.get();
  }

  @Nullable DeleteFile findDeletionVector(DataFile file) {
    return deletionVectors.get().get(file.location());
  }

  @Nullable DeletionVectorLocation findDeletionVectorLocation(DataFile file) {
    DeleteFile vector = findDeletionVector(file);
    return vector == null
        ? null
        : new DeletionVectorLocation(
            vector.location(),
            vector.contentOffset(),
            Math.toIntExact(vector.contentSizeInBytes()),
            vector.recordCount());
  }

  private Map<String, DeleteFile> indexDeletionVectors() {
    Map<String, DeleteFile> vectors = new HashMap<>();
    for (ManifestContents manifest : getManifests()) {
      for (DeleteFile file : manifest.getDeleteFiles()) {

        vectors.put(file.referencedDataFile(), file);
      }
    }
    return vectors;
  }

  private TableStatistics computeStatistics() {
    long storedRowCount = getManifests().stream().mapToLong(ManifestContents::getRowCount).sum();
    long rowCount =
        storedRowCount
            - deletionVectors.get().values().stream().mapToLong(DeleteFile::recordCount).sum();
    Map<String, ColumnStatistics> columnStatistics = new HashMap<>();
    for (TableColumn column : columns) {
      if (!column.type().isNested()) {
        ColumnBounds bounds = ColumnBounds.ONLY_NULLS;
        long nullCount = 0;
        for (ManifestContents manifest : getManifests()) {
          ManifestContents.ColumnSummary summary =
              manifest.getSummary(metadata.schema().findField(column.fieldId()));
          bounds = bounds.merge(column.type(), summary.bounds().convertFromStored(column.type()));
          nullCount += summary.nullCount();
        }
        long distinctCount =
            Math.min(
                rowCount,
                DistinctCounts.estimateDistinctCount(metadata.properties(), column.fieldId()));
        columnStatistics.put(
            column.name(),
            new ColumnStatistics(
                bounds.limitDistinctCount(distinctCount),
                Math.min(nullCount, rowCount),
                bounds.min(),
                bounds.max()));
      }
    }
    return new TableStatistics(rowCount, Map.copyOf(columnStatistics));
  }
}
