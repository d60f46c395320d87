package io.crossdock.sql.conversion;

import com.google.common.primitives.Longs;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.ResolvedFunction;
import io.crossdock.execution.function.array.ArrayDimensions;
import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.InfiniteDates;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.NumberText;
import io.crossdock.vector.text.TimeZones;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the registry's type rules. Every conversion of a query passes through here, which is how
 * the types of its untyped parameters are inferred.
 */
final class Coercions {
  static final Set<String> EXTREME_FUNCTIONS = Set.of("greatest", "least");

  /** The functions whose result shows the trailing zeros and spaces of their arguments. */
  static final Set<String> TEXT_OUTPUT_FUNCTIONS =
      Set.of(
          "concat",
          "concat_ws",
          "format",
          "octet_length",
          "to_json",
          "to_jsonb",
          "row_to_json",
          "array_to_json",
          "array_to_string",
          "json_agg",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg",
          "json_build_array",
          "jsonb_build_array",
          "json_build_object",
          "jsonb_build_object");

  /** PostgreSQL's limit. */
  private static final int MAX_LITERAL_DIMENSIONS = 6;

  /** PostgreSQL rounds a tie away from 2000-01-01. */
  private static final long ROUNDING_ORIGIN_DAYS = 10_957;

  private static final Map<String, ComparisonOperator> COMPARISONS =
      Arrays.stream(ComparisonOperator.values())
          .collect(Collectors.toMap(ComparisonOperator::getSymbol, operator -> operator));

  private ZoneId timeZone;
  private final EvaluationContext context;
  private final List<Literal> parameters;
  final ParameterTypes parameterTypes;
  final DeclaredModifiers modifiers = new DeclaredModifiers();
  final OversizedLiterals oversizedLiterals = new OversizedLiterals();

  Coercions(EvaluationContext context, List<Literal> parameters) {

    this.context = context;
    timeZone = TimeZones.parseZone(context.timeZone());
    this.parameters = parameters;
    parameterTypes = new ParameterTypes(parameters.stream().map(Literal::type).toList());
  }

  static @Nullable ComparisonOperator findComparison(String symbol) {
    return COMPARISONS.get(symbol);
  }

  static boolean isUntyped(Expression expression) {
    return expression.type().kind() == TypeKind.UNKNOWN;
  }

  /**
   * Runs {@code conversion} with literals parsed in {@code zoneName}; null is the session's zone.
   */
  <T> T runInTimeZone(@Nullable String zoneName, Supplier<T> conversion) {
    ZoneId outerZone = timeZone;
    timeZone = TimeZones.parseZone(Objects.requireNonNullElse(zoneName, context.timeZone()));
    try {
      return conversion.get();
    } finally {
      timeZone = outerZone;
    }
  }

  List<DataType> getParameterTypes() {
    return parameterTypes.listTypes();
  }

  Expression getParameter(int number) {
    if (number > parameters.size()) {
      throw new QueryException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    Literal parameter = parameters.get(number - 1);
    if (!isUntyped(parameter)) {
      return parameter;
    }
    Literal occurrence = new Literal(parameter.type(), parameter.value());
    DataType inferredType = parameterTypes.getType(number - 1);
    return parameterTypes.addOccurrence(
        inferredType.kind() == TypeKind.NUMERIC
            ? castToAnyNumeric(occurrence, inferredType)
            : convertType(occurrence, inferredType),
        number - 1);
  }

  Expression convertConstant(Construct.Constant constant) {
    Expression literal =
        switch (constant.kind()) {
          case NULL -> Literal.ofNull(DataType.UNKNOWN);
          case BOOLEAN -> Literal.ofBoolean(constant.text().equals("true"));
          case STRING -> new Literal(DataType.UNKNOWN, ScalarValue.ofText(constant.text()));
          case NUMBER -> parseNumber(constant.text());
        };
    return constant.type() == null ? literal : castExplicitly(literal, constant.type());
  }

  /** Converts by any cast that exists. An untyped literal is parsed now, as in PostgreSQL. */
  Expression convertType(Expression expression, DataType type) {
    expression = oversizedLiterals.adjustForConversion(expression, type);
    if (ArrayDimensions.losesDimensions(expression.type(), type)) {
      throw QueryException.createUnsupported(
          "converting type %s to %s, which has fewer dimensions"
              .formatted(expression.type(), type));
    }
    // A parameter has no length, and keeps its trailing spaces.
    parameterTypes.recordConversion(expression, type.isChar() ? DataType.BPCHAR : type);
    if (type.isBpchar() && expression.type().hasCharLength()) {
      return modifiers.copyModifier(expression, CharPadding.padValue(expression));
    } else if (type.isChar() && !expression.type().isChar() && !isUntyped(expression)) {
      return new Expression.Call("rtrim", List.of(convertType(expression, DataType.TEXT)), type);
    } else if (expression.type().equals(type)) {
      return expression;
    } else if (expression instanceof Literal literal && isUntyped(literal)) {
      Literal infinity = InfiniteDates.parseLiteral(literal.value().toString(), type);
      if (infinity != null) {
        return infinity;
      } else if (type.kind() != TypeKind.TEXT && Casts.isRelativeTime(literal.value().toString())) {
        return TypeCoercion.coerce(literal, type);
      }
      return literal.value().isNull()
          ? Literal.ofNull(type)
          : new Literal(type, ValueText.parse(type, literal.value().toString(), timeZone));
    } else if (expression instanceof Literal(DataType literalType, ScalarValue value)
        && isExactNumber(literalType)
        && !value.isNull()) {
      // Long lists of numbers are common, and these two conversions need no kernel.
      if (type.equals(DataType.BIGINT) && literalType.isInteger()) {
        return new Literal(type, value);
      } else if (type.isUnconstrainedNumeric()) {
        return new Literal(type, ScalarValue.ofNumeric(type, value.toBigDecimal(literalType)));
      } else if (type.kind() == TypeKind.NUMERIC
          && !literalType.isUnconstrainedNumeric()
          && type.scale() >= literalType.scale()) {
        BigDecimal number = value.toBigDecimal(literalType).setScale(type.scale());
        if (number.precision() <= type.precision()) {
          return new Literal(type, ScalarValue.ofNumeric(type, number));
        }
      }
    }
    return TypeCoercion.coerce(expression, type);
  }

  /** Gives an untyped literal the type that it has without a context. */
  Expression resolveUntyped(Expression expression) {
    return isUntyped(expression) ? convertType(expression, DataType.TEXT) : expression;
  }

  Expression requireBoolean(Expression expression, String clauseName) {
    if (!isUntyped(expression) && !expression.type().equals(DataType.BOOLEAN)) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type boolean, not type %s"
              .formatted(clauseName, expression.type()));
    }
    return convertType(expression, DataType.BOOLEAN);
  }

  Expression convertForAssignment(Expression expression, DataType.Field target) {
    if (!TypeCoercion.canAssign(expression.type(), target.type())) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "%s is of type %s but expression is of type %s"
              .formatted(target.name(), target.type(), expression.type()));
    }
    checkFieldOrder(expression.type(), target.type(), target.name());
    return convertType(expression, target.type());
  }

  /** Converts an argument of EXECUTE. A NUMERIC parameter has no precision. */
  Expression assignParameter(Expression argument, DataType type) {
    DataType parameterType = TypeCoercion.removePrecisions(type);
    return convertForAssignment(argument, new DataType.Field("the parameter", parameterType));
  }

  /** Converts one of several expressions that share a result, such as the branches of a CASE. */
  Expression convertResult(Expression expression, DataType commonType) {
    checkFieldOrder(expression.type(), commonType, "the common row type");
    return convertType(expression, commonType);
  }

  private static void checkFieldOrder(DataType source, DataType target, String targetName) {
    String fieldName = TypeCoercion.findMovedField(source, target);
    if (fieldName != null) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "%s has the field \"%s\" at another position than the expression; fields are assigned by position, so list them with ROW(...)"
              .formatted(targetName, fieldName));
    }
  }

  List<Expression> convertToCommonType(List<Expression> expressions) {
    DataType type = TypeCoercion.deriveCommonType(expressions);
    return expressions.stream().map(expression -> convertResult(expression, type)).toList();
  }

  /** See {@link TypeCoercion#deriveScalePreservingType}. */
  List<Expression> convertPreservingScales(List<Expression> expressions, boolean includesLiterals) {
    DataType type = TypeCoercion.deriveScalePreservingType(expressions, includesLiterals);
    return expressions.stream().map(expression -> convertResult(expression, type)).toList();
  }

  Expression createComparison(
      ComparisonOperator operator, Expression leftOperand, Expression rightOperand) {
    Expression left = oversizedLiterals.adjustForComparison(leftOperand, rightOperand);
    Expression right = oversizedLiterals.adjustForComparison(rightOperand, leftOperand);
    DataType type = TypeCoercion.findComparisonType(left.type(), right.type());
    if (type == null) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "operator does not exist: %s %s %s"
              .formatted(left.type(), operator.getSymbol(), right.type()));
    } else if (TypeCoercion.containsNumeric(type) || type.kind() == TypeKind.UNKNOWN) {
      type = TypeCoercion.deriveCommonType(List.of(left, right));
    }
    return new Expression.Comparison(operator, convertType(left, type), convertType(right, type));
  }

  Expression createCall(String name, List<Expression> arguments) {
    if (ArrayDimensions.ignoresDimensions(name)) {
      arguments =
          arguments.stream()
              .map(argument ->
                  ArrayDimensions.isMultidimensional(argument.type())
                      ? createCall("flatten_array", List.of(argument))
                      : argument)
              .toList();
    }
    if (EXTREME_FUNCTIONS.contains(name)) {
      arguments = convertPreservingScales(arguments, false);
    }
    arguments = CharPadding.padArguments(name, arguments);
    ResolvedFunction function = FunctionRegistry.resolveFunction(name, arguments);
    if (CharPadding.hasCharComponent(function.resultType())) {
      function = FunctionRegistry.resolveFunction(name, CharPadding.padValues(arguments));
    }
    arguments = convertArguments(arguments, function);
    return modifiers.recordCall(
        name, arguments, new Expression.Call(name, arguments, function.resultType()));
  }

  /** A function without a nested result only compares its rows, which is by position. */
  List<Expression> convertArguments(List<Expression> arguments, ResolvedFunction function) {
    List<DataType> types = function.argumentTypes();
    return function.resultType().isNested()
        ? IntStream.range(0, types.size())
            .mapToObj(i -> convertResult(arguments.get(i), types.get(i)))
            .toList()
        : convertTypes(arguments, types);
  }

  List<Expression> convertTypes(List<Expression> expressions, List<DataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> convertType(expressions.get(i), types.get(i)))
        .toList();
  }

  Expression castExplicitly(Expression operand, TypeName typeName) {
    if (operand.type().equals(typeName.type())
        && new TypeModifier(typeName.name(), typeName.modifier())
            .equals(modifiers.findModifier(operand))) {
      return operand;
    }
    return modifiers.recordCast(applyCast(operand, typeName), typeName);
  }

  private Expression applyCast(Expression operand, TypeName typeName) {
    DataType type =
        ArrayDimensions.addDimensions(
            addLiteralDimensions(operand, typeName.type()), operand.type());
    if (type.kind() == TypeKind.TEXT) {
      if (!typeName.name().equals(TypeName.SINGLE_BYTE_CHAR)) {
        return castToText(operand, typeName);
      } else if (operand.type().isNumber()) {
        throw QueryException.createUnsupported("a cast of a number to type \"char\"");
      }
      return convertToVariant(
          createCall("single_byte_char", List.of(convertType(operand, DataType.TEXT))), type);
    } else if (type.isNested()
        && operand.type().equals(type)
        && operand.type().containsType(DataType::isChar)) {
      // Equal types can differ in their text variants.
      return new Expression.Cast(operand, type);
    } else if (!typeName.hasModifier()) {
      return type.kind() == TypeKind.NUMERIC
          ? castToAnyNumeric(operand, type)
          : convertType(operand, type);
    }
    Expression value = convertType(operand, type);
    if (!typeName.restrictsValues()) {
      return value;
    } else if (type.kind() == TypeKind.INTERVAL) {
      throw QueryException.createUnsupported("intervals with a precision below 6");
    }
    return roundFraction(value, typeName.modifier());
  }

  /** The name of an array type does not limit the dimensions of a literal. */
  private static DataType addLiteralDimensions(Expression operand, DataType type) {
    String text = isUntyped(operand) ? CallSite.findConstantText(operand) : null;
    if (text == null || type.kind() != TypeKind.ARRAY || type.getElementType().isNested()) {
      return type;
    }
    long dimensionCount =
        text.chars()
            .filter(character -> !Character.isWhitespace(character))
            .takeWhile(character -> character == '{')
            .limit(MAX_LITERAL_DIMENSIONS)
            .count();
    for (int i = 1; i < dimensionCount; i++) {
      type = DataType.ofArray(type);
    }
    return type;
  }

  private Expression castToText(Expression operand, TypeName typeName) {
    return convertToVariant(
        typeName.hasModifier()
            ? createCall(
                "left",
                List.of(
                    convertType(operand, DataType.TEXT),
                    Literal.ofLong(DataType.INTEGER, typeName.modifier())))
            : operand,
        typeName.type());
  }

  /**
   * Like {@link #convertType}, but the result also has the text variant and length of {@code type}.
   */
  Expression convertToVariant(Expression expression, DataType type) {
    Expression value = convertType(expression, type);
    if (value.type().textVariant() == type.textVariant()
        && value.type().charLength() == type.charLength()) {
      return value;
    }
    return value instanceof Literal literal
        ? new Literal(type, literal.value())
        : new Expression.Cast(value, type);
  }

  /** Unlike a cast, storing text in a column does not truncate anything but spaces. */
  Expression applyModifier(Expression value, @Nullable TypeModifier modifier) {
    if (modifier == null) {
      return value;
    } else if (value.type().kind() == TypeKind.ARRAY) {
      return createCall(
          "fit_chars", List.of(value, Literal.ofLong(DataType.BIGINT, modifier.value())));
    }
    Expression checked =
        value.type().equals(DataType.TEXT)
            ? createCall(
                "check_length", List.of(value, Literal.ofLong(DataType.INTEGER, modifier.value())))
            : value;
    return castExplicitly(
        checked, new TypeName(modifier.typeName(), value.type(), modifier.value()));
  }

  /** Rounds a time or timestamp to {@code digitCount} digits of a second. */
  private Expression roundFraction(Expression value, int digitCount) {
    long unitMicros = Math.powExact(10L, TypeName.MICROSECOND_DIGITS - digitCount);
    if (value.type().equals(DataType.TIME)) {
      return createCall("round_time", List.of(value, Literal.ofLong(DataType.BIGINT, unitMicros)));
    }
    Predicates.validateRepeatedOperand(value);
    Expression origin =
        Literal.ofLong(value.type(), ROUNDING_ORIGIN_DAYS * Intervals.MICROS_PER_DAY);
    Expression halfUnit =
        new Expression.Case(
            List.of(
                new Expression.When(
                    createComparison(ComparisonOperator.LESS, value, origin),
                    createInterval(unitMicros / 2 - 1))),
            createInterval(unitMicros / 2));
    Expression shifted = createCall("+", List.of(value, halfUnit));
    return convertType(
        createCall("date_bin", List.of(createInterval(unitMicros), shifted, origin)), value.type());
  }

  /**
   * Casts to NUMERIC without a precision, which keeps the digits of an exact number or a literal.
   */
  private Expression castToAnyNumeric(Expression operand, DataType defaultType) {
    if (isExactNumber(operand.type())) {
      return convertType(operand, TypeCoercion.toNumericType(operand.type()));
    } else if (operand instanceof Literal literal
        && literal.value() instanceof ScalarValue.BytesValue text) {
      BigDecimal number = NumberText.parseNumeric(text.toString());
      if (fitsNumeric(number)) {
        return convertType(operand, TypeCoercion.getLiteralType(number));
      }
    }
    return convertType(operand, defaultType);
  }

  private static boolean fitsNumeric(BigDecimal number) {
    return number.scale() <= TypeCoercion.getLiteralType(number).scale()
        && (long) number.precision() - number.scale() <= DataType.MAX_PRECISION;
  }

  private Expression parseNumber(String text) {
    Long integer = Longs.tryParse(text);
    if (integer != null) {
      return Literal.ofLong(
          integer == integer.intValue() ? DataType.INTEGER : DataType.BIGINT, integer);
    }
    BigDecimal number = NumberText.parseNumeric(text);
    DataType type = TypeCoercion.getLiteralType(number);
    if (!fitsNumeric(number)) {
      if ((long) number.precision() - number.scale() > DataType.MAX_PRECISION
          && number.signum() != 0) {
        return oversizedLiterals.createLiteral(number);
      }
      type = DataType.NUMERIC;
    }
    return new Literal(type, ValueText.parse(type, text, timeZone));
  }

  static boolean isExactNumber(DataType type) {
    return type.isInteger() || type.kind() == TypeKind.NUMERIC;
  }

  private static Literal createInterval(long micros) {
    return new Literal(DataType.INTERVAL, new ScalarValue.Int128Value(0, micros));
  }
}
