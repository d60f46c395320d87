package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.crossdock.master.session.Session;
import io.crossdock.storage.Counter;
import io.crossdock.storage.FeatureFlag;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares queries that read bucketed copies, sorted copies, key indexes and partial aggregates
 * with the same queries on the tables' files.
 */
@Timeout(300)
final class DerivedDataTest {
  private static final long SEED = Long.getLong("crossdock.seed", 1);
  private static final String COPY_COUNTER = "sorted_copy_open_count";
  private static final String BUCKET_COUNTER = "bucketed_copy_read_bytes";
  private static final String BUILT_ROW_COUNTER = "bucketed_copy_written_row_count";
  private static final String INDEX_COUNTER = "key_index_search_count";
  private static final String AGGREGATE_COUNTER = "aggregate_cache_hit_count";
  private static final String JOIN =
      "SELECT count(*), count(s.id), count(p.id), sum(s.amount * p.weight), max(p.owner), max(CAST(p.due AS text)) FROM scans s FULL JOIN parcels p ON s.id = p.id";
  private static final String GROUPED_TAGS =
      "SELECT max(total) FROM (SELECT sum(weight) AS total FROM parcels GROUP BY tag) t";
  private static final String LOOKUP =
      "SELECT * FROM parcels WHERE owner = 'owner-4242' ORDER BY id, weight";
  private static final String FREQUENT_FILTER =
      "SELECT amount, count(*), sum(id) FROM scans WHERE depot IN ('depot-5', 'depot-%d') GROUP BY 1 ORDER BY 1";
  private static final String DAILY_TOTALS =
      "SELECT due::date::text, count(*), sum(weight), max_by(owner, id) FROM parcels WHERE id < 90000 GROUP BY due::date ORDER BY 1";

  private final AtomicInteger filterCount = new AtomicInteger();
  @TempDir Path directory;
  private InProcessCluster cluster;
  private Session derived;
  private Session reference;

  @BeforeEach
  void createTables() throws IOException {
    cluster = new InProcessCluster(directory, 1, 3);
    derived = openDerivedSession("admin");
    reference = cluster.openSession("master-1");
    runSql(reference, "SET disabled_rewrites = 'bucketed_copies, sorted_copies, key_indexes'");
    // No operator reaches this limit, but it disables the reuse of partial aggregates.
    runSql(reference, "SET operator_memory_kb = 1000000");
    // The partitions leave enough files for sorted copies after a compaction.
    runSql(
        reference,
        "CREATE TABLE scans (id bigint, amount integer, depot text) WITH (partitioning = 'truncate(amount, 34)')");
    runSql(
        reference,
        "CREATE TABLE parcels (id bigint, weight integer, owner text, tag uuid, price numeric(20, 2), due timestamptz, legs integer[])");
    for (int file = 0; file < 4; file++) {
      runSql(
          reference,
          "INSERT INTO scans SELECT %d + i * 7919 %% 60000, i %% 101, nullif('depot-' || i %% 97, 'depot-0') FROM generate_series(1, 60000) t(i)"
              .formatted(file * 40_000));
      // The first file has two row groups.
      runSql(reference, createParcelInsert(file, file == 0 ? 140_000 : 20_000));
    }
  }

  private static String createParcelInsert(int remainder, int rowCount) {
    return """
    INSERT INTO parcels (id, weight, owner, tag, price, due, legs)
    SELECT k, k %% 89, nullif('owner-' || k, 'owner-8'), md5(k::text)::uuid, k / 4.0, TIMESTAMPTZ '2026-03-01 00:00+00' + k * INTERVAL '1 minute', ARRAY[k %% 5, NULL]
    FROM (SELECT i * 7919 %% %d * 4 + %d AS k FROM generate_series(1, %d) t(i)) t\
    """
        .formatted(rowCount, remainder, rowCount);
  }

  private Session openDerivedSession(String userName) {
    Session session = cluster.openSession("master-1", userName);
    runSql(session, "SET size_estimate_factor = 100");
    return session;
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void resultsAreEqualAfterEveryChange() throws IOException {
    Random random = new Random(SEED);
    String snapshotId =
        runSql(
                reference,
                "SELECT snapshot_id FROM \"parcels$snapshots\" ORDER BY valid_from DESC LIMIT 1")
            .getFirst();
    List<String> changes =
        new ArrayList<>(
            List.of(
                createParcelInsert(random.nextInt(4), 5000),
                "INSERT INTO scans VALUES (-5, 1, 'depot-3'), (900000, 2, NULL)",
                "DELETE FROM parcels WHERE id %% 1000 = %d".formatted(random.nextInt(1000)),
                "UPDATE scans SET id = id + 1, amount = 7 WHERE id %% 100 = %d AND id < 30000"
                    .formatted(random.nextInt(100)),
                "MERGE INTO scans USING (SELECT id FROM scans WHERE id %% 500 = %d GROUP BY id) s ON scans.id = s.id + 170000 WHEN MATCHED AND amount < 50 THEN DELETE WHEN MATCHED THEN UPDATE SET depot = 'depot-5' WHEN NOT MATCHED THEN INSERT VALUES (s.id, 3, 'depot-5')"
                    .formatted(random.nextInt(500)),
                "CALL system.rewrite_data_files('scans', true)",
                "ALTER TABLE scans ALTER COLUMN amount TYPE bigint",
                "ALTER TABLE parcels ALTER COLUMN weight TYPE bigint",
                "ALTER TABLE parcels DROP COLUMN due; ALTER TABLE parcels ADD COLUMN due timestamptz",
                "ALTER TABLE parcels RENAME COLUMN legs TO old_legs; ALTER TABLE parcels ADD COLUMN legs integer[]",
                "CALL system.rollback_to_snapshot('parcels', %s)".formatted(snapshotId)));
    Collections.shuffle(changes, random);
    runSql(reference, "CREATE ROLE analyst LOGIN PASSWORD 'analyst-password'");
    List<Session> sessions = List.of(derived, openDerivedSession("analyst"));
    compareQueries(random);
    for (String change : changes) {
      runSql(reference, change);
      for (String query : List.of(JOIN, LOOKUP, FREQUENT_FILTER.formatted(5), DAILY_TOTALS)) {
        assertSqlState(sessions.getLast(), query, "42501");
      }
      runSql(reference, "GRANT SELECT ON scans, parcels TO analyst");
      derived = sessions.get(random.nextInt(sessions.size()));
      String timeZone =
          "SET TIME ZONE '%s'".formatted(random.nextBoolean() ? "Asia/Kolkata" : "America/Denver");
      runSql(reference, timeZone);
      runSql(derived, timeZone);
      if (changes.indexOf(change) % 4 == 1) {
        String workerName = "worker-" + random.nextInt(1, 4);
        cluster.stopWorker(workerName);
        compareResults(JOIN);
        compareResults(LOOKUP);
        compareResults(FREQUENT_FILTER.formatted(5));
        compareResults(DAILY_TOTALS);
        cluster.startWorker(workerName);
      }
      compareQueries(random);
      runSql(reference, "REVOKE SELECT ON scans, parcels FROM analyst");
    }
  }

  private void compareQueries(Random random) {
    int id = random.nextInt(80_000);
    compareUntilUsed(DAILY_TOTALS, AGGREGATE_COUNTER);
    compareUntilUsed(
        "SELECT depot, count(*), sum(amount) FROM scans GROUP BY 1 ORDER BY 1", AGGREGATE_COUNTER);
    compareFrequentFilters();
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(
        "SELECT sum(r * weight), count(legs[2]), sum(legs[1]) FROM (SELECT weight, legs, rank() OVER (PARTITION BY id ORDER BY weight) AS r FROM parcels WHERE id >= %d) t"
            .formatted(id),
        BUCKET_COUNTER);
    compareResults(
        "SELECT count(*), sum(amount * weight) FROM scans FULL JOIN (SELECT * FROM parcels WHERE due IS NULL OR due > '2026-04-01') p USING (id)");
    for (String condition :
        List.of(
            "owner = 'owner-%1$d'",
            "id IN (%1$d, 559996, 8, -1, NULL)",
            "tag = md5('%1$d')::uuid",
            "price = %1$d * 0.25")) {
      compareUntilUsed(
          "SELECT * FROM parcels WHERE %s ORDER BY id, due, legs"
              .formatted(condition.formatted(id)),
          INDEX_COUNTER);
    }
  }

  @Test
  void joinsAndWritesReadCopiesOfAnyKeyType() {
    runSql(
        reference,
        "CREATE TABLE labels AS SELECT tag, owner, due, weight, 'class-' || id % 3 AS class FROM parcels WHERE id % 7 > 0");
    for (String keys : List.of("tag", "owner", "due, weight")) {
      compareUntilUsed(
          "SELECT class, count(*), count(id), sum(price) FROM labels FULL JOIN parcels USING (%s) GROUP BY 1 ORDER BY 1"
              .formatted(keys),
          BUCKET_COUNTER);
    }
    String query = "SELECT class, id, price FROM labels FULL JOIN parcels USING (tag)";
    long startValue = readCounter(BUCKET_COUNTER);
    runSql(derived, "CREATE TABLE joined AS " + query);
    assertThat(readCounter(BUCKET_COUNTER)).isGreaterThan(startValue);
    assertThat(
            runSql(
                reference,
                "(%1$s EXCEPT ALL TABLE joined) UNION ALL (TABLE joined EXCEPT ALL %1$s)"
                    .formatted(query)))
        .isEmpty();
  }

  @Test
  void aWorkerLossCausesNoScanOnceTheBucketsHaveReplicas() throws IOException {
    waitUntil(this::scansNoRow);
    waitUntil(this::hasReplicaOfEachBucket);
    long builtRowCount = readCounter(BUILT_ROW_COUNTER);
    cluster.stopWorker("worker-2");
    compareResults(GROUPED_TAGS);
    waitUntil(this::scansNoRow);
    cluster.startWorker("worker-2");
    waitUntil(this::hasReplicaOfEachBucket);
    compareResults(GROUPED_TAGS);
    assertThat(readCounter(BUILT_ROW_COUNTER)).isEqualTo(builtRowCount);
  }

  private boolean scansNoRow() {
    return runSql(derived, "EXPLAIN ANALYZE " + GROUPED_TAGS).stream()
        .noneMatch(line -> line.matches(".*Scan .*rows=.*"));
  }

  private boolean hasReplicaOfEachBucket() {
    return runSql(
            reference,
            "SELECT bool_and(replicated_bucket_count = bucket_count) FROM system.projections")
        .getFirst()
        .startsWith("t");
  }

  @Test
  void secondStatementMovesItsRowsOnlyIntoTheProjection() {
    compareResults(GROUPED_TAGS);
    assertThat(runSql(reference, "SELECT count(*) FROM system.projections")).containsExactly("0");
    assertThat(scansNoRow()).isTrue();
    assertThat(
            runSql(
                reference,
                "SELECT table_name || ': ' || key_names || ': ' || file_count FROM system.projections"))
        .containsExactly("public.parcels: tag: 4");
    runSql(reference, "CREATE ROLE analyst LOGIN PASSWORD 'analyst-password'");
    assertSqlState(openDerivedSession("analyst"), "SELECT * FROM system.projections", "42501");
  }

  @Test
  void projectionSurvivesRestartOfAllWorkersAndGrowthOfTheCluster() throws IOException {
    waitUntil(this::scansNoRow);
    waitUntil(this::hasReplicaOfEachBucket);
    long builtRowCount = readCounter(BUILT_ROW_COUNTER);
    for (int index = 1; index <= 3; index++) {
      cluster.stopWorker("worker-" + index);
    }
    for (int index = 1; index <= 3; index++) {
      cluster.startWorker("worker-" + index);
    }
    waitUntil(this::hasReplicaOfEachBucket);
    assertThat(scansNoRow()).isTrue();

    for (int index = 4; index <= 7; index++) {
      cluster.startWorker("worker-" + index);
    }
    waitUntil(() -> {
      compareResults(GROUPED_TAGS);
      return IntStream.rangeClosed(4, 7).noneMatch(index -> listEntryFiles(index).isEmpty())
          && hasReplicaOfEachBucket();
    });
    assertThat(scansNoRow()).isTrue();
    assertThat(readCounter(BUILT_ROW_COUNTER)).isEqualTo(builtRowCount);
  }

  @Test
  void workerThatReturnsAfterErasureDeletesItsBuckets() throws IOException {
    waitUntil(this::scansNoRow);
    cluster.stopWorker("worker-2");
    assertThat(listEntryFiles(2)).isNotEmpty();
    runSql(reference, "DROP TABLE parcels");
    waitUntil(() -> listEntryFiles(1).isEmpty());
    cluster.startWorker("worker-2");
    waitUntil(() -> listEntryFiles().isEmpty());
  }

  @Test
  void theCopyOfASkewedKeyIsNotRead() {
    runSql(
        reference,
        "CREATE TABLE visits AS SELECT CASE i % 2 WHEN 0 THEN 7 ELSE i * 7919 % 70001 END::text AS id, i FROM generate_series(1, 60000) t(i)");
    String query =
        "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY id ORDER BY i) AS r FROM visits) t";
    long startRowCount = readCounter(BUILT_ROW_COUNTER);
    waitUntil(() -> {
      compareResults(query);
      return readCounter(BUILT_ROW_COUNTER) > startRowCount;
    });
    assertThat(runSql(derived, "EXPLAIN " + query))
        .noneMatch(line -> line.contains("bucketed copy"));
    waitUntil(() -> listEntryFiles().isEmpty());
  }

  @Test
  void aScanThatEndsAtItsLimitRequestsNoCopy() {
    for (int i = 1; i <= 20; i++) {
      assertThat(
              runSql(derived, "SELECT * FROM scans WHERE depot = 'depot-%d' LIMIT 5".formatted(i)))
          .hasSize(5);
    }
    // Requests for sorted copies would have reached the workers before those for these indexes.
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    assertThat(compareAndCount(FREQUENT_FILTER.formatted(1), COPY_COUNTER)).isZero();
  }

  /** Each query has another constant, because a repeated one would read partial aggregates. */
  private void compareFrequentFilters() {
    waitUntil(() ->
        compareAndCount(FREQUENT_FILTER.formatted(filterCount.incrementAndGet()), COPY_COUNTER)
            > 0);
  }

  @Test
  void transactionsAndRewritesSeeTheirOwnRows() {
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    runSql(derived, "BEGIN; DELETE FROM parcels WHERE owner = 'owner-4242'");
    assertThat(runSql(derived, LOOKUP)).isEmpty();
    assertThat(runSql(derived, JOIN)).isNotEqualTo(runSql(reference, JOIN));
    runSql(derived, "ROLLBACK");
    runSql(reference, "INSERT OVERWRITE parcels SELECT * FROM parcels");
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareResults(LOOKUP);
  }

  @Test
  void damagedEntriesAreReplaced() throws IOException {
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    List<Path> damagedFiles = listEntryFiles();
    for (Path file : damagedFiles) {
      byte[] bytes = Files.readAllBytes(file);
      for (int i = 0; i < bytes.length; i += 1000) {
        bytes[i] ^= 1;
      }
      Files.write(file, bytes, StandardOpenOption.WRITE);
      if (damagedFiles.indexOf(file) % 2 == 0) {
        Files.write(file, new byte[0]);
      }
    }
    waitUntil(() -> {
      compareResults(JOIN);
      compareResults(LOOKUP);
      return !damagedFiles.stream().allMatch(Files::exists);
    });
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE FROM parcels WHERE id = 4242", "ALTER TABLE parcels DROP COLUMN owner"})
  void noEntryHoldsAnErasedValue(String change) {
    String secret = "Zq8#vK2@xW9!";
    // An UPDATE would write a file of one row, which is too small for an entry.
    runSql(
        reference,
        createParcelInsert(2, 20_000)
            .replace(
                "'owner-' || k",
                "CASE k WHEN 4242 THEN '%s' ELSE 'owner-' || k END".formatted(secret)));
    waitUntil(() -> {
      compareResults(JOIN);
      return isStoredInEntry(secret);
    });
    runSql(reference, change);
    runSql(reference, "CALL system.expire_snapshots('parcels')");
    waitUntil(() -> !isStoredInEntry(secret));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM %1$s; CALL system.expire_snapshots('%1$s')",
        "CREATE OR REPLACE TABLE %1$s AS SELECT 1 AS amount; CALL system.expire_snapshots('%1$s')",
        "DROP TABLE %s"
      })
  void erasingAllRowsDeletesEntriesOfEveryKind(String script) {
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    compareFrequentFilters();
    for (String table : List.of("parcels", "scans")) {
      Splitter.on(';').split(script.formatted(table)).forEach(sql -> runSql(reference, sql));
    }
    waitUntil(() -> listEntryFiles().isEmpty());
  }

  private boolean isStoredInEntry(String value) {
    for (Path file : listEntryFiles()) {
      try {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(value)) {
          return true;
        }
      } catch (IOException _) {
        assertThat(file).doesNotExist();
      }
    }
    return false;
  }

  private List<Path> listEntryFiles() {
    return IntStream.rangeClosed(1, 3)
        .boxed()
        .flatMap(index -> listEntryFiles(index).stream())
        .toList();
  }

  private List<Path> listEntryFiles(int workerIndex) {
    return Stream.of("derived", "cache")
        .map(name -> directory.resolve("worker-" + workerIndex, name).toFile().listFiles())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .map(File::toPath)
        .toList();
  }

  private void compareUntilUsed(String query, String counterName) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    waitUntil(() -> {
      assertThat(deadlineNanos - System.nanoTime())
          .as("%s rises with seed %d: %s", counterName, SEED, query)
          .isPositive();
      return compareAndCount(query, counterName) > 0;
    });
  }

  /** Returns the increase of a counter during the comparison. */
  private long compareAndCount(String query, String counterName) {
    long startValue = readCounter(counterName);
    compareResults(query);
    return readCounter(counterName) - startValue;
  }

  private static long readCounter(String name) {
    return Counter.readValues().getOrDefault(name, 0L);
  }

  private void compareResults(String query) {
    assertThat(runSql(derived, query))
        .as("seed %d: %s", SEED, query)
        .isEqualTo(runSql(reference, query));
  }

  @Test
  void featureFlagsEndTheUseOfDerivedData() throws IOException {
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    compareFrequentFilters();
    try (Closeable _ = FeatureFlag.BUCKETED_COPIES.disableTemporarily();
        Closeable _ = FeatureFlag.KEY_INDEXES.disableTemporarily();
        Closeable _ = FeatureFlag.SORTED_COPIES.disableTemporarily()) {
      assertThat(compareAndCount(JOIN, BUCKET_COUNTER)).isZero();
      assertThat(compareAndCount(LOOKUP, INDEX_COUNTER)).isZero();
      assertThat(compareAndCount(FREQUENT_FILTER.formatted(96), COPY_COUNTER)).isZero();
    }
  }
}
