package io.crossdock.sqltests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the .slt files on a cluster, and checks that PostgreSQL gives the results that they expect.
 */
class SqlFileTest {
  /** The property selects other files, for example one that is being written. */
  private static final Path DIRECTORY =
      Path.of(System.getProperty("crossdock.sltDirectory", "src/test/slt"));

  /** The files with SQL that PostgreSQL lacks. */
  private static final List<String> EXTENSION_FILE_NAMES =
      List.of(
          "analyst_functions.slt", "extended_joins.slt", "extensions.slt", "join_key_ranges.slt");

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  static List<Path> listFiles() throws IOException {
    return MoreFiles.listFiles(DIRECTORY).stream().sorted().toList();
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void returnsExpectedResults(Path file) throws IOException, SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      assertThat(findFailures(connection, file)).isEmpty();
    }
  }

  @Test
  void expectedResultsAreThoseOfPostgres() throws IOException, SQLException {
    try (PostgresServer postgres = new PostgresServer()) {
      for (Path file : listFiles()) {
        try (Connection connection = postgres.openConnection()) {
          assertThat(
                  EXTENSION_FILE_NAMES.stream().anyMatch(file::endsWith)
                      ? List.of()
                      : findFailures(connection, file))
              .isEmpty();
        }
      }
    }
  }

  @Test
  void correlationGuardsLaterConditionOfSubquery() throws SQLException {
    assertReturnsOne(
        "SELECT (SELECT count(*) FROM attributes WHERE k = o AND v::int > 0) FROM generate_series(1, 1) o");
  }

  @Test
  void skipsUncorrelatedSubqueryThatNoRowReaches() throws SQLException {
    assertReturnsOne(
        "SELECT min(CASE WHEN k < 0 THEN (SELECT max(v::int) FROM attributes) ELSE 1 END) FROM attributes");
  }

  @Test
  void plansManyCorrelatedConditions() throws SQLException {
    assertReturnsOne(
        "SELECT k FROM attributes a WHERE k = 1"
            + " AND (SELECT count(*) FROM attributes b WHERE b.k > a.k) > 0".repeat(16));
  }

  @Test
  void padsCharValuesInArrays() throws SQLException {
    assertReturnsOne(
        "SELECT CASE WHEN array_agg(v::char(3))::text LIKE '%10 %' THEN '1' ELSE 'unpadded' END FROM attributes");
  }

  @Test
  void sumOfConditionalExpressionHasScaleOfItsTerms() throws SQLException {
    assertReturnsOne(
        "SELECT sum(CASE WHEN k > 1 THEN 2.50 ELSE 1 END) FROM attributes WHERE k = 1");
  }

  @Test
  void correlationGuardsLaterJoinKey() throws SQLException {
    assertReturnsOne(
        "SELECT (SELECT count(*) FROM attributes WHERE k = o AND v::int = o * 10) FROM generate_series(1, 1) o");
  }

  @Test
  void plansManyCorrelatedConditionsThatCanFail() throws SQLException {
    assertReturnsOne(
        "SELECT k FROM attributes a WHERE k = 1"
            + " AND (SELECT count(1 / b.k) FROM attributes b WHERE b.k > a.k) > 0".repeat(16));
  }

  @Test
  void padsUnionOfDifferentCharLengths() throws SQLException {
    assertReturnsOne(
        "SELECT CASE WHEN min(octet_length(c)) = 4 THEN '1' ELSE 'unpadded' END"
            + " FROM (SELECT v::char(4) AS c FROM attributes UNION ALL SELECT v::char(5) FROM attributes) u");
  }

  @Test
  void derivedCharColumnDoesNotPadInsertedValues() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      SqlCluster.useNewSchema(connection);
      Outcome.requireSuccess(connection, "CREATE TABLE t AS SELECT max('a'::char(4)) AS c");
      Outcome.requireSuccess(connection, "INSERT INTO t VALUES ('z')");
      assertThat(
              Outcome.executeSql(connection, "SELECT octet_length(c) FROM t WHERE c = 'z'")
                  .getLines(false))
          .as("the length of the inserted value")
          .containsExactly("1");
    }
  }

  @Test
  @ExpectedFailure("22003")
  void derivedNumericColumnAcceptsALongerFraction() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      SqlCluster.useNewSchema(connection);
      Outcome.requireSuccess(connection, "CREATE TABLE t AS SELECT max(1::numeric(6,2)) AS n");
      Outcome outcome = Outcome.executeSql(connection, "INSERT INTO t VALUES (1.239)");
      assertThat(outcome.error() == null ? "" : outcome.describeError()).isEmpty();
    }
  }

  @Test
  void refusesAValueAndItsOidCastInGroupingSets() throws SQLException {
    assertReturnsOne(
        "SELECT b::oid FROM (SELECT 1::bigint AS b) s GROUP BY ROLLUP (b::oid) HAVING grouping(b::oid) = 0");
    try (Connection connection = CLUSTER.openConnection()) {
      assertThat(
              Outcome.executeSql(
                      connection,
                      "SELECT b, b::oid FROM (SELECT 1::bigint AS b) s GROUP BY ROLLUP (b, b::oid)")
                  .describeError())
          .contains("0A000", "cast to oid");
    }
  }

  @Test
  void subqueryDoesNotOverflowOnTheRowOfAnotherKey() throws SQLException {
    assertReturnsOne(
        "SELECT (SELECT max(k + 2147483646) - 2147483646 FROM attributes WHERE k = o) FROM generate_series(1, 1) o");
  }

  /** PostgreSQL can plan these as joins, and then fails. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS (SELECT FROM attributes WHERE k = o AND v::int > 0)",
        "NOT EXISTS (SELECT FROM attributes WHERE k = o AND k + 2147483646 < 0)",
        "(o < 0 OR EXISTS (SELECT FROM attributes WHERE k = o AND v::int > 0))",
        "EXISTS (SELECT FROM attributes WHERE k = o AND v::int = o * 10)"
      })
  void correlationGuardsLaterConditionOfExists(String condition) throws SQLException {
    assertReturnsOne("SELECT o FROM generate_series(1, 1) o WHERE " + condition);
  }

  @Test
  void skipsUnreachedSubqueryWithSetReturningFunction() throws SQLException {
    assertReturnsOne(
        "SELECT min(CASE WHEN k < 0 THEN (SELECT max(x::int) FROM attributes, unnest(ARRAY[v]) x) ELSE 1 END) FROM attributes");
  }

  @Test
  @ExpectedFailure("invalid input syntax")
  void skipsUnreachedSubqueryWithVolatileFunction() throws SQLException {
    assertReturnsOne(
        "SELECT min(CASE WHEN k < 0 THEN (SELECT max(v::int + random()) FROM attributes) ELSE 1 END) FROM attributes");
  }

  private static void assertReturnsOne(String query) throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      Outcome outcome =
          Outcome.executeSql(
              connection, "WITH attributes(k, v) AS (VALUES (1, '10'), (2, 'abc')) " + query);
      assertThat(
              outcome.error() == null ? outcome.getLines(false) : List.of(outcome.describeError()))
          .containsExactly("1");
    }
  }

  private static List<String> findFailures(Connection connection, Path file) throws IOException {
    SqlCluster.useNewSchema(connection);
    List<String> failures = new ArrayList<>();
    for (SltRecord record : SltRecord.parseRecords(Files.readAllLines(file))) {
      Outcome outcome =
          record.isQuery() || record.expectsError()
              ? Outcome.executeSql(connection, record.sql())
              : Outcome.requireSuccess(connection, record.sql());
      List<String> lines = outcome.getLines(record.header().contains("rowsort"));
      boolean isExpected =
          record.expectsError()
              ? outcome.describeError().startsWith(record.header().getLast())
              : outcome.error() == null
                  && (!record.isQuery() || lines.equals(record.expectedLines()));
      if (!isExpected) {
        failures.add(
            "\n%s:%d: %s\n  expected %s\n  actual   %s"
                .formatted(
                    file.getFileName(),
                    record.lineNumber(),
                    record.sql(),
                    record.isQuery() ? record.expectedLines() : record.header(),
                    outcome.error() == null ? lines : outcome.describeError()));
      }
    }
    return failures;
  }

  @Test
  void computesAChainOfWithQueriesOnce() throws SQLException {
    String steps =
        IntStream.rangeClosed(1, 10)
            .mapToObj(i ->
                ", s%d AS (SELECT n FROM s%d WHERE n < (SELECT max(n) FROM s%<d))"
                    .formatted(i, i - 1))
            .collect(Collectors.joining());
    String query = "WITH s0 AS (SELECT generate_series(1, 11) AS n)" + steps + " TABLE s10";
    try (Connection connection = CLUSTER.openConnection()) {
      assertThat(Outcome.executeSql(connection, "EXPLAIN " + query).getLines(false))
          .filteredOn(line -> line.startsWith("Stage"))
          .hasSizeBetween(1, 50);
      assertThat(Outcome.executeSql(connection, query).getLines(false)).containsExactly("1");
    }
  }
}
