package io.crossdock.bench.serial;

import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** One system under test. Not thread-safe. */
public interface Engine extends Closeable {
  /** The systems that can be compared. */
  enum Kind {
    CACHED,
    UNCACHED,
    BASELINE,
    /** DuckDB on the generated Parquet files; also the oracle. */
    DUCKDB,
    /** DuckDB on a database file in its own format. */
    NATIVE
  }

  /** Makes {@code dataset} the one that the next statements read. */
  void loadDataset(Dataset dataset) throws IOException, SQLException;

  /** {@code CREATE TABLE AS} replaces the table of an earlier round. */
  Execution runQuery(Query query) throws SQLException;

  /** Returns the statements of one run of the nightly job. */
  List<Execution> runNightlyJob(NightlyJob job) throws IOException, SQLException;
}
