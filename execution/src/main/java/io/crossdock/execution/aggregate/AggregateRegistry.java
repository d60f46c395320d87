package io.crossdock.execution.aggregate;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Expression;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate functions: their argument coercions, result and state types, and accumulators.
 *
 * <p>The arguments of an ordered-set function are its direct arguments and then its {@code WITHIN
 * GROUP} column.
 */
public final class AggregateRegistry {
  private static final int AVERAGE_SCALE = 16;
  private static final int MIN_AVERAGE_SCALE = 6;

  /** A resolved function and the factory of its accumulators. */
  record Binding(AggregateSignature signature, Function<Options, Accumulator> factory) {}

  /**
   * What a call adds to its signature.
   *
   * @param sortKeys the order of the call; the accumulator's input has their columns after the
   *     arguments
   */
  record Options(List<Expression> arguments, List<SortKey> sortKeys, boolean isDistinct) {}

  /** Returns the binding of a function for argument types, or null if it does not accept them. */
  private interface Resolver {
    @Nullable Binding resolveTypes(String name, List<DataType> types);
  }

  /** A {@link Resolver} of a function that has one argument. */
  private interface UnaryResolver {
    @Nullable Binding resolveType(String name, DataType type);
  }

  private static final Map<String, Resolver> RESOLVERS = createResolvers();

  private AggregateRegistry() {}

  private static Map<String, Resolver> createResolvers() {
    Map<String, Resolver> resolvers = new HashMap<>();
    resolvers.put(
        "count",
        (name, types) ->
            bind(
                name,
                types.stream().map(type -> replaceUnknown(type, DataType.TEXT)).toList(),
                DataType.BIGINT,
                List.of(DataType.BIGINT),
                _ -> new CountAccumulator()));
    resolvers.put("sum", adaptUnary(DataType.INTEGER, AggregateRegistry::resolveSum));
    resolvers.put("avg", adaptUnary(DataType.INTEGER, AggregateRegistry::resolveAverage));
    // any_value is the minimum, so that a rerun returns the same value.
    for (String name : List.of("min", "max", "any_value")) {
      resolvers.put(
          name,
          adaptUnary(DataType.TEXT, (_, type) -> resolveExtreme(name, type, !name.equals("max"))));
    }
    for (String name : List.of("bool_and", "every", "bool_or")) {
      resolvers.put(
          name,
          adaptUnary(
              DataType.BOOLEAN,
              (_, type) ->
                  type.equals(DataType.BOOLEAN)
                      ? resolveExtreme(name, type, !name.equals("bool_or"))
                      : null));
    }
    resolvers.put(
        "single_value",
        adaptUnary(
            DataType.TEXT,
            (name, type) ->
                bind(
                    name,
                    List.of(type),
                    type,
                    List.of(DataType.BIGINT, type),
                    _ -> new SingleValueAccumulator(createExtreme(type, true)))));
    return Map.copyOf(resolvers);
  }

  public static boolean isAggregate(String name) {
    return RESOLVERS.containsKey(name);
  }

  public static Set<String> getNames() {
    return RESOLVERS.keySet();
  }

  /**
   * Returns the signature of a call, or raises SQLSTATE 42883. An argument of type UNKNOWN gets a
   * concrete parameter type.
   */
  public static AggregateSignature resolve(String name, List<DataType> argumentTypes) {
    return resolveBinding(name, argumentTypes).signature();
  }

  /** Returns the signature of a call whose arguments have their parameter types. */
  public static AggregateSignature resolve(AggregateCall call) {
    return resolve(call.name(), getTypes(call.arguments()));
  }

  /**
   * Returns an accumulator for a call without {@code DISTINCT} or an order. The arguments have
   * their parameter types.
   */
  public static Accumulator createAccumulator(String name, List<Expression> arguments) {
    return resolveBinding(name, getTypes(arguments))
        .factory()
        .apply(new Options(arguments, List.of(), false));
  }

  /**
   * Returns an accumulator whose input is {@link #getInputs}. It does not apply the call's filter.
   */
  public static Accumulator createAccumulator(AggregateCall call) {
    Accumulator accumulator =
        resolveBinding(call.name(), getTypes(call.arguments()))
            .factory()
            .apply(new Options(call.arguments(), call.sortKeys(), call.isDistinct()));
    return call.isDistinct()
        ? new DistinctAccumulator(accumulator, getTypes(getInputs(call)))
        : accumulator;
  }

  /**
   * Returns the arguments of {@code call}, and then its sort columns if the function depends on
   * order.
   */
  public static List<Expression> getInputs(AggregateCall call) {
    List<Expression> inputs = new ArrayList<>(call.arguments());
    if (!resolve(call).isMergeable()) {
      call.sortKeys().forEach(key -> inputs.add(key.column()));
    }
    return inputs;
  }

  private static Binding resolveBinding(String name, List<DataType> types) {
    Resolver resolver = RESOLVERS.get(name);
    Binding binding = resolver == null ? null : resolver.resolveTypes(name, types);
    if (binding == null) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s(%s) does not exist"
              .formatted(
                  name, types.stream().map(DataType::toString).collect(Collectors.joining(", "))));
    }
    return binding;
  }

  private static @Nullable Binding resolveSum(String name, DataType type) {
    if (!type.isNumber() && !type.equals(DataType.INTERVAL)) {
      return null;
    }
    DataType resultType =
        switch (type.kind()) {
          case SMALLINT, INTEGER -> DataType.BIGINT;
          case BIGINT, NUMERIC -> DataType.ofNumeric(DataType.MAX_PRECISION, type.scale());
          default -> type;
        };
    return bind(name, List.of(type), resultType, getSumStateTypes(type), _ -> createSum(type));
  }

  private static @Nullable Binding resolveAverage(String name, DataType type) {
    if (!type.isNumber() && !type.equals(DataType.INTERVAL)) {
      return null;
    }
    List<DataType> stateTypes = new ArrayList<>(getSumStateTypes(type));
    stateTypes.addFirst(DataType.BIGINT);
    DataType resultType =
        type.isFloatingPoint()
            ? DataType.DOUBLE
            : type.isNumber() ? getQuotientType(type, 1) : type;
    return bind(
        name,
        List.of(type),
        resultType,
        stateTypes,
        _ -> new AverageAccumulator(createSum(type), stateTypes.size() - 1));
  }

  /** Returns the type of a mean of values of an exact type that are raised to {@code power}. */
  private static DataType getQuotientType(DataType type, int power) {
    int integerDigits =
        switch (type.kind()) {
          case SMALLINT, INTEGER -> 10;
          case BIGINT -> 19;
          default -> type.precision() - type.scale();
        };
    int scale =
        Math.clamp(
            DataType.MAX_PRECISION - (long) power * integerDigits,
            MIN_AVERAGE_SCALE,
            AVERAGE_SCALE);
    return DataType.ofNumeric(DataType.MAX_PRECISION, Math.max(scale, type.scale()));
  }

  private static List<DataType> getSumStateTypes(DataType type) {
    return switch (type.kind()) {
      case REAL, DOUBLE ->
          BinnedSumAccumulator.getStateTypes(BinnedSumAccumulator.DEFAULT_BIN_COUNT);
      case INTERVAL -> IntervalSumAccumulator.STATE_TYPES;
      default -> ExactSumAccumulator.getStateTypes(type);
    };
  }

  private static SumAccumulator createSum(DataType type) {
    return switch (type.kind()) {
      case REAL, DOUBLE -> new BinnedSumAccumulator(BinnedSumAccumulator.DEFAULT_BIN_COUNT);
      case INTERVAL -> new IntervalSumAccumulator();
      default -> new ExactSumAccumulator(type);
    };
  }

  private static Binding resolveExtreme(String name, DataType type, boolean isMinimum) {
    return bind(name, List.of(type), type, List.of(type), _ -> createExtreme(type, isMinimum));
  }

  private static Accumulator createExtreme(DataType type, boolean isMinimum) {
    return PrimitiveExtremeAccumulator.isSupported(type)
        ? new PrimitiveExtremeAccumulator(isMinimum)
        : new ValueExtremeAccumulator(type, isMinimum);
  }

  private static Resolver adaptUnary(DataType defaultType, UnaryResolver resolver) {
    return (name, types) ->
        types.size() == 1
            ? resolver.resolveType(name, replaceUnknown(types.getFirst(), defaultType))
            : null;
  }

  private static DataType replaceUnknown(DataType type, DataType defaultType) {
    return type.kind() == TypeKind.UNKNOWN ? defaultType : type;
  }

  private static Binding bind(
      String name,
      List<DataType> parameterTypes,
      DataType resultType,
      List<DataType> stateTypes,
      Function<Options, Accumulator> factory) {
    return new Binding(
        new AggregateSignature(name, parameterTypes, resultType, List.copyOf(stateTypes)), factory);
  }

  private static List<DataType> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }
}
