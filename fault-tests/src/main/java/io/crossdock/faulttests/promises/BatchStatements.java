package io.crossdock.faulttests.promises;

import java.util.List;

/** The queries and writes of the workload. */
final class BatchStatements {
  /** Every write stores the ids 1 to this number under its write id. */
  static final long WRITE_ROW_COUNT = 20_000;

  /** The amounts span 18 orders of magnitude, so a rounded sum depends on its order. */
  static final List<String> SETUP_STATEMENTS =
      List.of(
          "CREATE TABLE $facts WITH (partitioning = 'shard') AS "
              + """
              SELECT CAST(x AS BIGINT) AS id, x % 8 AS shard, CAST(x AS BIGINT) * 7919 % 50021 AS account_id,
                CASE WHEN x % 7 = 0 THEN x % 50 ELSE x END AS visitor_id,
                CAST(x % 2001 - 1000 AS DOUBLE PRECISION) / 7 * power(CAST(10 AS DOUBLE PRECISION), x % 19 - 9) AS amount
              FROM generate_series(1, 200000) g(x)\
              """,
          "CREATE TABLE $ledger (write_id BIGINT, id BIGINT)",
          "CREATE TABLE $register (write_id BIGINT, id BIGINT)",
          "CREATE TABLE $scheduled_output (due_minute BIGINT)",
          """
          CREATE JOB $scheduled SCHEDULE '* * * * *' AS
          INSERT INTO $scheduled_output SELECT CAST(extract(epoch FROM scheduled_time()) AS BIGINT) / 60\
          """);

  /** Each has one correct result, including the order of its rows. */
  static final List<String> QUERIES =
      List.of(
          """
          SELECT account_id % 10, count(*), sum(total), avg(total)
          FROM (SELECT account_id, sum(amount) AS total FROM $facts GROUP BY 1) t GROUP BY 1 ORDER BY 1\
          """,
          """
          SELECT a.shard, count(*), sum(a.amount * b.amount), count(DISTINCT b.id)
          FROM $facts a JOIN $facts b ON a.account_id = b.account_id GROUP BY 1 ORDER BY 1\
          """,
          // A rerun of the scan partitions its rows differently. Consumers that read different
          // attempts lose some ids and repeat others.
          """
          SELECT count(*), count(DISTINCT id), sum(id), sum(amount), sum(row_count)
          FROM (SELECT id, bucket, min(amount) AS amount, count(*) AS row_count
            FROM (SELECT id, amount, floor(random() * 1000) AS bucket FROM $facts) r GROUP BY id, bucket) t\
          """,
          """
          SELECT id, sum(amount) OVER (PARTITION BY account_id % 1000 ORDER BY id)
          FROM $facts WHERE id % 7 = 0 ORDER BY account_id, id\
          """,
          // The HAVING clause keeps all groups, so their broadcast is stopped and planned again.
          """
          SELECT a.shard, count(*), sum(a.amount * t.total) FROM $facts a JOIN (
            SELECT account_id, sum(amount) AS total FROM $facts GROUP BY 1
            HAVING count(*) / 9 = 0 AND min(shard) / 9 = 0 AND max(shard) / 9 = 0) t ON a.id = t.account_id
          GROUP BY 1 ORDER BY 1\
          """,
          // Reads the summary of the frequent groups, and the workers' copies of their rows.
          "SELECT visitor_id, count(*), sum(amount) FROM $facts GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10");

  /**
   * Shuffles 200 MB, which small workers must read back from their disks. The result depends on
   * every byte.
   */
  static final String LARGE_SHUFFLE_QUERY =
      """
      SELECT count(*), count(*) FILTER (WHERE padding = repeat(left(padding, 32), 32))
      FROM (SELECT DISTINCT repeat(md5(CAST(id AS TEXT)), 32) AS padding FROM $facts) t\
      """;

  static final String SCHEDULED_RUNS_QUERY =
      "SELECT CAST(extract(epoch FROM scheduled_time) AS BIGINT) / 60, state FROM system.job_runs WHERE job_name = '$scheduled'";
  static final String SCHEDULED_OUTPUT_QUERY =
      "SELECT due_minute, count(*) FROM $scheduled_output GROUP BY 1";

  private BatchStatements() {}

  static String formatAppend(long writeId) {
    return "INSERT INTO $ledger " + formatRowSource(writeId, "true");
  }

  /** The rows are not padded, so their shuffle output travels in messages. */
  static String formatUnpaddedAppend(long writeId) {
    return "INSERT INTO $ledger " + formatRowSource(writeId, "true", 0);
  }

  /** Writes half of the rows in each of two statements, then runs {@code endStatement}. */
  static String formatTransaction(long writeId, String endStatement) {
    return "BEGIN; INSERT INTO $ledger %s; INSERT INTO $ledger %s; %s"
        .formatted(
            formatRowSource(writeId, "shard < 4"),
            formatRowSource(writeId, "shard >= 4"),
            endStatement);
  }

  static String formatOverwrite(long writeId) {
    return "INSERT OVERWRITE $register " + formatRowSource(writeId, "true");
  }

  static String formatTableRead(String table) {
    return "SELECT write_id, count(*), sum(id) FROM $" + table + " GROUP BY 1";
  }

  /** The rows pass through a shuffle on a random key, padded so that workers store its output. */
  private static String formatRowSource(long writeId, String predicate) {
    return formatRowSource(writeId, predicate, 4);
  }

  private static String formatRowSource(long writeId, String predicate, int paddingHashCount) {
    return "SELECT %d, id FROM (SELECT id, floor(random() * 1000) AS bucket, repeat(md5(CAST(random() AS TEXT)), %d) AS padding FROM $facts WHERE id <= %d AND %s) r GROUP BY id, bucket, padding"
        .formatted(writeId, paddingHashCount, WRITE_ROW_COUNT, predicate);
  }
}
