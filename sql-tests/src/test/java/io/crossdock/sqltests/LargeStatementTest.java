package io.crossdock.sqltests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Statements within the documented limits run, and larger ones fail without harm to the session.
 */
class LargeStatementTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private Connection connection;

  @BeforeEach
  void createTable() throws SQLException {
    connection = CLUSTER.openConnection();
    SqlCluster.useNewSchema(connection);
    Outcome.requireSuccess(
        connection,
        "CREATE TABLE t AS SELECT g AS id, g::text AS name FROM generate_series(1, 1000) g");
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void runsLongLists() {
    assertResult(
        "SELECT count(*) FROM t WHERE id IN (" + joinTerms(100_000, ", ", i -> "" + 2 * i) + ")",
        "500");
    assertResult(
        "SELECT count(*) FROM t WHERE name NOT IN ("
            + joinTerms(100_000, ", ", i -> "'" + 4 * i + "'")
            + ")",
        "750");
    assertResult(
        "SELECT count(*) FROM t WHERE " + joinTerms(5_000, " OR ", i -> "id = " + 2 * i), "500");
    assertResult(
        "SELECT count(*) FROM t WHERE (id, name) IN ("
            + joinTerms(2_000, ", ", i -> "(%d, '%d')".formatted(2 * i, 2 * i))
            + ")",
        "500");
    assertResult(
        "SELECT sum(CASE id "
            + joinTerms(2_000, " ", i -> "WHEN " + i + " THEN 2")
            + " END) FROM t",
        "2000");
    assertResult(
        "SELECT count(*), max(column2) FROM (VALUES "
            + joinTerms(100_000, ", ", i -> "(" + i + ", 'a')")
            + ") v",
        "100000 a");
    assertResult(
        "SELECT count(*) FROM (" + joinTerms(500, " UNION ALL ", i -> "SELECT " + i) + ") u",
        "500");
  }

  @Test
  void runsTwentyWayJoin() {
    assertResult(
        "SELECT count(*) FROM t t0 "
            + joinTerms(
                19, " ", i -> "JOIN t t%d ON t%d.id = t%d.id + 1".formatted(i + 1, i + 1, i)),
        "981");
    assertResult(
        "SELECT count(*) FROM t t0 "
            + joinTerms(19, " ", i -> "JOIN t t" + (i + 1) + " USING (id)"),
        "1000");
  }

  @Test
  void runsDeepNesting() {
    assertResult("SELECT max(id" + " + id".repeat(250) + ") FROM t", "251000");
    assertResult(
        "SELECT max("
            + "CASE WHEN id > 0 THEN ".repeat(250)
            + "id"
            + " END".repeat(250)
            + ") FROM t",
        "1000");
    assertResult(
        "SELECT max(id) FROM " + "(SELECT id + 1 AS id FROM ".repeat(100) + "t" + ") u".repeat(100),
        "1100");
    assertResult(
        "SELECT count(*) FROM t WHERE "
            + "id IN (SELECT id FROM t WHERE ".repeat(30)
            + "id < 3"
            + ")".repeat(30),
        "2");
  }

  @Test
  @ExpectedFailure("the plan lines for 10 levels")
  void planOfNestedCorrelatedSubqueriesGrowsLinearly() {
    assertThat(countPlanLines(10))
        .as("the plan lines for 10 levels")
        .isLessThan(countPlanLines(5) * 5 / 2);
  }

  private int countPlanLines(int subqueryDepth) {
    String value = "1000";
    for (int level = subqueryDepth; level > 0; level--) {
      value =
          "(SELECT max(id) FROM t t%d WHERE id > t%d.id AND id <= %s)"
              .formatted(level, level - 1, value);
    }
    return Outcome.requireSuccess(connection, "EXPLAIN SELECT " + value + " FROM t t0")
        .getLines(false)
        .size();
  }

  @Test
  void refusesStatementsBeyondLimits() {
    for (String sql :
        List.of(
            "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000),
            "SELECT 1" + ", 1".repeat(600_000),
            joinTerms(100_000, " UNION ", _ -> "SELECT 1"),
            "SELECT 1 FROM " + joinTerms(50_000, ", ", i -> "t t" + i))) {
      assertThat(Outcome.executeSql(connection, sql).describeError()).startsWith("5400");
      assertResult("SELECT count(*) FROM t", "1000");
    }
  }

  private void assertResult(String sql, String expectedRow) {
    Outcome outcome = Outcome.executeSql(connection, sql);
    assertThat(outcome.getLines(false))
        .as("%.100s: %s", sql, outcome.describeError())
        .containsExactly(expectedRow);
  }

  private static String joinTerms(int count, String separator, IntFunction<String> format) {
    return IntStream.range(0, count).mapToObj(format).collect(Collectors.joining(separator));
  }
}
