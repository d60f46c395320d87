package io.crossdock.streaming.migration;

import static java.util.Objects.requireNonNull;

import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides whether a new plan of an output's statement can continue from the state and the table of
 * the stored plan. The plans are compared by value numbering: columns with equal definitions get
 * one canonical column, whatever their ids and projections.
 */
final class PlanReplacement {
  /** The planner replaces these calls by values of the creator's session, which were not stored. */
  private static final Pattern SESSION_FUNCTIONS =
      Pattern.compile("(?i)current_setting|current_schema|session_user");

  private final Map<Object, Column> canonicalColumns = new HashMap<>();
  private final Map<Column, Set<Column>> lineageByCanonicalColumn = new HashMap<>();

  private PlanReplacement() {}

  static boolean mayHaveOutdatedText(StreamPlan plan) {
    return FunctionCallUpgrade.listExpressions(plan).stream()
        .anyMatch(
            expression -> Expressions.containsMatch(expression, PlanReplacement::mayHaveOtherText));
  }

  /** Returns whether the stored statement and dependencies determine the output's query. */
  static boolean isReproducible(StreamOutput output) {
    // A dependency without isDirect can have a later text of the view than the plan.
    return output.dependencies().stream()
            .noneMatch(dependency -> dependency.viewSql() != null && dependency.isDirect() == null)
        && Stream.concat(
                Stream.of(output.sql()),
                output.dependencies().stream()
                    .flatMap(dependency -> Stream.ofNullable(dependency.viewSql())))
            .noneMatch(SESSION_FUNCTIONS.asPredicate());
  }

  static boolean isConditional(Expression expression) {
    return expression instanceof Expression.Case
        || expression instanceof Expression.Coalesce
        || (expression instanceof Expression.Call call
            && Set.of("greatest", "least").contains(call.name()));
  }

  private static boolean mayHaveOtherText(Expression expression) {
    return expression.type().containsType(DataType::isBlankPadded)
        || (isConditional(expression) && expression.type().kind() == TypeKind.NUMERIC);
  }

  static boolean canReplace(StreamPlan stored, StreamPlan replacement) {
    PlanReplacement comparison = new PlanReplacement();
    return stored.stages().size() == replacement.stages().size()
        && endsWithItsAggregation(replacement)
        && comparison.computeSignature(stored).equals(comparison.computeSignature(replacement));
  }

  /** Returns false if a stage does more with the rows of its aggregation than to output them. */
  private static boolean endsWithItsAggregation(StreamPlan plan) {
    return plan.stages().size() == 1
        || (plan.findFinalAggregation() != null
            && StreamPlan.listSteps(plan.stages().getLast().transform()).stream()
                .allMatch(step ->
                    step instanceof PlanNode.Project project
                        && project.getOutputColumns().equals(project.input().getOutputColumns())));
  }

  /**
   * Returns the scanned columns, and the definitions of the group keys and aggregates. Without an
   * aggregation, it has the scanned columns of each output column, which reveal another expansion
   * of {@code *} or another order of the target's columns.
   */
  private List<Object> computeSignature(StreamPlan plan) {
    PlanNode input = plan.stages().getFirst().transform();
    Map<Column, Column> numbering = new HashMap<>();
    Set<Column> scannedColumns = new HashSet<>();
    numberColumns(input, numbering, scannedColumns);
    List<Object> signature = new ArrayList<>(List.of(scannedColumns));
    AggregationPlan aggregation = plan.findFinalAggregation();
    if (aggregation == null) {
      for (Column output : input.getOutputColumns()) {
        Column canonical = numberExpression(output, numbering);
        Set<Column> lineage = lineageByCanonicalColumn.getOrDefault(canonical, Set.of());
        signature.add(lineage.isEmpty() ? canonical : lineage);
      }
      return signature;
    }
    signature.add(aggregation.getLayout());
    if (aggregation.window() != null) {
      signature.add(numberExpression(aggregation.window().sliceColumn(), numbering));
      signature.add(aggregation.window().sliceOffsetMicros());
    }
    aggregation.groupKeys().forEach(key -> signature.add(numberExpression(key, numbering)));
    for (AggregateCall call : aggregation.calls()) {
      signature.add(List.of(call.name(), call.isDistinct(), call.output().type()));
      Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter()))
          .forEach(argument -> signature.add(numberExpression(argument, numbering)));
    }
    return signature;
  }

  private void numberColumns(
      PlanNode node, Map<Column, Column> numbering, Set<Column> scannedColumns) {
    node.getInputs().forEach(input -> numberColumns(input, numbering, scannedColumns));
    if (node instanceof PlanNode.TableScan scan) {
      String tableName = scan.source() instanceof ScanSource.IcebergTable table ? table.name() : "";
      for (PlanNode.ScanColumn column : scan.columns()) {
        Column canonical =
            numberLeaf(
                List.of(tableName, column.source().name(), column.source().fieldId()),
                column.column().type());
        numbering.put(column.column(), canonical);
        scannedColumns.add(canonical);
      }
    } else if (node instanceof PlanNode.Project project) {
      project
          .assignments()
          .forEach(assignment ->
              numbering.put(
                  assignment.column(), numberExpression(assignment.expression(), numbering)));
    } else {
      node.getOutputColumns()
          .forEach(column ->
              numbering.computeIfAbsent(
                  column, _ -> numberLeaf(List.of(node.getClass(), column.name()), column.type())));
    }
  }

  private Column numberLeaf(Object definition, DataType type) {
    Column canonical = getCanonicalColumn(definition, type);
    lineageByCanonicalColumn.put(canonical, Set.of(canonical));
    return canonical;
  }

  private Column numberExpression(Expression expression, Map<Column, Column> numbering) {
    if (expression instanceof Column column) {
      return requireNonNull(numbering.get(column));
    }
    Expression definition = expression.mapChildren(child -> numberExpression(child, numbering));
    Column canonical = getCanonicalColumn(definition, expression.type());
    Set<Column> lineage = new HashSet<>();
    Expressions.findColumns(definition)
        .forEach(
            operand -> lineage.addAll(lineageByCanonicalColumn.getOrDefault(operand, Set.of())));
    lineageByCanonicalColumn.put(canonical, lineage);
    return canonical;
  }

  private Column getCanonicalColumn(Object definition, DataType type) {
    return canonicalColumns.computeIfAbsent(
        List.of(definition, type), _ -> new Column(canonicalColumns.size(), "", type));
  }
}
