package io.crossdock.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.schema.MessageJson;
import io.crossdock.plan.RecordField;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a {@code METADATA} column from the records of {@code topic}. */
record MetadataColumn(DataType.Field column, RecordField field, boolean isRequired, String topic) {
  /** The start of the year 10000. */
  static final long END_MILLIS = 253_402_300_800_000L;

  /** Returns why the column makes a record invalid, or null. */
  @Nullable String findError(RecordChunk chunk, int recordIndex) {
    if (isNull(chunk, recordIndex)) {
      return isRequired
          ? "the record has no value for the METADATA column \"%s\"".formatted(column.name())
          : null;
    }
    if (field == RecordField.KEY
        && column.type().kind() == TypeKind.TEXT
        && !isText(requireNonNull(chunk.getKey(recordIndex)))) {
      return "the record's key is not text; declare column \"%s\" as BYTEA"
          .formatted(column.name());
    }
    return null;
  }

  /** Returns true if {@code bytes} are UTF-8 without NUL. */
  static boolean isText(byte[] bytes) {
    return Arrays.equals(bytes, toText(bytes).getBytes(UTF_8));
  }

  void appendValue(RecordChunk chunk, int recordIndex, FlatVector output) {
    if (isNull(chunk, recordIndex)) {
      output.appendNull();
      return;
    }
    switch (field) {
      case KEY -> ((BytesVector) output).appendBytes(requireNonNull(chunk.getKey(recordIndex)));
      case HEADERS -> appendHeaders(chunk.getHeaders(recordIndex), output);
      case TIMESTAMP ->
          ((LongVector) output)
              .appendLong(TimeUnit.MILLISECONDS.toMicros(chunk.getTimestampMillis(recordIndex)));
      case PARTITION -> ValueText.appendInteger(chunk.getPartitionId(), output);
      case OFFSET -> ((LongVector) output).appendLong(chunk.getOffset(recordIndex));
      case TOPIC -> ((BytesVector) output).appendString(topic);
    }
  }

  private boolean isNull(RecordChunk chunk, int recordIndex) {
    return switch (field) {
      case KEY -> chunk.getKey(recordIndex) == null;
      case TIMESTAMP -> !hasTimestamp(chunk, recordIndex);
      default -> false;
    };
  }

  static boolean hasTimestamp(RecordChunk chunk, int recordIndex) {
    long millis = chunk.getTimestampMillis(recordIndex);
    return millis >= 0 && millis < END_MILLIS;
  }

  private static void appendHeaders(Map<String, byte @Nullable []> headers, FlatVector output) {
    if (!(output instanceof ArrayVector maps)) {
      Map<String, @Nullable String> texts = new LinkedHashMap<>();
      headers.forEach((name, value) -> texts.put(name, value == null ? null : toText(value)));
      byte[] json = MessageJson.formatTexts(texts);
      ValueText.appendParsed(json, 0, json.length, ZoneOffset.UTC, output);
      return;
    }
    RowVector entries = (RowVector) maps.getElements();
    BytesVector values = (BytesVector) entries.getFields().getLast();
    int start = entries.getSize();
    headers.forEach((name, value) -> {
      ((BytesVector) entries.getFields().getFirst()).appendString(name);
      if (value == null) {
        values.appendNull();
      } else if (values.getType().kind() == TypeKind.TEXT) {
        values.appendString(toText(value));
      } else {
        values.appendBytes(value);
      }
    });
    entries.resize(start + headers.size());
    maps.appendView(start, headers.size());
  }

  /** A binary header that no query reads must not invalidate its record. */
  private static String toText(byte[] value) {
    return Utf8.replaceNul(new String(value, UTF_8));
  }
}
