package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the results with every kind of derived data after each kind of change to the tables. */
final class DerivedDataChangeTest extends DerivedDataFixture {
  @BeforeEach
  void addScans() {
    createScans();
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
}
