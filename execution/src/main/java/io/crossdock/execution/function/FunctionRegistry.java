package io.crossdock.execution.function;

import com.google.common.collect.Sets;
import io.crossdock.execution.function.arithmetic.DecimalArithmetic;
import io.crossdock.execution.function.arithmetic.FloatingPointArithmetic;
import io.crossdock.execution.function.arithmetic.IntegerArithmetic;
import io.crossdock.execution.function.arithmetic.MathFunctions;
import io.crossdock.execution.function.array.ArrayFunctions;
import io.crossdock.execution.function.array.ElementFunctions;
import io.crossdock.execution.function.array.LambdaFunctions;
import io.crossdock.execution.function.array.MapFunctions;
import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.cast.ResultConverter;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.execution.function.datetime.CalendarUnits;
import io.crossdock.execution.function.datetime.DateTimeArithmetic;
import io.crossdock.execution.function.datetime.DateTimeFields;
import io.crossdock.execution.function.datetime.DateTimeFunctions;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.definition.Signature;
import io.crossdock.execution.function.format.FormattingFunctions;
import io.crossdock.execution.function.json.JsonFunctions;
import io.crossdock.execution.function.json.JsonPathFunctions;
import io.crossdock.execution.function.kernel.BoundKernel;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.execution.function.regex.RegexFunctions;
import io.crossdock.execution.function.string.EditDistance;
import io.crossdock.execution.function.string.LikePattern;
import io.crossdock.execution.function.string.StringFunctions;
import io.crossdock.execution.function.string.TextUtilityFunctions;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The scalar functions and operators, under PostgreSQL's names. An untyped string literal is a
 * {@link Expression.Literal} of type UNKNOWN that holds its text.
 */
public final class FunctionRegistry {
  /**
   * The call of a cast and its operand that returns NULL where the cast alone has a data error. It
   * has no overload.
   */
  public static final String TRY_CAST = "try_cast";

  private static final String EXTENSION_CATEGORY = "Extensions";

  private static final FunctionTable TABLE = createTable();

  private static final Set<String> EXTENSION_NAMES =
      TABLE.definitions.stream()
          .filter(definition -> definition.category.equals(EXTENSION_CATEGORY))
          .flatMap(definition -> definition.names.stream())
          .collect(Collectors.toUnmodifiableSet());

  private record Resolution(FunctionTable.Overload overload, Signature.Match match) {
    DataType deriveResultType(List<Expression> arguments) {
      FunctionTable.ResultRule rule = overload.rule();
      return rule == null
          ? overload.signature().getResultType(match)
          : rule.deriveType(match.argumentTypes(), arguments);
    }
  }

  private FunctionRegistry() {}

  public static boolean hasFunction(String name) {
    return TABLE.overloadsByName.containsKey(name);
  }

  public static Set<String> getFunctionNames() {
    return new TreeSet<>(TABLE.overloadsByName.keySet());
  }

  /** Returns true if equal arguments give equal results within one job. */
  public static boolean isDeterministic(String name) {
    return !hasOverloadWith(name, Trait.VOLATILE);
  }

  /** Returns true if no function in {@code expression} is volatile. */
  public static boolean isDeterministic(Expression expression) {
    return !Expressions.containsMatch(
        expression, node -> node instanceof Expression.Call call && !isDeterministic(call.name()));
  }

  /** Returns true if every overload returns NULL for any NULL argument. */
  public static boolean isStrict(String name) {
    return !hasOverloadWith(name, Trait.ACCEPTS_NULL);
  }

  /** Returns false only if {@code expression} raises no error for any input. */
  public static boolean canFail(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node ->
            switch (node) {
              case Expression.Call call ->
                  !call.name().equals(TRY_CAST)
                      && !DecimalArithmetic.alwaysFits(call)
                      && !LikePattern.hasValidPattern(call)
                      && !resolveOverload(call.name(), call.arguments())
                          .overload()
                          .traits()
                          .contains(Trait.INFALLIBLE);
              case Expression.Cast cast -> Casts.canFail(cast.operand().type(), cast.type());
              default -> false;
            });
  }

  /** Like {@link #canFail}, but ignores the errors of the operands of {@code expression}. */
  public static boolean canFailItself(Expression expression) {
    return canFail(
        expression.mapChildren(operand ->
            operand instanceof Expression.Literal || operand instanceof Expression.Lambda
                ? operand
                : new Column(0, "operand", operand.type())));
  }

  /** Returns true if the errors of the arguments must arise within the call. */
  public static boolean handlesErrors(String name) {
    return name.equals(TRY_CAST) || hasOverloadWith(name, Trait.HANDLES_ERRORS);
  }

  /**
   * Returns true if a user function named {@code name} can exist, because an earlier release lacked
   * the built-in one. Calls keep meaning the user function.
   */
  public static boolean canBeUserFunction(String name) {
    return !hasFunction(name) || EXTENSION_NAMES.contains(name);
  }

  /** Resolves a call whose arguments are not literals. */
  public static ResolvedFunction resolveTypes(String name, List<DataType> argumentTypes) {
    return resolveFunction(
        name, argumentTypes.stream().<Expression>map(type -> new Column(0, "", type)).toList());
  }

  /** Resolves a call, or fails with 42883. Literals can make the types more precise. */
  public static ResolvedFunction resolveFunction(String name, List<Expression> arguments) {
    Resolution resolution = resolveOverload(name, arguments);
    return new ResolvedFunction(
        resolution.match().argumentTypes(), resolution.deriveResultType(arguments));
  }

  /** Resolves a call and casts its arguments. */
  public static Expression createCall(String name, List<Expression> arguments) {
    ResolvedFunction function = resolveFunction(name, arguments);
    List<Expression> coerced = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      coerced.add(TypeCoercion.coerce(arguments.get(i), function.argumentTypes().get(i)));
    }
    return new Expression.Call(name, List.copyOf(coerced), function.resultType());
  }

  /**
   * Creates the kernel of a call whose arguments have their resolved types. It returns the call's
   * type, which in a stored plan can differ from the function's.
   */
  public static BoundKernel bindKernel(Expression.Call call, EvaluationContext context) {
    Resolution resolution = resolveOverload(call.name(), call.arguments());
    List<DataType> types = resolution.match().argumentTypes();
    for (int i = 0; i < types.size(); i++) {
      DataType type = call.arguments().get(i).type();
      // The first release had no jsonb. Its kernels accept any JSON text, as they must for files.
      if (types.get(i).kind() != type.kind() && !(types.get(i).isJson() && type.isJson())) {
        throw new IllegalArgumentException("%s requires argument types %s".formatted(call, types));
      }
    }
    Set<Trait> traits = resolution.overload().traits();
    // A NULL row of an unconstrained NUMERIC has no bytes that a kernel could decode.
    return new BoundKernel(
        createKernel(call, resolution, context),
        types.contains(DataType.NUMERIC)
            ? Sets.difference(traits, Set.of(Trait.DENSE)).immutableCopy()
            : traits);
  }

  private static Kernel createKernel(
      Expression.Call call, Resolution resolution, EvaluationContext context) {
    DataType resultType = deriveKernelType(call, resolution);
    Kernel kernel =
        resolution
            .overload()
            .factory()
            .createKernel(new CallSite(call.arguments(), resultType, context));
    if (resultType.equals(call.type())) {
      return kernel;
    }
    ResultConverter converter = new ResultConverter(resultType, call.type());
    return (arguments, rowCount, result) ->
        converter.convertResults(
            computed -> kernel.apply(arguments, rowCount, computed), rowCount, result);
  }

  private static DataType deriveKernelType(Expression.Call call, Resolution resolution) {
    if (resolution.overload().traits().contains(Trait.CONVERSION)) {
      return call.type();
    }
    DataType type = resolution.deriveResultType(call.arguments());
    if (type.equalsIgnoringTextVariants(call.type())) {
      return call.type();
    }
    // An argument that became a literal after planning must not limit the digits of the result.
    return call.type().isUnconstrainedNumeric() && !type.isUnconstrainedNumeric()
        ? resolveTypes(call.name(), call.arguments().stream().map(Expression::type).toList())
            .resultType()
        : type;
  }

  static List<FunctionTable.Definition> getDefinitions() {
    return TABLE.definitions;
  }

  private static boolean hasOverloadWith(String name, Trait trait) {
    return TABLE.overloadsByName.getOrDefault(name, List.of()).stream()
        .anyMatch(overload -> overload.traits().contains(trait));
  }

  private static Resolution resolveOverload(String name, List<Expression> arguments) {
    boolean isOperator = !Character.isLetter(name.charAt(0));
    List<DataType> knownTypes =
        arguments.stream()
            .map(Expression::type)
            .filter(type -> !type.equals(DataType.UNKNOWN))
            .toList();
    Resolution best = null;
    for (FunctionTable.Overload overload : TABLE.overloadsByName.getOrDefault(name, List.of())) {
      Signature.Match match =
          overload
              .signature()
              .matchArguments(arguments, overload.traits().contains(Trait.FLOATING_POINT_ONLY));
      if (match == null) {
        continue;
      }
      // An untyped operand first takes the type of the other operand.
      if (isOperator
          && knownTypes.size() == 1
          && overload.signature().isBinaryOf(knownTypes.getFirst())) {
        return new Resolution(overload, match);
      }
      if (best == null || match.score() > best.match().score()) {
        best = new Resolution(overload, match);
      }
    }
    if (best == null) {
      List<String> types = arguments.stream().map(argument -> argument.type().toString()).toList();
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          isOperator
              ? "operator does not exist: "
                  + (types.size() == 1 ? name + " " : "")
                  + String.join(" " + name + " ", types)
              : "function %s(%s) does not exist".formatted(name, String.join(", ", types)));
    }
    return best;
  }

  private static FunctionTable createTable() {
    FunctionTable table = new FunctionTable();
    table.startCategory("Arithmetic");
    IntegerArithmetic.defineFunctions(table);
    DecimalArithmetic.defineFunctions(table);
    FloatingPointArithmetic.defineFunctions(table);
    table.startCategory("Mathematics");
    MathFunctions.defineFunctions(table);
    table.startCategory("Strings");
    StringFunctions.defineFunctions(table);
    TextUtilityFunctions.defineFunctions(table);
    table.startCategory("Pattern matching");
    LikePattern.defineFunctions(table);
    RegexFunctions.defineFunctions(table);
    table.startCategory("Dates and times");
    DateTimeArithmetic.defineFunctions(table);
    DateTimeFields.defineFunctions(table);
    DateTimeFunctions.defineFunctions(table);
    table.startCategory("Formatting");
    FormattingFunctions.defineFunctions(table);
    table.startCategory("Arrays, maps and rows");
    ArrayFunctions.defineFunctions(table);
    table.startCategory("JSON");
    JsonFunctions.defineFunctions(table);
    JsonPathFunctions.defineFunctions(table);
    table.startCategory("Miscellaneous");
    GeneralFunctions.defineFunctions(table);
    table.startCategory(EXTENSION_CATEGORY);
    ElementFunctions.defineFunctions(table);
    MapFunctions.defineFunctions(table);
    LambdaFunctions.defineFunctions(table);
    JsonPathFunctions.defineQueryFunctions(table);
    CalendarUnits.defineFunctions(table);
    RegexFunctions.defineExtractions(table);
    EditDistance.defineFunctions(table);
    return table;
  }
}
