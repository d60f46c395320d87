package io.crossdock.plan.table;

import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a scan finds the columns of a file that another program wrote.
 *
 * @param constants by column name, the value in every row if the file does not store the column: a
 *     partition value or an initial default
 * @param nameMapping the ids of fields that have none; empty if they have the columns' names
 */
public record FileProjection(Map<String, ScalarValue> constants, List<FieldMapping> nameMapping) {
  /** The names under which files store the field {@code fieldId}. */
  public record FieldMapping(int fieldId, List<String> names, List<FieldMapping> children) {}

  /** Returns null if the projection would have no effect. */
  public static @Nullable FileProjection of(
      Map<String, ScalarValue> constants, List<FieldMapping> nameMapping) {
    return constants.isEmpty() && nameMapping.isEmpty()
        ? null
        : new FileProjection(constants, nameMapping);
  }
}
