package io.crossdock.sql.stream;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import io.crossdock.execution.function.array.ArrayDimensions;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The constants and casts of a stream plan that show which types its planner inferred. They do not
 * depend on column ids, the join order or the statistics.
 */
final class PlanConversions {
  /** The context of a constant that is a whole output or an operand of a comparison. */
  private static final String NO_CONTEXT = "";

  private static final CharMatcher SPACE = CharMatcher.is(' ');

  /** {@code context} names the function or the kind of expression that reads the number. */
  private record NumericConstant(String context, BigDecimal value) {}

  private record StringList(boolean trimsOperand, Set<String> items) {
    Set<String> trimItems() {
      return items.stream().map(SPACE::trimTrailingFrom).collect(Collectors.toSet());
    }
  }

  /** The numbers with their scales, and the same without trailing zeros. */
  private final Set<NumericConstant> numbers = new HashSet<>();

  private final Set<NumericConstant> normalizedNumbers = new HashSet<>();

  /** The numbers, with their scales, that are a whole column of a projection or of VALUES. */
  private final Set<BigDecimal> resultNumbers = new HashSet<>();

  private final Set<StringList> stringLists = new HashSet<>();
  private final Set<String> stringOperands = new HashSet<>();
  private final List<Expression.Call> calls = new ArrayList<>();

  /** The scales to which an array constructor rounds its elements. */
  private final Set<Integer> elementScales = new HashSet<>();

  private boolean movesRowFields;
  private boolean losesDimensions;

  PlanConversions(StreamPlan plan) {
    plan.stages().stream()
        .flatMap(PlanConversions::listRoots)
        .flatMap(root -> root.findNodes(PlanNode.class).stream())
        .forEach(this::addNode);
  }

  /**
   * Returns how this stored plan differs from the {@code current} plan of the same query, which is
   * null if that is invalid now.
   */
  Optional<String> findDifference(@Nullable PlanConversions current) {
    if (movesRowFields && (current == null || !current.movesRowFields)) {
      return Optional.of("exchanges the fields of a row whose names are in another order");
    } else if (current == null) {
      return Optional.empty();
    }
    if (Sets.difference(stringLists, current.stringLists).stream()
        .anyMatch(list ->
            Sets.difference(current.stringLists, stringLists).stream()
                .anyMatch(other -> other.trimItems().equals(list.trimItems())))) {
      return Optional.of("compares the strings of an IN list with the wrong trailing spaces");
    }
    if (Sets.difference(stringOperands, current.stringOperands).stream()
        .map(SPACE::trimTrailingFrom)
        .anyMatch(text ->
            Sets.difference(current.stringOperands, stringOperands).stream()
                .map(SPACE::trimTrailingFrom)
                .anyMatch(text::equals))) {
      return Optional.of("compares a string literal with the wrong trailing spaces");
    }
    if (roundsNumberOf(current)) {
      return Optional.of("rounds a quoted number to the scale of the value beside it");
    }
    if (current.roundsNumberOf(this) || !elementScales.containsAll(current.elementScales)) {
      return Optional.of("ignores the scale in the cast of an array constructor");
    }
    if (padsArrayElementOf(current)) {
      return Optional.of("gives a literal in an array the scale of a column, such as 1.00 for 1");
    }
    return Optional.empty();
  }

  /** Returns true if a cast makes elements of the inner arrays of a matrix. */
  boolean losesDimensions() {
    return losesDimensions;
  }

  /** Returns true if this plan has a number of {@code other} only with fewer fraction digits. */
  private boolean roundsNumberOf(PlanConversions other) {
    return Sets.difference(other.normalizedNumbers, normalizedNumbers).stream()
        .anyMatch(exact ->
            IntStream.range(0, exact.value().scale())
                .mapToObj(scale -> exact.value().setScale(scale, RoundingMode.HALF_UP))
                .anyMatch(value -> numbers.contains(new NumericConstant(exact.context(), value))));
  }

  /** Returns true if this plan has an array element of {@code other} only with trailing zeros. */
  private boolean padsArrayElementOf(PlanConversions other) {
    return Sets.difference(other.numbers, numbers).stream()
        .filter(exact -> exact.context().equals("array"))
        .anyMatch(exact ->
            Sets.difference(numbers, other.numbers).stream()
                .anyMatch(padded ->
                    padded.context().equals(exact.context())
                        && padded.value().compareTo(exact.value()) == 0
                        && padded.value().scale() > exact.value().scale()));
  }

  /** Returns true if this plan has a constant column of {@code other} only with trailing zeros. */
  boolean padsResultOf(PlanConversions other) {
    return Sets.difference(other.resultNumbers, resultNumbers).stream()
        .anyMatch(exact ->
            resultNumbers.stream()
                .anyMatch(
                    padded -> padded.compareTo(exact) == 0 && padded.scale() > exact.scale()));
  }

  List<Expression.Call> getCalls() {
    return calls;
  }

  static Stream<PlanNode> listRoots(StreamStage stage) {
    PlanNode head =
        switch (stage.head()) {
          case StageHead.TableChanges changes -> changes.scan();
          case StageHead.Keyed(_, KeyedFunction.Aggregation aggregation) ->
              aggregation.plan().output();
          case StageHead.Keyed(_, KeyedFunction.Recomputation recomputation) ->
              recomputation.plan();
          case StageHead.Keyed(_, KeyedFunction.Join join) -> join.node();
          default -> null;
        };
    return Stream.concat(Stream.of(stage.transform()), Stream.ofNullable(head));
  }

  private void addNode(PlanNode node) {
    switch (node) {
      case PlanNode.TableScan scan when scan.filter() != null ->
          addExpression(scan.filter(), NO_CONTEXT);
      case PlanNode.Window window ->
          window
              .calls()
              .forEach(
                  call -> call.arguments().forEach(value -> addExpression(value, call.name())));
      case PlanNode.Values values -> {
        for (List<ScalarValue> row : values.rows()) {
          for (int i = 0; i < row.size(); i++) {
            addResult(values.outputs().get(i).type(), row.get(i));
            addValue(values.outputs().get(i).type(), row.get(i), NO_CONTEXT);
          }
        }
      }
      default -> {
        for (Expression value : OuterColumns.getExpressions(node)) {
          if (value instanceof Expression.Literal literal) {
            addResult(literal.type(), literal.value());
          }
          addExpression(value, NO_CONTEXT);
        }
      }
    }
  }

  private void addResult(DataType type, ScalarValue value) {
    if (type.kind() == TypeKind.NUMERIC && !value.isNull()) {
      resultNumbers.add(value.toBigDecimal(type));
    }
  }

  private void addExpression(Expression expression, String context) {
    switch (expression) {
      case Expression.Literal(DataType type, ScalarValue value) -> addValue(type, value, context);
      case Expression.InList(Expression operand, List<ScalarValue> items)
          when operand.type().kind() == TypeKind.TEXT ->
          stringLists.add(
              new StringList(
                  isTrimmed(operand),
                  items.stream().map(ScalarValue::toString).collect(Collectors.toSet())));
      case Expression.InList(Expression operand, List<ScalarValue> items) ->
          items.forEach(item -> addValue(operand.type(), item, NO_CONTEXT));
      case Expression.Cast(Expression operand, DataType type) -> {
        movesRowFields |= TypeCoercion.findMovedField(operand.type(), type) != null;
        losesDimensions |= ArrayDimensions.losesDimensions(operand.type(), type);
        if (context.equals("array") && roundsValue(operand.type(), type)) {
          elementScales.add(type.scale());
        }
      }
      case Expression.Call call -> calls.add(call);
      default -> {}
    }
    String operandContext =
        switch (expression) {
          case Expression.Call call -> call.name();
          case Expression.Cast _ -> context;
          case Expression.Comparison _ -> NO_CONTEXT;
          default -> expression.getClass().getSimpleName();
        };
    for (Expression operand : expression.getChildren()) {
      if (operand instanceof Expression.Literal(DataType type, ScalarValue value)
          && type.kind() == TypeKind.TEXT
          && !value.isNull()) {
        stringOperands.add(value.toString());
      }
      addExpression(operand, operandContext);
    }
  }

  /**
   * Omits a scalar without a context: a sink rounds it to its table's column, and the optimizer
   * rounds the bound of a comparison.
   */
  private void addValue(DataType type, ScalarValue value, String context) {
    if (value instanceof ScalarValue.ListValue(List<ScalarValue> parts)
        && type.kind() != TypeKind.MAP) {
      for (int i = 0; i < parts.size(); i++) {
        DataType partType = type.fields().get(type.kind() == TypeKind.ARRAY ? 0 : i).type();
        addValue(partType, parts.get(i), context + "[]");
      }
    } else if (type.kind() == TypeKind.NUMERIC && !value.isNull() && !context.equals(NO_CONTEXT)) {
      BigDecimal number = value.toBigDecimal(type);
      numbers.add(new NumericConstant(context, number));
      normalizedNumbers.add(new NumericConstant(context, number.stripTrailingZeros()));
    }
  }

  private static boolean isTrimmed(Expression value) {
    return value instanceof Expression.Cast cast
        ? isTrimmed(cast.operand())
        : value instanceof Expression.Call call && call.name().equals("rtrim");
  }

  private static boolean roundsValue(DataType from, DataType to) {
    boolean hasFixedScale =
        from.isInteger() || (from.kind() == TypeKind.NUMERIC && !from.isUnconstrainedNumeric());
    return to.kind() == TypeKind.NUMERIC
        && !to.isUnconstrainedNumeric()
        && (!hasFixedScale || from.scale() > to.scale());
  }
}
