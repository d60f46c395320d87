package io.crossdock.faulttests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.PostgresServer;
import io.crossdock.testing.TestCluster;
import io.crossdock.testing.differential.DatabasePair;
import io.crossdock.testing.differential.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Passes wide values, large arrays and large groups through every operator on small workers, and
 * compares the results with PostgreSQL. No statement may end a process. The system properties
 * {@code differential.seed} and {@code .rounds} vary the sizes; three rounds run each query on each
 * table.
 */
class WideValueDifferentialTest {
  private static final long SEED = Long.getLong("differential.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("differential.rounds", 1);

  /** More than the memory pool of a worker. */
  private static final int TABLE_BYTES = 200 << 20;

  private static final List<String> TABLE_NAMES = List.of("uniform", "huge", "skewed");

  /** Each returns a text column {@code v} from the table {@code %1$s (id, doc)}. */
  private static final List<String> TEXT_QUERIES =
      List.of(
          "SELECT upper(doc) || id AS v FROM %1$s WHERE length(doc || doc) %% 3 > 0",
          "SELECT CASE WHEN id %% 3 = 0 THEN doc ELSE coalesce(nullif(doc, ''), 'x') || 'y' END AS v FROM %1$s",
          "SELECT doc AS v FROM %1$s ORDER BY id DESC OFFSET 7",
          "SELECT doc AS v FROM %1$s ORDER BY md5(id::text) LIMIT 20",
          "SELECT DISTINCT doc AS v FROM %1$s",
          "SELECT max(doc) AS v FROM %1$s GROUP BY ROLLUP (id %% 3)",
          "SELECT min(doc) AS v FROM %1$s GROUP BY id / 2",
          "SELECT count(DISTINCT doc)::text AS v FROM %1$s",
          "SELECT string_agg(doc, ',' ORDER BY id) AS v FROM %1$s GROUP BY id / 2",
          "SELECT md5(a.doc) || b.doc AS v FROM %1$s a FULL JOIN %1$s b ON a.id = b.id + 5",
          "SELECT (a.id + b.id)::text AS v FROM %1$s a JOIN %1$s b ON a.doc = b.doc",
          "SELECT id::text AS v FROM %1$s a WHERE id < 3 OR EXISTS (SELECT 1 FROM %1$s b WHERE b.id = a.id + 1 AND a.doc || b.id < b.doc)",
          "SELECT doc AS v FROM %1$s EXCEPT SELECT doc FROM %1$s WHERE id %% 2 = 0",
          "SELECT id || lag(doc) OVER (ORDER BY id) AS v FROM %1$s",
          "SELECT id || max(doc) OVER (PARTITION BY id %% 2 ORDER BY id ROWS 1 PRECEDING) AS v FROM %1$s",
          "SELECT v FROM %1$s, unnest(ARRAY[doc, id::text]) u(v)");

  /** Each repeats or builds large values from the narrow table {@code numbers (id, code)}. */
  private static final List<String> REPETITION_QUERIES =
      List.of(
          "SELECT code AS v FROM numbers WHERE id % 9 = 0 AND id = ANY (ARRAY(SELECT id * 2 FROM numbers))",
          "SELECT code AS v FROM numbers WHERE id % 9 = 0 AND id::bigint = ANY ((SELECT array_agg(id * 2) FROM numbers)::int[])",
          "SELECT n.id || (n.id * 50 = ANY (a.ids[1:20000 + a.id]))::text AS v FROM arrays a JOIN numbers n ON a.id = n.id / 9 WHERE n.id < 900",
          "SELECT id || (code <> ALL ((SELECT array_agg(CASE WHEN id > 2 THEN code END) FROM numbers WHERE id % 2 = 0)::text[]))::text AS v FROM numbers WHERE id < 5000",
          "SELECT repeat(code, 1000) AS v FROM numbers WHERE id < 6000",
          "SELECT code AS v FROM numbers WHERE id < 6000 AND md5(repeat(code, 1000)) < '8'",
          "SELECT sum(n)::text AS v FROM numbers, generate_series(1, id) g(n) WHERE id < 5000",
          "SELECT id || ' ' || octet_length(string_agg(code, ',') OVER (PARTITION BY id % 3)) AS v FROM numbers",
          "SELECT id || (array_agg(code) OVER (ORDER BY id))[id / 2] AS v FROM numbers WHERE id < 5000",
          "SELECT id || ' ' || octet_length(first_value(repeat(code, CASE id WHEN 1 THEN 9000 ELSE 1 END)) OVER (ORDER BY id)) AS v FROM numbers WHERE id < 5000",
          "SELECT id || ' ' || octet_length(max(CASE id WHEN 1 THEN repeat('z', 200000) ELSE code END) OVER (ORDER BY id)) AS v FROM numbers WHERE id < 5000",
          "SELECT ids[id]::text AS v FROM (SELECT id, ARRAY(SELECT id FROM numbers ORDER BY code) AS ids FROM numbers WHERE id < 1500 ORDER BY code OFFSET 1) s",
          "SELECT cardinality(ids) || ' ' || ids[id] AS v FROM arrays",
          "SELECT ids[1]::text AS v FROM (SELECT DISTINCT ids FROM arrays) s",
          "SELECT (a.ids[b.id] + b.ids[a.id])::text AS v FROM arrays a JOIN arrays b ON a.id = b.id + 1",
          "SELECT ids[n.id]::text AS v FROM arrays a JOIN numbers n ON a.id = n.id % 7");

  /** Each builds one value that may not fit, and is mapped to its result. */
  private static final Map<String, String> OVERSIZED_QUERIES =
      Map.of(
          "SELECT length(string_agg(repeat(code, 1000), '')) FROM numbers WHERE id <= 20000",
          "640000000",
          "SELECT max(length(a)) FROM (SELECT string_agg(code, repeat('x', 30000)) OVER () AS a FROM numbers WHERE id <= 20000) s",
          "600610000",
          "SELECT length(overlay(repeat(code, 1900000) PLACING 'x' FROM 3)) FROM numbers WHERE id = 1",
          "60800000",
          "SELECT length(encode(repeat(code, 1900000)::bytea, 'hex')) FROM numbers WHERE id = 1",
          "121600000",
          "SELECT code LIKE repeat(id || '%', 10000000) FROM numbers WHERE id = 1",
          "f",
          "SELECT cardinality(string_to_array(repeat(id || ',', 15000000), ',')) FROM numbers WHERE id = 1",
          "15000001",
          "SELECT cardinality(regexp_split_to_array(repeat(id || ',', 15000000), ',')) FROM numbers WHERE id = 1",
          "15000001",
          "SELECT json_array_length(('[' || repeat(id || ',', 15000000) || '1]')::json) FROM numbers WHERE id = 1",
          "15000001",
          "SELECT cardinality(string_to_array(repeat('1,', 30000000), ','))",
          "30000001");

  private static PostgresServer postgres;
  private static TestCluster cluster;
  private static DatabasePair pair;

  @BeforeAll
  static void createTables() throws Exception {
    postgres = new PostgresServer();
    cluster =
        TestCluster.start(
            "wide-values", "--masters=1", "--master-memory=384MB", "--worker-memory=512MB");
    pair = new DatabasePair(postgres.openConnection(), cluster.openConnection());
    pair.executeSql("SET statement_timeout = '5min'");
    DatabasePair.executeSql(
        pair.postgres(), "SET work_mem = '512MB'; SET default_toast_compression = lz4");
    Random random = new Random(SEED);
    int uniformBytes = random.nextInt(16 << 10, 64 << 10);
    createTextTable("uniform", TABLE_BYTES / uniformBytes, uniformBytes + " + id % 99");
    int hugeBytes = random.nextInt(1 << 20, 3 << 20);
    createTextTable("huge", TABLE_BYTES / hugeBytes, hugeBytes + " + id * 32");
    createTextTable(
        "skewed",
        30_000,
        "CASE WHEN id / 400 = %d THEN %d ELSE 32 END"
            .formatted(random.nextInt(1, 70), TABLE_BYTES / 400));
    pair.executeSql(
        "CREATE TABLE numbers AS SELECT id, md5(id::text) AS code FROM generate_series(1, %d) g(id)"
            .formatted(random.nextInt(30_000, 50_000)));
    pair.executeSql(
        "CREATE TABLE arrays AS SELECT id, id || ARRAY(SELECT id FROM numbers ORDER BY id) AS ids FROM numbers WHERE id <= 800");
  }

  private static void createTextTable(String name, int rowCount, String sizeExpression)
      throws SQLException {
    pair.executeSql(
        "CREATE TABLE %s AS SELECT id, CASE WHEN id %% 17 > 0 THEN repeat(md5(id::text), (%s) / 32) END AS doc FROM generate_series(1, %d) g(id)"
            .formatted(name, sizeExpression, rowCount));
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (PostgresServer _ = postgres;
        TestCluster _ = cluster;
        DatabasePair _ = pair) {
      // Closes whichever was started.
    }
  }

  @AfterEach
  void checkNodesAreRunning() throws SQLException {
    assertThat(cluster.queryRows("SELECT name FROM system.nodes WHERE state = 'running'"))
        .hasSize(3);
  }

  static Stream<String> listQueries() {
    List<String> queries = new ArrayList<>(REPETITION_QUERIES);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int i = 0; i < TEXT_QUERIES.size(); i++) {
        queries.add(
            TEXT_QUERIES
                .get(i)
                .formatted(TABLE_NAMES.get(Math.floorMod(SEED + round + i, TABLE_NAMES.size()))));
      }
    }
    return queries.stream();
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void agreesWithPostgres(String query) {
    String sql = "SELECT md5(v) FROM (%s) q ORDER BY 1".formatted(query);
    Outcome expected = Outcome.runQuery(pair.postgres(), sql);
    assertThat(expected.rows()).as(expected.message()).isNotEmpty();
    assertThat(expected.findDifference(Outcome.runQuery(pair.crossdock(), sql), false))
        .as("seed %d: %s", SEED, query)
        .isNull();
  }

  static Stream<String> listOversizedQueries() {
    return OVERSIZED_QUERIES.keySet().stream().sorted();
  }

  @ParameterizedTest
  @MethodSource("listOversizedQueries")
  void oversizedValueGivesItsResultOrOutOfMemory(String sql) {
    Outcome outcome = Outcome.runQuery(pair.crossdock(), sql);
    if (outcome.isError()) {
      assertThat(outcome.sqlState()).as("%s: %s", sql, outcome.message()).isEqualTo("53200");
    } else {
      assertThat(outcome.rows()).as(sql).containsExactly(List.of(OVERSIZED_QUERIES.get(sql)));
    }
  }

  @Test
  void unreadResultIsDiscardedAndComputedAgain() throws Exception {
    int rowCount = 1_600_000;
    cluster.executeSql(
        "CREATE TABLE results WITH (partitioning = 'bucket(id, 8)') AS SELECT id FROM generate_series(1, %d) g(id)"
            .formatted(rowCount));
    String diskQuery = "SELECT sum(disk_used_bytes) %s %d FROM system.nodes";
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(10_000);
      ResultSet rows = statement.executeQuery("SELECT id, repeat(md5(id::text), 6) FROM results");
      // Both copies of all eight tasks take over 600 MB, and those of the next two under 200 MB.
      TestCluster.waitUntil(
          "tasks have run ahead",
          () -> cluster.queryRows(diskQuery.formatted(">", 250 << 20)).contains("t"));
      TestCluster.waitUntil(
          "their output is deleted",
          () -> cluster.queryRows(diskQuery.formatted("<", 200 << 20)).contains("t"));
      BitSet ids = new BitSet();
      int readCount = 0;
      for (; rows.next(); readCount++) {
        ids.set(rows.getInt(1));
      }
      assertThat(ids.cardinality()).isEqualTo(readCount).isEqualTo(rowCount);
    }
  }

  @Test
  void readsAndImportsFilesWhoseFootersExceedTheMasterHeap(@TempDir Path directory)
      throws Exception {
    int fileCount = 400;
    Path file = directory.resolve("0.parquet");
    String columns =
        IntStream.range(0, 100)
            .mapToObj("i // 2048 AS c%d"::formatted)
            .collect(Collectors.joining(", "));
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      DatabasePair.executeSql(
          duckDb,
          "COPY (SELECT %s FROM range(20 * 2048) r(i)) TO '%s' (ROW_GROUP_SIZE 2048)"
              .formatted(columns, file));
    }
    for (int i = 1; i < fileCount; i++) {
      Files.createLink(directory.resolve(i + ".parquet"), file);
    }
    cluster.executeSql(
        "CREATE TABLE imported AS SELECT * FROM read_parquet('%s') WHERE false".formatted(file),
        "CALL system.add_files('imported', '%s')".formatted(directory));
    for (String relation : List.of("imported", "read_parquet('%s')".formatted(directory))) {
      assertThat(cluster.queryRows("SELECT count(*) FROM %s WHERE c7 = 3".formatted(relation)))
          .containsExactly(String.valueOf(fileCount * 2048));
    }
  }
}
