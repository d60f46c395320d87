package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The operation of jobs that have several sources, and of views that read views. */
class StreamGraphTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new StreamFixture("stream-graph", "--masters=1", "--workers=2");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void mergesAndSplitsTheJobsThatAViewConnects() throws Exception {
    for (String source : List.of("lefts", "rights")) {
      fixture.createSource(source, 1, "v INTEGER");
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW %1$s_sum AS SELECT sum(v) FROM %1$s".formatted(source));
      fixture.sendValues(source, 1, source.length());
      fixture.waitForCheckpoints(source + "_sum", 3);
    }
    String jobCount =
        "SELECT count(DISTINCT job_id) FROM system.streams WHERE name IN ('lefts_sum', 'rights_sum', 'pairs')";
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW pairs AS SELECT v FROM lefts JOIN rights USING (v)");
    fixture.assertRows(jobCount, "1");
    fixture.sendValues("rights", 5);
    fixture.waitUntilCommitted("pairs");
    fixture.assertRows("SELECT * FROM pairs", "1", "5");
    fixture.assertRows(
        "SELECT topic, committed_offset FROM system.source_offsets WHERE view_name = 'pairs'",
        "lefts|2",
        "rights|3");

    fixture.executeSql("PAUSE JOB pairs");
    fixture.sendValues("rights", 5, 1);
    fixture.waitUntilCommitted("rights_sum");
    fixture.deleteRecordsBefore("rights", 0, 4);
    fixture.executeSql("RESUME JOB pairs");
    assertThat(fixture.waitForFailure("pairs")).contains("rights");
    fixture.executeSql("RESUME JOB pairs SKIP MISSING OFFSETS");
    fixture.waitUntilCommitted("pairs");
    fixture.assertRows("SELECT * FROM pairs", "1", "1", "5");

    fixture.assertRefused("DROP SOURCE rights", "2BP01");
    fixture.executeSql("DROP MATERIALIZED VIEW pairs");
    fixture.assertRows(jobCount, "2");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW pairs AS SELECT v FROM lefts UNION ALL SELECT v FROM rights",
        "DROP SOURCE lefts CASCADE");
    fixture.sendValues("rights", 100);
    fixture.waitUntilCommitted("rights_sum");
    fixture.assertRows("SELECT * FROM rights_sum", "118");
    fixture.executeSql("DROP SOURCE rights CASCADE");
  }

  @Test
  void maintainsSeveralExtremesAndATemporalJoin() throws Exception {
    fixture.createSource("trades", 1, "v INTEGER");
    fixture.createSource("rates", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW priced AS SELECT t.v, r.v AS rate FROM trades t LEFT JOIN LATERAL (SELECT v FROM rates WHERE rates.v <= t.v ORDER BY v DESC LIMIT 1) r ON true",
        "CREATE MATERIALIZED VIEW extremes AS SELECT min(rate), max(rate), max_by(rate, -v), count(rate) FROM priced");
    fixture.sendValues("trades", 5, 15, 25);
    fixture.sendValues("rates", 10, 20);
    fixture.waitUntilCommitted("extremes");
    fixture.assertRows("SELECT min, max, count FROM extremes", "10|20|2");
    fixture.executeSql("ALTER MATERIALIZED VIEW extremes SET (parallelism = 3)");
    fixture.sendValues("rates", 2, 12, 22);
    fixture.waitUntilCommitted("extremes");
    fixture.assertRows("SELECT * FROM priced", "5|2", "15|12", "25|22");
    fixture.assertRows("SELECT * FROM extremes", "2|22|2|3");
    fixture.assertRefused(
        "CREATE MATERIALIZED VIEW refused AS SELECT t.v FROM trades t JOIN rates FOR SYSTEM_TIME AS OF t.v AS r ON true",
        "0A000");
    fixture.executeSql("DROP SOURCE trades CASCADE", "DROP SOURCE rates");
  }

  @Test
  void readerStartsFromTheCurrentRowsAndCatchesUpAfterAPause() throws Exception {
    fixture.createSource("votes", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW counts AS SELECT v, count(*) AS n FROM votes GROUP BY v",
        "CREATE MATERIALIZED VIEW copies AS SELECT v FROM votes");
    fixture.sendValues("votes", 1, 1, 2);
    fixture.waitUntilCommitted("counts", "copies");
    fixture.deleteRecordsBefore("votes", 0, 3);
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW histogram AS SELECT n, count(*) AS m, min(v) AS lowest FROM counts GROUP BY n",
        "CREATE MATERIALIZED VIEW frequent AS SELECT n FROM histogram WHERE n > 1",
        "CREATE TABLE archive (v INTEGER)",
        "CREATE SINK archiver INTO archive AS SELECT v FROM copies");
    fixture.waitUntilCommitted("frequent", "archiver");
    fixture.assertRows("SELECT * FROM histogram", "2|1|1", "1|1|2");

    fixture.executeSql("PAUSE JOB histogram", "PAUSE JOB archiver");
    // Enough commits for a compaction, and for the expiry of the versions that the readers have.
    for (int i = 0; i < 22; i++) {
      fixture.sendValues("votes", 2);
      fixture.waitUntilCommitted("counts");
    }
    // The call expires the snapshots before it names the paused readers.
    fixture.assertRefused("CALL system.expire_snapshots('counts')", "55006");
    fixture.waitForCheckpoints("counts", 10);
    fixture.assertRows(
        "SELECT committed_offset FROM system.source_offsets WHERE view_name = 'frequent'", "3");
    fixture.executeSql("RESUME JOB histogram", "RESUME JOB archiver");
    fixture.sendValues("votes", 2, 3);
    fixture.waitUntilCommitted("frequent", "archiver");
    fixture.assertRows("SELECT * FROM histogram", "2|1|1", "24|1|2", "1|1|3");
    fixture.assertRows("SELECT * FROM frequent", "2", "24");
    fixture.assertRows("SELECT v, count(*) FROM archive GROUP BY v", "1|2", "2|24", "3|1");

    fixture.assertRefused("CREATE SINK twice INTO archive AS SELECT v FROM copies", "55000");
    fixture.assertRefused(
        "CREATE OR REPLACE SINK archiver INTO archive AS SELECT v + 1 FROM copies", "0A000");
    fixture.assertRefused("ALTER MATERIALIZED VIEW counts SWAP WITH copies", "2BP01");
    fixture.assertRefused("DROP MATERIALIZED VIEW counts", "2BP01");
    fixture.executeSql("DROP MATERIALIZED VIEW counts CASCADE");
    fixture.assertRefused("SELECT * FROM frequent", "42P01");
    fixture.executeSql("DROP SOURCE votes CASCADE");
  }

  @Test
  void retractionMatchesTheScannedRowForEachType() throws Exception {
    fixture.createSource("samples", 1, "v INTEGER");
    List<String> values =
        List.of(
            "n::smallint",
            "n::real / 3",
            "-0.0::float8 * n",
            "n / 3.0",
            "(n * 1.50)::numeric",
            "(n / 3.0)::numeric(10, 2)",
            "n::text::char(4)",
            "n::text::varchar(4)",
            "n::text::bytea",
            "n::text::name",
            "('{\"a\":  ' || n || '.0}')::json",
            "jsonb_build_object('a', n)",
            "n * INTERVAL '25 hours 0.5 seconds'",
            "TIME '10:00' + n * INTERVAL '1 microsecond'",
            "to_timestamp(n)",
            "DATE '2026-01-01' + n::int",
            "md5(n::text)::uuid",
            "ARRAY[n * 1.50, NULL]",
            "ROW(n, 'a')",
            "NULL");
    String columns =
        IntStream.range(0, values.size())
            .mapToObj(i -> values.get(i) + " AS c" + i)
            .collect(Collectors.joining(", "));
    fixture.sendValues("samples", 1, 2);
    fixture.executeSql(
        "BEGIN",
        "CREATE MATERIALIZED VIEW typed AS SELECT %s FROM (SELECT count(*) AS n FROM samples GROUP BY v) AS counts"
            .formatted(columns),
        "CREATE MATERIALIZED VIEW plain AS SELECT v FROM samples",
        "CREATE MATERIALIZED VIEW early AS SELECT count(*) FROM typed",
        "COMMIT");
    fixture.waitUntilCommitted("early", "plain");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW typed_copy AS SELECT * FROM typed",
        "CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM plain");
    fixture.waitUntilCommitted("typed_copy", "late");
    fixture.sendValues("samples", 1, 3);
    fixture.waitUntilCommitted("typed_copy", "late");
    fixture.assertRows(
        "SELECT * FROM typed_copy",
        fixture.queryRows("SELECT * FROM typed").toArray(String[]::new));
    fixture.assertRows("SELECT * FROM early, late", "3|4");
    fixture.executeSql("DROP SOURCE samples CASCADE");
  }

  @Test
  void readerThatLosesItsPrivilegeFailsAlone() throws Exception {
    fixture.createSource("prices", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW price_sum AS SELECT sum(v) AS total FROM prices",
        "CREATE USER analyst PASSWORD 'secret'",
        "GRANT SELECT ON price_sum TO analyst",
        "GRANT CREATE ON SCHEMA public TO analyst");
    try (Connection connection =
        DriverManager.getConnection(
            fixture.getCluster().getJdbcUrl().replaceFirst("[?].*", ""), "analyst", "secret")) {
      connection
          .createStatement()
          .execute("CREATE MATERIALIZED VIEW shares AS SELECT 12 / total AS share FROM price_sum");
    }
    fixture.sendValues("prices", 0);
    fixture.waitUntilCommitted("shares");
    fixture.assertRows("SELECT payload FROM shares_errors", "total=0");
    fixture.executeSql("REVOKE SELECT ON price_sum FROM analyst");
    fixture.sendValues("prices", 4);
    assertThat(fixture.waitForFailure("shares")).contains("permission denied");
    fixture.waitUntilCommitted("price_sum");
    fixture.assertRows("SELECT * FROM shares");
    fixture.executeSql("GRANT SELECT ON price_sum TO analyst", "RESUME JOB shares");
    fixture.waitUntilCommitted("shares");
    fixture.assertRows("SELECT * FROM shares", "3");
    fixture.executeSql("DROP SOURCE prices CASCADE");
  }

  @Test
  void viewCommitsWhileANewReaderScansIt() throws Exception {
    fixture.createSource("seeds", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW digests AS SELECT md5(v || '-' || i) AS digest, count(*) AS n FROM seeds CROSS JOIN generate_series(1, 1000) AS i GROUP BY 1");
    fixture.sendValues("seeds", IntStream.range(0, 600).toArray());
    fixture.waitUntilCommitted("digests");
    String query =
        "SELECT left(md5(repeat(digest, 200)), 1) AS prefix, sum(n) AS n FROM digests GROUP BY 1";
    fixture.executeSql("CREATE MATERIALIZED VIEW prefixes AS " + query);
    fixture.sendValues("seeds", 1, 600);
    fixture.waitUntilCommitted("digests");
    fixture.assertRows(
        "SELECT committed_offset < 602 FROM system.source_offsets WHERE view_name = 'prefixes'",
        "t");
    fixture.waitUntilCommitted("prefixes");
    fixture.assertRows("SELECT * FROM prefixes", fixture.queryRows(query).toArray(String[]::new));
    fixture.executeSql("DROP SOURCE seeds CASCADE");
  }
}
