package io.crossdock.faulttests.statements;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;

/** Plans scans with Iceberg's Java library, as Spark does. */
public final class IcebergPruning {
  private IcebergPruning() {}

  /** Returns those of {@code values} for which an equality filter on the column selects no file. */
  public static List<String> findPrunedUuids(
      String metadataLocation, String columnName, List<String> values) throws IOException {
    Table table =
        new BaseTable(
            new StaticTableOperations(metadataLocation, new LocalTableOperations.LocalFileIo()),
            "uuids");
    List<String> prunedValues = new ArrayList<>();
    for (String value : values) {
      try (var files =
          table
              .newScan()
              .filter(Expressions.equal(columnName, UUID.fromString(value)))
              .planFiles()) {
        if (!files.iterator().hasNext()) {
          prunedValues.add(value);
        }
      }
    }
    return prunedValues;
  }
}
