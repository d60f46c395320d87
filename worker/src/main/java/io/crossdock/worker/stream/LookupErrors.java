package io.crossdock.worker.stream;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps the values of looked-up tables out of an error table, where no erasure of those tables
 * would find them. See journal/bugs/error-reason-quotes-erased-row.md.
 */
final class LookupErrors {
  private static final Pattern QUOTED_TEXT = Pattern.compile("(?s)[\"'].*[\"']");
  private static final Pattern DETAIL = Pattern.compile("(?s):.*");
  private static final Pattern NUMBERS = Pattern.compile("\\S*\\d(?:.*\\d)?\\S*");

  private LookupErrors() {}

  /** Returns {@code reason} without its quoted text, its numbers, and what follows a colon. */
  static String removeValues(String reason) {
    String summary =
        DETAIL.matcher(QUOTED_TEXT.matcher(reason).replaceFirst("...")).replaceFirst("");
    String text = NUMBERS.matcher(summary).replaceAll("...");
    return text.equals(reason) ? reason : text + " (the value can be from a looked-up table)";
  }

  /**
   * Returns whether an expression of {@code transform} can fail on a value of a looked-up table.
   */
  static boolean canQuoteLookup(PlanNode transform) {
    PlanNode input = StreamPlan.findLeaf(transform);
    if (transform.findNodes(PlanNode.TableScan.class).stream().allMatch(input::equals)) {
      return false;
    }
    Set<Column> inputColumns = new HashSet<>(input.getOutputColumns());
    collectDerivedColumns(transform, inputColumns);
    return transform.findNodes(PlanNode.class).stream()
        .filter(node -> !node.equals(input))
        .flatMap(LookupErrors::listExpressions)
        .anyMatch(expression ->
            Expressions.containsMatch(
                expression,
                part ->
                    !inputColumns.containsAll(Expressions.findColumns(part))
                        && canFailItself(part)));
  }

  /** Adds the columns that are computed only from {@code columns}. */
  private static void collectDerivedColumns(PlanNode node, Set<Column> columns) {
    node.getInputs().forEach(input -> collectDerivedColumns(input, columns));
    if (node instanceof PlanNode.Project project) {
      project.assignments().stream()
          .filter(
              assignment -> columns.containsAll(Expressions.findColumns(assignment.expression())))
          .forEach(assignment -> columns.add(assignment.column()));
    } else if (node instanceof PlanNode.Unnest unnest
        && unnest.arrays().stream().map(Expressions::findColumns).allMatch(columns::containsAll)) {
      columns.addAll(unnest.elementColumns());
    }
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
