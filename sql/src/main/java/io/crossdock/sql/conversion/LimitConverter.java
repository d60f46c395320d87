package io.crossdock.sql.conversion;

import com.google.common.math.LongMath;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.ElementOrder;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/** Converts ORDER BY, OFFSET, LIMIT and FETCH. */
final class LimitConverter {
  private final QueryContext context;
  private final LogicalSort sort;

  /** The single row over which the row counts are evaluated. */
  private final PlanBuilder builder;

  LimitConverter(QueryContext context, LogicalSort sort) {
    this.context = context;
    this.sort = sort;
    builder = new PlanBuilder(context, LogicalNodes.SINGLE_ROW);
  }

  /**
   * The row counts become constants if they are repeatable, or if {@code isOutermost}. Otherwise
   * they stay in the plan, which can be shared by several references or evaluated for each outer
   * row.
   */
  ConvertedPlan convertSort(ConvertedPlan input, boolean isOutermost) {
    Map<Column, SortKey> keys = new LinkedHashMap<>();
    for (RelFieldCollation key : sort.getCollation().getFieldCollations()) {
      keys.computeIfAbsent(
          input.fields().get(key.getFieldIndex()),
          column ->
              new SortKey(
                  column,
                  !key.direction.isDescending(),
                  key.nullDirection == RelFieldCollation.NullDirection.FIRST));
    }
    List<SortKey> sortKeys = List.copyOf(keys.values());
    if (sort.offset == null && sort.fetch == null) {
      return input.withNode(addSort(input.node(), sortKeys));
    }
    List<Expression> rowCounts =
        List.of(
            convertRowCount(sort.offset, "OFFSET", 0),
            convertRowCount(sort.fetch, "LIMIT", Long.MAX_VALUE));
    if (hasTies() && sortKeys.isEmpty()) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
    }
    PlanNode row = builder.getNode();
    if (!isOutermost
        && !(Repeatability.isRepeatable(row)
            && rowCounts.stream().allMatch(FunctionRegistry::isDeterministic))) {
      return input.withNode(
          applyVariableLimit(input.node(), sortKeys, context.projectValues(row, rowCounts)));
    }
    List<List<ScalarValue>> rows =
        row.equals(LogicalNodes.SINGLE_ROW)
            ? List.of(
                rowCounts.stream()
                    .map(count -> context.evaluateConstant(count, "LIMIT or OFFSET").value())
                    .toList())
            : EvaluatedRows.evaluatePlan(context, row, rowCounts, "a subquery in LIMIT or OFFSET")
                .getRows();
    // There is no row if only the types of the plan are used.
    return input.withNode(
        rows.isEmpty()
            ? addSort(input.node(), sortKeys)
            : applyConstantLimit(
                input.node(),
                sortKeys,
                ((ScalarValue.LongValue) rows.getFirst().getFirst()).value(),
                ((ScalarValue.LongValue) rows.getFirst().getLast()).value(),
                isOutermost));
  }

  private Expression convertRowCount(
      @Nullable RexNode rowCount, String clauseName, long defaultCount) {
    Expression defaultValue = Literal.ofLong(DataType.BIGINT, defaultCount);
    if (rowCount == null) {
      return defaultValue;
    }
    Expression value =
        context.coercions.convertForAssignment(
            new ExpressionConverter(context, builder, List.of(), null).convertExpression(rowCount),
            new DataType.Field(clauseName, DataType.BIGINT));
    return new Expression.Coalesce(
        List.of(
            context.coercions.createCall(
                "check_row_count",
                List.of(value, new Literal(DataType.TEXT, ScalarValue.ofText(clauseName)))),
            defaultValue));
  }

  private PlanNode applyConstantLimit(
      PlanNode input, List<SortKey> sortKeys, long offset, long count, boolean isOutermost) {
    PlanNode node = input;
    if (hasTies() && count > 0) {
      Column rank = context.createColumn("rank", DataType.BIGINT);
      node =
          new PlanNode.Filter(
              addRank(node, sortKeys, rank),
              new Comparison(
                  ComparisonOperator.LESS_OR_EQUAL,
                  rank,
                  Literal.ofLong(DataType.BIGINT, LongMath.saturatedAdd(offset, count))));
      count = Long.MAX_VALUE;
    }
    node = addSort(node, sortKeys);
    if (offset == 0 && count == Long.MAX_VALUE) {
      // As in PostgreSQL, OFFSET 0 is an optimization fence.
      return sort.offset == null || isOutermost ? node : new PlanNode.Barrier(node);
    }
    return new PlanNode.Limit(
        ElementOrder.orderPrefix(node, LongMath.saturatedAdd(offset, count)), offset, count);
  }

  /** {@code rowCounts} has one row with the offset and the count. */
  private PlanNode applyVariableLimit(PlanNode input, List<SortKey> sortKeys, PlanNode rowCounts) {
    List<SortKey> order = sortKeys.isEmpty() ? LogicalNodes.findOrder(input) : sortKeys;
    Column offset = rowCounts.getOutputColumns().getFirst();
    Column count = rowCounts.getOutputColumns().getLast();
    Column rowNumber = context.createColumn("row_number", DataType.BIGINT);
    PlanNode node = LogicalNodes.addRowNumber(input, List.of(), order, rowNumber);
    Column position = rowNumber;
    if (hasTies()) {
      position = context.createColumn("rank", DataType.BIGINT);
      node = addRank(node, order, position);
    }
    List<Expression> conjuncts =
        List.of(
            new Comparison(ComparisonOperator.GREATER, count, Literal.ofLong(DataType.BIGINT, 0)),
            new Comparison(ComparisonOperator.GREATER, rowNumber, offset),
            new Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                context.coercions.createCall("-", List.of(position, offset)),
                count));
    return addSort(
        LogicalNodes.createJoin(JoinType.INNER, node, rowCounts, conjuncts, null), order);
  }

  private boolean hasTies() {
    return sort.fetch != null && AlgebraNodes.findConstruct(sort.fetch) == Construct.Form.WITH_TIES;
  }

  private static PlanNode addRank(PlanNode input, List<SortKey> sortKeys, Column rank) {
    return new PlanNode.Window(
        input,
        List.of(),
        sortKeys,
        List.of(new WindowCall(rank, "rank", List.of(), null, false, LogicalNodes.DEFAULT_FRAME)));
  }

  private static PlanNode addSort(PlanNode input, List<SortKey> sortKeys) {
    return sortKeys.isEmpty() ? input : new PlanNode.Sort(input, sortKeys);
  }
}
