package io.crossdock.execution.aggregate;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.aggregate.accumulator.BitwiseAccumulator;
import io.crossdock.execution.aggregate.accumulator.CountAccumulator;
import io.crossdock.execution.aggregate.accumulator.KeyedExtremeAccumulator;
import io.crossdock.execution.aggregate.accumulator.PrimitiveExtremeAccumulator;
import io.crossdock.execution.aggregate.accumulator.SingleValueAccumulator;
import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.execution.aggregate.accumulator.ValueExtremeAccumulator;
import io.crossdock.execution.aggregate.collecting.AggregateOptions;
import io.crossdock.execution.aggregate.collecting.BoundaryAccumulator;
import io.crossdock.execution.aggregate.collecting.CollectingAccumulator;
import io.crossdock.execution.aggregate.collecting.CollectingFunctions;
import io.crossdock.execution.aggregate.collecting.DistinctAccumulator;
import io.crossdock.execution.aggregate.collecting.DistinctCountSketch;
import io.crossdock.execution.aggregate.collecting.PercentileAccumulator;
import io.crossdock.execution.aggregate.collecting.PercentileSketch;
import io.crossdock.execution.aggregate.collecting.SketchAccumulator;
import io.crossdock.execution.aggregate.sum.AverageAccumulator;
import io.crossdock.execution.aggregate.sum.BinnedSumAccumulator;
import io.crossdock.execution.aggregate.sum.ExactSumAccumulator;
import io.crossdock.execution.aggregate.sum.IntervalSumAccumulator;
import io.crossdock.execution.aggregate.sum.Moments;
import io.crossdock.execution.aggregate.sum.MomentsAccumulator;
import io.crossdock.execution.aggregate.sum.ScaledMomentsAccumulator;
import io.crossdock.execution.aggregate.sum.ScaledSumAccumulator;
import io.crossdock.execution.aggregate.sum.SumAccumulator;
import io.crossdock.execution.function.cast.ResultConverter;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Expression;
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
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate functions: their argument coercions, result and state types, and accumulators.
 *
 * <p>The arguments of an ordered-set function are its direct arguments and then its {@code WITHIN
 * GROUP} column.
 */
public final class AggregateRegistry {
  /**
   * The mergeable form of percentiles, which only the optimizer calls. Its arguments are a column
   * of physical type INT, LONG or DOUBLE, and then literals: whether the order ascends, and for
   * each percentile its fraction and whether it interpolates.
   */
  public static final String SELECT_PERCENTILES = "select_percentiles";

  /** See {@link BoundaryAccumulator}. Only the optimizer calls it. */
  public static final String SORT_BOUNDARIES = "sort_boundaries";

  /**
   * Before the name of a mergeable function, gives NULL for a group whose result has a data error.
   * Only plans that stay on one worker use it.
   */
  public static final String NULL_ON_ERROR_PREFIX = "null_on_error:";

  /** Like {@link #NULL_ON_ERROR_PREFIX}, but gives the message of that error, or NULL. */
  public static final String ERROR_MESSAGE_PREFIX = "error_message:";

  private static final List<DataType> DOUBLE_PAIR = List.of(DataType.DOUBLE, DataType.DOUBLE);

  /** A resolved function and the factory of its accumulators. */
  record Binding(AggregateSignature signature, Function<AggregateOptions, Accumulator> factory) {}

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
                options -> new CountAccumulator(options.store())));
    resolvers.put("sum", adaptUnary(DataType.INTEGER, AggregateRegistry::resolveSum));
    resolvers.put("avg", adaptUnary(DataType.INTEGER, AggregateRegistry::resolveAverage));
    // any_value is the minimum, so that a rerun returns the same value.
    for (String name : List.of("min", "max", "any_value")) {
      resolvers.put(
          name,
          adaptUnary(
              DataType.TEXT,
              (_, type) -> resolveExtreme(name, getExtremeType(type), !name.equals("max"))));
    }
    resolvers.put("min_by", (name, types) -> resolveKeyedExtreme(name, types, true));
    resolvers.put("max_by", (name, types) -> resolveKeyedExtreme(name, types, false));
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
    addBitwise(resolvers, "bit_and", (left, right) -> left & right);
    addBitwise(resolvers, "bit_or", (left, right) -> left | right);
    addBitwise(resolvers, "bit_xor", (left, right) -> left ^ right);
    addStatistics(resolvers);
    addCollectingFunctions(resolvers);
    resolvers.put(
        "approx_count_distinct",
        adaptUnary(
            DataType.TEXT,
            (name, type) ->
                bind(
                    name,
                    List.of(type),
                    DataType.BIGINT,
                    SketchAccumulator.STATE_TYPES,
                    _ -> new DistinctCountSketch())));
    resolvers.put(
        "approx_percentile",
        adaptDoublePair(
            DataType.DOUBLE,
            SketchAccumulator.STATE_TYPES,
            options -> new PercentileSketch(options.arguments().get(1))));
    return Map.copyOf(resolvers);
  }

  private static void addBitwise(
      Map<String, Resolver> resolvers, String name, LongBinaryOperator operator) {
    resolvers.put(
        name,
        adaptUnary(
            DataType.INTEGER,
            (_, type) ->
                type.isInteger()
                    ? bind(
                        name,
                        List.of(type),
                        type,
                        List.of(type),
                        _ -> new BitwiseAccumulator(operator))
                    : null));
  }

  private static void addStatistics(Map<String, Resolver> resolvers) {
    Moments.getUnaryStatistics()
        .forEach((name, statistic) ->
            resolvers.put(
                name,
                adaptUnary(
                    DataType.DOUBLE,
                    (_, type) -> {
                      if (!type.isNumber()) {
                        return null;
                      }
                      if (type.isUnconstrainedNumeric()) {
                        return bind(
                            name,
                            List.of(type),
                            type,
                            ScaledMomentsAccumulator.STATE_TYPES,
                            _ -> new ScaledMomentsAccumulator(statistic));
                      }
                      DataType resultType =
                          type.isFloatingPoint() ? DataType.DOUBLE : DataType.NUMERIC;
                      return bind(
                          name,
                          List.of(type),
                          resultType,
                          MomentsAccumulator.getStateTypes(1),
                          _ -> new MomentsAccumulator(name, List.of(type), statistic));
                    })));
    Moments.getBinaryStatistics()
        .forEach((name, statistic) ->
            resolvers.put(
                name,
                adaptDoublePair(
                    DataType.DOUBLE,
                    MomentsAccumulator.getStateTypes(2),
                    _ -> new MomentsAccumulator(name, DOUBLE_PAIR, statistic))));
    resolvers.put(
        "regr_count",
        adaptDoublePair(
            DataType.BIGINT,
            List.of(DataType.BIGINT),
            options -> new CountAccumulator(options.store())));
  }

  private static void addCollectingFunctions(Map<String, Resolver> resolvers) {
    resolvers.put(
        "array_agg",
        adaptUnary(
            DataType.TEXT,
            (name, type) ->
                bind(
                    name,
                    List.of(type),
                    DataType.ofArray(type),
                    List.of(),
                    options ->
                        new CollectingAccumulator(options, -1, CollectingFunctions::appendArray))));
    resolvers.put(
        "mode",
        adaptUnary(
            DataType.TEXT,
            (name, type) ->
                bind(
                    name,
                    List.of(type),
                    type,
                    List.of(),
                    options -> createOrderedSet(name, options, CollectingFunctions::appendMode))));
    resolvers.put("string_agg", AggregateRegistry::resolveStringAggregate);
    resolvers.put("percentile_cont", (name, types) -> resolvePercentile(name, types, true));
    resolvers.put("percentile_disc", (name, types) -> resolvePercentile(name, types, false));
  }

  private static @Nullable Binding resolveStringAggregate(String name, List<DataType> types) {
    DataType type = types.contains(DataType.BYTEA) ? DataType.BYTEA : DataType.TEXT;
    if (types.size() != 2
        || !types.stream()
            .allMatch(argument -> replaceUnknown(argument, type).kind() == type.kind())) {
      return null;
    }
    return bind(
        name,
        List.of(type, type),
        type,
        List.of(),
        options -> new CollectingAccumulator(options, 0, CollectingFunctions::appendJoinedString));
  }

  private static @Nullable Binding resolvePercentile(
      String name, List<DataType> types, boolean interpolates) {
    if (types.size() != 2) {
      return null;
    }
    boolean isArray = types.getFirst().kind() == TypeKind.ARRAY;
    DataType valueType =
        interpolates && isConvertibleToDouble(types.get(1))
            ? DataType.DOUBLE
            : replaceUnknown(types.get(1), DataType.TEXT);
    if (!isConvertibleToDouble(isArray ? types.getFirst().getElementType() : types.getFirst())
        || (interpolates
            && !valueType.equals(DataType.DOUBLE)
            && !valueType.equals(DataType.INTERVAL))) {
      return null;
    }
    return bind(
        name,
        List.of(isArray ? DataType.ofArray(DataType.DOUBLE) : DataType.DOUBLE, valueType),
        isArray ? DataType.ofArray(valueType) : valueType,
        List.of(),
        options ->
            createOrderedSet(
                name,
                options,
                (arguments, rows, results) ->
                    CollectingFunctions.appendPercentiles(arguments, rows, results, interpolates)));
  }

  private static Accumulator createOrderedSet(
      String name, AggregateOptions options, CollectingAccumulator.Finisher finisher) {
    if (options.sortKeys().isEmpty()) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate " + name);
    }
    return new CollectingAccumulator(options, options.arguments().size() - 1, finisher);
  }

  private static Resolver adaptDoublePair(
      DataType resultType,
      List<DataType> stateTypes,
      Function<AggregateOptions, Accumulator> factory) {
    return (name, types) ->
        types.size() == 2 && types.stream().allMatch(AggregateRegistry::isConvertibleToDouble)
            ? bind(name, DOUBLE_PAIR, resultType, stateTypes, factory)
            : null;
  }

  private static boolean isConvertibleToDouble(DataType type) {
    return replaceUnknown(type, DataType.DOUBLE).isNumber();
  }

  public static boolean isAggregate(String name) {
    return RESOLVERS.containsKey(name);
  }

  /**
   * Returns the state columns of {@code call}, or none if it cannot be merged. The state of a
   * {@code DISTINCT} call grows with its input.
   */
  public static List<DataType> getStateTypes(AggregateCall call) {
    return call.isDistinct()
        ? getInputs(call).stream().map(input -> DataType.ofArray(input.type())).toList()
        : resolve(call).stateTypes();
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
        .apply(new AggregateOptions(arguments, List.of(), false, new StateWords()));
  }

  /**
   * Returns an accumulator whose input is {@link #getInputs}. It does not apply the call's filter.
   */
  public static Accumulator createAccumulator(AggregateCall call) {
    return createAccumulator(call, new StateWords());
  }

  static Accumulator createAccumulator(AggregateCall call, StateWords store) {
    Binding binding = resolveBinding(call.name(), getTypes(call.arguments()));
    Accumulator accumulator =
        binding
            .factory()
            .apply(
                new AggregateOptions(call.arguments(), call.sortKeys(), call.isDistinct(), store));
    DataType resultType = binding.signature().resultType();
    if (!resultType.equals(call.output().type())) {
      accumulator =
          new ConvertingAccumulator(
              accumulator, new ResultConverter(resultType, call.output().type()));
    }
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
    boolean returnsMessages = name.startsWith(ERROR_MESSAGE_PREFIX);
    if (returnsMessages || name.startsWith(NULL_ON_ERROR_PREFIX)) {
      Binding original = resolveBinding(name.substring(name.indexOf(':') + 1), types);
      DataType resultType = original.signature().resultType();
      return bind(
          name,
          types,
          returnsMessages ? DataType.TEXT : resultType,
          original.signature().stateTypes(),
          options ->
              new CatchingAccumulator(
                  original.factory().apply(options), resultType, returnsMessages));
    }
    if (name.equals(SELECT_PERCENTILES)) {
      return bind(
          name,
          types,
          DataType.ofArray(types.getFirst()),
          PercentileAccumulator.STATE_TYPES,
          options -> new PercentileAccumulator(options.arguments()));
    }
    if (name.equals(SORT_BOUNDARIES)) {
      return bind(
          name,
          types,
          BoundaryAccumulator.getResultType(types),
          BoundaryAccumulator.getStateTypes(types),
          options -> new BoundaryAccumulator(options.arguments()));
    }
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
          case BIGINT, NUMERIC ->
              type.isUnconstrainedNumeric()
                  ? type
                  : DataType.ofNumeric(DataType.MAX_PRECISION, type.scale());
          default -> type;
        };
    return bind(
        name,
        List.of(type),
        resultType,
        getSumStateTypes(type),
        options -> createSum(type, options.store()));
  }

  private static @Nullable Binding resolveAverage(String name, DataType type) {
    if (!type.isNumber() && !type.equals(DataType.INTERVAL)) {
      return null;
    }
    List<DataType> stateTypes = new ArrayList<>(getSumStateTypes(type));
    stateTypes.addFirst(DataType.BIGINT);
    DataType resultType =
        type.isFloatingPoint() ? DataType.DOUBLE : type.isNumber() ? DataType.NUMERIC : type;
    return bind(
        name,
        List.of(type),
        resultType,
        stateTypes,
        options ->
            new AverageAccumulator(
                createSum(type, options.store()), stateTypes.size() - 1, options.store()));
  }

  private static List<DataType> getSumStateTypes(DataType type) {
    if (type.isUnconstrainedNumeric()) {
      return List.of(type);
    }
    return switch (type.kind()) {
      case REAL, DOUBLE ->
          BinnedSumAccumulator.getStateTypes(BinnedSumAccumulator.DEFAULT_BIN_COUNT);
      case INTERVAL -> IntervalSumAccumulator.STATE_TYPES;
      default -> ExactSumAccumulator.getStateTypes(type);
    };
  }

  private static SumAccumulator createSum(DataType type, StateWords store) {
    if (type.isUnconstrainedNumeric()) {
      return new ScaledSumAccumulator();
    }
    return switch (type.kind()) {
      case REAL, DOUBLE -> new BinnedSumAccumulator(BinnedSumAccumulator.DEFAULT_BIN_COUNT);
      case INTERVAL -> new IntervalSumAccumulator();
      default -> new ExactSumAccumulator(type, store);
    };
  }

  private static Binding resolveExtreme(String name, DataType type, boolean isMinimum) {
    return bind(name, List.of(type), type, List.of(type), _ -> createExtreme(type, isMinimum));
  }

  private static @Nullable Binding resolveKeyedExtreme(
      String name, List<DataType> types, boolean isMinimum) {
    if (types.size() != 2) {
      return null;
    }
    DataType valueType = replaceUnknown(types.getFirst(), DataType.TEXT);
    DataType keyType = replaceUnknown(types.getLast(), DataType.TEXT);
    DataType stateType = KeyedExtremeAccumulator.createStateType(valueType, keyType);
    return bind(
        name,
        List.of(valueType, keyType),
        valueType,
        List.of(stateType),
        _ -> new KeyedExtremeAccumulator(stateType, isMinimum));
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
      Function<AggregateOptions, Accumulator> factory) {
    return new Binding(
        new AggregateSignature(name, parameterTypes, resultType, List.copyOf(stateTypes)), factory);
  }

  private static List<DataType> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  /** PostgreSQL has no min or max of VARCHAR or NAME, so it uses that of TEXT. */
  private static DataType getExtremeType(DataType type) {
    return type.textVariant() == DataType.TextVariant.VARCHAR
            || type.textVariant() == DataType.TextVariant.NAME
        ? DataType.TEXT
        : type;
  }
}
