package io.crossdock.sql.syntax;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The functions that take lambdas, with Trino's names and meanings. */
public enum HigherOrderFunction {
  TRANSFORM(1),
  FILTER(1),
  ANY_MATCH(1),
  ALL_MATCH(1),
  NONE_MATCH(1),
  ZIP_WITH(2),
  REDUCE(2),
  MAP_FILTER(1),
  TRANSFORM_KEYS(1),
  TRANSFORM_VALUES(1);

  private static final Map<String, HigherOrderFunction> FUNCTIONS_BY_NAME = new HashMap<>();

  static {
    for (HigherOrderFunction function : values()) {
      FUNCTIONS_BY_NAME.put(Ascii.toLowerCase(function.name()), function);
    }
    FUNCTIONS_BY_NAME.putAll(
        Map.of(
            "list_transform",
            TRANSFORM,
            "list_filter",
            FILTER,
            "aggregate",
            REDUCE,
            "forall",
            ALL_MATCH));
  }

  private final int valueCount;

  HigherOrderFunction(int valueCount) {
    this.valueCount = valueCount;
  }

  public static Optional<HigherOrderFunction> findByName(String name) {
    return Optional.ofNullable(FUNCTIONS_BY_NAME.get(name));
  }

  /** Returns the number of arguments before the first lambda. */
  public int getValueCount() {
    return valueCount;
  }
}
