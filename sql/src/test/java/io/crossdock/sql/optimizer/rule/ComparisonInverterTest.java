package io.crossdock.sql.optimizer.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inverted comparisons equal the original ones, also around changes of a zone's offset. */
class ComparisonInverterTest implements RelationResolver {
  /** Zones, each with the time of an irregularity. */
  private static final Map<String, String> IRREGULAR_TIMES =
      Map.of(
          "UTC", "2026-01-31T00:00:00Z",
          "Europe/Berlin", "2026-03-29T01:00:00Z",
          "America/New_York", "2026-11-01T06:00:00Z",
          "America/St_Johns", "2009-11-01T02:31:00Z",
          "America/Sao_Paulo", "2017-10-15T03:00:00Z",
          "Pacific/Apia", "2011-12-30T10:00:00Z");

  private static final List<ComparisonOperator> OPERATORS =
      List.of(
          ComparisonOperator.EQUAL,
          ComparisonOperator.LESS,
          ComparisonOperator.LESS_OR_EQUAL,
          ComparisonOperator.GREATER,
          ComparisonOperator.GREATER_OR_EQUAL);
  private static final long STEP_SECONDS = 900;
  private static final long TWO_YEARS_SECONDS = 2 * 365 * 86_400;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts::timestamptz",
        "tz::timestamp",
        "tz::date",
        "date(tz)",
        "day::timestamptz",
        "date_trunc('day', ts)",
        "date_trunc('hour', tz)",
        "date_trunc('day', tz)",
        "date_trunc('month', tz)::date",
        "date_trunc('week', day)",
        "date_trunc('day', tz, 'America/St_Johns')",
        "date_bin('15 minutes', ts, TIMESTAMP '2000-01-01')",
        "ts AT TIME ZONE 'Europe/Berlin'",
        "(tz AT TIME ZONE 'America/New_York')::date",
        "ts + INTERVAL '90 minutes'",
        "ts + INTERVAL '1 month'",
        "tz - INTERVAL '1 day'",
        "day + 30",
        "DATE '2026-01-01' - day",
        "now() - ts",
        "tz - now()",
        "day + INTERVAL '1 month'",
        "extract(year FROM tz)",
        "extract(epoch FROM ts)",
        "date_part('year', day)",
        "to_timestamp(seconds)",
        "to_timestamp(seconds)::date",
        "seconds / 3600",
        "floor(seconds::float8)"
      })
  void keepsResultsAndExcludesDistantRanges(String sql) {
    Random random = new Random(1);
    new TreeMap<>(IRREGULAR_TIMES)
        .forEach((zone, time) -> {
          EvaluationContext context = new EvaluationContext(0, 0, zone, "user");
          Expression function = planFunction(sql, context);
          Column column = Expressions.findColumns(function).iterator().next();
          for (int round = 0; round < 20; round++) {
            long seconds = addRandomOffset(Instant.parse(time).getEpochSecond(), random);
            ScalarValue constant = evaluateAt(function, convertSeconds(column, seconds), context);
            Expression original =
                new Expression.Comparison(
                    OPERATORS.get(round % OPERATORS.size()),
                    function,
                    new Literal(function.type(), constant));
            Expression inverted = new ExpressionSimplifier(context).simplifyExpression(original);
            assertThat(evaluateAt(inverted, ScalarValue.ofNull(), context).isNull()).isTrue();
            for (int probe = 0; probe < 40; probe++) {
              ScalarValue value = convertSeconds(column, addRandomOffset(seconds, random));
              assertThat(evaluateAt(inverted, value, context))
                  .as("%s at %s in %s", original, value, zone)
                  .isEqualTo(evaluateAt(original, value, context));
            }
            assertThat(List.of(seconds - TWO_YEARS_SECONDS, seconds + TWO_YEARS_SECONDS))
                .map(distant ->
                    StatisticsFilter.evaluatePredicate(
                        inverted, _ -> ColumnBounds.ofConstant(convertSeconds(column, distant))))
                .contains(StatisticsFilter.Match.NONE);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "extract(month FROM ts)",
        "ts::time",
        "seconds / -2",
        "abs(seconds)",
        "date_bin('1 day', TIMESTAMP '2000-01-01', ts)"
      })
  void leavesOtherFunctions(String sql) {
    EvaluationContext context = new EvaluationContext(0, 0, "UTC", "user");
    Expression function = planFunction(sql, context);
    Expression original =
        new Expression.Comparison(
            ComparisonOperator.LESS,
            function,
            new Literal(function.type(), evaluateAt(function, new LongValue(100), context)));
    assertThat(new ExpressionSimplifier(context).simplifyExpression(original)).isEqualTo(original);
  }

  /** Adds up to two hours or two days. */
  private static long addRandomOffset(long seconds, Random random) {
    int stepCount = random.nextBoolean() ? 8 : 192;
    return seconds + STEP_SECONDS * random.nextInt(-stepCount, stepCount + 1);
  }

  private static ScalarValue convertSeconds(Column column, long seconds) {
    return new LongValue(
        switch (column.type().kind()) {
          case DATE -> seconds / 86_400;
          case BIGINT -> seconds;
          default -> seconds * 1_000_000;
        });
  }

  private static ScalarValue evaluateAt(
      Expression expression, ScalarValue value, EvaluationContext context) {
    return ConstantFolder.evaluateConstant(bindColumn(expression, value), context);
  }

  private static Expression bindColumn(Expression expression, ScalarValue value) {
    return expression instanceof Column column
        ? new Literal(column.type(), value)
        : expression.mapChildren(child -> bindColumn(child, value));
  }

  private Expression planFunction(String sql, EvaluationContext context) {
    PlanNode plan =
        new SqlPlanner(this, context, new IdAllocator())
            .planQuery(
                new ParsedQuery("SELECT 1 FROM t WHERE (%s) IS NULL".formatted(sql)), List.of())
            .root();
    return new ExpressionSimplifier(context)
        .simplifyExpression(
            plan.findNodes(PlanNode.Filter.class).getFirst().predicate().getChildren().getFirst());
  }

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    return Optional.of(
        new Relation.Scan(
            new ScanSource.IcebergTable("t", "t"),
            List.of(
                TableColumn.of("ts", DataType.TIMESTAMP),
                    TableColumn.of("tz", DataType.TIMESTAMPTZ),
                TableColumn.of("day", DataType.DATE), TableColumn.of("seconds", DataType.BIGINT))));
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    throw new UnsupportedOperationException(functionName);
  }
}
