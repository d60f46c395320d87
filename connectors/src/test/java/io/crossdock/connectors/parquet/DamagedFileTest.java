package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.ColumnChunk;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A damaged file gives rows or an error that names it: never an internal error, a hang or a crash.
 */
class DamagedFileTest {
  private static final int MUTATION_COUNT = Integer.getInteger("mutationCount", 600);

  @TempDir Path directory;
  @AutoClose final ParquetFixture fixture = new ParquetFixture(true);

  /** DuckDB writes no page checksums, so damage reaches the decoders. */
  private Path writeFile(String codec, String version) throws SQLException {
    Path file = directory.resolve("source.parquet");
    try (DuckDb duckDb = new DuckDb()) {
      duckDb.executeStatement(
          """
          COPY (SELECT i a, (i * i)::INTEGER b, CASE WHEN i %% 3 > 0 THEN 'v' || i %% 5 END c, 'id' || i d, i / 3 e, i %% 2 = 0 f, i::DECIMAL(25, 2) g,
              [i, NULL] h, {'x': [i %% 4], 'y': i %% 3} j FROM range(150) t(i)) TO '%s' (COMPRESSION %s, PARQUET_VERSION %s)
          """
              .formatted(file, codec, version));
    }
    return file;
  }

  @ParameterizedTest
  @CsvSource({
    "1,uncompressed,V1,false",
    "2,uncompressed,V2,false",
    "3,snappy,V2,false",
    "4,zstd,V1,false",
    "5,lz4_raw,V2,false",
    "6,gzip,V1,false",
    "7,zstd,V1,true"
  })
  void survivesRandomMutations(int seed, String codec, String version, boolean usesOwnWriter)
      throws Exception {
    Path source = writeFile(codec, version);
    byte[] original =
        Files.readAllBytes(usesOwnWriter ? fixture.copyFile(source, directory) : source);
    Random random = new Random(seed);
    int failureCount = 0;
    for (int i = 0; i < MUTATION_COUNT; i++) {
      byte[] bytes = original.clone();
      for (int j = random.nextInt(3); j >= 0; j--) {
        int offset = random.nextInt(bytes.length);
        Arrays.fill(
            bytes,
            offset,
            Math.min(bytes.length, offset + (random.nextInt(8) == 0 ? 4 : 1)),
            (byte)
                (random.nextBoolean()
                    ? bytes[offset] ^ (1 << random.nextInt(8))
                    : random.nextInt()));
      }
      Path file = Files.write(directory.resolve("mutation-" + i + ".parquet"), bytes);
      try {
        TableScan scan = fixture.createFileScan(file);
        fixture.tableStore.getStatistics(scan.source());
        boolean hasFilter =
            i % 2 == 0
                && !scan.outputs().isEmpty()
                && scan.outputs().getFirst().type().equals(DataType.BIGINT);
        fixture.readRows(
            hasFilter
                ? ParquetFixture.withFilter(
                    scan,
                    new Expression.Comparison(
                        ComparisonOperator.EQUAL,
                        scan.outputs().getFirst(),
                        Expression.Literal.ofLong(DataType.BIGINT, 77)))
                : scan);
      } catch (RuntimeException failure) {
        assertThat(QueryException.from(failure))
            .as("seed %d, mutation %d", seed, i)
            .hasMessageContaining(file.toString());
        failureCount++;
      }
      Files.delete(file);
    }
    assertThat(failureCount).isPositive();
  }

  @Test
  void detectsChangedPageByChecksum() throws Exception {
    Path file = fixture.copyFile(writeFile("zstd", "V1"), directory);
    byte[] bytes = Files.readAllBytes(file);
    long firstChunkBytes =
        ParquetFooter.readFooter(fixture.blobStore, file.toString(), bytes.length)
            .rowGroups()
            .getFirst()
            .chunks()
            .getFirst()
            .meta_data
            .total_compressed_size;
    bytes[(int) (4 + firstChunkBytes - 1)] ^= 1;
    assertFails(bytes, SqlState.DATA_CORRUPTED, "does not match its checksum");
  }

  @Test
  void detectsEachChangedFooterByte() throws Exception {
    byte[] bytes = Files.readAllBytes(fixture.copyFile(writeFile("zstd", "V1"), directory));
    int footerEnd = bytes.length - 8;
    for (int i = footerEnd - LittleEndian.getInt(bytes, footerEnd); i < footerEnd; i++) {
      byte[] damaged = bytes.clone();
      damaged[i] ^= (byte) (1 << (i % 8));
      assertFails(damaged, SqlState.DATA_CORRUPTED, "the footer does not match its checksum");
    }
  }

  @Test
  void detectsChangedPageIndexAndBloomFilter() throws Exception {
    Path source = directory.resolve("source.parquet");
    try (DuckDb duckDb = new DuckDb()) {
      duckDb.executeStatement(
          "COPY (SELECT md5(i::TEXT) a FROM range(30000) t(i)) TO '%s'".formatted(source));
    }
    Path file = fixture.copyFile(source, directory);
    ScalarValue value = fixture.readRows(fixture.createFileScan(file)).getFirst().getFirst();
    ColumnChunk chunk =
        ParquetFooter.readFooter(fixture.blobStore, file.toString(), Files.size(file))
            .rowGroups()
            .getFirst()
            .chunks()
            .getFirst();
    for (long offset : List.of(chunk.column_index_offset, chunk.meta_data.bloom_filter_offset)) {
      byte[] bytes = Files.readAllBytes(file);
      // A lookup reads one part of the filter, so each part is damaged.
      int length =
          offset == chunk.column_index_offset
              ? chunk.column_index_length
              : chunk.meta_data.bloom_filter_length;
      for (int position = 40; position < length; position += 4096) {
        bytes[(int) offset + position] ^= 1;
      }
      TableScan scan =
          fixture.createFileScan(Files.write(directory.resolve(offset + ".parquet"), bytes));
      Expression filter =
          new Expression.Comparison(
              ComparisonOperator.EQUAL,
              scan.outputs().getFirst(),
              new Expression.Literal(DataType.TEXT, value));
      try (ParquetFixture uncached = new ParquetFixture(false)) {
        assertThatThrownBy(() -> uncached.readRows(ParquetFixture.withFilter(scan, filter)))
            .hasMessageContaining("does not match its checksum");
      }
    }
  }

  @Test
  void rejectsTruncatedAndForeignFiles() throws Exception {
    byte[] bytes = Files.readAllBytes(writeFile("zstd", "V1"));
    assertFails(new byte[0], SqlState.DATA_CORRUPTED, "it has only 0 bytes");
    assertFails(
        Arrays.copyOf(bytes, bytes.length / 2),
        SqlState.DATA_CORRUPTED,
        "does not end with the magic number");
    LittleEndian.setInt(bytes, bytes.length - 8, Integer.MAX_VALUE);
    assertFails(bytes, SqlState.DATA_CORRUPTED, "footer length");
    bytes[bytes.length - 1] = 'E';
    assertFails(bytes, SqlState.FEATURE_NOT_SUPPORTED, "encrypted");
  }

  private void assertFails(byte[] bytes, SqlState expectedState, String expectedMessage)
      throws IOException {
    Path file = Files.write(Files.createTempFile(directory, "damaged", ".parquet"), bytes);
    assertThatThrownBy(() -> fixture.readRows(fixture.createFileScan(file)))
        .satisfies(failure -> {
          assertThat(QueryException.from(failure))
              .hasMessageContaining(file.toString())
              .hasMessageContaining(expectedMessage);
          assertThat(QueryException.from(failure).getSqlState()).isEqualTo(expectedState);
        });
  }
}
