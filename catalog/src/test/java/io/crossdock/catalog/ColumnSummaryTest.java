package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.table.DistinctSketch;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.DoubleValue;
import io.crossdock.vector.ScalarValue.Int128Value;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bounds in the manifests of other writers that must not be used for pruning. */
class ColumnSummaryTest {
  @TempDir Path directory;
  private final TableStore store = new TableStore(BlobStores.create(null));

  private ScalarValue readLowerBound(DataType type, ScalarValue lower, ScalarValue upper) {
    String location =
        store.createTable(directory.toString(), List.of(TableColumn.of("a", type)), Map.of());
    var metrics =
        new WrittenFile.ColumnMetrics(
            1, 80, 0, 0, lower, upper, new DistinctSketch().getRegisters());
    var file = new WrittenFile("a.parquet", 100, 10, List.of(), List.of(4L), List.of(metrics));
    IcebergTable table =
        store.loadTable(store.prepareCommit(location, TableChange.ofAppend(List.of(file))));
    NestedField field = table.getMetadata().schema().findField(1);
    return table
        .getDataManifests()
        .getFirst()
        .loadEntries(List.of(field))
        .getBounds(field, 0)
        .min();
  }

  @Test
  void ignoresNanLowerBound() {
    DoubleValue nan = new DoubleValue(Double.NaN);
    assertThat(readLowerBound(DataType.DOUBLE, nan, nan).isNull()).isTrue();
    assertThat(readLowerBound(DataType.DOUBLE, new DoubleValue(1), nan))
        .isEqualTo(new DoubleValue(1));
  }

  @Test
  void ignoresLowerBoundAboveUpperBound() {
    assertThat(readLowerBound(DataType.TEXT, ScalarValue.ofText("é"), ScalarValue.ofText("e")))
        .isEqualTo(ScalarValue.ofNull());
  }

  /**
   * Java's UUID comparison is signed. It merges the row groups [0x10.., 0x90..] and [0x20..,
   * 0x30..] to [0x10.., 0x30..], which looks consistent.
   */
  @Test
  void ignoresUuidBounds() {
    assertThat(
            readLowerBound(
                DataType.UUID, new Int128Value(0x10L << 56, 0), new Int128Value(0x30L << 56, 0)))
        .isEqualTo(ScalarValue.ofNull());
  }
}
