package io.crossdock.catalog;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.Type;

/**
 * Finds the data files that other Iceberg readers misread, and that must therefore be rewritten.
 */
public final class PortableFiles {
  private PortableFiles() {}

  /** Returns the locations of those {@code files} that cannot stay in {@code table} as they are. */
  public static List<String> findNonportableFiles(ParquetFileSet files, IcebergTable table) {
    return files.getFiles().stream()
        .filter(file -> !hasPortableColumns(file) || !hasPortableDirectories(file, table))
        .map(file -> file.info().location())
        .toList();
  }

  private static boolean hasPortableColumns(ParquetFileSet.File file) {
    return file.fields().stream()
            .flatMap(field -> field.getLeaves().stream())
            .allMatch(PortableFiles::isPortable)
        && file.fields().stream().noneMatch(PortableFiles::hasTwoLevelList);
  }

  /** Spark fails on this legacy layout in a file without field ids. */
  private static boolean hasTwoLevelList(ParquetField field) {
    return (field.type().kind() == TypeKind.ARRAY && field.children().getFirst().isRepeated())
        || field.children().stream().anyMatch(PortableFiles::hasTwoLevelList);
  }

  /**
   * Iceberg specifies one representation and one calendar per type. Its Java library compares the
   * UUID bounds of row groups as signed numbers.
   */
  static boolean isPortable(LeafColumn leaf) {
    return leaf.representation() == LeafColumn.Representation.STANDARD
        && leaf.storageType() != Type.INT96
        && leaf.calendar() == null
        && leaf.type().kind() != TypeKind.UUID;
  }

  /** PyIceberg cannot filter a UUID partition, and reads one that is false in Python as NULL. */
  private static boolean hasPortableDirectories(ParquetFileSet.File file, IcebergTable table) {
    return ParquetFileSet.getPartitionValues(file, table.getColumns()).entrySet().stream()
        .noneMatch(entry ->
            isZeroOrEmpty(entry.getValue())
                || table.findColumn(entry.getKey()).orElseThrow().type().kind() == TypeKind.UUID);
  }

  private static boolean isZeroOrEmpty(ScalarValue value) {
    return switch (value) {
      case ScalarValue.BooleanValue(boolean isTrue) -> !isTrue;
      case ScalarValue.LongValue(long number) -> number == 0;
      case ScalarValue.DoubleValue(double number) -> number == 0;
      case ScalarValue.Int128Value(long high, long low) -> high == 0 && low == 0;
      case ScalarValue.BytesValue(byte[] bytes) -> bytes.length == 0;
      case ScalarValue.NullValue _, ScalarValue.ListValue _ -> false;
    };
  }

  /** Returns the table's own files that have UUID bounds, which only the first release wrote. */
  public static List<String> findFilesWithUuidBounds(IcebergTable table) {
    List<NestedField> fields =
        table.getMetadata().schema().columns().stream()
            .filter(field -> field.type().typeId() == TypeID.UUID)
            .toList();
    if (fields.isEmpty()) {
      return List.of();
    }
    List<String> locations = new ArrayList<>();
    for (Manifest manifest : table.getDataManifests()) {
      manifest.visitFilesWithMetrics(
          fields,
          file -> {
            if (file.location().startsWith(table.getRootDirectory())
                && file.lowerBounds() != null
                && fields.stream()
                    .anyMatch(field -> file.lowerBounds().containsKey(field.fieldId()))) {
              locations.add(file.location());
            }
          });
    }
    return locations;
  }
}
