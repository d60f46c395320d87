package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.ParquetFileSet;
import io.crossdock.catalog.PortableFiles;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that read_parquet converts, but that a table cannot adopt as they are stored. */
class AddedFileTypeTest {
  @TempDir Path fileDirectory;
  @TempDir Path tableDirectory;
  @AutoClose final ParquetFixture fixture = new ParquetFixture(false);
  @AutoClose final DuckDb duckDb = new DuckDb();
  private final TableStore store = fixture.tableStore;

  AddedFileTypeTest() throws SQLException {}

  /** Returns the columns that read_parquet gives the file. */
  private List<TableColumn> writeValue(String expression) throws SQLException {
    duckDb.executeStatement(
        "COPY (SELECT %s AS value) TO '%s/a.parquet'".formatted(expression, fileDirectory));
    return store.openParquetFiles(fileDirectory.toString()).getColumns();
  }

  /** Adds one row to a new table, and returns the files that must be rewritten. */
  private List<String> addFiles(List<TableColumn> columns) {
    String emptyLocation = store.createTable(tableDirectory.toString(), columns, Map.of());
    ParquetFileSet files = store.openParquetFiles(fileDirectory.toString());
    IcebergTable table =
        store.loadTable(
            store
                .prepareEdit(emptyLocation, new TableEdit.AddFiles(files), true)
                .metadataLocation());
    assertThat(table.countRows()).isOne();
    return PortableFiles.findNonportableFiles(files, table);
  }

  private void assertRefused(List<TableColumn> columns) {
    assertThatThrownBy(() -> addFiles(columns))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState()).isEqualTo(SqlState.DATATYPE_MISMATCH))
        .hasMessageContaining("column \"value\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TIMESTAMP_MS '2026-01-01'",
        "TIMESTAMP_NS '2026-01-01'",
        "[{'at': TIMESTAMP_MS '2026-01-01'}]",
        "1::UTINYINT",
        "1::USMALLINT",
        "1::UINTEGER",
        "1::UBIGINT",
        "uuid()",
        "INTERVAL 1 DAY"
      })
  void requiresRewriteOfRepresentationThatOtherReadersMisread(String expression)
      throws SQLException {
    assertThat(addFiles(writeValue(expression))).containsExactly(fileDirectory + "/a.parquet");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TIMESTAMP '2026-01-01'", "[TIME '10:00:00']", "1::TINYINT", "'{}'::JSON"})
  void acceptsRepresentationOfIceberg(String expression) throws SQLException {
    assertThat(addFiles(writeValue(expression))).isEmpty();
  }

  @Test
  void requiresRewriteOfTwoLevelList() throws IOException {
    List<SchemaElement> schema =
        List.of(
            new SchemaElement("root").setNum_children(1),
            new SchemaElement("value")
                .setNum_children(1)
                .setRepetition_type(FieldRepetitionType.OPTIONAL)
                .setConverted_type(ConvertedType.LIST),
            new SchemaElement("array")
                .setType(Type.INT32)
                .setRepetition_type(FieldRepetitionType.REPEATED));
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(new FileMetaData(1, schema, 0, List.of()), footer);
    byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
    Path file =
        Files.write(
            fileDirectory.resolve("a.parquet"),
            Bytes.concat(
                magic,
                footer.toByteArray(),
                Ints.toByteArray(Integer.reverseBytes(footer.size())),
                magic));
    ParquetFileSet files = store.openParquetFiles(file.toString());
    IcebergTable table =
        store.loadTable(store.createTable(tableDirectory.toString(), files.getColumns(), Map.of()));
    assertThat(PortableFiles.findNonportableFiles(files, table)).containsExactly(file.toString());
  }

  @Test
  void refusesJsonTextForJsonbColumn() throws SQLException {
    writeValue("'{\"b\":1,\"a\":0,\"a\":2}'::JSON");
    assertRefused(List.of(TableColumn.of("value", DataType.JSONB)));
  }

  @Test
  void requiresScaleForNumericDirectory() throws SQLException {
    duckDb.executeStatement(
        "COPY (SELECT 1 AS id, 1.50 AS value) TO '%s' (FORMAT parquet, PARTITION_BY value)"
            .formatted(fileDirectory));
    TableColumn id = TableColumn.of("id", DataType.INTEGER);
    assertRefused(List.of(id, TableColumn.of("value", DataType.NUMERIC)));
    assertThat(addFiles(List.of(id, TableColumn.of("value", DataType.ofNumeric(5, 2))))).isEmpty();
  }
}
