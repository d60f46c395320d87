package io.crossdock.streaming.migration;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Call;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Finds the text that a stored plan, or its state, has in another form than today's query. */
final class OutdatedText {
  private static final Pattern PADDING_FUNCTION =
      Pattern.compile(
          "concat(_ws)?|format|octet_length|array_to_string|.*to_jsonb?|jsonb?_build_.*|similar_to|!?~\\*?");
  private static final Pattern PADDING_SENSITIVE_END = Pattern.compile("([^%]|[ _\\\\]%+)\\z");
  private static final Pattern FRACTION_FIELD = Pattern.compile("(?i)MS|US|FF");
  private static final Pattern TWO_FRACTION_FIELDS = Pattern.compile("(?is)MS.*US|US.*MS");
  private static final Pattern ALTERNATIVE_WITH_BACK_REFERENCE =
      Pattern.compile("(?s)\\|.*\\\\[1-9]|\\\\[1-9].*\\|");

  private final StreamPlan plan;
  private final Map<Column, List<? extends Expression>> definitions = new HashMap<>();

  OutdatedText(StreamPlan plan) {
    this.plan = plan;
    addDefinitions(plan.getStage(0).transform());
    AggregationPlan aggregation = plan.findFinalAggregation();
    if (aggregation != null) {
      aggregation.calls().forEach(call -> definitions.put(call.output(), call.arguments()));
      addDefinitions(aggregation.output());
    }
  }

  /**
   * Returns whether the padding of a CHAR or the scale of a conditional NUMERIC affects a value.
   */
  boolean dependsOnPaddingOrScale() {
    return listOperands(FunctionCallUpgrade.listExpressions(plan), _ -> true).stream()
        .anyMatch(expression ->
            readsPadding(expression) || readsScale(expression, PlanReplacement::isConditional));
  }

  /** Returns whether a conditional NUMERIC decides the scale of a column of the result. */
  boolean hasConditionalScale(int columnIndex) {
    AggregationPlan aggregation = plan.findFinalAggregation();
    PlanNode result = aggregation == null ? plan.getStage(0).transform() : aggregation.output();
    return listOperands(
            List.of(result.getOutputColumns().get(columnIndex)), OutdatedText::propagatesScale)
        .stream()
        .anyMatch(PlanReplacement::isConditional);
  }

  /** Returns a function whose result of 39e6f95 or 6420d16 can be in a stored key or aggregate. */
  Optional<String> findCorrectedFunctionInState() {
    AggregationPlan aggregation = plan.findFinalAggregation();
    if (aggregation == null) {
      return Optional.empty();
    }
    Predicate<Expression> isConverted =
        value -> QuotedBooleanUpgrade.isQuotedBoolean(value, plan.getStage(0).transform());
    List<Expression> storedValues = new ArrayList<>(aggregation.groupKeys());
    storedValues.removeIf(isConverted);
    for (AggregateCall call : aggregation.calls()) {
      call.arguments().stream()
          .filter(
              argument -> !(QuotedBooleanUpgrade.isCounting(call) && isConverted.test(argument)))
          .forEach(storedValues::add);
    }
    for (Expression expression : listOperands(storedValues, _ -> true)) {
      if (expression instanceof Call call && hasCorrectedResult(call)) {
        return Optional.of(call.name());
      } else if (readsScale(expression, operand -> isCall(operand, "%", "mod"))) {
        return Optional.of("%");
      }
    }
    return Optional.empty();
  }

  private void addDefinitions(PlanNode root) {
    for (PlanNode.Project project : root.findNodes(PlanNode.Project.class)) {
      for (PlanNode.Assignment assignment : project.assignments()) {
        if (!assignment.expression().equals(assignment.column())) {
          definitions.put(assignment.column(), List.of(assignment.expression()));
        }
      }
    }
    for (PlanNode.Unnest unnest : root.findNodes(PlanNode.Unnest.class)) {
      unnest.elementColumns().forEach(element -> definitions.put(element, unnest.arrays()));
    }
  }

  /**
   * Returns {@code roots} and their operands at any depth, along those that {@code filter} accepts.
   */
  private Set<Expression> listOperands(List<Expression> roots, Predicate<Expression> filter) {
    Set<Expression> operands = new LinkedHashSet<>();
    Deque<Expression> pending = new ArrayDeque<>(roots);
    while (!pending.isEmpty()) {
      Expression expression = pending.pop();
      if (filter.test(expression) && operands.add(expression)) {
        pending.addAll(
            expression instanceof Column column
                ? definitions.getOrDefault(column, List.of())
                : expression.getChildren());
      }
    }
    return operands;
  }

  private boolean readsScale(Expression expression, Predicate<Expression> hasChangedScale) {
    return (expression.type().containsType(OutdatedText::isTextOrJson)
            || isCall(expression, "scale"))
        && !ignoresOperandScale(expression)
        && listOperands(expression.getChildren(), OutdatedText::propagatesScale).stream()
            .anyMatch(hasChangedScale);
  }

  private static boolean propagatesScale(Expression expression) {
    return expression.type().containsType(type -> type.kind() == TypeKind.NUMERIC)
        && !ignoresOperandScale(expression);
  }

  /** Returns true for a call whose result has the same text for the operands 0 and 0.00. */
  private static boolean ignoresOperandScale(Expression expression) {
    return isCall(
        expression, "to_char", "round", "trunc", "ceil", "ceiling", "floor", "sign", "trim_scale");
  }

  /** A cast of a CHAR to TEXT removes the padding, except within an array or row. */
  private boolean readsPadding(Expression expression) {
    return switch (expression) {
      case Call call when isCall(call, "like", "ilike") ->
          lacksPadding(call.arguments().getFirst()) && mayHaveTemplate(call, PADDING_SENSITIVE_END);
      case Call call ->
          PADDING_FUNCTION.matcher(call.name()).matches()
              && call.arguments().stream().anyMatch(this::lacksPadding);
      case Expression.Cast(Expression operand, DataType type) ->
          operand.type().isNested() && !type.isNested() && lacksPadding(operand);
      default -> false;
    };
  }

  private boolean lacksPadding(Expression value) {
    Set<Expression> charOperands =
        listOperands(
            List.of(value), operand -> operand.type().containsType(DataType::isBlankPadded));
    return !charOperands.isEmpty()
        && charOperands.stream().noneMatch(operand -> isCall(operand, "pad_chars"));
  }

  private static boolean hasCorrectedResult(Call call) {
    return switch (call.name()) {
      case "to_char" ->
          call.arguments().getFirst().type().equals(DataType.INTERVAL)
              && mayHaveTemplate(call, FRACTION_FIELD);
      case "to_timestamp" -> mayHaveTemplate(call, TWO_FRACTION_FIELDS);
      case String name when name.startsWith("regexp_") || name.equals("substring") ->
          mayHaveTemplate(call, ALTERNATIVE_WITH_BACK_REFERENCE);
      default -> QuotedBooleanUpgrade.quotesBoolean(call);
    };
  }

  /** Tests the second argument. One that is no literal can have any text. */
  private static boolean mayHaveTemplate(Call call, Pattern pattern) {
    return call.arguments().size() > 1
        && call.arguments().get(1).type().kind() == TypeKind.TEXT
        && (!(call.arguments().get(1) instanceof Expression.Literal template)
            || pattern.matcher(template.value().toString()).find());
  }

  private static boolean isCall(Expression expression, String... names) {
    return expression instanceof Call call && List.of(names).contains(call.name());
  }

  private static boolean isTextOrJson(DataType type) {
    return type.kind() == TypeKind.TEXT || type.isJson();
  }
}
