package io.crossdock.execution.expression;

import static io.crossdock.execution.function.FunctionRegistry.createCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionCompilerTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext(0, 0, "UTC", "test");
  private static final Column SMALL = new Column(0, "small", DataType.INTEGER);
  private static final Column LARGE = new Column(1, "large", DataType.BIGINT);
  private static final Column REAL = new Column(2, "real", DataType.DOUBLE);
  private static final Column TEXT = new Column(3, "text", DataType.TEXT);
  private static final List<Column> COLUMNS = List.of(SMALL, LARGE, REAL, TEXT);
  private static final List<List<Object>> DOMAINS =
      List.of(
          Arrays.asList(null, 0L, 1L, -1L, 7L, (long) Integer.MIN_VALUE, (long) Integer.MAX_VALUE),
          Arrays.asList(null, 0L, 1L, -1L, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE),
          Arrays.asList(
              null,
              0.0,
              -0.0,
              1.5,
              -1.5,
              Double.NaN,
              Double.POSITIVE_INFINITY,
              Double.NEGATIVE_INFINITY),
          Arrays.asList(null, "", "12", "-7", "twelve", "größer als zwölf"));

  /** The vectorized paths, in every encoding and selection, must agree with one row at a time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void agreesWithRowAtATimeEvaluation(int seed) {
    Random random = new Random(seed);
    List<List<Object>> rows =
        Stream.generate(() ->
                DOMAINS.stream()
                    .map(domain -> domain.get(random.nextInt(seed % 2, domain.size())))
                    .toList())
            .limit(6_000)
            .toList();
    List<RowBatch> batches = TestRows.createBatches(ColumnLayout.getTypes(COLUMNS), rows, random);
    ExpressionCompiler compiler = new ExpressionCompiler(COLUMNS, CONTEXT);
    for (int round = 0; round < 60; round++) {
      Expression predicate = createPredicate(random, 3);
      Evaluator evaluator = compiler.compile(predicate);
      RowFilter filter = compiler.compileFilter(predicate);
      Map<List<Object>, ScalarValue> expectedValues = new HashMap<>();
      for (RowBatch batch : batches) {
        boolean selectsAll = random.nextBoolean();
        int[] selection =
            IntStream.range(0, batch.rowCount())
                .filter(_ -> selectsAll || random.nextBoolean())
                .toArray();
        List<List<Object>> values = TestRows.readRows(batch);
        IntFunction<ScalarValue> expected =
            row ->
                expectedValues.computeIfAbsent(values.get(row), key -> evaluateRow(predicate, key));
        ColumnVector actual =
            evaluator.evaluate(batch, selectsAll ? null : selection, selection.length);
        assertThat(
                IntStream.range(0, selection.length)
                    .mapToObj(i -> ScalarValue.readRow(actual, i))
                    .toList())
            .as("%s", predicate)
            .isEqualTo(Arrays.stream(selection).mapToObj(expected).toList());
        int[] expectedRows =
            Arrays.stream(selection)
                .filter(row -> expected.apply(row).equals(new ScalarValue.BooleanValue(true)))
                .toArray();
        int count =
            filter.selectRows(batch, selectsAll ? null : selection, selection.length, selection);
        assertThat(Arrays.copyOf(selection, count)).as("%s", predicate).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void ignoresOverflowInTheValueOfANullRow() {
    IntVector values = new IntVector(DataType.INTEGER);
    values.appendInt(Integer.MAX_VALUE);
    values.appendInt(1);
    Evaluator sum =
        new ExpressionCompiler(COLUMNS, CONTEXT).compile(createCall("+", List.of(SMALL, SMALL)));
    assertThatThrownBy(() -> sum.evaluate(RowBatch.of(2, values)))
        .hasMessage("integer out of range");
    values.setNull(0);
    assertThat(TestRows.readRows(RowBatch.of(2, sum.evaluate(RowBatch.of(2, values)))))
        .containsExactly(Collections.singletonList(null), List.of(2L));
  }

  @Test
  void keepsAFailingConstantForTheRowsThatReachIt() {
    Expression failing =
        createCall(
            "/", List.of(Literal.ofLong(DataType.INTEGER, 1), Literal.ofLong(DataType.INTEGER, 0)));
    assertThat(ConstantFolder.foldConstants(failing, CONTEXT)).isEqualTo(failing);
    assertThatThrownBy(() -> ConstantFolder.evaluateConstant(failing, CONTEXT))
        .hasMessage("division by zero");
    Expression random = createCall("random", List.of());
    assertThat(ConstantFolder.foldConstants(random, CONTEXT)).isEqualTo(random);
  }

  private static ScalarValue evaluateRow(Expression expression, List<Object> row) {
    Map<Column, Expression> literals = new HashMap<>();
    COLUMNS.forEach(column ->
        literals.put(
            column,
            new Literal(column.type(), TestRows.toScalar(column.type(), row.get(column.id())))));
    return interpretLiterals(Expressions.replaceColumns(expression, literals));
  }

  /**
   * Compares through {@link ValueOrder}, so that the comparison kernels do not check themselves.
   */
  private static ScalarValue interpretLiterals(Expression expression) {
    if (expression
        instanceof
        Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)) {
      ScalarValue first = interpretLiterals(left);
      ScalarValue second = interpretLiterals(right);
      return operator != ComparisonOperator.NOT_DISTINCT && (first.isNull() || second.isNull())
          ? ScalarValue.ofNull()
          : new ScalarValue.BooleanValue(
              operator.matchesOrder(ValueOrder.compareValues(left.type(), first, second)));
    }
    return ConstantFolder.evaluateConstant(expression, CONTEXT);
  }

  private static Expression createPredicate(Random random, int depth) {
    Column column = COLUMNS.get(random.nextInt(COLUMNS.size()));
    Supplier<Expression> child = () -> createPredicate(random, depth - 1);
    Literal zero = Literal.ofLong(DataType.INTEGER, 0);
    return switch (random.nextInt(depth == 0 ? 7 : 12)) {
      case 0, 1 -> createComparison(column, random);
      case 2 ->
          new Expression.And(
              List.of(createComparison(column, random), createComparison(column, random)));
      case 3 -> new Expression.IsNull(column);
      case 4 ->
          new Expression.InList(
              column,
              List.of(pickLiteral(column, random).value(), pickLiteral(column, random).value()));
      // The second terms of these two fail for rows that the first terms exclude.
      case 5 ->
          new Expression.And(
              List.of(
                  new Expression.Comparison(ComparisonOperator.GREATER, SMALL, zero),
                  new Expression.Comparison(
                      ComparisonOperator.EQUAL,
                      createCall("%", List.of(Literal.ofLong(DataType.INTEGER, 14), SMALL)),
                      zero)));
      case 6 ->
          new Expression.Or(
              List.of(
                  new Expression.Not(createCall("like", List.of(TEXT, Literal.ofText("__")))),
                  new Expression.Comparison(
                      ComparisonOperator.LESS,
                      new Expression.Cast(TEXT, DataType.INTEGER),
                      SMALL)));
      case 7 -> new Expression.And(List.of(child.get(), child.get(), child.get()));
      case 8 -> new Expression.Or(List.of(child.get(), child.get(), child.get()));
      case 9 -> new Expression.Not(child.get());
      case 10 -> new Expression.Coalesce(List.of(child.get(), child.get(), child.get()));
      default ->
          new Expression.Case(
              List.of(
                  new Expression.When(child.get(), child.get()),
                  new Expression.When(child.get(), Literal.ofBoolean(true))),
              child.get());
    };
  }

  private static Expression createComparison(Column column, Random random) {
    ComparisonOperator operator =
        ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
    Literal literal = pickLiteral(column, random);
    return random.nextBoolean()
        ? new Expression.Comparison(operator, column, literal)
        : new Expression.Comparison(operator, literal, column);
  }

  private static Literal pickLiteral(Column column, Random random) {
    List<Object> domain = DOMAINS.get(column.id());
    return new Literal(
        column.type(), TestRows.toScalar(column.type(), domain.get(random.nextInt(domain.size()))));
  }
}
