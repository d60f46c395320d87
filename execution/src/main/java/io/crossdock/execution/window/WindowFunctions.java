package io.crossdock.execution.window;

import io.crossdock.execution.function.ResolvedFunction;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The signatures of the window functions that are not aggregates. */
public final class WindowFunctions {
  private static final Map<String, String> DESCRIPTIONS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("row_number", "Number of the row in its partition, from 1."),
              Map.entry("rank", "Row number of the first peer of the row."),
              Map.entry("dense_rank", "Number of the row's peer group, from 1."),
              Map.entry("percent_rank", "(rank - 1) / (partition rows - 1)."),
              Map.entry("cume_dist", "Fraction of the partition up to the row's last peer."),
              Map.entry("ntile", "`ntile(n)`: number of the row's bucket among n of equal size."),
              Map.entry("lag", "`lag(value [, offset [, default]])`: value of an earlier row."),
              Map.entry("lead", "`lead(value [, offset [, default]])`: value of a later row."),
              Map.entry("first_value", "`first_value(value)`: value of the frame's first row."),
              Map.entry("last_value", "`last_value(value)`: value of the frame's last row."),
              Map.entry("nth_value", "`nth_value(value, n)`: value of the frame's nth row.")));

  private WindowFunctions() {}

  public static boolean hasFunction(String name) {
    return DESCRIPTIONS.containsKey(name);
  }

  /** Returns the description of each function by name. */
  public static Map<String, String> getDescriptions() {
    return Collections.unmodifiableMap(DESCRIPTIONS);
  }

  /** Resolves a call, or fails with 42883. */
  public static ResolvedFunction resolveTypes(String name, List<DataType> types) {
    ResolvedFunction function =
        switch (name) {
          case "row_number", "rank", "dense_rank" ->
              new ResolvedFunction(List.of(), DataType.BIGINT);
          case "percent_rank", "cume_dist" -> new ResolvedFunction(List.of(), DataType.DOUBLE);
          case "ntile" -> new ResolvedFunction(List.of(DataType.BIGINT), DataType.INTEGER);
          case "first_value", "last_value" -> resolveValueFunction(types, 1);
          case "nth_value" -> resolveValueFunction(types, 2);
          case "lag", "lead" -> resolveValueFunction(types, Math.clamp(types.size(), 1, 3));
          default -> null;
        };
    if (function == null
        || function.argumentTypes().size() != types.size()
        || !IntStream.range(0, types.size())
            .allMatch(i ->
                TypeCoercion.canCastImplicitly(types.get(i), function.argumentTypes().get(i)))) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "window function %s(%s) does not exist"
              .formatted(
                  name, types.stream().map(DataType::toString).collect(Collectors.joining(", "))));
    }
    return function;
  }

  /** Resolves the first {@code count} of the parameters (value, offset, default). */
  private static @Nullable ResolvedFunction resolveValueFunction(List<DataType> types, int count) {
    if (types.size() != count) {
      return null;
    }
    DataType type =
        TypeCoercion.getScalePreservingType(
            List.of(types.getFirst(), types.get(count == 3 ? 2 : 0)));
    return new ResolvedFunction(List.of(type, DataType.BIGINT, type).subList(0, count), type);
  }
}
