package io.crossdock.faulttests.promises;

import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.faulttests.promises.Operation.Kind;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the ledger with COPY FROM STDIN and with add_files.
 *
 * @param sharedDirectory a directory that this client and every node see; null to omit add_files
 */
record LedgerImports(@Nullable Path sharedDirectory) {
  Operation importRows(RecordingClient client, long writeId, long iteration) {
    if (sharedDirectory == null || iteration % 2 == 0) {
      return client.executeCopy(
          Kind.APPEND,
          writeId,
          "COPY $ledger FROM STDIN",
          LongStream.rangeClosed(1, BatchStatements.WRITE_ROW_COUNT)
              .mapToObj(id -> writeId + "\t" + id + "\n")
              .collect(Collectors.joining()));
    }
    Path file = sharedDirectory.resolve("write-" + writeId + ".parquet");
    writeParquetFile(file, writeId);
    return client.executeSql(
        Kind.APPEND,
        writeId,
        "CALL system.add_files('$ledger', %s)".formatted(SqlResources.quoteLiteral(file)));
  }

  private static void writeParquetFile(Path file, long writeId) {
    Properties settings = new Properties();
    settings.setProperty("threads", "1");
    try (Connection database = DuckDb.openDatabase(settings);
        Statement statement = database.createStatement()) {
      statement.execute(
          DuckDb.formatCopy(
              "SELECT %d::BIGINT AS write_id, id FROM generate_series(1, %d) g(id)"
                  .formatted(writeId, BatchStatements.WRITE_ROW_COUNT),
              file));
    } catch (SQLException failure) {
      throw new IllegalStateException("cannot write " + file, failure);
    }
  }
}
