package io.crossdock.sql.optimizer.stage;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.rule.ColumnPruner;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregation that bounds a count or sum for all groups of a hash bucket. Its outputs are the
 * bucket, the bound and, if a NULL sum ranks first, the bucket's count of NULL values.
 */
final class BucketBounds {
  final Column bucket;

  /** The input with the bucket and the arguments of {@link #calls}. */
  final PlanNode rows;

  final List<AggregateCall> calls = new ArrayList<>();

  /** If not null, only the rows for which it is true affect the calls. */
  final @Nullable Column hasWeight;

  private final IdAllocator idAllocator;
  private final List<Assignment> additions = new ArrayList<>();

  BucketBounds(
      PlanNode input,
      Expression bucketFunction,
      AggregateCall measure,
      boolean mayRankNullFirst,
      IdAllocator idAllocator) {
    this.idAllocator = idAllocator;
    bucket = addColumn("bucket", bucketFunction);
    if (measure.name().equals("sum")) {
      Expression value = measure.arguments().getFirst();
      Column weight =
          value instanceof Column column && isNeverNegative(findDefinition(input, column))
              ? column
              : addColumn(
                  "weight",
                  FunctionRegistry.createCall(
                      "greatest", List.of(value, createZero(value.type()))));
      calls.add(createCall(idAllocator, "sum", weight, null));
      if (mayRankNullFirst && !ExpressionProperties.isNeverNull(findDefinition(input, value))) {
        Column isNull = addColumn("is_null", new Expression.IsNull(value));
        calls.add(createCall(idAllocator, "count", null, isNull));
      }
    } else {
      Column count = idAllocator.createColumn("count", DataType.BIGINT);
      calls.add(
          new AggregateCall(
              count, "count", measure.arguments(), false, measure.filter(), List.of(), List.of()));
    }
    Expression condition = findCondition(input, measure);
    if (condition != null && input instanceof Project project) {
      hasWeight = idAllocator.createColumn("has_weight", DataType.BOOLEAN);
      List<Assignment> assignments =
          Plans.concatenate(project.assignments(), List.of(new Assignment(hasWeight, condition)));
      rows = Plans.addColumns(new Project(project.input(), assignments), additions);
    } else {
      hasWeight = null;
      rows = Plans.addColumns(input, additions);
    }
  }

  /** Returns the condition of a conditional count or sum of a scan's rows, or null. */
  private static @Nullable Expression findCondition(PlanNode input, AggregateCall measure) {
    if (!(input instanceof Project project && project.input() instanceof TableScan)) {
      return null;
    }
    Map<Column, Expression> definitions = Plans.getDefinitions(project);
    Expression condition = measure.filter() == null ? null : definitions.get(measure.filter());
    if (measure.name().equals("sum")
        && Expressions.replaceColumns(measure.arguments().getFirst(), definitions)
            instanceof Expression.Case(List<Expression.When> branches, Literal otherwise)
        && branches.size() == 1
        && otherwise.value().equals(new ScalarValue.LongValue(0))) {
      condition = branches.getFirst().condition();
    }
    return condition == null || FunctionRegistry.canFail(condition) ? null : condition;
  }

  /** Returns the aggregation by itself. Its scan skips the rows without weight. */
  PlanNode createAggregate() {
    return ColumnPruner.prunePlan(
        new Aggregate(
            pushCondition(rows), List.of(bucket), List.copyOf(calls), AggregateStep.SINGLE));
  }

  private PlanNode pushCondition(PlanNode node) {
    if (hasWeight == null
        || !(node instanceof Project project && project.input() instanceof TableScan scan)) {
      return Plans.mapChangedInputs(node, this::pushCondition);
    }
    Expression filter =
        Expressions.combineConjuncts(
            Plans.concatenate(
                Expressions.splitConjuncts(scan.filter()),
                Expressions.splitConjuncts(Plans.getDefinitions(project).get(hasWeight))));
    return project.mapInputs(_ ->
        new TableScan(scan.scanId(), scan.source(), scan.columns(), filter, scan.outputs(), false));
  }

  /**
   * Adds the buckets that {@link #hasWeight} has removed, because their groups can be in a result.
   */
  PlanNode addEmptyBuckets(PlanNode bounds, int bucketCount) {
    if (hasWeight == null) {
      return bounds;
    }
    Column value = idAllocator.createColumn("value", DataType.BIGINT);
    TableScan series =
        TableScan.of(
            idAllocator.createScanId(),
            new ScanSource.Series(0, 1, bucketCount),
            List.of(new PlanNode.ScanColumn(value, TableColumn.of(value.name(), value.type()))));
    List<Column> columns = new ArrayList<>();
    List<Assignment> constants = new ArrayList<>();
    for (Column column : bounds.getOutputColumns()) {
      constants.add(
          new Assignment(
              idAllocator.createColumn(column.name(), column.type()),
              columns.isEmpty()
                  ? TypeCoercion.coerce(value, DataType.INTEGER)
                  : createZero(column.type())));
      columns.add(idAllocator.createColumn(column.name(), column.type()));
    }
    return new Aggregate(
        new UnionAll(List.of(bounds, new Project(series, constants)), columns),
        List.of(columns.getFirst()),
        columns.stream()
            .skip(1)
            .map(column -> createCall(idAllocator, "max", column, null))
            .toList(),
        AggregateStep.SINGLE);
  }

  static Expression findDefinition(PlanNode input, Expression value) {
    return input instanceof Project project
        ? Expressions.replaceColumns(value, Plans.getDefinitions(project))
        : value;
  }

  /** Returns true only if {@code value} is neither negative nor NULL in any row. */
  private static boolean isNeverNegative(Expression value) {
    List<Long> constants = listConstants(value);
    return !constants.isEmpty() && Collections.min(constants) >= 0;
  }

  /**
   * Returns the unscaled values of {@code value} if it chooses among non-NULL constants, or none.
   */
  static List<Long> listConstants(Expression value) {
    return switch (value) {
      case Literal(_, ScalarValue.LongValue(long number)) -> List.of(number);
      case Expression.Case(List<Expression.When> branches, Literal otherwise) -> {
        List<List<Long>> results =
            Stream.concat(Stream.of(otherwise), branches.stream().map(Expression.When::result))
                .map(BucketBounds::listConstants)
                .toList();
        yield results.stream().anyMatch(List::isEmpty)
            ? List.of()
            : results.stream().flatMap(List::stream).toList();
      }
      default -> List.of();
    };
  }

  static Expression createZero(DataType type) {
    return TypeCoercion.coerce(Literal.ofLong(DataType.SMALLINT, 0), type);
  }

  private Column addColumn(String name, Expression expression) {
    Column column = idAllocator.createColumn(name, expression.type());
    additions.add(new Assignment(column, expression));
    return column;
  }

  static AggregateCall createCall(
      IdAllocator idAllocator, String name, @Nullable Column argument, @Nullable Column filter) {
    List<Expression> arguments = argument == null ? List.of() : List.of(argument);
    DataType type =
        AggregateRegistry.resolve(name, arguments.stream().map(Expression::type).toList())
            .resultType();
    return new AggregateCall(
        idAllocator.createColumn(name, type), name, arguments, false, filter, List.of(), List.of());
  }
}
