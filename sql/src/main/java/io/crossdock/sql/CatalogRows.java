package io.crossdock.sql;

import com.google.common.base.Suppliers;
import io.crossdock.vector.ScalarValue;
import java.util.AbstractList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a catalog relation, which are computed on demand. The optimizer filters the index
 * rows, which have the leading columns, and computes only the rows of those that remain. Any use as
 * a list computes all rows, so equality is identity.
 */
public final class CatalogRows extends AbstractList<List<ScalarValue>> {
  private final int indexColumnCount;
  private final List<List<ScalarValue>> indexRows;
  private final UnaryOperator<List<List<ScalarValue>>> rowReader;
  private final Supplier<List<List<ScalarValue>>> allRows;

  /** {@code rowReader} returns the rows that start with one of the given index rows. */
  public CatalogRows(
      int indexColumnCount,
      List<List<ScalarValue>> indexRows,
      UnaryOperator<List<List<ScalarValue>>> rowReader) {
    this.indexColumnCount = indexColumnCount;
    this.indexRows = indexRows;
    this.rowReader = rowReader;
    allRows = Suppliers.memoize(() -> rowReader.apply(indexRows));
  }

  public int getIndexColumnCount() {
    return indexColumnCount;
  }

  public List<List<ScalarValue>> getIndexRows() {
    return indexRows;
  }

  public List<List<ScalarValue>> readRows(List<List<ScalarValue>> selectedIndexRows) {
    return selectedIndexRows.size() == indexRows.size()
        ? allRows.get()
        : rowReader.apply(selectedIndexRows);
  }

  @Override
  public List<ScalarValue> get(int index) {
    return allRows.get().get(index);
  }

  @Override
  public int size() {
    return allRows.get().size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }
}
