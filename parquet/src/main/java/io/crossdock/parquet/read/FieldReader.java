package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.function.Function;

/** Decodes one top-level field of a file. It keeps its buffers from one row group to the next. */
public sealed interface FieldReader extends ColumnReader
    permits FlatFieldReader, NestedFieldReader {
  /** Returns a reader that produces {@code field} in the type of {@code column}. */
  static FieldReader create(ParquetField field, TableColumn column) {
    checkShape(field, column);
    return field.type().isNested()
        ? new NestedFieldReader(field, column)
        : new FlatFieldReader(field.requireLeaf(), column.type());
  }

  /** Fails unless both are flat or both are of the same nested kind. */
  static void checkShape(ParquetField field, TableColumn column) {
    if ((field.type().isNested() || column.type().isNested())
        && field.type().kind() != column.type().kind()) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "column %s of type %s cannot be read as %s"
              .formatted(field.name(), field.type(), column.type()));
    }
  }

  /**
   * Starts a row group. The pages of a flat field must include the dictionary and every row that
   * will be read; a nested field needs all its pages.
   */
  void openRowGroup(RowGroupMetadata rowGroup, Function<LeafColumn, List<PageRun>> pageRuns);

  long getRetainedBytes();
}
