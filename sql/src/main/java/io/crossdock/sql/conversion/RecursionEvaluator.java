package io.crossdock.sql.conversion;

import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.validation.AlgebraNodes.RecursiveUnion;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Evaluates a recursive WITH query during planning. Each iteration is a query of its own over the
 * rows of the previous one, and the rows of all become constants of the plan.
 */
final class RecursionEvaluator {
  static final String FEATURE = "a recursive query";

  private static final int MAX_ITERATION_COUNT = 100_000;

  private final QueryContext context;
  private final RecursiveUnion union;
  private final ConvertedPlan firstTerm;
  private final List<Column> columns;
  private final List<DataType> types;
  private final EvaluatedRows result;
  private final Set<List<ScalarValue>> distinctRows = new TreeSet<>(this::compareRows);

  RecursionEvaluator(QueryContext context, RecursiveUnion union) {
    this.context = context;
    this.union = union;
    firstTerm = new RelationConverter(context).convertNode(union.getLeft());
    columns = deriveColumns();
    types = columns.stream().map(Column::type).toList();
    result = new EvaluatedRows(columns, FEATURE);
  }

  EvaluatedRows evaluateUnion() {
    EvaluatedRows workTable = evaluateTerm(context, firstTerm);
    // The recursive term runs at least once, so a resolver that returns no rows also sees its plan.
    for (int count = 0; count == 0 || !workTable.getRows().isEmpty(); count++) {
      if (count == MAX_ITERATION_COUNT) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a recursive query exceeds " + MAX_ITERATION_COUNT + " iterations");
      }
      QueryContext iteration = context.startIteration(union.getWorkTable(), workTable);
      PlanningGuard.checkLimits();
      // The expressions of an iteration are discarded, so they do not count for the statement.
      workTable =
          PlanningGuard.runPhase(
              0,
              () ->
                  evaluateTerm(
                      iteration, new RelationConverter(iteration).convertNode(union.getRight())));
    }
    return result;
  }

  /** Adds the rows of a term to the result, and returns those that are new. */
  private EvaluatedRows evaluateTerm(QueryContext termContext, ConvertedPlan term) {
    EvaluatedRows newRows = new EvaluatedRows(columns, FEATURE);
    EvaluatedRows.runPlan(
        termContext,
        term.node(),
        IntStream.range(0, types.size())
            .mapToObj(i -> context.coercions.convertResult(term.getUntypedField(i), types.get(i)))
            .toList(),
        FEATURE,
        row -> {
          if (!union.isDistinct() || distinctRows.add(row)) {
            result.addRow(row);
            newRows.addRow(row);
          }
        });
    result.finishIteration();
    return newRows;
  }

  /**
   * The types are those of the first term. A NUMERIC to which the recursive term adds fraction
   * digits is unconstrained. A column has a modifier if both terms have it.
   */
  private List<Column> deriveColumns() {
    DeclaredModifiers modifiers = context.coercions.modifiers;
    List<Column> current =
        firstTerm.fields().stream()
            .map(field -> declareColumn(widenType(field.type()), List.of(field)))
            .toList();
    while (true) {
      ConvertedPlan next =
          new RelationConverter(
                  context.startIteration(union.getWorkTable(), new EvaluatedRows(current, FEATURE)))
              .convertNode(union.getRight());
      List<Column> widened = new ArrayList<>();
      boolean isChanged = false;
      for (Column column : current) {
        Expression value = next.getUntypedField(widened.size());
        DataType common = matchType(widened.size(), column.type(), value);
        DataType type =
            common.equals(column.type())
                ? column.type()
                : common.kind() == TypeKind.NUMERIC ? DataType.NUMERIC : common;
        widened.add(declareColumn(type, List.of(column, value)));
        isChanged |=
            !type.equals(column.type())
                || !Objects.equals(
                    modifiers.findModifier(column), modifiers.findModifier(widened.getLast()));
      }
      if (!isChanged) {
        return current;
      }
      current = widened;
    }
  }

  private Column declareColumn(DataType type, List<Expression> values) {
    return context.coercions.modifiers.recordChoice(values, context.createColumn("value", type));
  }

  private static DataType matchType(int index, DataType type, Expression value) {
    DataType common =
        TypeCoercion.getCommonType(List.of(type, TypeCoercion.inferOperandType(value, type)));
    if (!TypeCoercion.canCastImplicitly(common, type)) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "column %d of a recursive query has type %s in the non-recursive term but type %s overall"
              .formatted(index + 1, type, common));
    }
    return common;
  }

  private static DataType widenType(DataType type) {
    return type.precision() > 0 ? DataType.ofNumeric(DataType.MAX_PRECISION, type.scale()) : type;
  }

  private int compareRows(List<ScalarValue> left, List<ScalarValue> right) {
    int order = 0;
    for (int i = 0; order == 0 && i < types.size(); i++) {
      order =
          left.get(i).isNull() || right.get(i).isNull()
              ? Boolean.compare(left.get(i).isNull(), right.get(i).isNull())
              : ValueOrder.compareValues(types.get(i), left.get(i), right.get(i));
    }
    return order;
  }
}
