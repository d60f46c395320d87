package io.crossdock.metastore.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Identifies the conditions of a sink independently of column ids, aliases, implicit casts and the
 * order of operands. Fingerprints are stored in {@link DroppedSink}, so they must not change.
 */
public final class SinkFilters {
  private final Map<Column, Expression> definitions = new HashMap<>();
  private final Map<Column, String> columnDigests = new HashMap<>();

  SinkFilters(StreamPlan plan) {
    plan.stages().forEach(stage -> addDefinitions(stage.transform()));
  }

  private void addDefinitions(PlanNode root) {
    root.findNodes(PlanNode.Project.class).stream()
        .flatMap(project -> project.assignments().stream())
        .filter(assignment -> !assignment.column().equals(assignment.expression()))
        .forEach(assignment -> definitions.put(assignment.column(), assignment.expression()));
    root.findNodes(PlanNode.TableScan.class).stream()
        .flatMap(scan -> scan.columns().stream())
        .forEach(column ->
            columnDigests.put(column.column(), column.source().name().toLowerCase(Locale.ROOT)));
  }

  /** Returns the empty string if {@code plan} has no filter. */
  public static String computeFingerprint(StreamPlan plan) {
    List<Expression> conjuncts =
        plan.stages().stream()
            .flatMap(stage -> stage.transform().findNodes(PlanNode.Filter.class).stream())
            .flatMap(filter -> Expressions.splitConjuncts(filter.predicate()).stream())
            .toList();
    return conjuncts.isEmpty()
        ? ""
        : new SinkFilters(plan).computeDigest(new Expression.And(conjuncts));
  }

  /** Returns true if a filter is absent or both are equal. See also {@link SinkFilter}. */
  static boolean canOverlap(String fingerprint, String otherFingerprint) {
    return fingerprint.isEmpty()
        || otherFingerprint.isEmpty()
        || fingerprint.equals(otherFingerprint);
  }

  String computeDigest(Expression expression) {
    List<String> operands = expression.getChildren().stream().map(this::computeDigest).toList();
    return switch (expression) {
      case Column column -> getColumnDigest(column);
      case Expression.Cast _ -> operands.getFirst();
      case Expression.Literal literal -> hashValue(literal.type(), literal.value());
      case Expression.Call call -> hashText(call.name() + operands);
      case Expression.Comparison comparison ->
          hashUnordered(
              "comparison",
              Stream.of(
                  comparison.operator().getSymbol() + operands,
                  comparison.operator().swapOperands().getSymbol() + operands.reversed()));
      case Expression.And _ -> hashUnordered("and", operands.stream());
      case Expression.Or _ -> hashUnordered("or", operands.stream());
      case Expression.InList list ->
          hashUnordered(
              "in" + operands,
              list.values().stream().map(value -> hashValue(list.operand().type(), value)));
      case Expression.FieldAccess access ->
          hashText(operands + access.operand().type().fields().get(access.fieldIndex()).name());
      case Expression.Not _ -> hashText("not" + operands);
      case Expression.IsNull _ -> hashText("is null" + operands);
      case Expression.Case _ -> hashText("case" + operands);
      case Expression.Coalesce _ -> hashText("coalesce" + operands);
    };
  }

  private String getColumnDigest(Column column) {
    String digest = columnDigests.get(column);
    if (digest == null) {
      Expression definition = definitions.get(column);
      digest = definition == null ? column.name() : computeDigest(definition);
      columnDigests.put(column, digest);
    }
    return digest;
  }

  private static String hashValue(DataType type, ScalarValue value) {
    return hashText(value.isNull() ? "null" : "'" + ValueText.format(type, value, ZoneOffset.UTC));
  }

  private static String hashUnordered(String label, Stream<String> digests) {
    return hashText(label + digests.distinct().sorted().toList());
  }

  private static String hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }
}
