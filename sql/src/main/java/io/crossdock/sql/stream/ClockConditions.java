package io.crossdock.sql.stream;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conditions that compare a row's time with the clock, and refuses any other use of the
 * clock.
 */
final class ClockConditions {
  private static final Set<String> INSTANT_FUNCTIONS =
      Set.of(
          "now",
          "current_timestamp",
          "current_date",
          "localtimestamp",
          "transaction_timestamp",
          "statement_timestamp");
  private static final Set<String> OTHER_CLOCK_FUNCTIONS =
      Set.of("current_time", "localtime", "scheduled_time");
  private static final Set<DataType> TIME_TYPES =
      Set.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);

  /** Stands for the clock during optimization, which neither folds nor moves a volatile call. */
  private static final Expression PLACEHOLDER =
      new Expression.Call("clock_timestamp", List.of(), DataType.TIMESTAMPTZ);

  /**
   * {@code time operator threshold}, where the threshold grows with {@link
   * KeyedFunction.TimeFilter#CLOCK}.
   */
  record Condition(Expression time, ComparisonOperator operator, Expression threshold) {}

  private ClockConditions() {}

  /**
   * Returns {@code node} with placeholders in its conditions on the clock, and checks its other
   * functions.
   */
  static PlanNode insertPlaceholders(PlanNode node) {
    PlanNode result =
        switch (node) {
          case PlanNode.Filter filter ->
              new PlanNode.Filter(filter.input(), insertPlaceholders(filter.predicate()));
          case PlanNode.Join join when join.filter() != null ->
              new PlanNode.Join(
                  join.type(),
                  join.left(),
                  join.right(),
                  join.keys(),
                  insertPlaceholders(join.filter()),
                  join.markColumn(),
                  join.outputs(),
                  join.isBroadcast());
          default -> {
            node.getExpressions().stream().forEach(ClockConditions::checkFunctions);
            yield node;
          }
        };
    return result.mapInputs(ClockConditions::insertPlaceholders);
  }

  private static Expression insertPlaceholders(Expression predicate) {
    if (predicate instanceof Expression.And) {
      return predicate.mapChildren(ClockConditions::insertPlaceholders);
    }
    Expression replaced = replaceClock(predicate, PLACEHOLDER);
    if (findCondition(replaced) == null) {
      checkFunctions(predicate);
      return predicate;
    }
    checkFunctions(replaceClock(predicate, KeyedFunction.TimeFilter.CLOCK));
    return replaced;
  }

  /**
   * Moves the conditions on the clock past the lookups of their own {@code SELECT}: those of its
   * joins, and those of the subqueries in its conditions and its select list.
   */
  static PlanNode deferConditions(PlanNode node) {
    if (!(node instanceof PlanNode.Join join && canLookUpTables(join))) {
      return node.mapInputs(ClockConditions::deferConditions);
    }
    List<Expression> conditions = new ArrayList<>();
    return Plans.addFilter(extractConditions(join, conditions), conditions);
  }

  private static boolean canLookUpTables(PlanNode.Join join) {
    return TableReads.allowsLookup(join.type(), TableReads.readsSource(join.left()))
        && TableReads.readsSource(join.left()) != TableReads.readsSource(join.right());
  }

  /** Moves the conditions of the filters and lookups at {@code node} to {@code conditions}. */
  private static PlanNode extractConditions(PlanNode node, List<Expression> conditions) {
    return switch (node) {
      case PlanNode.Filter filter ->
          Plans.addFilter(
              extractConditions(filter.input(), conditions),
              moveConditions(filter.predicate(), conditions));
      case PlanNode.Project project when completesSubquery(project) ->
          project.mapInputs(input -> extractConditions(input, conditions));
      case PlanNode.Join join when canLookUpTables(join) -> {
        PlanNode result =
            join.mapInputs(input ->
                TableReads.readsSource(input) ? extractConditions(input, conditions) : input);
        yield join.type() == JoinType.INNER
            ? Plans.createJoin(
                join.type(),
                result.getInputs().getFirst(),
                result.getInputs().getLast(),
                moveConditions(join.filter(), conditions),
                null)
            : result;
      }
      default -> deferConditions(node);
    };
  }

  /**
   * Returns true if {@code project} only adds columns to a join, as that of a scalar subquery does.
   * Any other projection is a select list, and so ends its {@code SELECT}.
   */
  private static boolean completesSubquery(PlanNode.Project project) {
    List<Column> inputColumns = project.input().getOutputColumns();
    return project.assignments().size() > inputColumns.size()
        && project.getOutputColumns().containsAll(inputColumns)
        && (project.input() instanceof PlanNode.Join
            || (project.input() instanceof PlanNode.Project input && completesSubquery(input)));
  }

  /** Returns the other conjuncts of {@code predicate}. */
  private static List<Expression> moveConditions(
      @Nullable Expression predicate, List<Expression> conditions) {
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    conjuncts.stream().filter(ClockConditions::readsClock).forEach(conditions::add);
    return conjuncts.stream().filter(conjunct -> !readsClock(conjunct)).toList();
  }

  /** Returns the condition that {@code time}, in UTC, is at most {@code ageMicros} in the past. */
  static Expression createAgeLimit(Column time, long ageMicros) {
    Expression now = PLACEHOLDER;
    if (!time.type().equals(now.type())) {
      now = FunctionRegistry.createCall("timezone", List.of(Expression.Literal.ofText("UTC"), now));
    }
    return new Expression.Comparison(
        ComparisonOperator.GREATER_OR_EQUAL, time, addMicros(now, -ageMicros));
  }

  static Expression addMicros(Expression time, long micros) {
    Expression interval =
        new Expression.Literal(DataType.INTERVAL, new ScalarValue.Int128Value(0, Math.abs(micros)));
    return FunctionRegistry.createCall(micros < 0 ? "-" : "+", List.of(time, interval));
  }

  static boolean readsClock(@Nullable Expression expression) {
    return expression != null && Expressions.containsMatch(expression, PLACEHOLDER::equals);
  }

  /** Refuses a plan in which a placeholder remains. */
  static void checkNoClock(PlanNode plan) {
    if (plan.findNodes(PlanNode.class).stream()
        .flatMap(node -> node.getExpressions().stream())
        .anyMatch(ClockConditions::readsClock)) {
      throw StreamPlanner.refuse(
          "the function now in a query over a joined table, or in this condition of an outer, semi or anti join,");
    }
  }

  static @Nullable Condition findCondition(Expression conjunct) {
    if (!(conjunct
            instanceof
            Expression.Comparison(ComparisonOperator operator, Expression left, Expression right))
        || !Set.of(
                ComparisonOperator.LESS,
                ComparisonOperator.LESS_OR_EQUAL,
                ComparisonOperator.GREATER,
                ComparisonOperator.GREATER_OR_EQUAL)
            .contains(operator)
        || readsClock(left) == readsClock(right)) {
      return null;
    }
    if (readsClock(left)) {
      return findCondition(
          new Expression.Comparison(operator.swapOperands(), /* left= */ right, /* right= */ left));
    }
    return growsWithClock(right)
        ? new Condition(toTimestamp(left), operator, toTimestamp(bindPlaceholder(right)))
        : null;
  }

  /**
   * Refuses functions whose value would be that of the creation time, or would change on replay.
   */
  static void checkFunctions(Expression expression) {
    if (expression instanceof Expression.Lambda lambda) {
      checkFunctions(lambda.body());
    }
    if (expression instanceof Expression.Cast(Expression.Literal literal, DataType type)
        && TypeCoercion.canCastImplicitly(type, DataType.TIMESTAMPTZ)
        && Casts.isRelativeTime(literal.value().toString())) {
      throw StreamPlanner.refuse("the time '%s'".formatted(literal.value()));
    }
    if (expression instanceof Expression.Call call && INSTANT_FUNCTIONS.contains(call.name())) {
      throw StreamPlanner.refuse(
          "the function %s, except in a condition such as \"time < now() - interval\","
              .formatted(call.name()));
    }
    if (expression instanceof Expression.Call call
        && (OTHER_CLOCK_FUNCTIONS.contains(call.name())
            || (call.name().equals("age") && call.arguments().size() == 1)
            || (call.name().equals("date")
                && call.arguments().getFirst() instanceof Expression.Literal literal
                && Casts.isRelativeTime(literal.value().toString()))
            || !FunctionRegistry.isDeterministic(call.name()))) {
      throw StreamPlanner.refuse("the function " + call.name());
    }
    expression.getChildren().forEach(ClockConditions::checkFunctions);
  }

  private static Expression replaceClock(Expression expression, Expression clock) {
    if (expression instanceof Expression.Call call
        && INSTANT_FUNCTIONS.contains(call.name())
        && call.arguments().isEmpty()) {
      return call.type().equals(clock.type()) ? clock : new Expression.Cast(clock, call.type());
    }
    return expression.mapChildren(child -> replaceClock(child, clock));
  }

  private static Expression bindPlaceholder(Expression expression) {
    return expression.equals(PLACEHOLDER)
        ? KeyedFunction.TimeFilter.CLOCK
        : expression.mapChildren(ClockConditions::bindPlaceholder);
  }

  private static boolean growsWithClock(Expression expression) {
    if (expression.equals(PLACEHOLDER)) {
      return true;
    }
    List<Expression> clocks =
        expression.getChildren().stream().filter(ClockConditions::readsClock).toList();
    return TIME_TYPES.contains(expression.type())
        && Expressions.findColumns(expression).isEmpty()
        && clocks.size() == 1
        && growsWithClock(clocks.getFirst())
        && (expression instanceof Expression.Cast
            || (expression instanceof Expression.Call call
                && Set.of("+", "-", "date", "date_trunc", "timezone").contains(call.name())));
  }

  private static Expression toTimestamp(Expression time) {
    return time.type().equals(DataType.DATE) ? new Expression.Cast(time, DataType.TIMESTAMP) : time;
  }
}
