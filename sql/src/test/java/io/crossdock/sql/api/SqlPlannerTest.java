package io.crossdock.sql.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests names, types and plan shapes. The results of queries are tested on a cluster. */
class SqlPlannerTest implements RelationResolver {
  private static final List<TableColumn> COLUMNS =
      List.of(
          TableColumn.of("id", DataType.INTEGER),
          TableColumn.of("name", DataType.TEXT),
          TableColumn.of("time", DataType.TIMESTAMP),
          TableColumn.of("amount", DataType.ofNumeric(12, 2)));

  private final SqlPlanner planner =
      new SqlPlanner(this, new EvaluationContext(0, 0, "UTC", "analyst"), new IdAllocator());

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    return Optional.ofNullable(
        switch (name.toString()) {
          case "t", "freight.t" -> resolveFiles("read_parquet", "t", Map.of());
          case "v" -> new Relation.View(new ParsedQuery("SELECT id, id + 1 AS next FROM t"), this);
          case "cycle" -> new Relation.View(new ParsedQuery("TABLE cycle"), this);
          default -> null;
        });
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    return new Relation.Scan(new ScanSource.ParquetFiles(pattern), COLUMNS);
  }

  @Test
  void plansWarmUpQueries() {
    SqlPlanner.warmUp(plan -> assertThat(plan.stages()).isNotEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1, 'a'::text, id::bigint, count(*), max(name), max(name), (SELECT min(id) FROM t) FROM t GROUP BY id | ?column? text id count max max min
          SELECT * FROM (SELECT * FROM v a, v b) s (x) | x next id next
          SELECT * FROM t JOIN v USING (id) JOIN v w USING (id) WHERE id > 0 | id name time amount next next
          SELECT freight.t.id, CASE WHEN true THEN 1 END, extract(year FROM time) FROM freight.t | id case extract
          SELECT * FROM generate_series(1, 3) g, unnest(ARRAY[g]) WITH ORDINALITY | g unnest ordinality
          SELECT * FROM TABLE(HOP(TABLE t, DESCRIPTOR(time), INTERVAL '1' MINUTE, '1 hour')) | id name time amount window_start window_end
          SELECT id FROM read_parquet('/data/*.parquet') | id
          VALUES (1, 2) ORDER BY 1 | column1 column2
          """)
  void namesColumns(String sql, String expectedNames) {
    assertThat(planQuery(sql).fields())
        .extracting(DataType.Field::name)
        .containsExactly(expectedNames.split(" "));
  }

  @Test
  void infersParameterTypes() {
    LogicalPlan plan =
        planner.planQuery(
            new ParsedQuery(
                "SELECT $1, $2 + id FROM t WHERE time < $3 AND id = ANY ($4) AND name LIKE $5 LIMIT $6"),
            Collections.nCopies(6, Literal.ofNull(DataType.UNKNOWN)));
    assertThat(plan.parameterTypes())
        .containsExactly(
            DataType.TEXT,
            DataType.INTEGER,
            DataType.TIMESTAMP,
            DataType.ofArray(DataType.INTEGER),
            DataType.TEXT,
            DataType.BIGINT);
  }

  @Test
  void parameterIsNotTruncatedToTheTypeOfAnotherOccurrence() {
    List<Literal> parameters = List.of(Literal.ofNull(DataType.UNKNOWN));
    for (String sql : List.of("VALUES ($1, $1)", "SELECT $1, $1")) {
      assertThatThrownBy(() ->
              planner.planInsert(new ParsedQuery(sql), COLUMNS, List.of("id", "name"), parameters))
          .hasMessageContaining("inconsistent types deduced for parameter $1");
      assertThat(
              planner
                  .planInsert(new ParsedQuery(sql), COLUMNS, List.of("id", "amount"), parameters)
                  .parameterTypes())
          .containsExactly(DataType.INTEGER);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT time > $1 FROM t WHERE time::date <= $1, TIMESTAMP",
    "SELECT count(*) FILTER (WHERE time > $1) FROM t WHERE time::date <= $1, TIMESTAMP",
    "SELECT id FROM t WHERE time::date <= $1 AND time > $1, DATE",
    "SELECT time > $1 FROM (SELECT * FROM t WHERE time::date <= $1) s, DATE"
  })
  void selectListDeterminesParameterTypeBeforeWhere(String sql, TypeKind expected) {
    assertThat(
            planner
                .planQuery(new ParsedQuery(sql), List.of(Literal.ofNull(DataType.UNKNOWN)))
                .parameterTypes())
        .extracting(DataType::kind)
        .containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({"BETWEEN", "NOT BETWEEN", "BETWEEN SYMMETRIC"})
  void lowerBoundDeterminesParameterTypeBeforeUpperBound(String operator) {
    String sql = "SELECT id FROM t WHERE time %s $1 AND $1::date + 1".formatted(operator);
    assertThat(
            planner
                .planQuery(new ParsedQuery(sql), List.of(Literal.ofNull(DataType.UNKNOWN)))
                .parameterTypes())
        .containsExactly(DataType.TIMESTAMP);
  }

  @Test
  void castsInsertedValuesToTableColumns() {
    LogicalPlan plan =
        planner.planInsert(
            new ParsedQuery("VALUES ($1, 1.005), ('2026-01-01', DEFAULT)"),
            COLUMNS,
            List.of("time", "amount"),
            List.of(Literal.ofNull(DataType.UNKNOWN)));
    assertThat(plan.root().getOutputTypes())
        .isEqualTo(COLUMNS.stream().map(TableColumn::type).toList());
    assertThat(plan.parameterTypes()).containsExactly(DataType.TIMESTAMP);
    assertThat(plan.root().findNodes(PlanNode.Values.class).getFirst().rows().getFirst().getLast())
        .isEqualTo(new ScalarValue.LongValue(101));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT id FROM t a WHERE EXISTS (SELECT * FROM t WHERE id = a.id AND name <> a.name) | 2
          SELECT id FROM t a WHERE amount > (SELECT avg(amount) FROM t WHERE id = a.id) | 2
          SELECT * FROM t a LEFT JOIN LATERAL (SELECT * FROM t WHERE id = a.id ORDER BY time LIMIT 3) b ON true | 2
          SELECT * FROM t LEFT JOIN unnest(ARRAY[id]) e ON true | 1
          """)
  void decorrelatesCommonSubqueriesWithoutExtraScans(String sql, int expectedScanCount) {
    assertThat(planQuery(sql).root().findNodes(PlanNode.TableScan.class))
        .hasSize(expectedScanCount);
  }

  @Test
  void plansLongInList() {
    String values =
        IntStream.range(0, 100_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    assertThat(
            planQuery("SELECT id FROM t WHERE amount IN (" + values + ")")
                .root()
                .findNodes(PlanNode.Filter.class)
                .getFirst()
                .predicate())
        .isInstanceOfSatisfying(
            Expression.InList.class, list -> assertThat(list.values()).hasSize(100_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM missing | 42P01
          SELECT missing FROM t | 42703
          SELECT id FROM t, v | 42702
          SELECT * FROM t, t | 42712
          SELECT name FROM t GROUP BY id | 42803
          SELECT (SELECT a.name) FROM t a GROUP BY id | 42803
          SELECT 1 FROM t WHERE id | 42804
          SELECT id = name FROM t | 42883
          SELECT 1 UNION SELECT 1, 2 | 42601
          SELECT $1 | 42P02
          TABLE cycle | 42P17
          """)
  void reportsSqlState(String sql, String expectedCode) {
    assertFailure(sql, expectedCode);
  }

  @Test
  void refusesExponentialPlans() {
    assertFailure(
        "WITH c0 AS (SELECT 1)"
            + IntStream.range(0, 40)
                .mapToObj(i -> ", c%d AS (SELECT 1 FROM c%d a, c%2$d b)".formatted(i + 1, i))
                .collect(Collectors.joining())
            + " TABLE c40",
        "54001");
    assertFailure(
        "SELECT " + "(".repeat(60) + "(id > 0)" + " BETWEEN false AND true)".repeat(60) + " FROM t",
        "54001");
  }

  private LogicalPlan planQuery(String sql) {
    return planner.planQuery(new ParsedQuery(sql), List.of());
  }

  private void assertFailure(String sql, String expectedCode) {
    assertThatThrownBy(() -> planQuery(sql))
        .isInstanceOfSatisfying(
            QueryException.class,
            error ->
                assertThat(error.getSqlState().getCode())
                    .as(error.getMessage())
                    .isEqualTo(expectedCode));
  }
}
