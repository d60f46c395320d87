package io.crossdock.sql.conversion;

import io.crossdock.execution.function.array.ElementFunctions;
import io.crossdock.execution.function.array.LambdaFunctions;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.sql.decorrelation.PlanSize;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.HigherOrderFunction;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;

/**
 * Types the call of a higher-order function, and reduces it to the three {@link LambdaFunctions}.
 */
final class LambdaConverter {
  /** An integer state can widen to BIGINT, NUMERIC and DOUBLE. */
  private static final int MAX_STATE_WIDENINGS = 3;

  private final QueryContext context;
  private final Coercions coercions;
  private final ExpressionConverter bodyConverter;
  private final String functionName;

  LambdaConverter(QueryContext context, ExpressionConverter bodyConverter, String functionName) {
    this.context = context;
    this.bodyConverter = bodyConverter;
    this.functionName = functionName;
    coercions = context.coercions;
  }

  /** {@code values} are the arguments that precede {@code lambdas}. */
  Expression convertCall(
      HigherOrderFunction function, List<Expression> values, List<RexNode> lambdas) {
    if (lambdas.isEmpty() || lambdas.size() > (function == HigherOrderFunction.REDUCE ? 2 : 1)) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s with %d arguments does not exist"
              .formatted(functionName, values.size() + lambdas.size()));
    }
    Expression input = values.getFirst();
    RexNode lambda = lambdas.getFirst();
    return switch (function) {
      case TRANSFORM ->
          transformElements(requireArray(input), element -> convertBody(lambda, element));
      case FILTER ->
          filterElements(requireArray(input), element -> convertCondition(lambda, element));
      case ANY_MATCH -> testElements("= any", input, lambda);
      case ALL_MATCH -> testElements("= all", input, lambda);
      case NONE_MATCH -> new Expression.Not(testElements("= any", input, lambda));
      case ZIP_WITH ->
          transformElements(
              coercions.createCall("zip", values),
              pair -> convertBody(lambda, getField(pair, 0), getField(pair, 1)));
      case REDUCE -> {
        Expression states = reduceElements(requireArray(input), values.getLast(), lambda);
        Expression results =
            lambdas.size() == 1
                ? states
                : transformElements(states, state -> convertBody(lambdas.getLast(), state));
        yield coercions.createCall(
            "element_at", List.of(results, Expression.Literal.ofLong(DataType.BIGINT, 1)));
      }
      case MAP_FILTER ->
          filterElements(
              requireMap(input),
              entry -> convertCondition(lambda, getField(entry, 0), getField(entry, 1)));
      case TRANSFORM_KEYS -> transformEntries(input, lambda, 0);
      case TRANSFORM_VALUES -> transformEntries(input, lambda, 1);
    };
  }

  private Expression testElements(String quantifiedOperator, Expression array, RexNode lambda) {
    return coercions.createCall(
        quantifiedOperator,
        List.of(
            Expression.Literal.ofBoolean(true),
            transformElements(requireArray(array), element -> convertCondition(lambda, element))));
  }

  private Expression transformEntries(Expression map, RexNode lambda, int fieldIndex) {
    Expression entries =
        transformElements(
            requireMap(map),
            entry -> {
              Expression[] fields = {getField(entry, 0), getField(entry, 1)};
              fields[fieldIndex] = coercions.resolveUntyped(convertBody(lambda, fields));
              return coercions.createCall("row", List.of(fields));
            });
    return coercions.createCall("map_from_entries", List.of(entries));
  }

  private Expression transformElements(Expression input, Function<Column, Expression> bodyFactory) {
    Column element = context.createColumn("element", input.type().getElementType());
    Expression body = CharPadding.padValue(coercions.resolveUntyped(bodyFactory.apply(element)));
    return createCall(
        LambdaFunctions.TRANSFORM,
        List.of(input),
        List.of(element),
        body,
        PlanSize.validateType(DataType.ofArray(body.type())));
  }

  private Expression filterElements(
      Expression input, Function<Column, Expression> conditionFactory) {
    Column element = context.createColumn("element", input.type().getElementType());
    return createCall(
        LambdaFunctions.FILTER,
        List.of(input),
        List.of(element),
        conditionFactory.apply(element),
        input.type());
  }

  /** The state has the narrowest type that holds the initial value and the lambda's results. */
  private Expression reduceElements(Expression array, Expression initialValue, RexNode lambda) {
    Column element = context.createColumn("element", array.type().getElementType());
    DataType stateType =
        initialValue.equals(Expression.Literal.ofNull(DataType.UNKNOWN))
            ? element.type()
            : CharPadding.padValue(coercions.resolveUntyped(initialValue)).type();
    for (int i = 0; i <= MAX_STATE_WIDENINGS; i++) {
      Column state = context.createColumn("state", stateType);
      Expression body = convertBody(lambda, state, element);
      DataType commonType = TypeCoercion.deriveCommonType(List.of(state, body));
      if (commonType.kind() == TypeKind.NUMERIC && !body.type().equals(stateType)) {
        // A fixed precision and scale would grow with each step.
        commonType = DataType.NUMERIC;
      }
      if (commonType.equals(stateType)) {
        return createCall(
            LambdaFunctions.REDUCE,
            List.of(array, coercions.convertResult(initialValue, stateType)),
            List.of(state, element),
            coercions.convertResult(body, stateType),
            DataType.ofArray(stateType));
      }
      stateType = commonType;
    }
    throw new QueryException(
        SqlState.DATATYPE_MISMATCH,
        "the state of %s has no fixed type; cast the lambda's result to the type of the initial value"
            .formatted(functionName));
  }

  private Expression convertCondition(RexNode lambda, Expression... parameters) {
    return coercions.requireBoolean(convertBody(lambda, parameters), functionName);
  }

  private Expression convertBody(RexNode node, Expression... parameters) {
    if (!(AlgebraNodes.findConstruct(node) instanceof Construct.Lambda lambda)
        || lambda.parameterCount() != parameters.length) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s requires a lambda such as %s"
              .formatted(functionName, parameters.length == 1 ? "x -> x + 1" : "(x, y) -> x + y"));
    }
    Supplier<Expression> conversion =
        () -> bodyConverter.convertExpression(((RexCall) node).getOperands().getFirst());
    for (int i = 0; i < parameters.length; i++) {
      Construct reference = new Construct.LambdaParameter(lambda.id(), i);
      Expression parameter = parameters[i];
      Supplier<Expression> inner = conversion;
      conversion = () -> context.bindValue(reference, parameter, inner);
    }
    return conversion.get();
  }

  private Expression requireArray(Expression value) {
    var _ = ElementFunctions.getElementType(functionName, value.type());
    return value;
  }

  private Expression requireMap(Expression value) {
    if (value.type().kind() != TypeKind.MAP) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s requires a map, not type %s".formatted(functionName, value.type()));
    }
    return value;
  }

  private static Expression getField(Expression row, int index) {
    return new Expression.FieldAccess(row, index);
  }

  private static Expression createCall(
      String name,
      List<Expression> values,
      List<Column> parameters,
      Expression body,
      DataType type) {
    List<Expression> variables = new ArrayList<>(parameters);
    List<Expression> arguments = new ArrayList<>(values);
    arguments.add(new Expression.Lambda(replaceInputs(body, variables)));
    arguments.addAll(variables.subList(parameters.size(), variables.size()));
    return new Expression.Call(name, List.copyOf(arguments), type);
  }

  /**
   * Replaces each column by a variable, and appends the new ones to {@code variables}. Calls such
   * as {@code now()} are captured too, because the planner of streams replaces them.
   */
  private static Expression replaceInputs(Expression expression, List<Expression> variables) {
    if (expression instanceof Column
        || (expression instanceof Expression.Call call && call.arguments().isEmpty())) {
      if (!variables.contains(expression)) {
        variables.add(expression);
      }
      return new Expression.Variable(variables.indexOf(expression), expression.type());
    }
    return expression.mapChildren(child -> replaceInputs(child, variables));
  }
}
