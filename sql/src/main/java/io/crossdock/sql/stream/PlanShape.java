package io.crossdock.sql.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The grouping sets, constants and scans of a stream plan, without its column ids. */
final class PlanShape {
  private static final String GROUPING_SET_COLUMN = "grouping_set";

  private final List<PlanNode> nodes;

  PlanShape(StreamPlan plan) {
    nodes =
        plan.stages().stream()
            .flatMap(PlanConversions::listRoots)
            .flatMap(root -> root.findNodes(PlanNode.class).stream())
            .toList();
  }

  /** Returns the number of NULL keys of each grouping set. */
  Multiset<Long> listNullKeyCounts() {
    return listGroupingSets()
        .map(keys -> keys.stream().filter(PlanShape::isNull).count())
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  boolean hasConstantKey() {
    Set<Column> constantColumns =
        listNodes(PlanNode.Project.class)
            .flatMap(project -> project.assignments().stream())
            .filter(assignment -> assignment.expression() instanceof Expression.Literal)
            .map(PlanNode.Assignment::column)
            .collect(Collectors.toSet());
    return listGroupingSets()
        .flatMap(List::stream)
        .anyMatch(key ->
            key instanceof Column column
                ? constantColumns.contains(column)
                : key instanceof Expression.Literal && !isNull(key));
  }

  Multiset<ScalarValue> listConstants() {
    Multiset<ScalarValue> constants = HashMultiset.create();
    nodes.stream()
        .flatMap(node -> OuterColumns.getExpressions(node).stream())
        .forEach(expression -> collectConstants(expression, constants));
    return constants;
  }

  /** Returns the names of the columns of each scan. */
  Multiset<Set<String>> listScannedColumns() {
    return listNodes(PlanNode.TableScan.class)
        .map(scan ->
            scan.columns().stream()
                .map(column -> column.source().name())
                .collect(Collectors.toSet()))
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  /** The keys precede the number of their set. */
  private Stream<List<Expression>> listGroupingSets() {
    return listNodes(PlanNode.Expand.class)
        .flatMap(expand -> {
          int keyCount =
              Iterables.indexOf(
                  expand.outputs(), column -> column.name().equals(GROUPING_SET_COLUMN));
          return expand.projections().stream()
              .map(values -> keyCount < 0 ? values : values.subList(0, keyCount));
        });
  }

  private <T extends PlanNode> Stream<T> listNodes(Class<T> type) {
    return nodes.stream().filter(type::isInstance).map(type::cast);
  }

  private static void collectConstants(Expression expression, Multiset<ScalarValue> constants) {
    if (expression instanceof Expression.Literal literal && !isNull(literal)) {
      constants.add(literal.value());
    }
    expression.getChildren().forEach(operand -> collectConstants(operand, constants));
  }

  private static boolean isNull(Expression value) {
    return value instanceof Expression.Literal literal && literal.value().isNull();
  }
}
