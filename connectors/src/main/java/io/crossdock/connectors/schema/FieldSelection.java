package io.crossdock.connectors.schema;

import io.crossdock.connectors.json.FieldNames;
import io.crossdock.vector.DataType;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a message that a column reads. A decoder skips the others. The selection of a list
 * is that of its elements. Immutable.
 */
public final class FieldSelection {
  public static final FieldSelection ALL = new FieldSelection(null, List.of());

  /** Null unless the column is a row. */
  private final @Nullable FieldNames names;

  /** Those of a row's fields, or that of a map's values. Empty if everything is read. */
  private final List<FieldSelection> children;

  private FieldSelection(@Nullable FieldNames names, List<FieldSelection> children) {
    this.names = names;
    this.children = children;
  }

  public static FieldSelection forType(DataType type) {
    return switch (type.kind()) {
      case ROW ->
          new FieldSelection(
              new FieldNames(type.fields()),
              type.fields().stream().map(field -> forType(field.type())).toList());
      case MAP ->
          new FieldSelection(
              null, List.of(forType(type.getElementType().fields().getLast().type())));
      case ARRAY -> forType(type.getElementType());
      default -> ALL;
    };
  }

  /** Returns true if fields are read by their declared names. */
  boolean isRow() {
    return names != null;
  }

  /** Returns true if {@code name}, which is read, and one of {@code others} fill the same field. */
  boolean sharesField(String name, Collection<String> others) {
    FieldNames declared = names;
    return declared == null
        ? others.contains(name)
        : others.stream().anyMatch(other -> declared.findField(other) == declared.findField(name));
  }

  /** Returns null if the field is not read. */
  @Nullable FieldSelection findField(String name) {
    if (names == null) {
      return children.isEmpty() ? this : children.getFirst();
    }
    int index = names.findField(name);
    return index < 0 ? null : children.get(index);
  }
}
