package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Assembles arrays, maps and rows from the repetition and definition levels of their leaves. */
final class NestedFieldReader implements FieldReader {
  /**
   * A field of the file, bound to the requested type.
   *
   * @param entries a leaf below the field: each of them has the levels that describe it
   * @param children null for a field of a ROW that the file does not have
   */
  private record Node(ParquetField field, LeafEntries entries, List<@Nullable Node> children) {}

  private final List<LeafEntries> leaves = new ArrayList<>();
  private final Node root;
  private final FlatVector output;

  NestedFieldReader(ParquetField field, TableColumn column) {
    output = FlatVector.create(column.type());
    root = bindField(field, column, leaves);
  }

  private static Node bindField(ParquetField field, TableColumn column, List<LeafEntries> leaves) {
    if (field.isAlwaysNull()) {
      leaves.add(new LeafEntries(field.requireLeaf(), field.type()));
      return new Node(field, leaves.getLast(), List.of());
    }
    FieldReader.checkShape(field, column);
    int firstLeafIndex = leaves.size();
    List<@Nullable Node> children = new ArrayList<>();
    switch (field.type().kind()) {
      case ARRAY ->
          children.add(
              bindField(field.children().getFirst(), column.children().getFirst(), leaves));
      case MAP -> {
        ParquetField entry = field.children().getFirst();
        List<@Nullable Node> pair = new ArrayList<>();
        pair.add(bindField(entry.children().getFirst(), column.children().getFirst(), leaves));
        pair.add(bindField(entry.children().getLast(), column.children().getLast(), leaves));
        children.add(new Node(entry, leaves.get(firstLeafIndex), pair));
      }
      case ROW -> {
        for (TableColumn childColumn : column.children()) {
          ParquetField child = ParquetFooter.findField(field.children(), childColumn);
          children.add(child == null ? null : bindField(child, childColumn, leaves));
        }
        if (leaves.size() == firstLeafIndex) {
          LeafColumn leaf = field.getLeaves().getFirst();
          leaves.add(new LeafEntries(leaf, leaf.type()));
        }
      }
      default -> leaves.add(new LeafEntries(field.requireLeaf(), column.type()));
    }
    return new Node(field, leaves.get(firstLeafIndex), children);
  }

  @Override
  public void openRowGroup(
      RowGroupMetadata rowGroup, Function<LeafColumn, List<PageRun>> pageRuns) {
    leaves.forEach(leaf -> leaf.openRowGroup(rowGroup, pageRuns));
  }

  @Override
  public ColumnVector readRows(int firstRow, int @Nullable [] selection, int count) {
    for (LeafEntries leaf : leaves) {
      leaf.values.clear();
      for (int i = 0; i < count; i++) {
        leaf.appendRow(firstRow + (selection == null ? i : selection[i]));
      }
    }
    output.clear();
    assembleValues(root, 0, 0, output, count);
    return output;
  }

  /**
   * Fills {@code vector} with one value for each entry that starts an element of the innermost
   * enclosing list, which has the given levels (both 0 outside lists).
   */
  private static void assembleValues(
      Node node,
      int elementDefinitionLevel,
      int repetitionLevel,
      FlatVector vector,
      int expectedCount) {
    LeafEntries entries = node.entries();
    int presentLevel = node.field().definitionLevel();
    int elementCount = 0;
    for (int entry = 0; entry < entries.values.getSize(); entry++) {
      int definitionLevel = entries.definitionLevels[entry];
      int entryRepetitionLevel = entries.repetitionLevels[entry];
      if (entryRepetitionLevel <= repetitionLevel && definitionLevel >= elementDefinitionLevel) {
        if (node.field().isAlwaysNull()) {
          vector.appendNull();
          continue;
        }
        switch (vector) {
          case ArrayVector arrays -> arrays.appendView(elementCount, 0);
          case RowVector rows -> rows.resize(rows.getSize() + 1);
          default -> vector.appendRow(entries.values, entry);
        }
        if (definitionLevel < presentLevel) {
          vector.setNull(vector.getSize() - 1);
        }
      }
      if (vector instanceof ArrayVector arrays
          && entryRepetitionLevel <= repetitionLevel + 1
          && definitionLevel > presentLevel) {
        arrays.getLengths()[arrays.getSize() - 1]++;
        elementCount++;
      }
    }
    if (vector.getSize() != expectedCount) {
      throw new ParquetFormatException(
          "field %s has %d values where its parent has %d"
              .formatted(node.field().name(), vector.getSize(), expectedCount));
    }
    for (int i = 0; i < node.children().size(); i++) {
      Node child = node.children().get(i);
      if (child == null) {
        ((RowVector) vector).getFields().get(i).appendNulls(expectedCount);
      } else if (node.field().type().kind() == TypeKind.ROW) {
        assembleValues(
            child,
            elementDefinitionLevel,
            repetitionLevel,
            ((RowVector) vector).getFields().get(i),
            expectedCount);
      } else {
        assembleValues(
            child,
            presentLevel + 1,
            repetitionLevel + 1,
            ((ArrayVector) vector).getElements(),
            elementCount);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return output.getRetainedBytes()
        + leaves.stream().mapToLong(LeafEntries::getRetainedBytes).sum();
  }
}
