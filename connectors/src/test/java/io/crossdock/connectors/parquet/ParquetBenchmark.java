package io.crossdock.connectors.parquet;

import io.crossdock.parquet.write.ParquetEncoder;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget.Compression;
import io.crossdock.vector.RowBatch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;

/**
 * Prints, for each column of the Parquet files that match {@code arguments[0]}, the nanoseconds per
 * row of one thread that scans or encodes it. The variants alternate, and the best round counts.
 */
public final class ParquetBenchmark {
  private static final int ROUND_COUNT = Integer.getInteger("roundCount", 7);
  private static final List<String> VARIANTS =
      List.of("DuckDB", "source", "own file", "cached", "encode");

  private ParquetBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path source = Path.of(arguments[0]);
    Path directory = Files.createTempDirectory("parquet-benchmark");
    try (ParquetFixture uncached = new ParquetFixture(false);
        ParquetFixture cached = new ParquetFixture(true, 2L << 30);
        DuckDb duckDb = new DuckDb()) {
      duckDb.executeStatement("SET threads = 1");
      TableScan sourceScan = uncached.createFileScan(source);
      TableScan copyScan = uncached.createFileScan(uncached.copyFile(source, directory));
      long rowCount = uncached.tableStore.getStatistics(sourceScan.source()).rowCount();
      System.out.printf(
          "| %d rows | %s | file bytes | cached bytes |%n", rowCount, String.join(" | ", VARIANTS));
      for (ScanColumn column : sourceScan.columns()) {
        List<RowBatch> batches = new ArrayList<>();
        long previousCacheBytes = cached.pool.getUsedBytes();
        cached.runScan(
            selectColumn(copyScan, column.column()), List.of(), batch -> batches.add(batch.copy()));
        List<Callable<?>> variants =
            List.of(
                () ->
                    duckDb.queryStrings(
                        "SELECT last(\"%s\") FROM '%s'".formatted(column.source().name(), source)),
                () -> scanColumn(uncached, sourceScan, column.column()),
                () -> scanColumn(uncached, copyScan, column.column()),
                () -> scanColumn(cached, copyScan, column.column()),
                () -> encodeColumn(column.source(), batches));
        StringBuilder line = new StringBuilder("| " + column.source().name());
        for (long nanos : measureBestTimes(variants)) {
          line.append(String.format(Locale.ROOT, " | %.2f", (double) nanos / rowCount));
        }
        System.out.printf(
            Locale.ROOT,
            "%s | %.2f | %.2f |%n",
            line,
            (double) encodeColumn(column.source(), batches) / rowCount,
            (double) (cached.pool.getUsedBytes() - previousCacheBytes) / rowCount);
      }
      uncached.blobStore.deleteDirectory(directory.toString());
    }
  }

  private static long[] measureBestTimes(List<Callable<?>> variants) throws Exception {
    long[] bestNanos = new long[variants.size()];
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int i = 0; i < variants.size(); i++) {
        long startNanos = System.nanoTime();
        variants.get(i).call();
        long nanos = System.nanoTime() - startNanos;
        bestNanos[i] = round == 0 ? nanos : Math.min(bestNanos[i], nanos);
      }
    }
    return bestNanos;
  }

  private static TableScan selectColumn(TableScan scan, Column column) {
    return new TableScan(0, scan.source(), scan.columns(), null, List.of(column), false);
  }

  private static long scanColumn(ParquetFixture fixture, TableScan scan, Column column) {
    fixture.runScan(selectColumn(scan, column), List.of(), _ -> {});
    return fixture.getMetric("scanned_rows");
  }

  private static long encodeColumn(TableColumn column, List<RowBatch> batches) {
    ParquetEncoder encoder = new ParquetEncoder(List.of(column), Compression.ZSTD);
    for (RowBatch batch : batches) {
      encoder.appendBatch(batch);
      var _ = encoder.takeOutput();
    }
    encoder.finishFile();
    return encoder.getOutputBytes();
  }
}
