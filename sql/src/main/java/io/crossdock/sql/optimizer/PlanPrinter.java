package io.crossdock.sql.optimizer;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.And;
import io.crossdock.plan.Expression.Call;
import io.crossdock.plan.Expression.Case;
import io.crossdock.plan.Expression.Cast;
import io.crossdock.plan.Expression.Coalesce;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.FieldAccess;
import io.crossdock.plan.Expression.InList;
import io.crossdock.plan.Expression.IsNull;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expression.Not;
import io.crossdock.plan.Expression.Or;
import io.crossdock.plan.Expression.When;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.plan.PlanNode.Expand;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Limit;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.PlanNode.TimeWindow;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.PlanNode.Unnest;
import io.crossdock.plan.PlanNode.Values;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Stage;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats plans as the text of {@code EXPLAIN}. */
public final class PlanPrinter {
  private static final int MAX_LIST_LENGTH = 20;

  private PlanPrinter() {}

  /** Returns the lines of all stages, the root stage first. */
  public static List<String> formatPlan(DistributedPlan plan) {
    return formatPlan(plan, _ -> "");
  }

  /** Like {@link #formatPlan(DistributedPlan)}, and appends a suffix to the line of each node. */
  public static List<String> formatPlan(
      DistributedPlan plan, Function<PlanNode, String> suffixFormatter) {
    List<String> lines = new ArrayList<>();
    for (Stage stage : plan.stages().reversed()) {
      lines.add(
          "Stage "
              + stage.id()
              + (stage.partitionCount() == 1
                  ? ""
                  : ": %d partitions by %s%s"
                      .formatted(
                          stage.partitionCount(),
                          stage.keepsPages() ? "pages of " : "",
                          formatList(stage.partitionKeys())))
              + formatRanges(stage.ranges())
              + (stage.copy() == null ? "" : " (bucketed copy)")
              + (stage.isIndeterminate() ? " (indeterminate)" : ""));
      appendTree(stage.root(), 1, suffixFormatter, lines);
    }
    return lines;
  }

  private static String formatRanges(@Nullable RangePartitioning ranges) {
    return ranges == null
        ? ""
        : " (%d %s ranges of %s)"
            .formatted(
                ranges.getRangeCount(),
                ranges.bucketCount() == 0 ? "key" : "bucket",
                formatList(List.copyOf(new TreeMap<>(ranges.keysByScanId()).values())));
  }

  /** Returns one line per node, indented by depth. A join's probe side precedes its build side. */
  public static List<String> formatTree(PlanNode root) {
    List<String> lines = new ArrayList<>();
    appendTree(root, 0, _ -> "", lines);
    return lines;
  }

  private static void appendTree(
      PlanNode node, int depth, Function<PlanNode, String> suffixFormatter, List<String> lines) {
    lines.add("  ".repeat(depth) + formatNode(node) + suffixFormatter.apply(node));
    node.getInputs().forEach(input -> appendTree(input, depth + 1, suffixFormatter, lines));
  }

  /** Returns the line of one node, without its inputs. */
  public static String formatNode(PlanNode node) {
    return switch (node) {
      case TableScan scan ->
          "Scan %s [%s]%s%s"
              .formatted(
                  formatSource(scan.source()),
                  formatList(scan.outputs()),
                  formatClause("where", scan.filter()),
                  scan.isReplicated() ? " (all splits)" : "");
      case ExchangeRead read ->
          "Read stage " + read.stageId() + (read.isReplicated() ? " (all partitions)" : "");
      case Values values ->
          "Values [%s]: %d rows".formatted(formatList(values.outputs()), values.rows().size());
      case Filter filter -> "Filter " + formatExpression(filter.predicate());
      case Project project ->
          "Project [" + joinTexts(project.assignments(), PlanPrinter::formatAssignment) + "]";
      case Aggregate aggregate ->
          "Aggregate %s by [%s]: %s"
              .formatted(
                  formatName(aggregate.step()),
                  formatList(aggregate.groupKeys()),
                  joinTexts(aggregate.calls(), PlanPrinter::formatCall));
      case Expand expand ->
          "Expand "
              + joinTexts(expand.projections(), projection -> "[" + formatList(projection) + "]");
      case Join join ->
          "%s %s%s%s"
              .formatted(
                  join.keys().isEmpty() ? "NestedLoopJoin" : "HashJoin",
                  formatName(join.type()),
                  join.isBroadcast() ? " broadcast" : "",
                  formatClause("on", Expressions.combineConjuncts(Plans.getConjuncts(join))));
      case Sort sort -> "Sort by " + formatSortKeys(sort.keys());
      case TopN topN -> "TopN %d by %s".formatted(topN.count(), formatSortKeys(topN.keys()));
      case Limit limit ->
          "Limit "
              + (limit.count() == Long.MAX_VALUE ? "all" : limit.count())
              + (limit.offset() == 0 ? "" : " offset " + limit.offset());
      case Window window ->
          "Window by [%s] order [%s]: %s"
              .formatted(
                  formatList(window.partitionKeys()),
                  formatSortKeys(window.sortKeys()),
                  joinTexts(
                      window.calls(),
                      call -> "%s(%s)".formatted(call.name(), formatList(call.arguments()))));
      case PlanNode.Barrier _ -> "Barrier";
      case UnionAll _ -> "UnionAll";
      case Unnest unnest -> "Unnest " + formatList(unnest.arrays());
      case TimeWindow window ->
          "TimeWindow on %s: slide %d us, size %d us"
              .formatted(window.timeColumn().name(), window.slideMicros(), window.sizeMicros());
      case PlanNode.Materialize materialize -> "Materialize " + materialize.id();
      case TableWrite write -> "Write [" + formatList(write.columns()) + "]";
    };
  }

  public static String formatSource(ScanSource source) {
    return switch (source) {
      case ScanSource.IcebergTable table ->
          table.sampleInterval() == 0
              ? table.name()
              : "%s (sample of 1/%d)".formatted(table.name(), table.sampleInterval());
      case ScanSource.IcebergDeletes deletes ->
          "%s deletes of %s"
              .formatted(
                  deletes.equalityFieldIds().isEmpty() ? "position" : "equality",
                  deletes.table().name());
      case ScanSource.ParquetFiles files -> "read_parquet('" + files.pattern() + "')";
      case ScanSource.TextFiles files ->
          "%s files '%s'".formatted(files.format().kind(), files.pattern());
      case ScanSource.PostgresTable table -> table.name();
      case ScanSource.Kafka kafka -> kafka.definition().name();
      case ScanSource.Series series -> "generate_series of " + series.count();
    };
  }

  private static String formatAssignment(Assignment assignment) {
    String value = formatExpression(assignment.expression());
    return value.equals(assignment.column().name())
        ? value
        : assignment.column().name() + " := " + value;
  }

  private static String formatCall(AggregateCall call) {
    return "%s(%s%s)%s"
        .formatted(
            call.name(),
            call.isDistinct() ? "DISTINCT " : "",
            formatList(call.arguments()),
            formatClause("filter", call.filter()));
  }

  private static String formatSortKeys(List<SortKey> keys) {
    return joinTexts(
        keys,
        key ->
            key.column().name()
                + (key.isAscending() ? "" : " DESC")
                + (key.nullsFirst() != key.isAscending()
                    ? ""
                    : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
  }

  private static String formatClause(String keyword, @Nullable Expression expression) {
    return expression == null ? "" : " " + keyword + " " + formatExpression(expression);
  }

  private static String formatExpression(Expression expression) {
    return switch (expression) {
      case Column column -> column.name();
      case Literal literal -> formatValue(literal.type(), literal.value());
      case Call call
          when call.arguments().size() == 2 && !Character.isLetter(call.name().charAt(0)) ->
          formatInfix(call.name(), call.arguments());
      case Call call -> call.name() + "(" + formatList(call.arguments()) + ")";
      case Cast cast -> formatExpression(cast.operand()) + "::" + cast.type();
      case Comparison comparison ->
          formatInfix(comparison.operator().getSymbol(), comparison.getChildren());
      case And and -> formatInfix("AND", and.terms());
      case Or or -> formatInfix("OR", or.terms());
      case Not not -> "NOT " + formatExpression(not.operand());
      case IsNull isNull -> "(" + formatExpression(isNull.operand()) + " IS NULL)";
      case InList inList ->
          "%s IN (%s%s)"
              .formatted(
                  formatExpression(inList.operand()),
                  joinTexts(
                      inList.values().stream().limit(MAX_LIST_LENGTH).toList(),
                      value -> formatValue(inList.operand().type(), value)),
                  inList.values().size() > MAX_LIST_LENGTH ? ", ..." : "");
      case Case(List<When> branches, Expression defaultResult) ->
          branches.stream()
              .map(branch ->
                  "WHEN %s THEN %s"
                      .formatted(
                          formatExpression(branch.condition()), formatExpression(branch.result())))
              .collect(
                  Collectors.joining(
                      " ", "CASE ", " ELSE " + formatExpression(defaultResult) + " END"));
      case Expression.Lambda lambda -> "lambda " + formatExpression(lambda.body());
      case Expression.Variable variable -> "$" + (variable.index() + 1);
      case Coalesce coalesce -> "coalesce(" + formatList(coalesce.operands()) + ")";
      case FieldAccess access ->
          formatExpression(access.operand())
              + "."
              + access.operand().type().fields().get(access.fieldIndex()).name();
    };
  }

  private static String formatValue(DataType type, ScalarValue value) {
    if (value.isNull()) {
      return "NULL";
    }
    String text = ValueText.format(type, value, ZoneOffset.UTC);
    return type.isNumber() ? text : "'" + text.replace("'", "''") + "'";
  }

  private static String formatInfix(String symbol, List<Expression> operands) {
    return operands.stream()
        .map(PlanPrinter::formatExpression)
        .collect(Collectors.joining(" " + symbol + " ", "(", ")"));
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String formatList(List<? extends Expression> expressions) {
    return joinTexts(expressions, PlanPrinter::formatExpression);
  }

  private static <T> String joinTexts(List<T> elements, Function<T, String> formatter) {
    return elements.stream().map(formatter).collect(Collectors.joining(", "));
  }
}
