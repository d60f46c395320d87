package io.crossdock.faulttests.stream;

import static io.crossdock.faulttests.stream.ReleaseArchives.checkArchive;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.faulttests.statements.IcebergPruning;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Restores the views of {@code formats/create_function_archive.py}, which call every function and
 * aggregate of a release, and compares each column with its batch query.
 */
@Timeout(900)
class UpgradedStreamTest {
  private static final Path EVENT_FILE =
      Path.of("src/test/resources/formats/function-events.jsonl");
  private static final Pattern NUMBER = Pattern.compile("-?[\\d.]+");

  /** One view calls to_char with a column as its template, which can have corrected results. */
  private static final String FAILED_STREAMS =
      "system.streams WHERE state = 'failed' AND error NOT LIKE '%results of to_char that%'";

  /** An array of NUMERIC(38, 20), whose scale the catalog does not show. */
  private static final Pattern FIXED_SCALE_ARRAY = Pattern.compile("\\{(-?\\d+\\.\\d{20}[,}])+");

  @Test
  void continuesTheStreamsOfTheFirstRelease() throws Throwable {
    checkArchive(
        "1-functions",
        fixture -> {
          fixture.assertRows(
              "SELECT name, error LIKE '%DISTINCT of INTERVAL%' FROM " + FAILED_STREAMS,
              "distinct_durations|t");
          checkObjects(fixture, UpgradedStreamTest::replaceAnyValue, _ -> true);
          fixture.assertRows(
              "SELECT left(reason, 23) FROM small_quotients_errors", "numeric field underflow");
        });
  }

  @Test
  void continuesTheStreamsOfTheSecondRelease() throws Throwable {
    checkArchive("2-functions", UpgradedStreamTest::checkUnchangedQueries);
  }

  @Test
  void continuesTheStreamsOfTheThirdRelease() throws Throwable {
    checkArchive("3-functions", UpgradedStreamTest::checkUnchangedQueries);
  }

  @Test
  void continuesTheStreamsThatTheThirdReleaseUpgraded() throws Throwable {
    checkArchive("2-to-3-functions", UpgradedStreamTest::checkUnchangedQueries);
  }

  private static void checkUnchangedQueries(StreamFixture fixture) throws Exception {
    fixture.assertRows("SELECT name FROM " + FAILED_STREAMS);
    checkObjects(fixture, UpgradedStreamTest::replaceInternalNames, _ -> true);
  }

  /** The third release had internal names for four functions, which only stored plans can use. */
  private static String replaceInternalNames(String query) {
    return query.replace("checked_jsonb_delete_path", "#-").replace("checked_", "");
  }

  @Test
  void repairsTheStreamsThatTheSecondReleaseUpgraded() throws Throwable {
    // That release added another hash of the same documents to these sketches, which is
    // irreversible.
    checkArchive(
        "1-to-2-functions",
        fixture ->
            checkObjects(
                fixture,
                UpgradedStreamTest::replaceAnyValue,
                call -> !call.matches("approx_count_distinct.(raw|document|ARRAY.raw.).")));
  }

  /** The first release planned each any_value as a minimum. */
  private static String replaceAnyValue(String query) {
    return query.replace("any_value(", "min(");
  }

  /** Stored plans ignore a text key into an array, like an empty path. A new query fails. */
  private static String removeInvalidPath(String query) {
    return query.replaceAll("\"(#-|jsonb_set)\"\\(\\(raw -> 'ab'\\), labels", "$0[1:0]");
  }

  private static List<String> findPrunedUuids(StreamFixture fixture) throws Exception {
    return IcebergPruning.findPrunedUuids(
        fixture
            .queryRows("SELECT metadata_location FROM system.tables WHERE name = 'parcels'")
            .getFirst(),
        "key",
        fixture.queryRows("SELECT key FROM parcels"));
  }

  private static void checkObjects(
      StreamFixture fixture, UnaryOperator<String> queryRewriter, Predicate<String> callFilter)
      throws Exception {
    for (String name :
        fixture.queryRows("SELECT name FROM system.streams WHERE state = 'failed'")) {
      fixture.executeSql("RESUME JOB " + name + " FORCE");
    }
    long eventCount = Long.parseLong(fixture.queryRows("SELECT count(*) FROM events").getFirst());
    List<String> events = Files.readAllLines(EVENT_FILE);
    fixture.sendEvents("events", 0, events.stream().skip(eventCount).toArray(String[]::new));
    TestCluster.waitUntil(
        "every output has committed the new events",
        () -> {
          fixture.assertRows("SELECT name, error FROM system.streams WHERE state = 'failed'");
          return fixture
              .queryRows(
                  "SELECT DISTINCT sum(committed_offset) FROM system.source_offsets GROUP BY view_name")
              .equals(List.of(String.valueOf(events.size())));
        });
    checkViews(fixture, queryRewriter, callFilter);
    fixture.assertRows("SELECT * FROM by_region", "0|2|8", "1|3|6");
    checkJobs(fixture);
    checkPlainView(fixture);
    checkDependencies(fixture);
    TestCluster.waitUntil(
        "Iceberg prunes no file with a matching UUID", () -> findPrunedUuids(fixture).isEmpty());
    fixture.assertRows("SELECT count(*), count(DISTINCT key) FROM parcels", "10|10");
  }

  private static void checkViews(
      StreamFixture fixture, UnaryOperator<String> queryRewriter, Predicate<String> callFilter)
      throws SQLException {
    List<String> differences = new ArrayList<>();
    List<List<String>> views =
        readRows(fixture, "SELECT view_name, query, calls FROM function_views");
    assertThat(views).hasSizeGreaterThan(10);
    for (List<String> view : views) {
      fixture.assertRows("SELECT reason FROM %s_errors".formatted(view.get(0)));
      List<String> calls = ("key\n" + view.get(2)).lines().toList();
      findDifferences(
              fixture,
              view.get(0),
              queryRewriter.apply(removeInvalidPath(view.get(1))),
              column -> calls.get(column).startsWith("approx_percentile("))
          .forEach((column, difference) -> {
            if (callFilter.test(calls.get(column))) {
              differences.add(
                  "%s of %s: %s%n".formatted(calls.get(column), view.get(0), difference));
            }
          });
    }
    assertThat(differences).isEmpty();
  }

  private static void checkJobs(StreamFixture fixture) throws SQLException {
    fixture.executeSql(
        "WAIT FOR JOB unfinished",
        "EXECUTE JOB nightly FOR TIMESTAMP '2026-03-15 00:00'",
        "WAIT FOR JOB nightly");
    assertThat(findDifferences(fixture, "run_results", "SELECT * FROM run_query", _ -> false))
        .isEmpty();
    fixture.assertRows("SELECT day FROM processed_days WHERE day < '2027-01-01'", "2026-03-15");
  }

  private static void checkPlainView(StreamFixture fixture) throws SQLException {
    fixture.executeSql(
        "ALTER TABLE depots ADD COLUMN capacity INTEGER", "INSERT INTO depots VALUES (1, 10)");
    fixture.assertRows("SELECT * FROM distinct_depots", "1");
  }

  /** The owner of both outputs can select a plain view, through which only the sink reads. */
  private static void checkDependencies(StreamFixture fixture) throws Exception {
    fixture.executeSql("REVOKE SELECT ON events FROM etl");
    fixture.sendEvents("events", 0, "{'id': -1, 'hub_id': 0}");
    assertThat(fixture.waitForFailure("direct")).contains("permission denied", "events");
    TestCluster.waitUntil(
        "the sink has the new event",
        () -> !fixture.queryRows("SELECT id FROM freight.history WHERE id = -1").isEmpty());
    fixture.executeSql("REVOKE SELECT ON mart.visible_events FROM etl");
    fixture.sendEvents("events", 0, "{'id': -2, 'hub_id': 0}");
    assertThat(fixture.waitForFailure("indirect")).contains("permission denied", "visible_events");
    fixture.assertRows(
        "SELECT event_count, (SELECT min(id) FROM freight.history) FROM freight.direct", "15|-1");
  }

  /** Returns a description of each column, by its index, in which a table differs from a query. */
  private static Map<Integer, String> findDifferences(
      StreamFixture fixture, String tableName, String query, IntPredicate isPercentile)
      throws SQLException {
    List<String> scales =
        fixture.queryRows(
            "SELECT CASE WHEN data_type = 'numeric' THEN numeric_scale END FROM information_schema.columns WHERE table_name = '%s' ORDER BY ordinal_position"
                .formatted(tableName));
    List<List<String>> actualRows =
        readRows(fixture, "SELECT * FROM %s ORDER BY 1".formatted(tableName));
    List<List<String>> expectedRows = readRows(fixture, query + " ORDER BY 1");
    assertThat(actualRows).as(tableName).isNotEmpty().hasSameSizeAs(expectedRows);
    Map<Integer, String> differences = new HashMap<>();
    for (int row = 0; row < actualRows.size(); row++) {
      for (int column = 0; column < actualRows.get(row).size(); column++) {
        String actual = actualRows.get(row).get(column);
        String expected = expectedRows.get(row).get(column);
        if (isPercentile.test(column)) {
          actual = truncateDouble(actual);
          expected = truncateDouble(expected);
        } else if (!scales.get(column).equals("null")) {
          expected = roundNumbers(expected, Integer.parseInt(scales.get(column)));
        } else if (FIXED_SCALE_ARRAY.matcher(actual).matches()) {
          expected = roundNumbers(expected, 20);
        }
        if (!actual.equals(expected)) {
          differences.put(column, "row %d has %s instead of %s".formatted(row, actual, expected));
        }
      }
    }
    return differences;
  }

  /** The releases' {@code approx_percentile} kept 9 significant bits of the archived events. */
  private static String truncateDouble(String text) {
    return text.equals("null")
        ? text
        : Double.toString(
            Double.longBitsToDouble(
                Double.doubleToLongBits(Double.parseDouble(text)) & (-1L << 44)));
  }

  private static String roundNumbers(String text, int scale) {
    return NUMBER
        .matcher(text)
        .replaceAll(number ->
            new BigDecimal(number.group()).setScale(scale, RoundingMode.HALF_UP).toPlainString());
  }

  private static List<List<String>> readRows(StreamFixture fixture, String query)
      throws SQLException {
    try (SqlClient client = new SqlClient(fixture.getCluster()::openConnection)) {
      return client.mapRows(
          query,
          row -> {
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
              values.add(String.valueOf(row.getString(column)));
            }
            return values;
          });
    }
  }
}
