package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.storage.Counter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster on which tests compare queries that read projections, sorted copies, key indexes and
 * partial aggregates with the same queries on the tables' files.
 */
@Timeout(600)
abstract class DerivedDataFixture {
  static final long SEED = Long.getLong("crossdock.seed", 1);
  static final String COPY_COUNTER = "sorted_copy_open_count";
  static final String BUCKET_COUNTER = "bucketed_copy_read_bytes";
  static final String BUILT_ROW_COUNTER = "bucketed_copy_written_row_count";
  static final String INDEX_COUNTER = "key_index_search_count";
  static final String AGGREGATE_COUNTER = "aggregate_cache_hit_count";
  static final String JOIN =
      "SELECT count(*), count(s.id), count(p.id), sum(s.amount * p.weight), max(p.owner), max(CAST(p.due AS text)) FROM scans s FULL JOIN parcels p ON s.id = p.id";
  static final String GROUPED_TAGS =
      "SELECT max(total) FROM (SELECT sum(weight) AS total FROM parcels GROUP BY tag) t";
  static final String LOOKUP =
      "SELECT * FROM parcels WHERE owner = 'owner-4242' ORDER BY id, weight";
  static final String FREQUENT_FILTER =
      "SELECT amount, count(*), sum(id) FROM scans WHERE depot IN ('depot-5', 'depot-%d') GROUP BY 1 ORDER BY 1";
  static final String DAILY_TOTALS =
      "SELECT due::date::text, count(*), sum(weight), max_by(owner, id) FROM parcels WHERE id < 90000 GROUP BY due::date ORDER BY 1";

  private final AtomicInteger filterCount = new AtomicInteger();
  @TempDir Path directory;
  InProcessCluster cluster;
  Session derived;
  Session reference;

  @BeforeEach
  void createParcels() throws IOException {
    cluster = new InProcessCluster(directory, 1, 3);
    derived = openDerivedSession("admin");
    reference = cluster.openSession("master-1");
    runSql(reference, "SET disabled_rewrites = 'bucketed_copies, sorted_copies, key_indexes'");
    // No operator reaches this limit, but it disables the reuse of partial aggregates.
    runSql(reference, "SET operator_memory_kb = 1000000");
    runSql(
        reference,
        "CREATE TABLE parcels (id bigint, weight integer, owner text, tag uuid, price numeric(20, 2), due timestamptz, legs integer[])");
    for (int file = 0; file < 4; file++) {
      // The first file has two row groups.
      runSql(reference, createParcelInsert(file, file == 0 ? 140_000 : 20_000));
    }
  }

  void createScans() {
    // The partitions leave enough files for sorted copies after a compaction.
    runSql(
        reference,
        "CREATE TABLE scans (id bigint, amount integer, depot text) WITH (partitioning = 'truncate(amount, 34)')");
    for (int file = 0; file < 4; file++) {
      runSql(
          reference,
          "INSERT INTO scans SELECT %d + i * 7919 %% 60000, i %% 101, nullif('depot-' || i %% 97, 'depot-0') FROM generate_series(1, 60000) t(i)"
              .formatted(file * 40_000));
    }
  }

  static String createParcelInsert(int remainder, int rowCount) {
    return """
    INSERT INTO parcels (id, weight, owner, tag, price, due, legs)
    SELECT k, k %% 89, nullif('owner-' || k, 'owner-8'), md5(k::text)::uuid, k / 4.0, TIMESTAMPTZ '2026-03-01 00:00+00' + k * INTERVAL '1 minute', ARRAY[k %% 5, NULL]
    FROM (SELECT i * 7919 %% %d * 4 + %d AS k FROM generate_series(1, %d) t(i)) t\
    """
        .formatted(rowCount, remainder, rowCount);
  }

  Session openDerivedSession(String userName) {
    Session session = cluster.openSession("master-1", userName);
    runSql(session, "SET size_estimate_factor = 100");
    return session;
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Each query has another constant, because a repeated one would read partial aggregates. */
  void compareFrequentFilters() {
    waitUntil(() ->
        compareAndCount(FREQUENT_FILTER.formatted(filterCount.incrementAndGet()), COPY_COUNTER)
            > 0);
  }

  List<Path> listEntryFiles() {
    return IntStream.rangeClosed(1, 3)
        .boxed()
        .flatMap(index -> listEntryFiles(index).stream())
        .toList();
  }

  List<Path> listEntryFiles(int workerIndex) {
    return Stream.of("derived", "cache")
        .map(name -> directory.resolve("worker-" + workerIndex, name).toFile().listFiles())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .map(File::toPath)
        .toList();
  }

  void compareUntilUsed(String query, String counterName) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    List<String> expectedRows = runSql(reference, query);
    long startValue = readCounter(counterName);
    waitUntil(() -> {
      assertThat(deadlineNanos - System.nanoTime())
          .as("%s rises with seed %d: %s", counterName, SEED, query)
          .isPositive();
      assertThat(runSql(derived, query)).as("seed %d: %s", SEED, query).isEqualTo(expectedRows);
      return readCounter(counterName) > startValue;
    });
  }

  /** Returns the increase of a counter during the comparison. */
  long compareAndCount(String query, String counterName) {
    long startValue = readCounter(counterName);
    compareResults(query);
    return readCounter(counterName) - startValue;
  }

  static long readCounter(String name) {
    return Counter.readValues().getOrDefault(name, 0L);
  }

  void compareResults(String query) {
    assertThat(runSql(derived, query))
        .as("seed %d: %s", SEED, query)
        .isEqualTo(runSql(reference, query));
  }
}
