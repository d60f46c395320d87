package io.crossdock.frontend.postgres;

import io.crossdock.master.result.ParallelRowWriter;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.system.PostgresType;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ColumnText;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.ValueText;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes RowDescription and DataRow or CopyData messages, with each column in text or binary
 * format.
 */
final class RowEncoder implements ParallelRowWriter.Encoder {
  /** The first byte of a jsonb value in binary format. Its text follows. */
  static final int JSONB_FORMAT_VERSION = 1;

  private static final int NULL_LENGTH = -1;

  private final MessageWriter client;
  private final MessageWriter writer;
  private final char messageType;
  private final FormatCodes formats;
  private final ZoneId timeZone;
  private final TextBuffer textBuffer = new TextBuffer();

  /** Empty if a column has the binary format. */
  private ColumnText[] texts = new ColumnText[0];

  RowEncoder(
      MessageWriter client,
      boolean hasOwnBuffer,
      char messageType,
      FormatCodes formats,
      ZoneId timeZone) {
    this.messageType = messageType;
    this.client = client;
    writer = hasOwnBuffer ? new MessageWriter(OutputStream.nullOutputStream()) : client;
    this.formats = formats;
    this.timeZone = timeZone;
  }

  /** Writes NoData if {@code columns} is null. */
  static void writeDescription(
      @Nullable List<ResultColumn> columns, FormatCodes formats, MessageWriter writer) {
    if (columns == null) {
      writer.writeEmptyMessage('n');
      return;
    }
    formats.checkValueCount(columns.size(), "result columns");
    writer.beginMessage('T').putShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      DataType type = columns.get(index).type();
      // The table OID and the column number are 0: a column is not traced to its table.
      writer.putString(columns.get(index).name()).putInt(0).putShort(0);
      writer.putInt(PostgresType.getOid(type)).putShort(PostgresType.getLength(type));
      writer.putInt(getModifier(columns.get(index))).putShort(formats.isBinary(index) ? 1 : 0);
    }
    writer.endMessage();
  }

  /** pgjdbc caches the modifier, and rounds the values of later executions to its scale. */
  static int getModifier(ResultColumn column) {
    return column.hasFixedScale() ? PostgresType.getModifier(column.type()) : -1;
  }

  @Override
  public int getBufferedBytes() {
    return writer.getBufferedBytes();
  }

  @Override
  public void flushRows() throws IOException {
    if (writer != client) {
      writer.moveMessagesTo(client);
    }
    client.flushIfFull();
  }

  @Override
  public void prepareRows(RowBatch batch, int firstRow, int rowCount) {
    if (IntStream.range(0, batch.getColumnCount()).noneMatch(formats::isBinary)) {
      texts = ColumnText.selectColumns(texts, batch, firstRow, rowCount, timeZone);
    }
  }

  @Override
  public void encodeRow(RowBatch batch, int row) {
    writer.beginMessage(messageType);
    finishRow(batch, row);
  }

  /** Appends the row to the open message, and ends that. */
  void finishRow(RowBatch batch, int row) {
    int columnCount = batch.getColumnCount();
    writer.putShort(columnCount);
    for (ColumnText text : texts) {
      int length = text.locateRow(row);
      writer.putInt(length);
      if (length > 0) {
        putText(text.getData(), text.getStart(row), length);
      }
    }
    for (int index = texts.length; index < columnCount; index++) {
      writeValue(batch.getColumn(index), row, formats.isBinary(index));
    }
    writer.endMessage();
  }

  private void writeValue(ColumnVector column, int row, boolean isBinary) {
    if (column.isNull(row)) {
      writer.putInt(NULL_LENGTH);
      return;
    }
    int valueOffset = writer.beginValue();
    if (isBinary) {
      writeBinary(column.getBase(), column.getBaseIndex(row));
    } else if (column.getBase() instanceof BytesVector strings
        && column.getType().kind() == TypeKind.TEXT) {
      int index = column.getBaseIndex(row);
      putText(strings.getData(), strings.getStarts()[index], strings.getLengths()[index]);
    } else {
      writeText(column, row);
    }
    writer.endValue(valueOffset);
  }

  private void writeText(ColumnVector column, int row) {
    textBuffer.clear();
    ValueText.appendText(column, row, timeZone, textBuffer);
    putText(textBuffer.getData(), 0, textBuffer.getSize());
  }

  /** The protocol's text format excludes NUL, and libpq's clients truncate a value there. */
  private void putText(byte[] data, int start, int length) {
    if (Utf8.containsNul(data, start, start + length)) {
      throw new QueryException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "a text value of a Parquet file contains NUL, which the protocol's text format cannot represent;"
              + " select convert_to(value, 'UTF8'), or regexp_replace(value, '\\0', '', 'g')");
    }
    writer.putBytes(data, start, length);
  }

  private void writeBinary(FlatVector vector, int row) {
    DataType type = vector.getType();
    switch (type.kind()) {
      case BOOLEAN -> writer.putByte(vector.getBoolean(row) ? 1 : 0);
      case SMALLINT -> writer.putShort(vector.getInt(row));
      case INTEGER -> writer.putInt(vector.getInt(row));
      case BIGINT, TIME -> writer.putLong(vector.getLong(row));
      case REAL -> writer.putInt(Float.floatToIntBits((float) vector.getDouble(row)));
      case DOUBLE -> writer.putLong(Double.doubleToLongBits(vector.getDouble(row)));
      case NUMERIC ->
          BinaryNumeric.writeNumber(ScalarValue.readRow(vector, row).toBigDecimal(type), writer);
      case DATE -> {
        int days = vector.getInt(row);
        writer.putInt(
            !Dates.isInfiniteDate(days)
                ? days - PostgresEpoch.DAYS
                : days < 0 ? Integer.MIN_VALUE : days);
      }
      case TIMESTAMP, TIMESTAMPTZ -> {
        long micros = vector.getLong(row);
        writer.putLong(
            !Dates.isInfiniteTimestamp(micros)
                ? micros - PostgresEpoch.MICROS
                : micros < 0 ? Long.MIN_VALUE : micros);
      }
      case JSONB -> {
        writer.putByte(JSONB_FORMAT_VERSION);
        writeText(vector, row);
      }
      case TEXT, BYTEA, JSON -> {
        BytesVector bytes = (BytesVector) vector;
        writer.putBytes(bytes.getData(), bytes.getStarts()[row], bytes.getLengths()[row]);
      }
      case UUID -> {
        Int128Vector uuids = (Int128Vector) vector;
        writer.putLong(uuids.getHighs()[row]).putLong(uuids.getLows()[row]);
      }
      case INTERVAL -> {
        Int128Vector intervals = (Int128Vector) vector;
        long high = intervals.getHighs()[row];
        writer
            .putLong(intervals.getLows()[row])
            .putInt(Intervals.getDays(high))
            .putInt(Intervals.getMonths(high));
      }
      case ROW -> writeBinaryRecord((RowVector) vector, row);
      case ARRAY, MAP, UNKNOWN -> {
        if (PostgresType.isSentAsText(type)) {
          writeText(vector, row);
        } else {
          writeBinaryArray((ArrayVector) vector, row);
        }
      }
    }
  }

  private void writeBinaryRecord(RowVector rows, int row) {
    writer.putInt(rows.getFields().size());
    for (FlatVector field : rows.getFields()) {
      writer.putInt(PostgresType.getOid(field.getType()));
      writeValue(field, row, true);
    }
  }

  private void writeBinaryArray(ArrayVector arrays, int row) {
    FlatVector elements = arrays.getElements();
    int start = arrays.getStarts()[row];
    int length = arrays.getLengths()[row];
    boolean hasNull = IntStream.range(start, start + length).anyMatch(elements::isNull);
    int dimensionCount = length == 0 ? 0 : 1;
    writer
        .putInt(dimensionCount)
        .putInt(hasNull ? 1 : 0)
        .putInt(PostgresType.getOid(elements.getType()));
    if (length > 0) {
      int lowerBound = 1;
      writer.putInt(length).putInt(lowerBound);
    }
    for (int index = start; index < start + length; index++) {
      writeValue(elements, index, true);
    }
  }
}
