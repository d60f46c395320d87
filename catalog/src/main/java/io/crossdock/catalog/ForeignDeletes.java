package io.crossdock.catalog;

import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;

/**
 * The position and equality delete files of one version of a foreign table. A query removes their
 * rows by anti joins. Immutable.
 */
public final class ForeignDeletes {
  /** A scan can produce this column. It is NULL for a file without a partition. */
  public static final TableColumn PARTITION_KEY =
      new TableColumn(Integer.MAX_VALUE - 196, "_partition_key", DataType.TEXT, true, List.of());

  private final IcebergTable table;

  /** The position delete files have an empty key. */
  private final Map<List<Integer>, List<DeleteFile>> filesByFieldIds = new LinkedHashMap<>();

  ForeignDeletes(IcebergTable table) {
    this.table = table;
    table
        .streamDeleteFiles()
        .filter(file -> file.format() != FileFormat.PUFFIN)
        .forEachOrdered(this::addFile);
  }

  private void addFile(DeleteFile file) {
    if (file.format() != FileFormat.PARQUET) {
      throw QueryException.createUnsupported("Iceberg delete files in the format " + file.format());
    }
    List<Integer> fieldIds =
        file.content() == FileContent.EQUALITY_DELETES
            ? file.equalityFieldIds().stream().sorted().toList()
            : List.of();
    filesByFieldIds.computeIfAbsent(fieldIds, _ -> new ArrayList<>()).add(file);
  }

  /** Returns each {@link ScanSource.IcebergDeletes#equalityFieldIds} that has a file. */
  public List<List<Integer>> listFieldIdLists() {
    return List.copyOf(filesByFieldIds.keySet());
  }

  /** The deletes of a dropped column still apply. It gets a name that its successor lacks. */
  public TableColumn getKeyColumn(int fieldId) {
    TableMetadata metadata = table.getMetadata();
    return Stream.concat(
            table.getColumns().stream().filter(column -> column.fieldId() == fieldId),
            metadata.schemas().reversed().stream()
                .flatMap(schema -> Stream.ofNullable(schema.asStruct().field(fieldId)))
                .limit(1)
                .map(field -> NestedField.optional(fieldId, "_dropped_" + fieldId, field.type()))
                .map(field ->
                    IcebergTypes.toColumns(List.of(field), metadata.properties()).getFirst()))
        .findFirst()
        .orElseThrow(
            () -> QueryException.createUnsupported("Iceberg equality deletes by a nested field"));
  }

  public List<Split> planSplits(List<Integer> fieldIds) {
    List<Split> splits = new ArrayList<>();
    for (DeleteFile file : filesByFieldIds.getOrDefault(fieldIds, List.of())) {
      Map<String, ScalarValue> constants = new HashMap<>();
      addPartitionKey(file, constants);
      splits.add(
          new Split.File(
              new FileSplit(
                  file.location(),
                  file.fileSizeInBytes(),
                  table.getCacheVersion(file),
                  0,
                  file.fileSizeInBytes(),
                  file.recordCount(),
                  null,
                  FileProjection.of(constants, List.of()),
                  null,
                  file.dataSequenceNumber())));
    }
    return splits;
  }

  /** An equality delete applies to the data files with its partition spec and values. */
  void addPartitionKey(ContentFile<?> file, Map<String, ScalarValue> constants) {
    PartitionSpec spec = table.getMetadata().spec(file.specId());
    if (spec.isUnpartitioned() || filesByFieldIds.keySet().stream().allMatch(List::isEmpty)) {
      return;
    }
    StringBuilder key = new StringBuilder().append(file.specId());
    List<NestedField> fields = spec.partitionType().fields();
    for (int index = 0; index < fields.size(); index++) {
      Object value = file.partition().get(index, Object.class);
      key.append('/')
          .append(
              value == null
                  ? "null"
                  : HexFormat.of()
                      .formatHex(
                          ByteBuffers.toByteArray(
                              Conversions.toByteBuffer(fields.get(index).type(), value))));
    }
    constants.put(PARTITION_KEY.name(), ScalarValue.ofText(key.toString()));
  }
}
