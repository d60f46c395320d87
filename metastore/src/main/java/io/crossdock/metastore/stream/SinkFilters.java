package io.crossdock.metastore.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Identifies the conditions of a sink independently of column ids, aliases, implicit casts and the
 * order of operands. Fingerprints are stored in {@link DroppedSink}, so they must not change.
 */
public final class SinkFilters {
  private final Map<Column, Expression> definitions = new HashMap<>();
  private final Map<Column, String> columnDigests = new HashMap<>();

  /** Whether equal digests must mean equal values, which those of a fingerprint do not. */
  private final boolean isExact;

  /** The expressions by which the columns of joined relations are looked up. */
  private final Map<Column, List<Expression>> lookupKeys = new HashMap<>();

  private final Map<Column, String> qualifiedNames = new HashMap<>();

  private SinkFilters(StreamPlan plan, boolean isExact) {
    this.isExact = isExact;
    plan.stages().forEach(stage -> addDefinitions(stage.transform()));
    if (isExact) {
      qualifyJoinedColumns(plan);
    }
  }

  /** Returns digests that differ for the columns of joined relations, and for casts that round. */
  static SinkFilters createExactDigests(StreamPlan plan) {
    return new SinkFilters(plan, true);
  }

  private void qualifyJoinedColumns(StreamPlan plan) {
    List<PlanNode.Join> joins = new ArrayList<>();
    for (StreamStage stage : plan.stages()) {
      joins.addAll(stage.transform().findNodes(PlanNode.Join.class));
      stage.transform().findNodes(PlanNode.TableScan.class).forEach(this::qualifyTableColumns);
      switch (stage.head()) {
        case StageHead.TableChanges changes -> qualifyTableColumns(changes.scan());
        case StageHead.Keyed(_, KeyedFunction.Join keyed) -> joins.add(keyed.node());
        default -> {}
      }
    }
    for (PlanNode.Join join : joins) {
      List<Expression> keys = join.keys().stream().<Expression>map(key -> key.left()).toList();
      join.right().findNodes(PlanNode.class).stream()
          .filter(node -> node.getInputs().isEmpty())
          .flatMap(leaf -> leaf.getOutputColumns().stream())
          .filter(column ->
              qualifiedNames.containsKey(column)
                  || join.left().getOutputColumns().stream()
                      .anyMatch(left -> left.name().equals(column.name())))
          .forEach(column -> lookupKeys.putIfAbsent(column, keys));
    }
  }

  private void qualifyTableColumns(PlanNode.TableScan scan) {
    if (scan.source() instanceof ScanSource.IcebergTable table) {
      scan.columns()
          .forEach(column ->
              qualifiedNames.put(column.column(), table.name() + "." + column.source().name()));
    }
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
        : new SinkFilters(plan, false).computeDigest(new Expression.And(conjuncts));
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
      case Column column -> qualifyDigest(column);
      case Expression.Cast cast ->
          isExact && canChangeValue(cast.operand().type(), cast.type())
              ? hashText("cast " + cast.type() + operands)
              : operands.getFirst();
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

  private static boolean canChangeValue(DataType from, DataType to) {
    if (from.kind() == TypeKind.TEXT && to.kind() == TypeKind.TEXT) {
      return from.isBlankPadded() != to.isBlankPadded();
    }
    boolean isExactNumber = from.isInteger() || from.kind() == TypeKind.NUMERIC;
    boolean keepsDigits =
        to.isUnconstrainedNumeric()
            || ((to.isInteger() || to.kind() == TypeKind.NUMERIC)
                && !from.isUnconstrainedNumeric()
                && to.scale() >= from.scale());
    return !(isExactNumber && keepsDigits);
  }

  private String qualifyDigest(Column column) {
    String digest =
        Objects.requireNonNullElseGet(qualifiedNames.get(column), () -> getColumnDigest(column));
    List<Expression> keys = lookupKeys.get(column);
    return keys == null
        ? digest
        : hashUnordered(digest + " by", keys.stream().map(this::computeDigest));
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
