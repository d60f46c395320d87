package io.crossdock.parquet.write;

import io.crossdock.parquet.format.ParquetField;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.SqlState;
import java.util.List;

/**
 * Distributes the values of one field to its leaves, with their repetition and definition levels.
 */
final class FieldWriter {
  private final ParquetField field;
  private final List<LeafWriter> leaves;
  private final List<FieldWriter> children;

  FieldWriter(ParquetField field, List<LeafWriter> fileLeaves) {
    this.field = field;
    this.leaves = field.getLeaves().stream().map(leaf -> fileLeaves.get(leaf.index())).toList();
    this.children =
        field.children().stream().map(child -> new FieldWriter(child, fileLeaves)).toList();
  }

  /** Appends rows of a top-level field. */
  void appendRows(ColumnVector vector, int offset, int count) {
    if (field.type().isNested()) {
      for (int row = offset; row < offset + count; row++) {
        appendValue(vector.getBase(), vector.getBaseIndex(row), 0, 0, 0);
      }
    } else if (leaves.getFirst().appendRows(vector, offset, count) > 0
        && field.definitionLevel() == 0) {
      throw createNotNullViolation();
    }
  }

  private void appendValue(
      FlatVector vector, int row, int repetitionLevel, int parentDefinitionLevel, int listDepth) {
    if (vector.isNull(row)) {
      if (field.definitionLevel() == parentDefinitionLevel) {
        throw createNotNullViolation();
      }
      appendLevels(repetitionLevel, parentDefinitionLevel);
    } else if (vector instanceof ArrayVector arrays) {
      int length = arrays.getLengths()[row];
      if (length == 0) {
        appendLevels(repetitionLevel, field.definitionLevel());
      }
      for (int i = 0; i < length; i++) {
        children
            .getFirst()
            .appendValue(
                arrays.getElements(),
                arrays.getStarts()[row] + i,
                i == 0 ? repetitionLevel : listDepth + 1,
                field.definitionLevel() + 1,
                listDepth + 1);
      }
    } else if (vector instanceof RowVector rows) {
      for (int i = 0; i < children.size(); i++) {
        children
            .get(i)
            .appendValue(
                rows.getFields().get(i), row, repetitionLevel, field.definitionLevel(), listDepth);
      }
    } else {
      leaves.getFirst().appendValue(repetitionLevel, vector, row);
    }
  }

  private void appendLevels(int repetitionLevel, int definitionLevel) {
    for (LeafWriter leaf : leaves) {
      leaf.appendLevels(repetitionLevel, definitionLevel);
    }
  }

  private QueryException createNotNullViolation() {
    return new QueryException(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \"%s\" violates not-null constraint".formatted(field.name()));
  }
}
