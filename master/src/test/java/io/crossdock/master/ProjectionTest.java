package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When projections are built, and how they follow the changes of the workers. */
final class ProjectionTest extends DerivedDataFixture {

  @Test
  void joinsAndWritesReadProjectionsOfAnyKeyType() {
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
    waitUntil(this::scansNoRow);

    for (int index = 4; index <= 7; index++) {
      cluster.startWorker("worker-" + index);
    }
    waitUntil(() -> {
      compareResults(GROUPED_TAGS);
      return IntStream.rangeClosed(4, 7).noneMatch(index -> listEntryFiles(index).isEmpty())
          && hasReplicaOfEachBucket();
    });
    waitUntil(this::scansNoRow);
    assertThat(readCounter(BUILT_ROW_COUNTER)).isEqualTo(builtRowCount);
  }

  /** The table is large enough for the workers to claim the splits of the build's scan. */
  @Test
  void bucketsWithoutReplicaAreBuiltAgain() throws IOException {
    runSql(reference, "CREATE TABLE readings (id bigint, level integer)");
    for (int file = 0; file < 4; file++) {
      runSql(
          reference,
          "INSERT INTO readings SELECT i * 7919::bigint %% 1000003, %d FROM generate_series(1, 300000) t(i)"
              .formatted(file));
    }
    runSql(reference, "ALTER TABLE readings SET (bucketed_by = 'id')");
    String query =
        "SELECT count(*), sum(total * id) FROM (SELECT id, sum(level) AS total FROM readings GROUP BY id) t";
    waitUntil(this::hasReplicaOfEachBucket);
    long builtRowCount = readCounter(BUILT_ROW_COUNTER);
    for (String name : List.of("worker-1", "worker-2")) {
      cluster.stopWorker(name);
      LocalFiles.deleteRecursively(directory.resolve(name, "cache"));
    }
    cluster.startWorker("worker-1");
    cluster.startWorker("worker-2");
    waitUntil(() -> {
      compareResults(query);
      return readCounter(BUILT_ROW_COUNTER) > builtRowCount && hasReplicaOfEachBucket();
    });
    compareUntilUsed(query, BUCKET_COUNTER);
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
  void theProjectionOfASkewedKeyIsNotRead() {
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
  void declaredKeyIsBuiltWithoutStatementAndFollowsNewFiles() {
    // The optimizer would choose no key with 50 rows per value.
    runSql(
        reference,
        "CREATE TABLE visits (i integer, customer bigint, page text, legs integer[]) WITH (bucketed_by = 'Customer')");
    String insert =
        "INSERT INTO visits SELECT i, i * 7919::bigint % 6007, 'page-' || i % 13, ARRAY[i] FROM generate_series(1, 300000) t(i)";
    String query =
        "SELECT sum(r * i), max(page) FROM (SELECT i, page, rank() OVER (PARTITION BY %s ORDER BY i) AS r FROM visits) t";
    runSql(reference, insert);
    waitForProjection("customer", 300_000);
    assertThat(compareAndCount(query.formatted("customer"), BUCKET_COUNTER)).isPositive();

    runSql(reference, "ALTER TABLE visits RENAME COLUMN customer TO client");
    runSql(reference, insert);
    waitForProjection("client", 600_000);
    assertThat(compareAndCount(query.formatted("client"), BUCKET_COUNTER)).isPositive();

    runSql(reference, "ALTER TABLE visits SET (bucketed_by = '')");
    assertThat(runSql(derived, "EXPLAIN " + query.formatted("client")))
        .noneMatch(line -> line.contains("bucketed copy"));
    assertSqlState(reference, "ALTER TABLE visits SET (bucketed_by = 'customer')", "42703");
    for (String keys : List.of("legs", "i, i", "bucket(i, 4)")) {
      assertSqlState(
          reference, "ALTER TABLE visits SET (bucketed_by = '%s')".formatted(keys), "22023");
    }
  }

  /** Waits until complete parts by {@code keyName} have about {@code rowCount} rows. */
  private void waitForProjection(String keyName, int rowCount) {
    waitUntil(() ->
        runSql(
                reference,
                "SELECT coalesce(sum(row_count), 0) >= %d FROM system.projections WHERE key_names = '%s' AND held_bucket_count = bucket_count"
                    .formatted(rowCount - 100, keyName))
            .getFirst()
            .startsWith("t"));
  }
}
