package io.crossdock.parquet.format;

import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node of a file's schema, with the wrapper groups of lists and maps removed.
 *
 * @param definitionLevel the least definition level at which the value is not NULL
 * @param children one for each field of {@code type}
 * @param leaf the column of a field that is not nested
 */
public record ParquetField(
    String name,
    int fieldId,
    DataType type,
    int definitionLevel,
    List<ParquetField> children,
    @Nullable LeafColumn leaf) {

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
}
