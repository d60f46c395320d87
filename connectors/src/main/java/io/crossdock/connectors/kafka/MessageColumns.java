package io.crossdock.connectors.kafka;

import io.crossdock.connectors.json.JsonDecoder;
import io.crossdock.connectors.schema.LocalTimestamps;
import io.crossdock.connectors.schema.MessageJson;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Some columns of a source, as one message of each record of a chunk has them. Not thread-safe. */
final class MessageColumns {
  private final List<String> columnNames;
  private final DataType rowType;
  private final JsonDecoder decoder;
  private final LocalTimestamps localTimestamps;
  private final MessageJson formatter = new MessageJson();
  private final BytesVector messages = new BytesVector(DataType.BYTEA);
  private final int[] rowIndexes = new int[RowBatch.MAX_ROW_COUNT];
  private final @Nullable String[] errors = new String[RowBatch.MAX_ROW_COUNT];
  private RowBatch rows = new RowBatch(List.of(), 0);

  /**
   * Validates {@code columns}, and keeps the values of those that {@code isKept} accepts by name.
   */
  MessageColumns(SourceDefinition source, List<DataType.Field> columns, Predicate<String> isKept) {
    List<String> names = columns.stream().map(DataType.Field::name).toList();
    columnNames = names.stream().filter(isKept).toList();
    rowType = DataType.ofRow(columns);
    localTimestamps = new LocalTimestamps(columns, EventFormat.parseOptions(source.options()));
    String timeName = source.eventTimeColumn();
    decoder =
        JsonDecoder.forSource(
            new SourceDefinition(
                source.name(),
                columns,
                timeName != null && names.contains(timeName) ? timeName : null,
                0,
                source.options(),
                source.notNullColumns().stream()
                    .filter(name -> names.contains(name) && !source.primaryKey().contains(name))
                    .toList(),
                Map.of(),
                source.primaryKey()),
            columnNames);
  }

  List<String> getColumnNames() {
    return columnNames;
  }

  DataType getRowType() {
    return rowType;
  }

  long getMessageBytes() {
    return messages.getDataSize();
  }

  void clearMessages() {
    Arrays.fill(errors, null);
    messages.clear();
  }

  /** Sets the message of a record that follows those of the earlier calls. */
  void setJson(int recordIndex, byte[] json) {
    messages.appendNulls(recordIndex - messages.getSize());
    messages.appendBytes(json);
  }

  /** Like {@link #setJson}, for a {@linkplain MessageJson message value}. */
  void setValue(int recordIndex, Object value, MessageJson.Dialect dialect) {
    if (!(value instanceof Map<?, ?> row)) {
      throw MessageJson.createInvalid("the row is not an object or record with fields");
    }
    setJson(
        recordIndex,
        formatter.formatValue(
            dialect.isDebezium() && !dialect.hasSchema() ? localTimestamps.convertRow(row) : row,
            rowType,
            dialect));
  }

  void setError(int recordIndex, QueryException error) {
    errors[recordIndex] = error.getMessage();
  }

  /**
   * Decodes the messages that were set. The other records have neither a row nor an error of the
   * decoder.
   */
  void decodeMessages(int recordCount) {
    decodeJson(messages, recordCount);
  }

  /** Like {@link #decodeMessages}, for messages that need no conversion. */
  void decodeJson(BytesVector json, int recordCount) {
    rows = decoder.decodeRecords(json);
    Arrays.fill(rowIndexes, 0, recordCount, -1);
    for (int row = 0; row < rows.rowCount(); row++) {
      rowIndexes[decoder.getRecordIndexes()[row]] = row;
    }
    for (JsonDecoder.RecordError error : decoder.getErrors()) {
      if (!json.isNull(error.recordIndex())) {
        errors[error.recordIndex()] = error.reason();
      }
    }
  }

  @Nullable String getError(int recordIndex) {
    return errors[recordIndex];
  }

  /** Returns the errors of the latest decoded messages. */
  List<JsonDecoder.RecordError> getDecoderErrors() {
    return decoder.getErrors();
  }

  boolean hasRow(int recordIndex) {
    return rowIndexes[recordIndex] >= 0;
  }

  boolean hasValue(int recordIndex, int columnIndex) {
    return hasRow(recordIndex) && !rows.getColumn(columnIndex).isNull(rowIndexes[recordIndex]);
  }

  /** Requires that both columns have a value for the record. */
  boolean hasEqualValue(
      int recordIndex, int columnIndex, MessageColumns other, int otherColumnIndex) {
    return ValueOrder.compareRows(
            rows.getColumn(columnIndex),
            rowIndexes[recordIndex],
            other.rows.getColumn(otherColumnIndex),
            other.rowIndexes[recordIndex])
        == 0;
  }

  void appendValue(int recordIndex, int columnIndex, FlatVector output) {
    output.appendRow(rows.getColumn(columnIndex), rowIndexes[recordIndex]);
  }
}
