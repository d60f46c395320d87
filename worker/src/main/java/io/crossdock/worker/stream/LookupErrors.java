package io.crossdock.worker.stream;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the values of looked-up tables out of an error table, where no erasure of those tables
 * would find them. See journal/bugs/error-reason-quotes-erased-row.md.
 */
final class LookupErrors {
  private static final Pattern QUOTED_TEXT = Pattern.compile("(?s)[\"'].*[\"']");
  private static final Pattern DETAIL = Pattern.compile("(?s):.*");
  private static final Pattern NUMBERS = Pattern.compile("\\S*\\d(?:.*\\d)?\\S*");

  /** Finds the first value of a looked-up column in a payload; null if the head has none. */
  private final @Nullable Pattern payloadValue;

  private final boolean canTransformQuoteLookup;

  LookupErrors(StreamPlan plan, StreamStage stage) {
    LookupColumns columns = new LookupColumns(plan, stage);
    String names =
        columns.listHeadColumns().stream()
            .map(column -> Pattern.quote(column.name()))
            .collect(Collectors.joining("|"));
    payloadValue = names.isEmpty() ? null : Pattern.compile("(?s)((?:^|, )(?:" + names + ")=).*");
    PlanNode leaf = StreamPlan.findLeaf(stage.transform());
    canTransformQuoteLookup =
        stage.transform().findNodes(PlanNode.class).stream()
            .filter(node -> !node.equals(leaf))
            .flatMap(LookupErrors::listExpressions)
            .anyMatch(expression ->
                Expressions.containsMatch(
                    expression, part -> columns.readsLookup(part) && canFailItself(part)));
  }

  /** {@code reason} is that of an expression of the stage's transform. */
  String redactTransformReason(String reason) {
    return canTransformQuoteLookup ? removeValues(reason) : reason;
  }

  /** {@code reason} is that of the stage's keyed function. */
  String redactFunctionReason(String reason) {
    return payloadValue == null ? reason : removeValues(reason);
  }

  /** Truncates a payload such as {@code id=7, name=x} at its first looked-up value. */
  String redactPayload(String payload) {
    return payloadValue == null ? payload : payloadValue.matcher(payload).replaceFirst("$1...");
  }

  /** Returns {@code reason} without its quoted text, its numbers, and what follows a colon. */
  static String removeValues(String reason) {
    String summary =
        DETAIL.matcher(QUOTED_TEXT.matcher(reason).replaceFirst("...")).replaceFirst("");
    String text = NUMBERS.matcher(summary).replaceAll("...");
    return text.equals(reason) ? reason : text + " (the value can be from a looked-up table)";
  }

  private static Stream<Expression> listExpressions(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan -> Stream.ofNullable(scan.filter());
      case PlanNode.Filter filter -> Stream.of(filter.predicate());
      case PlanNode.Project project ->
          project.assignments().stream().map(PlanNode.Assignment::expression);
      case PlanNode.Join join -> Stream.ofNullable(join.filter());
      case PlanNode.Unnest unnest -> unnest.arrays().stream();
      default -> Stream.empty();
    };
  }

  private static boolean canFailItself(Expression expression) {
    return FunctionRegistry.canFail(
        expression.mapChildren(operand ->
            operand instanceof Expression.Literal
                ? operand
                : new Column(0, "operand", operand.type())));
  }
}
