package io.crossdock.connectors.text;

import io.crossdock.connectors.json.JsonDecoder;
import io.crossdock.connectors.json.JsonOptions;
import io.crossdock.formats.BatchReader;
import io.crossdock.formats.ColumnConstraints;
import io.crossdock.formats.DateFormat;
import io.crossdock.formats.FilePart;
import io.crossdock.formats.JsonRecords;
import io.crossdock.formats.TextInput;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a JSON file with the conversions of a Kafka source, but fails at an invalid object. */
final class JsonReader implements BatchReader {
  private final TextInput input;
  private final JsonRecords records;
  private final List<TableColumn> columns;
  private final ColumnConstraints constraints = new ColumnConstraints();
  private final JsonDecoder decoder;
  private final Map<Integer, DirectoryColumn> directoryColumnsByIndex = new HashMap<>();
  private final boolean hasInferredColumns;
  private final boolean requiresColumnKey;
  private final BytesVector objects = new BytesVector(DataType.BYTEA);
  private final long[] lines = new long[RowBatch.MAX_ROW_COUNT];
  private boolean hasObjects;

  /** {@code directoryTexts} has, by column name, the value for objects without that key. */
  JsonReader(
      TextInput input,
      FilePart part,
      TextFormat format,
      List<TableColumn> columns,
      Map<String, ScalarValue> directoryTexts,
      ZoneId zone)
      throws IOException {
    hasInferredColumns = format.header() == TextFormat.Header.MATCH;
    requiresColumnKey = format.emptyRows() == TextFormat.EmptyRows.ERROR;
    this.input = input;
    records = new JsonRecords(input, part, columns, format);
    this.columns = columns;
    for (int i = 0; i < columns.size(); i++) {
      ScalarValue text = directoryTexts.get(columns.get(i).name());
      if (text != null && !text.isNull()) {
        directoryColumnsByIndex.put(i, new DirectoryColumn(columns.get(i), text.toString(), zone));
      }
    }
    if (!directoryColumnsByIndex.isEmpty()) {
      records.setKeyListener(key ->
          directoryColumnsByIndex
              .values()
              .forEach(column -> column.recordKey(key, objects.getSize())));
    }
    decoder =
        new JsonDecoder(
            columns.stream()
                .map(column -> new DataType.Field(column.name(), column.type()))
                .toList(),
            IntStream.range(0, columns.size()).toArray(),
            -1,
            new JsonOptions(
                zone,
                new DateFormat(format, records.listSampleDates()),
                EventFormat.parseOptions(Map.of())));
  }

  @Override
  public @Nullable RowBatch readBatch() throws IOException {
    objects.clear();
    while (objects.getSize() < lines.length && objects.getDataSize() < MAX_BATCH_CHARS) {
      if (!records.appendObject(objects)) {
        if (requiresColumnKey) {
          records.checkColumnKeys();
        }
        if (hasObjects && !hasInferredColumns) {
          directoryColumnsByIndex.values().forEach(column -> column.checkConversion(input));
        }
        break;
      }
      hasObjects = true;
      lines[objects.getSize() - 1] = records.getLine();
    }
    RowBatch batch = fillDirectoryValues(decoder.decodeRecords(objects));
    if (!decoder.getErrors().isEmpty()) {
      JsonDecoder.RecordError error = decoder.getErrors().getFirst();
      throw input.createError(error.sqlState(), lines[error.recordIndex()], error.reason());
    }
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int i = 0; i < columns.size(); i++) {
        try {
          constraints.checkValue(columns.get(i), batch.getColumn(i), row);
        } catch (QueryException failure) {
          throw input.createValueError(lines[row], columns.get(i).name(), failure);
        }
      }
    }
    return batch.rowCount() == 0 ? null : batch;
  }

  private RowBatch fillDirectoryValues(RowBatch batch) {
    List<ColumnVector> vectors = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      DirectoryColumn directoryColumn = directoryColumnsByIndex.get(i);
      ColumnVector values = batch.getColumn(i);
      vectors.add(
          directoryColumn == null
              ? values
              : directoryColumn.fillMissingValues(values, batch.rowCount()));
    }
    return new RowBatch(vectors, batch.rowCount());
  }
}
