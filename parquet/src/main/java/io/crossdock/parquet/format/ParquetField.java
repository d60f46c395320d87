package io.crossdock.parquet.format;

import io.crossdock.plan.table.FileProjection.FieldMapping;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A node of a file's schema, with the wrapper groups of lists and maps removed.
 *
 * @param definitionLevel the least definition level at which the value is not NULL
 * @param isRepeated whether the file's node is itself repeated, as is the element of a two-level
 *     list
 * @param children one for each field of {@code type}
 * @param leaf the column of a field that is not nested
 */
public record ParquetField(
    String name,
    int fieldId,
    DataType type,
    int definitionLevel,
    boolean isRepeated,
    List<ParquetField> children,
    @Nullable LeafColumn leaf) {

  private static final FieldMapping UNMAPPED =
      new FieldMapping(Integer.MIN_VALUE, List.of(), List.of());

  /** Returns whether the field has Parquet's NULL type, which can be read as any type. */
  public boolean isAlwaysNull() {
    return leaf != null && leaf.representation() == LeafColumn.Representation.ALWAYS_NULL;
  }

  public LeafColumn requireLeaf() {
    return Objects.requireNonNull(leaf);
  }

  /** Returns the primitive columns of this field, in file order. */
  public List<LeafColumn> getLeaves() {
    if (leaf != null) {
      return List.of(leaf);
    }
    List<LeafColumn> leaves = new ArrayList<>();
    children.forEach(child -> leaves.addAll(child.getLeaves()));
    return leaves;
  }

  /**
   * Returns the children as Iceberg names them: an element, a key and a value, or a row's fields.
   */
  public List<ParquetField> getComponents() {
    return switch (type.kind()) {
      case ARRAY -> List.of(children.getFirst().withName("element"));
      case MAP ->
          List.of(
              children.getFirst().children.getFirst().withName("key"),
              children.getFirst().children.getLast().withName("value"));
      default -> children;
    };
  }

  private ParquetField withName(String newName) {
    return new ParquetField(newName, fieldId, type, definitionLevel, isRepeated, children, leaf);
  }

  private ParquetField withIds(int newFieldId, List<ParquetField> newChildren) {
    return new ParquetField(name, newFieldId, type, definitionLevel, isRepeated, newChildren, leaf);
  }

  /**
   * Gives each field without an id the one that {@code mapping} has for its name, or an unused one.
   */
  public static List<ParquetField> applyMapping(
      List<ParquetField> fields, List<FieldMapping> mapping) {
    Map<String, FieldMapping> exactNames = new HashMap<>();
    Map<String, FieldMapping> otherNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (FieldMapping entry : mapping) {
      boolean hasExactMatch = fields.stream().anyMatch(field -> entry.names().contains(field.name));
      entry.names().forEach(name -> (hasExactMatch ? exactNames : otherNames).put(name, entry));
    }
    return fields.stream()
        .map(field ->
            field.applyEntry(
                exactNames.getOrDefault(field.name, otherNames.getOrDefault(field.name, UNMAPPED))))
        .toList();
  }

  private ParquetField applyEntry(FieldMapping entry) {
    if (fieldId != TableColumn.NO_FIELD_ID) {
      return this;
    }
    List<ParquetField> components = applyMapping(getComponents(), entry.children());
    return withIds(
        entry.fieldId(),
        type.kind() == TypeKind.MAP
            ? List.of(children.getFirst().withIds(TableColumn.NO_FIELD_ID, components))
            : components);
  }
}
