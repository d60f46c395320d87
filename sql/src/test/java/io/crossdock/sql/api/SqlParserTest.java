package io.crossdock.sql.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlParserTest {
  @Test
  void splitsStatementsOutsideQuotesAndComments() {
    List<ParsedStatement> statements =
        SqlParser.parseStatements(
            "; SELECT ';', $a$;$a$, $2 /* ; /* ; */ ; */;; -- ;\n SELECT 1 AS \";\"");
    assertThat(statements)
        .extracting(ParsedStatement::sql)
        .containsExactly("SELECT ';', $a$;$a$, $2", "SELECT 1 AS \";\"");
    assertThat(statements).extracting(ParsedStatement::parameterCount).containsExactly(2, 0);
  }

  /** Validation takes quadratic time for these, so the parser must refuse them. */
  @ParameterizedTest
  @CsvSource({
    "SELECT 1, ' UNION SELECT 1', more than 10000 operands",
    "SELECT 1, ' INTERSECT SELECT 1', more than 10000 operands",
    "SELECT 1 FROM t, ', t', more than 10000 FROM items",
    "SELECT 1 FROM t, ' JOIN t USING (id)', more than 10000 FROM items",
    "DELETE FROM u USING t, ' CROSS JOIN t', more than 10000 FROM items"
  })
  void refusesChainBeyondLimit(String firstItem, String nextItem, String expectedMessage) {
    String longestSql = firstItem + nextItem.repeat(9_999);
    assertThat(SqlParser.parseStatements(longestSql + ";" + longestSql)).hasSize(2);
    assertThatThrownBy(() -> SqlParser.parseStatements(longestSql + nextItem))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void parsesSourceWithWatermark() {
    assertThat(
            parseStatement(
                """
                CREATE SOURCE Freight.s (id BIGINT NOT NULL, "Time" TIMESTAMP(3), WATERMARK FOR "Time" AS "Time" - INTERVAL '5' SECOND)
                WITH (connector = 'kafka', "properties.x" = 3)\
                """))
        .isEqualTo(
            new Statement.CreateSource(
                new QualifiedName("freight", "s"),
                false,
                List.of(
                    new Statement.ColumnDefinition("id", DataType.BIGINT, true, null),
                    new Statement.ColumnDefinition(
                        "Time", DataType.TIMESTAMP, false, new TypeModifier("timestamp", 3))),
                new Statement.Watermark("Time", 5_000_000),
                List.of(),
                Map.of("connector", "kafka", "properties.x", "3"),
                Map.of()));
  }

  @Test
  void keepsTextOfJobAndReplaceCondition() {
    String insert = "INSERT INTO t REPLACE WHERE day = DATE '2026-03-15' SELECT * FROM s";
    assertThat(
            parseStatement("CREATE JOB nightly SCHEDULE '0 2 * * *' TIME ZONE 'UTC' AS " + insert))
        .isEqualTo(
            new Statement.CreateJob(
                "nightly",
                false,
                new Statement.JobTrigger("0 2 * * *", "UTC", null),
                insert,
                List.of(
                    new Statement.ChangeRows(
                        Statement.RowCommand.INSERT,
                        new QualifiedName(null, "t"),
                        Set.of(Statement.RowAction.INSERT, Statement.RowAction.DELETE),
                        insert))));
  }

  @Test
  void parsesSessionCommands() {
    assertThat(parseStatement("SET LOCAL TIME ZONE 'Europe/Berlin'"))
        .isEqualTo(new Statement.SetVariable("timezone", "Europe/Berlin", true));
    assertThat(parseStatement("SET search_path TO a, \"B\""))
        .isEqualTo(new Statement.SetVariable("search_path", "a, \"B\"", false));
    assertThat(parseStatement("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"))
        .isEqualTo(
            new Statement.Begin(
                List.of(
                    new Statement.SetVariable("transaction_isolation", "repeatable read", true),
                    new Statement.SetVariable("transaction_read_only", "on", true))));
    assertThat(parseStatement("EXPLAIN (ANALYZE, COSTS off) (SELECT 1)"))
        .isEqualTo(new Statement.Explain(new Statement.Query(new ParsedQuery("(SELECT 1)")), true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 FROM FROM | 42601
          SELECT 'a | 42601
          SELECT 1 < 2 < 3 | 42601
          SELECT 1x | 42601
          SELECT 1 SELECT 2 | 42601
          SELECT E'\\xff' | 22021
          SELECT $0 | 42P02
          SELECT 1::nothing | 42704
          CREATE TABLE t (a int, a int) | 42701
          CREATE TABLE t (a int PRIMARY KEY) | 0A000
          CREATE UNIQUE INDEX i ON t (a) | 0A000
          DROP TABLE hive.public.t | 0A000
          DELETE FROM hive.public.t | 0A000
          SELECT * FROM TABLE(CUMULATE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) | 0A000
          WITH RECURSIVE r AS (SELECT * FROM r) TABLE r | 42P19
          """)
  void reportsSqlState(String sql, String expectedCode) {
    assertFailure(sql, expectedCode);
  }

  @Test
  void refusesTextBeyondLimits() {
    assertFailure("SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000), "54001");
    assertFailure("SELECT 1" + " + 1".repeat(100_000), "54001");
    assertFailure("SELECT " + "NOT ".repeat(100_000) + "true", "54001");
    assertFailure("SELECT 1" + ",1".repeat(600_000), "54000");
    assertFailure(" ".repeat(17 << 20), "54000");
  }

  private static Statement parseStatement(String sql) {
    return SqlParser.parseStatements(sql).getFirst().statement();
  }

  private static void assertFailure(String sql, String expectedCode) {
    assertThatThrownBy(() -> SqlParser.parseStatements(sql))
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState().getCode()).isEqualTo(expectedCode));
  }
}
