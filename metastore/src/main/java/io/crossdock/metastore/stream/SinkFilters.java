package io.crossdock.metastore.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Identifies the conditions of a sink independently of column ids, aliases, implicit casts and the
 * order of operands. Fingerprints are stored in {@link DroppedSink}, so they must not change.
 */
public final class SinkFilters {
  /**
   * In an exact digest, it follows that of the value which is NULL exactly if the expression is. No
   * name has this character.
   */
  private static final char CAST_SEPARATOR = '\0';

  private static final Set<TypeKind> TIME_KINDS =
      Set.of(
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.INTERVAL);

  private final StreamPlan plan;
  private final Map<Column, Expression> definitions = new HashMap<>();
  private final Map<Column, String> columnDigests = new HashMap<>();

  /** Whether equal digests must mean equal values, which those of a fingerprint do not. */
  private final boolean isExact;

  /** What distinguishes each column of a joined relation from that of another join. */
  private final Map<Column, String> lookupDigests = new HashMap<>();

  private final Map<Column, String> qualifiedNames = new HashMap<>();

  private SinkFilters(StreamPlan plan, boolean isExact) {
    this.plan = plan;
    this.isExact = isExact;
    plan.stages().forEach(stage -> addDefinitions(stage.transform()));
    if (isExact) {
      qualifyJoinedColumns();
    }
  }

  /** Returns digests that are equal in two plans only if an event has one value in both. */
  static SinkFilters createExactDigests(StreamPlan plan) {
    return new SinkFilters(plan, true);
  }

  /** Returns a digest that is equal for values that are NULL for the same events. */
  static String getNullDigest(String exactDigest) {
    int index = exactDigest.indexOf(CAST_SEPARATOR);
    return index < 0 ? exactDigest : exactDigest.substring(0, index);
  }

  private void qualifyJoinedColumns() {
    for (StreamStage stage : plan.stages()) {
      stage.transform().findNodes(PlanNode.Join.class).forEach(this::isolateLookup);
      if (stage.head() instanceof StageHead.SourceEvents) {
        qualifySourceColumns(stage);
      } else if (stage.head() instanceof StageHead.TableChanges changes) {
        qualifyTableColumns(changes.scan());
      } else if (stage.head() instanceof StageHead.ViewChanges view) {
        List<Column> columns = StreamPlan.findLeaf(stage.transform()).getOutputColumns();
        for (int i = 0; i < view.columnIndexes().size(); i++) {
          qualifiedNames.put(columns.get(i), view.outputId() + "." + view.columnIndexes().get(i));
        }
      }
    }
    for (StreamStage stage : plan.stages()) {
      if (stage.head() instanceof StageHead.Keyed(var inputs, KeyedFunction.Join(var join))) {
        Set<String> leftNames =
            join.left().getOutputColumns().stream().map(Column::name).collect(toSet());
        // The right input can be the events, whose columns keep their names unless these are taken.
        addLookup(
            join,
            inputs.getLast().stageIds().stream().map(id -> plan.getStage(id).transform()).toList(),
            column -> qualifiedNames.containsKey(column) || leftNames.contains(column.name()));
      }
    }
  }

  /** Two sources of one topic can decode a field differently. */
  private void qualifySourceColumns(StreamStage stage) {
    SourceDefinition source = StreamPlan.getSource(stage);
    Map<String, String> timeOptions = new TreeMap<>(source.options());
    timeOptions
        .keySet()
        .removeIf(name ->
            !name.equals(EventFormat.DATE_ORDER)
                && !name.equals(EventFormat.TIME_ZONE)
                && !name.startsWith(EventFormat.TIMESTAMP_UNIT));
    PlanNode.TableScan scan = (PlanNode.TableScan) StreamPlan.findLeaf(stage.transform());
    for (PlanNode.ScanColumn scanned : scan.columns()) {
      String name = scanned.source().name();
      DataType type = scanned.column().type();
      columnDigests.put(
          scanned.column(),
          hashText(
              List.of(
                      name,
                      type.isInteger() ? "integer" : type + " " + type.textVariant(),
                      Optional.ofNullable(source.metadataColumns().get(name)),
                      type.containsType(part -> TIME_KINDS.contains(part.kind()))
                          ? timeOptions
                          : "")
                  .toString()));
    }
  }

  /** A row can change between the lookups of two sinks, so no other plan has its digests. */
  private void isolateLookup(PlanNode.Join join) {
    Stream.concat(join.right().getOutputColumns().stream(), Stream.ofNullable(join.markColumn()))
        .forEach(column -> lookupDigests.put(column, UUID.randomUUID().toString()));
  }

  private void addLookup(
      PlanNode.Join join, List<PlanNode> rightInputs, Predicate<Column> isLookedUp) {
    List<PlanNode> rightNodes =
        rightInputs.stream().flatMap(input -> input.findNodes(PlanNode.class).stream()).toList();
    List<Expression> terms = new ArrayList<>(Expressions.splitConjuncts(join.filter()));
    join.keys()
        .forEach(key ->
            terms.add(
                new Expression.Comparison(ComparisonOperator.EQUAL, key.left(), key.right())));
    for (PlanNode node : rightNodes) {
      if (node instanceof PlanNode.Filter filter) {
        terms.add(filter.predicate());
      } else if (node instanceof PlanNode.TableScan scan) {
        terms.addAll(Expressions.splitConjuncts(scan.filter()));
      }
    }
    // The definitions of right columns get their final digests only after this one.
    Map<Column, String> earlierDigests = Map.copyOf(columnDigests);
    String digest = computeDigest(new Expression.And(terms));
    columnDigests.keySet().retainAll(earlierDigests.keySet());
    rightNodes.stream()
        .flatMap(node -> node.getOutputColumns().stream())
        .filter(column -> !definitions.containsKey(column) && isLookedUp.test(column))
        .forEach(column -> lookupDigests.putIfAbsent(column, digest));
    if (join.markColumn() != null) {
      lookupDigests.put(join.markColumn(), digest);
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
      case Expression.Cast cast -> {
        String operand = operands.getFirst();
        if (!isExact || preservesValue(cast.operand().type(), cast.type())) {
          yield operand;
        }
        String digest = hashText("cast" + operands + describeSignature(cast));
        yield cast.operand().type().isJson()
            ? digest
            : getNullDigest(operand) + CAST_SEPARATOR + digest;
      }
      case Expression.Literal literal -> hashValue(literal.type(), literal.value());
      case Expression.Call call when isExact && isRepeatedTrim(call) -> operands.getFirst();
      case Expression.Call call ->
          hashText(call.name() + operands + (isExact ? describeSignature(call) : ""));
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
      case Expression.Lambda lambda -> hashText("lambda" + computeDigest(lambda.body()));
      case Expression.Variable variable -> hashText("variable" + variable.index());
      case Expression.Not _ -> hashText("not" + operands);
      case Expression.IsNull _ -> hashText("is null" + operands);
      case Expression.Case _ -> hashText("case" + operands);
      case Expression.Coalesce _ -> hashText("coalesce" + operands);
    };
  }

  private static boolean preservesValue(DataType from, DataType to) {
    if (from.equals(to)) {
      return true;
    } else if (from.isFloatingPoint()) {
      return to.kind() == TypeKind.DOUBLE;
    } else if (from.isNumber() && to.isNumber() && !to.isFloatingPoint()) {
      return to.isUnconstrainedNumeric()
          || (!from.isUnconstrainedNumeric() && to.scale() >= from.scale());
    }
    // Such a cast removes the trailing spaces, which comparisons ignore too.
    return from.isBlankPadded() && to.kind() == TypeKind.TEXT && !to.hasCharLength();
  }

  /** The conversion of a BPCHAR for a comparison trims it twice. */
  private static boolean isRepeatedTrim(Expression.Call call) {
    return call.name().equals("rtrim")
        && call.arguments().size() == 1
        && call.arguments().getFirst() instanceof Expression.Cast cast
        && cast.operand().type().isBpchar();
  }

  /** Returns what a call or cast depends on besides the values of its operands. */
  private String describeSignature(Expression expression) {
    List<DataType> types =
        Stream.concat(Stream.of(expression), expression.getChildren().stream())
            .map(Expression::type)
            .toList();
    boolean usesTimeZone =
        types.stream().anyMatch(type -> type.containsType(DataType.TIMESTAMPTZ::equals));
    return types.stream().map(type -> type + " " + type.textVariant()).toList()
        + (usesTimeZone ? plan.context().timeZone() : "");
  }

  private String qualifyDigest(Column column) {
    String digest =
        Objects.requireNonNullElseGet(qualifiedNames.get(column), () -> getColumnDigest(column));
    String lookup = lookupDigests.get(column);
    return lookup == null ? digest : hashText(digest + " by " + lookup);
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
