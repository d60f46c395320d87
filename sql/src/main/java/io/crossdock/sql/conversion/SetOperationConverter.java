package io.crossdock.sql.conversion;

import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.sql.SqlKind;

/** Converts UNION, INTERSECT and EXCEPT to a UnionAll and an aggregation. */
final class SetOperationConverter {
  private final QueryContext context;

  SetOperationConverter(QueryContext context) {
    this.context = context;
  }

  ConvertedPlan convertOperation(SetOp operation) {
    List<RelNode> operands = new ArrayList<>();
    collectOperands(operation, operands);
    List<ConvertedPlan> plans =
        operands.stream().map(new RelationConverter(context)::convertNode).toList();
    List<Column> fields = new ArrayList<>();
    for (Column field : plans.getFirst().fields()) {
      int index = fields.size();
      List<Expression> values = plans.stream().map(plan -> plan.getUntypedField(index)).toList();
      // INTERSECT and EXCEPT return values of their first operand.
      DataType commonType = TypeCoercion.deriveScalePreservingType(values, true);
      DataType type =
          operation.kind != SqlKind.UNION && field.type().isChar() ? field.type() : commonType;
      fields.add(
          context.coercions.modifiers.recordChoice(
              values, context.createColumn(field.name(), type)));
    }
    List<PlanNode> inputs = plans.stream().map(plan -> convertOperand(plan, fields)).toList();
    if (operation.kind != SqlKind.UNION) {
      return compareInputs(operation, inputs, fields);
    }
    PlanNode union = new PlanNode.UnionAll(inputs, fields);
    return new ConvertedPlan(
        operation.all ? union : LogicalNodes.createAggregate(union, fields, List.of()), fields);
  }

  /** Flattens nested unions of the same kind. */
  private static void collectOperands(SetOp operation, List<RelNode> operands) {
    for (RelNode input : operation.getInputs()) {
      if (operation.kind == SqlKind.UNION
          && input instanceof LogicalUnion union
          && union.all == operation.all) {
        collectOperands(union, operands);
      } else {
        operands.add(input);
      }
    }
  }

  private PlanNode convertOperand(ConvertedPlan plan, List<Column> fields) {
    return new PlanNode.Project(
        plan.node(),
        IntStream.range(0, fields.size())
            .mapToObj(i ->
                new Assignment(
                    context.copyColumn(fields.get(i)),
                    context.coercions.convertResult(plan.getUntypedField(i), fields.get(i).type())))
            .toList());
  }

  /**
   * Groups the rows of both inputs, and keeps the groups that have rows of the right inputs. With
   * ALL, equal rows are numbered in each input first, which makes them distinct.
   */
  private ConvertedPlan compareInputs(SetOp operation, List<PlanNode> inputs, List<Column> fields) {
    List<Column> keys = new ArrayList<>(fields);
    Column occurrence = context.createColumn("occurrence", DataType.BIGINT);
    Column side = context.createColumn("side", DataType.INTEGER);
    if (operation.all) {
      keys.add(occurrence);
    }
    List<PlanNode> markedInputs = new ArrayList<>();
    for (PlanNode input : inputs) {
      PlanNode numbered =
          operation.all
              ? LogicalNodes.addRowNumber(
                  input, input.getOutputColumns(), List.of(), context.copyColumn(occurrence))
              : input;
      markedInputs.add(
          LogicalNodes.appendColumns(
              numbered,
              List.of(
                  new Assignment(
                      context.copyColumn(side),
                      Literal.ofLong(DataType.INTEGER, markedInputs.size())))));
    }
    Column firstSide = context.createColumn("first_side", DataType.INTEGER);
    Column lastSide = context.createColumn("last_side", DataType.INTEGER);
    PlanNode rows =
        new PlanNode.UnionAll(markedInputs, Stream.concat(keys.stream(), Stream.of(side)).toList());
    List<AggregateCall> calls = new ArrayList<>();
    calls.add(AggregateCall.of(firstSide, "min", List.of(side)));
    calls.add(AggregateCall.of(lastSide, "max", List.of(side)));
    List<Column> results = new ArrayList<>(fields);
    for (int i = 0; i < fields.size(); i++) {
      Column field = fields.get(i);
      if (operation.kind == SqlKind.INTERSECT && field.type().containsType(DataType::isBpchar)) {
        // The group key can have the padding of the second input.
        Column firstValue = context.copyColumn(field);
        Expression isFirstInput =
            new Expression.Comparison(
                ComparisonOperator.EQUAL, side, Literal.ofLong(DataType.INTEGER, 0));
        rows =
            LogicalNodes.appendColumn(rows, firstValue, Expressions.selectIf(isFirstInput, field));
        results.set(i, context.copyColumn(field));
        calls.add(AggregateCall.of(results.get(i), "any_value", List.of(firstValue)));
      }
    }
    Expression condition =
        operation.kind == SqlKind.INTERSECT
            ? new Expression.Comparison(ComparisonOperator.LESS, firstSide, lastSide)
            : new Expression.Comparison(
                ComparisonOperator.EQUAL, lastSide, Literal.ofLong(DataType.INTEGER, 0));
    return new ConvertedPlan(
        new PlanNode.Filter(LogicalNodes.createAggregate(rows, keys, calls), condition), results);
  }
}
