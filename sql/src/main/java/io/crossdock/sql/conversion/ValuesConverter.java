package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/** Converts VALUES, which the parser writes as a select list of one value list per column. */
final class ValuesConverter {
  private final QueryContext context;

  ValuesConverter(QueryContext context) {
    this.context = context;
  }

  static boolean isValues(LogicalProject project) {
    return AlgebraNodes.findConstruct(project.getProjects().getFirst())
        instanceof Construct.ValueList;
  }

  /** {@code targets} are the columns of an INSERT, to which each value is assigned on its own. */
  ConvertedPlan convertValues(LogicalProject project, @Nullable List<DataType.Field> targets) {
    int rowCount = getItems(project.getProjects().getFirst()).size();
    List<PlanBuilder> builders =
        Stream.generate(() -> new PlanBuilder(context, LogicalNodes.SINGLE_ROW))
            .limit(rowCount)
            .toList();
    List<List<Expression>> columnValues = new ArrayList<>();
    List<Column> fields = new ArrayList<>();
    // As in PostgreSQL, all items are converted before a target gives a parameter its type.
    List<List<Expression>> columnItems = new ArrayList<>();
    for (RexNode list : project.getProjects()) {
      columnItems.add(
          convertColumn(
              (RexCall) list, builders, targets == null ? null : targets.get(columnItems.size())));
    }
    for (List<Expression> items : columnItems) {
      List<Expression> values =
          targets == null
              ? context.coercions.convertPreservingScales(items, true)
              : items.stream()
                  .map(item ->
                      context.coercions.convertForAssignment(item, targets.get(fields.size())))
                  .toList();
      columnValues.add(values.stream().map(context::foldConstants).toList());
      fields.add(context.createColumn("column" + (fields.size() + 1), values.getFirst().type()));
      context.coercions.modifiers.recordChoice(values, fields.getLast());
    }

    int fieldCount = fields.size();
    if (targets == null && rowCount > 1) {
      // ElementOrder finds this column.
      fields.add(context.createColumn("row_index", DataType.BIGINT));
      columnValues.add(
          IntStream.range(0, rowCount)
              .<Expression>mapToObj(index -> Literal.ofLong(DataType.BIGINT, index))
              .toList());
    }
    // Consecutive constant rows share a Values node, and each other row is a projection.
    List<PlanNode> parts = new ArrayList<>();
    List<List<ScalarValue>> constantRows = null;
    for (int i = 0; i < rowCount; i++) {
      int rowIndex = i;
      List<Expression> row = columnValues.stream().map(values -> values.get(rowIndex)).toList();
      if (row.stream().allMatch(Literal.class::isInstance)) {
        if (constantRows == null) {
          constantRows = new ArrayList<>();
          parts.add(
              new PlanNode.Values(fields.stream().map(context::copyColumn).toList(), constantRows));
        }
        constantRows.add(row.stream().map(value -> ((Literal) value).value()).toList());
      } else {
        constantRows = null;
        parts.add(
            new PlanNode.Project(
                builders.get(i).getNode(),
                IntStream.range(0, row.size())
                    .mapToObj(index ->
                        new PlanNode.Assignment(
                            context.copyColumn(fields.get(index)), row.get(index)))
                    .toList()));
      }
    }
    PlanNode node = parts.size() == 1 ? parts.getFirst() : new PlanNode.UnionAll(parts, fields);
    return new ConvertedPlan(node, node.getOutputColumns().subList(0, fieldCount));
  }

  private List<Expression> convertColumn(
      RexCall list, List<PlanBuilder> builders, DataType.@Nullable Field target) {
    Iterator<RexNode> operands = list.getOperands().iterator();
    List<Expression> values = new ArrayList<>();
    for (Construct item : getItems(list)) {
      ExpressionConverter converter =
          new ExpressionConverter(context, builders.get(values.size()), List.of(), null, true);
      Expression value =
          item == Construct.Form.OPERAND
              ? converter.convertExpression(operands.next())
              : item == Construct.Form.DEFAULT && target != null
                  ? Literal.ofNull(target.type())
                  : converter.convertLeaf(item);
      values.add(value);
    }
    return values;
  }

  private static List<Construct> getItems(RexNode list) {
    return ((Construct.ValueList) Objects.requireNonNull(AlgebraNodes.findConstruct(list))).items();
  }
}
