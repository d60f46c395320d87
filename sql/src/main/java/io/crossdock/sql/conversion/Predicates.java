package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates comparisons of values, rows, lists and arrays with SQL's three-valued logic. */
final class Predicates {
  private static final int MAX_REPEATED_OPERAND_SIZE = 10_000;
  private static final String NEGATION_PREFIX = "not ";

  private final QueryContext context;
  private final Coercions coercions;
  private final PlanBuilder builder;

  Predicates(QueryContext context, PlanBuilder builder) {
    this.builder = builder;
    this.context = context;
    coercions = context.coercions;
  }

  static Expression testTrue(Expression condition) {
    return new Expression.Coalesce(List.of(condition, Literal.ofBoolean(false)));
  }

  /** A row IS NULL if all its fields are, and IS NOT NULL if none is. */
  static Expression testNull(Expression value, boolean isNull) {
    List<Expression> parts =
        value.type().kind() != TypeKind.ROW
            ? List.of(value)
            : IntStream.range(0, value.type().fields().size())
                .<Expression>mapToObj(i -> new Expression.FieldAccess(value, i))
                .toList();
    return combineWithAnd(
        parts.stream()
            .<Expression>map(part ->
                isNull
                    ? new Expression.IsNull(part)
                    : new Expression.Not(new Expression.IsNull(part)))
            .toList());
  }

  /**
   * Refuses an operand whose repetition, if nested, would make the plan exponential in the text.
   */
  static void validateRepeatedOperand(Expression operand) {
    int[] nodeCount = {0};
    if (Expressions.containsMatch(operand, _ -> ++nodeCount[0] > MAX_REPEATED_OPERAND_SIZE)) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "operand of BETWEEN, IN or CASE has more than " + MAX_REPEATED_OPERAND_SIZE + " nodes");
    }
  }

  /**
   * Returns an operand that can be repeated: {@code CASE floor(random() * 3) WHEN ...} draws one
   * number.
   */
  Expression evaluateOnce(Expression operand) {
    validateRepeatedOperand(operand);
    return FunctionRegistry.isDeterministic(operand) ? operand : builder.computeColumn(operand);
  }

  /** Applies an operator that is not a comparison. */
  Expression applyOperator(String name, List<Expression> operands) {
    return name.startsWith(NEGATION_PREFIX)
        ? new Expression.Not(
            coercions.createCall(name.substring(NEGATION_PREFIX.length()), operands))
        : coercions.createCall(name, operands);
  }

  /**
   * Applies an infix operator to two values, or a comparison to the fields of two row constructors.
   */
  Expression applyOperator(String name, List<Expression> left, List<Expression> right) {
    ComparisonOperator operator = Coercions.findComparison(name);
    if (operator == null) {
      return applyOperator(name, List.of(packRow(left), packRow(right)));
    } else if (left.size() != right.size()) {
      if (Math.min(left.size(), right.size()) > 1) {
        throw new QueryException(
            SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
      }
      return coercions.createComparison(operator, packRow(left), packRow(right));
    }
    List<Expression> comparisons = compareFields(operator, left, right);
    if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT) {
      return combineWithAnd(comparisons);
    } else if (operator == ComparisonOperator.NOT_EQUAL) {
      return combineWithOr(comparisons);
    }
    // The first pair of fields that is not equal decides.
    ComparisonOperator strictOperator =
        operator.matchesOrder(-1) ? ComparisonOperator.LESS : ComparisonOperator.GREATER;
    Expression result = comparisons.getLast();
    for (int i = left.size() - 2; i >= 0; i--) {
      Expression leftField = evaluateOnce(left.get(i));
      Expression rightField = evaluateOnce(right.get(i));
      result =
          new Expression.Or(
              List.of(
                  coercions.createComparison(strictOperator, leftField, rightField),
                  new Expression.And(
                      List.of(
                          coercions.createComparison(
                              ComparisonOperator.EQUAL, leftField, rightField),
                          result))));
    }
    return result;
  }

  Expression testMembership(List<Expression> value, List<List<Expression>> items) {
    List<Expression> terms = new ArrayList<>();
    List<Expression> constants = new ArrayList<>();
    for (List<Expression> item : items) {
      if (value.size() == 1
          && item.size() == 1
          && context.foldConstants(item.getFirst()) instanceof Literal constant) {
        constants.add(constant);
      } else {
        terms.add(applyOperator("=", value, item));
      }
    }
    if (constants.size() == 1) {
      terms.add(applyOperator("=", value, constants));
    } else if (!constants.isEmpty()) {
      terms.add(testConstants(value.getFirst(), constants));
    }
    return combineWithOr(terms);
  }

  /** Returns {@code value operator ANY | ALL (array)}. */
  Expression compareWithArray(Construct.Quantified quantified, Expression value, Expression array) {
    if (Coercions.isUntyped(array)) {
      DataType elementType =
          Coercions.isUntyped(value) ? DataType.TEXT : CharPadding.padValue(value).type();
      array =
          coercions.convertType(
              array,
              DataType.ofArray(
                  elementType.kind() == TypeKind.NUMERIC ? DataType.NUMERIC : elementType));
    } else if (array.type().kind() != TypeKind.ARRAY) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    String operator = quantified.operator();
    if (Coercions.findComparison(operator) == null) {
      checkBooleanOperator(operator, value, array.type());
    }
    if (Coercions.findComparison(operator) != null
        && array.type().getElementType().kind() == TypeKind.TEXT) {
      DataType type = TypeCoercion.findComparisonType(value.type(), array.type().getElementType());
      if (type != null
          && (value.type().isBlankPadded() || array.type().getElementType().isBlankPadded())) {
        value =
            type.isChar()
                ? coercions.convertType(value, type)
                : coercions.convertToVariant(value, type);
        array =
            coercions.convertType(array, DataType.ofArray(type.isChar() ? DataType.BPCHAR : type));
      }
    }
    DataType elementType = array.type().getElementType();
    // Unlike an IN list, the elements are not converted to the type of the value.
    if (value.type().equals(DataType.REAL) || elementType.equals(DataType.REAL)) {
      DataType comparisonType = TypeCoercion.findComparisonType(value.type(), elementType);
      if (DataType.DOUBLE.equals(comparisonType) && !value.type().equals(comparisonType)) {
        return compareWithArray(quantified, coercions.convertType(value, DataType.DOUBLE), array);
      }
    }
    List<Expression> elements =
        switch (context.foldConstants(array)) {
          case Literal(_, ScalarValue.ListValue(List<ScalarValue> values)) ->
              values.stream()
                  .<Expression>map(element -> new Literal(elementType, element))
                  .toList();
          case Expression.Call call when call.name().equals("array") -> call.arguments();
          default -> null;
        };
    if (elements != null
        && elementType.kind() != TypeKind.ARRAY
        && FunctionRegistry.isDeterministic(value)) {
      validateRepeatedOperand(value);
      if (elements.isEmpty()) {
        return Literal.ofBoolean(quantified.isAll());
      } else if (operator.equals(quantified.isAll() ? "<>" : "=")) {
        Expression membership =
            testMembership(List.of(value), elements.stream().map(List::of).toList());
        return quantified.isAll() ? new Expression.Not(membership) : membership;
      }
      List<Expression> leftOperand = List.of(value);
      List<Expression> terms =
          elements.stream()
              .map(element -> applyOperator(operator, leftOperand, List.of(element)))
              .toList();
      return quantified.isAll() ? combineWithAnd(terms) : combineWithOr(terms);
    }
    String name = operator + (quantified.isAll() ? " all" : " any");
    if (!FunctionRegistry.hasFunction(name)) {
      throw QueryException.createUnsupported(
          name + " over an array that is not a constructor or a constant");
    }
    return coercions.createCall(name, List.of(value, array));
  }

  private void checkBooleanOperator(String operator, Expression value, DataType arrayType) {
    DataType elementType = arrayType.getElementType();
    if (elementType.kind() == TypeKind.ARRAY) {
      checkBooleanOperator(operator, value, elementType);
    } else if (!applyOperator(operator, List.of(value, Literal.ofNull(elementType)))
        .type()
        .equals(DataType.BOOLEAN)) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
    }
  }

  /** {@code operands} are two periods. Each includes its start, and its end only if it is empty. */
  Expression testOverlap(List<Expression> operands) {
    List<Expression> bounds = new ArrayList<>();
    for (int i = 0; i < operands.size(); i += 2) {
      Expression first = evaluateOnce(operands.get(i));
      Expression second = evaluateOnce(operands.get(i + 1));
      List<Expression> period =
          List.of(
              first,
              second.type().equals(DataType.INTERVAL)
                  ? coercions.createCall("+", List.of(first, second))
                  : second);
      bounds.add(coercions.createCall("least", period));
      Expression end = coercions.createCall("greatest", period);
      Expression hasNull =
          new Expression.Or(
              period.stream()
                  .<Expression>map(bound -> new Expression.IsNull(coercions.resolveUntyped(bound)))
                  .toList());
      bounds.add(
          new Expression.Case(
              List.of(new Expression.When(hasNull, Literal.ofNull(end.type()))), end));
    }
    List<Expression> terms = new ArrayList<>();
    for (int later : List.of(0, 2)) {
      int earlier = 2 - later;
      terms.add(
          new Expression.And(
              List.of(
                  coercions.createComparison(
                      ComparisonOperator.GREATER, bounds.get(later), bounds.get(earlier)),
                  new Expression.Or(
                      List.of(
                          coercions.createComparison(
                              ComparisonOperator.LESS, bounds.get(later), bounds.get(earlier + 1)),
                          coercions.createComparison(
                              ComparisonOperator.LESS,
                              bounds.get(later + 1),
                              bounds.get(earlier + 1)))))));
    }
    terms.add(
        new Expression.And(
            List.of(
                coercions.createComparison(ComparisonOperator.EQUAL, bounds.get(0), bounds.get(2)),
                coercions.createComparison(
                    ComparisonOperator.LESS_OR_EQUAL, bounds.get(0), bounds.get(1)),
                coercions.createComparison(
                    ComparisonOperator.LESS_OR_EQUAL, bounds.get(2), bounds.get(3)))));
    return new Expression.Or(terms);
  }

  private Expression testConstants(Expression value, List<Expression> constants) {
    // As in PostgreSQL, the type of the value decides between CHAR, VARCHAR and TEXT.
    List<Expression> operands = new ArrayList<>(List.of(value));
    operands.addAll(constants);
    for (Expression constant : constants) {
      if (TypeCoercion.findComparisonType(value.type(), constant.type()) == null) {
        return coercions.createComparison(ComparisonOperator.EQUAL, value, constant);
      }
    }
    DataType commonType = TypeCoercion.deriveCommonType(operands);
    DataType type = commonType.isBlankPadded() ? DataType.CHAR : commonType;
    operands.replaceAll(operand -> coercions.convertType(operand, type));
    return new Expression.InList(
        operands.getFirst(),
        operands.subList(1, operands.size()).stream()
            .map(constant -> context.evaluateConstant(constant, "IN").value())
            .toList());
  }

  private List<Expression> compareFields(
      ComparisonOperator operator, List<Expression> left, List<Expression> right) {
    return IntStream.range(0, left.size())
        .mapToObj(i -> coercions.createComparison(operator, left.get(i), right.get(i)))
        .toList();
  }

  private Expression packRow(List<Expression> tuple) {
    return tuple.size() == 1 ? tuple.getFirst() : coercions.createCall("row", tuple);
  }

  private static Expression combineWithAnd(List<Expression> terms) {
    return terms.size() == 1 ? terms.getFirst() : new Expression.And(terms);
  }

  private static Expression combineWithOr(List<Expression> terms) {
    return terms.size() == 1 ? terms.getFirst() : new Expression.Or(terms);
  }
}
