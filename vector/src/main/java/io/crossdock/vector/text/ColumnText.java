package io.crossdock.vector.text;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.TypeKind;
import java.time.ZoneId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The text of consecutive rows of one column, as {@link ValueText} writes it. Numbers and dates are
 * formatted in one loop per type, and strings are not copied. Not thread-safe.
 */
public final class ColumnText {
  private final ZoneId zone;
  private final TextBuffer buffer = new TextBuffer();
  private byte[] data = new byte[0];
  private int[] starts = new int[0];

  /** -1 for NULL. */
  private int[] lengths = new int[0];

  /** A column whose texts have no size bound, and are therefore formatted one at a time. */
  private @Nullable ColumnVector deferredColumn;

  private int firstRow;

  private ColumnText(ZoneId zone) {
    this.zone = zone;
  }

  /**
   * Selects the same rows of each column of {@code batch}, in {@code texts} if it has that size.
   */
  public static ColumnText[] selectColumns(
      ColumnText[] texts, RowBatch batch, int firstRow, int rowCount, ZoneId zone) {
    ColumnText[] result =
        texts.length == batch.getColumnCount()
            ? texts
            : Stream.generate(() -> new ColumnText(zone))
                .limit(batch.getColumnCount())
                .toArray(ColumnText[]::new);
    for (int i = 0; i < result.length; i++) {
      result[i].selectRows(batch.getColumn(i), firstRow, rowCount);
    }
    return result;
  }

  private void selectRows(ColumnVector column, int newFirstRow, int rowCount) {
    firstRow = newFirstRow;
    if (starts.length < rowCount) {
      starts = new int[rowCount];
      lengths = new int[rowCount];
    }
    // Until a row is formatted, its start is its index in the base vector.
    boolean isDense = column instanceof FlatVector flat && flat.getNulls() == null;
    for (int i = 0; i < rowCount; i++) {
      starts[i] = isDense ? firstRow + i : column.getBaseIndex(firstRow + i);
      lengths[i] = !isDense && column.isNull(firstRow + i) ? -1 : 0;
    }
    FlatVector base = column.getBase();
    deferredColumn = null;
    switch (base) {
      case LongVector longs -> formatLongs(longs, rowCount);
      case IntVector ints -> formatInts(ints, rowCount);
      case DoubleVector doubles when base.getType().kind() == TypeKind.DOUBLE ->
          formatDoubles(doubles, rowCount);
      case BytesVector strings when base.getType().kind() == TypeKind.TEXT ->
          locateStrings(strings, rowCount);
      default -> deferredColumn = column;
    }
  }

  private void formatLongs(LongVector longs, int rowCount) {
    buffer.clear();
    for (int i = 0; i < rowCount; i++) {
      if (lengths[i] == 0) {
        int start = buffer.getSize();
        ValueText.appendLongText(longs.getType(), longs.getValues()[starts[i]], zone, buffer);
        finishValue(i, start);
      }
    }
    data = buffer.getData();
  }

  private void formatInts(IntVector ints, int rowCount) {
    buffer.clear();
    for (int i = 0; i < rowCount; i++) {
      if (lengths[i] == 0) {
        int start = buffer.getSize();
        ValueText.appendLongText(ints.getType(), ints.getValues()[starts[i]], zone, buffer);
        finishValue(i, start);
      }
    }
    data = buffer.getData();
  }

  private void formatDoubles(DoubleVector doubles, int rowCount) {
    buffer.clear();
    for (int i = 0; i < rowCount; i++) {
      if (lengths[i] == 0) {
        int start = buffer.getSize();
        NumberText.appendDouble(doubles.getValues()[starts[i]], buffer);
        finishValue(i, start);
      }
    }
    data = buffer.getData();
  }

  private void finishValue(int index, int start) {
    starts[index] = start;
    lengths[index] = buffer.getSize() - start;
  }

  private void locateStrings(BytesVector strings, int rowCount) {
    data = strings.getData();
    for (int i = 0; i < rowCount; i++) {
      if (lengths[i] == 0) {
        lengths[i] = strings.getLengths()[starts[i]];
        starts[i] = strings.getStarts()[starts[i]];
      }
    }
  }

  /**
   * Returns the length of the text of a selected {@code row}, or -1 for NULL. Until the next call,
   * the text is at {@link #getStart} of {@link #getData}.
   */
  public int locateRow(int row) {
    int index = row - firstRow;
    if (deferredColumn == null || lengths[index] < 0) {
      return lengths[index];
    }
    buffer.clear();
    ValueText.appendText(deferredColumn, row, zone, buffer);
    data = buffer.getData();
    starts[index] = 0;
    return buffer.getSize();
  }

  public byte[] getData() {
    return data;
  }

  public int getStart(int row) {
    return starts[row - firstRow];
  }
}
