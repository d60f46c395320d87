package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WriteTarget.Compression;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes random tables, reads them back, and has DuckDB transcode them for a second comparison. */
class RoundTripTest {
  @TempDir Path directory;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void preservesFlatValues(int seed) throws SQLException {
    Random random = new Random(seed);
    checkRoundTrip(
        seed,
        RandomTable.create(
            random,
            RandomTable.FLAT_TYPES,
            seed == 0 ? 140_000 : 1 + random.nextInt(seed % 2 == 0 ? 300 : 30_000)));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void preservesNestedValues(int seed) throws SQLException {
    Random random = new Random(seed);
    checkRoundTrip(
        seed,
        RandomTable.create(
            random,
            Stream.generate(() -> RandomTable.createNestedType(random, 3)).limit(6).toList(),
            1 + random.nextInt(20_000)));
  }

  private void checkRoundTrip(int seed, RandomTable table) throws SQLException {
    Compression compression = Compression.values()[seed % Compression.values().length];
    WriteTarget target =
        new WriteTarget(
            directory.toString(),
            table.columns(),
            List.of(),
            List.of(),
            compression,
            Long.MAX_VALUE);
    List<List<ScalarValue>> expectedRows = table.getRows();
    try (ParquetFixture fixture = new ParquetFixture(seed % 2 == 0);
        DuckDb duckDb = new DuckDb()) {
      WrittenFile file = fixture.writeBatches(target, table.batches()).getFirst();
      assertThat(file.rowCount()).isEqualTo(expectedRows.size());
      TableScan scan =
          ParquetFixture.createScan(new ScanSource.ParquetFiles(file.path()), table.columns());
      assertRowsEqual(fixture.readRows(scan), expectedRows, scan);

      // DuckDB writes the 16 bytes of an interval with a variable length, and merges -0.0 and 0.0.
      List<TableColumn> portableColumns =
          table.columns().stream()
              .filter(column -> !column.type().toString().matches(".*(interval|real|double).*"))
              .toList();
      if (!portableColumns.isEmpty()) {
        Path transcoded = directory.resolve("transcoded.parquet");
        duckDb.executeStatement(
            "COPY (FROM '%s') TO '%s' (PARQUET_VERSION V%d)"
                .formatted(file.path(), transcoded, 1 + seed % 2));
        TableScan transcodedScan =
            ParquetFixture.createScan(
                new ScanSource.ParquetFiles(transcoded.toString()), portableColumns);
        assertRowsEqual(
            fixture.readRows(transcodedScan),
            fixture.readRows(ParquetFixture.createScan(scan.source(), portableColumns)),
            transcodedScan);
      }
    }
  }

  private static void assertRowsEqual(
      List<List<ScalarValue>> actual, List<List<ScalarValue>> expected, TableScan scan) {
    assertThat(actual.size()).isEqualTo(expected.size());
    for (int row = 0; row < expected.size(); row++) {
      if (!actual.get(row).equals(expected.get(row))) {
        assertThat(actual.get(row))
            .as("row %d of %s", row, scan.source())
            .isEqualTo(expected.get(row));
      }
    }
  }

  @Test
  void rejectsNullInRequiredColumn() {
    WriteTarget target =
        WriteTarget.of(directory.toString(), List.of(TableColumn.of("id", DataType.BIGINT, false)));
    RowBatch batch = RowBatch.of(2, ConstantVector.of(DataType.BIGINT, ScalarValue.ofNull(), 2));
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      assertThatThrownBy(() -> fixture.writeBatches(target, List.of(batch)))
          .hasMessage("null value in column \"id\" violates not-null constraint");
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void startsNewFileAtTargetSize() {
    RandomTable table = RandomTable.create(new Random(1), List.of(DataType.BIGINT), 300_000);
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      List<WrittenFile> files =
          fixture.writeBatches(
              new WriteTarget(
                  directory.toString(), table.columns(), List.of(), List.of(), Compression.ZSTD, 1),
              table.batches());
      assertThat(files).hasSize(3);
      assertThat(
              files.stream()
                  .flatMap(file ->
                      fixture.readRows(fixture.createFileScan(Path.of(file.path()))).stream())
                  .toList()
                  .equals(table.getRows()))
          .isTrue();
    }
  }

  @Test
  void preservesRunsOfALargeDictionary() {
    Random random = new Random(1);
    BytesVector entries = new BytesVector(DataType.TEXT);
    IntStream.range(0, 140_000).forEach(entry -> entries.appendString("name-" + entry / 2));
    List<RowBatch> batches = new ArrayList<>();
    for (int batch = 0; batch < 6; batch++) {
      DictionaryVector names = new DictionaryVector(DataType.TEXT);
      int[] indexes = names.reset(entries, batch == 3 ? 1 : RowBatch.MAX_ROW_COUNT);
      for (int row = 0; row < names.getSize(); row++) {
        indexes[row] =
            row > 0 && random.nextInt(4) > 0 ? indexes[row - 1] : random.nextInt(entries.getSize());
      }
      batches.add(RowBatch.of(names.getSize(), names));
    }
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      WriteTarget target =
          WriteTarget.of(
              directory.toString(), List.of(TableColumn.of("name", DataType.TEXT, true)));
      Path file = Path.of(fixture.writeBatches(target, batches).getFirst().path());
      TableScan scan = fixture.createFileScan(file);
      assertRowsEqual(
          fixture.readRows(scan),
          batches.stream().flatMap(batch -> ParquetFixture.toRows(batch).stream()).toList(),
          scan);
    }
  }

  @Test
  void compressesShortRunsOfRandomIntegers() throws SQLException {
    RandomTable table = RandomTable.createRuns(new Random(1), 8, 10);
    checkRoundTrip(Compression.ZSTD.ordinal(), table);
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      WrittenFile file =
          fixture
              .writeBatches(WriteTarget.of(directory.toString(), table.columns()), table.batches())
              .getFirst();
      // Each run of 8 rows has 7 random bytes.
      assertThat((double) file.sizeBytes() / file.rowCount()).isLessThan(1.2);
    }
  }
}
