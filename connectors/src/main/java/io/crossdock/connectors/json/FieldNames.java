package io.crossdock.connectors.json;

import io.crossdock.vector.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Finds declared fields by name. SQL folds names to lower case, which JSON producers do not. */
public final class FieldNames {
  private final Map<String, Integer> exactIndexes = new HashMap<>();
  private final Map<String, Integer> lowerCaseIndexes = new HashMap<>();

  public FieldNames(List<DataType.Field> fields) {
    for (int i = 0; i < fields.size(); i++) {
      exactIndexes.putIfAbsent(fields.get(i).name(), i);
      lowerCaseIndexes.putIfAbsent(fields.get(i).name().toLowerCase(Locale.ROOT), i);
    }
  }

  /** Returns the index of the field, or -1. */
  public int findExact(String name) {
    return exactIndexes.getOrDefault(name, -1);
  }

  /** Returns the index of the field with exactly this name, or else in another case, or -1. */
  public int findField(String name) {
    int index = findExact(name);
    return index >= 0 ? index : findIgnoringCase(name);
  }

  /** Returns the index of the first field whose name differs at most in case, or -1. */
  public int findIgnoringCase(String name) {
    return lowerCaseIndexes.getOrDefault(name.toLowerCase(Locale.ROOT), -1);
  }
}
