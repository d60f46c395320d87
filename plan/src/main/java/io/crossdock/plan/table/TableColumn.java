package io.crossdock.plan.table;

import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table or file, or a component of a nested column.
 *
 * @param fieldId the Iceberg field id, or {@link #NO_FIELD_ID} for a column that is found by name
 * @param children the element of an ARRAY, the key and value of a MAP, or the fields of a ROW
 */
public record TableColumn(
    int fieldId,
    String name,
    DataType type,
    boolean nullable,
    List<TableColumn> children,
    @Nullable TypeModifier modifier) {
  public static final int NO_FIELD_ID = -1;

  /** A scan can produce this column: the path of the row's data file. */
  public static final TableColumn FILE_PATH =
      new TableColumn(Integer.MAX_VALUE - 1, "_file", DataType.TEXT, false, List.of());

  /** A scan can produce this column: the {@link FileVersion#formatText} of the row's data file. */
  public static final TableColumn FILE_VERSION =
      new TableColumn(Integer.MAX_VALUE - 197, "_file_version", DataType.TEXT, false, List.of());

  /** A scan can produce this column: the index of the row in its data file. */
  public static final TableColumn ROW_POSITION =
      new TableColumn(Integer.MAX_VALUE - 2, "_pos", DataType.BIGINT, false, List.of());

  public TableColumn(
      int fieldId, String name, DataType type, boolean nullable, List<TableColumn> children) {
    this(fieldId, name, type, nullable, children, null);
  }

  /** Returns true if the field id is in the range that Iceberg reserves for metadata columns. */
  public boolean isMetadata() {
    return fieldId > Integer.MAX_VALUE - 200;
  }

  public TableColumn withModifier(@Nullable TypeModifier newModifier) {
    return new TableColumn(fieldId, name, type, nullable, children, newModifier);
  }

  /** Returns a nullable column without field ids. */
  public static TableColumn of(String name, DataType type) {
    return of(name, type, true);
  }

  /** Returns a column without field ids. */
  public static TableColumn of(String name, DataType type, boolean nullable) {
    List<TableColumn> children =
        switch (type.kind()) {
          case MAP -> {
            List<DataType.Field> entry = type.getElementType().fields();
            yield List.of(
                of("key", entry.getFirst().type(), false), of("value", entry.getLast().type()));
          }
          default -> type.fields().stream().map(field -> of(field.name(), field.type())).toList();
        };
    return new TableColumn(NO_FIELD_ID, name, type, nullable, children);
  }
}
