package io.crossdock.faulttests.promises;

import java.util.List;

/**
 * Concurrent writes that read their own target, and a REPEATABLE READ transaction beside them.
 *
 * <p>An increment adds 1 to {@link #WRITE_ROW_COUNT} arbitrary counters, and appends as many rows
 * to $increments in the same transaction. The table $replaced is replaced by a copy of itself while
 * another client appends to it.
 */
final class IsolationStatements {
  static final long WRITE_ROW_COUNT = 500;
  static final long COUNTER_COUNT = 5_000;

  static final List<String> SETUP_STATEMENTS =
      List.of(
          "CREATE TABLE $replaced (write_id BIGINT, id BIGINT)",
          "CREATE TABLE $increments (write_id BIGINT, id BIGINT)",
          "CREATE TABLE $counters WITH (partitioning = 'shard') AS SELECT id, id %% 3 AS shard, 0 AS total FROM generate_series(1, %d) g(id)"
              .formatted(COUNTER_COUNT));

  static final String REPLACE_STATEMENT =
      "CREATE OR REPLACE TABLE $replaced AS SELECT * FROM $replaced";

  static final String COUNTERS_QUERY =
      "SELECT count(*), count(DISTINCT id), sum(total), (SELECT count(*) FROM $increments) FROM $counters";

  /** Both return the same row in one snapshot. Only the second reads $increments. */
  static final List<String> SNAPSHOT_QUERIES =
      List.of(
          formatSnapshotQuery("sum(total) FROM $counters"),
          formatSnapshotQuery("count(*) FROM $increments"));

  private IsolationStatements() {}

  static String formatInsert(String table, long writeId) {
    return "INSERT INTO $%s SELECT %d, id FROM generate_series(1, %d) g(id)"
        .formatted(table, writeId, WRITE_ROW_COUNT);
  }

  /** The source has ties at its limit, and matches each of its target rows twice. */
  static String formatJoinedUpdate(long writeId) {
    return """
    UPDATE $counters t SET total = t.total + 1
    FROM (SELECT id FROM $counters ORDER BY id %% 2 LIMIT %d) s, generate_series(1, 2) g(x) WHERE t.id = s.id; %s\
    """
        .formatted(WRITE_ROW_COUNT, formatInsert("increments", writeId));
  }

  /** Each evaluation of the source has other rows, and the new values come from the source. */
  static String formatMerge(long writeId) {
    return """
    MERGE INTO $counters t USING (SELECT id, total FROM $counters ORDER BY random() LIMIT %d) s ON t.id = s.id
    WHEN MATCHED THEN UPDATE SET total = s.total + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, 1); %s\
    """
        .formatted(WRITE_ROW_COUNT, formatInsert("increments", writeId));
  }

  private static String formatSnapshotQuery(String totalQuery) {
    return "SELECT (SELECT max(write_id) FROM $register), (SELECT sum(event_count) FROM $window_totals), "
        + totalQuery;
  }
}
