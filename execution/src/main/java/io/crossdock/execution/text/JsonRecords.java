package io.crossdock.execution.text;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Splits a JSON file, a sequence of objects or an array of them, into its objects. */
public final class JsonRecords {
  static final JsonMapper MAPPER = JsonMapper.builder().build();

  private final TextInput input;
  private final JsonParser parser;
  private final Set<String> dateColumnNames;
  private final TextFormat.@Nullable DateOrder dateOrder;
  private long line = 1;

  /**
   * Rewrites the dates of {@code columns} whose year is last, which need {@code dateOrder} if
   * ambiguous.
   */
  public JsonRecords(
      TextInput input, List<TableColumn> columns, TextFormat.@Nullable DateOrder dateOrder) {
    this.dateOrder = dateOrder;
    dateColumnNames =
        columns.stream()
            .filter(column -> ValueSpelling.isDateType(column.type()))
            .map(column -> column.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
    this.input = input;
    parser = MAPPER.createParser(input);
  }

  /** Returns the first line of the last object. */
  public long getLine() {
    return line;
  }

  /** Returns the next object as UTF-8, or null at the end. */
  public byte @Nullable [] readObject() {
    input.beginRecord(line);
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY
              && parser.streamReadContext().getNestingDepth() == 1)) {
        token = parser.nextToken();
      }
      if (token == null) {
        return null;
      }
      line = parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw input.createError(SqlState.BAD_COPY_FILE_FORMAT, line, "expected a JSON object");
      }
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (JsonGenerator generator = MAPPER.createGenerator(bytes)) {
        copyObject(generator);
      }
      return bytes.toByteArray();
    } catch (JacksonException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw new UncheckedIOException(cause);
      }
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          parser.currentLocation().getLineNr(),
          "invalid JSON or invalid bytes for the option encoding: " + failure.getOriginalMessage());
    }
  }

  /** Copies numbers as text, which keeps all their digits. */
  private void copyObject(JsonGenerator generator) {
    do {
      if (parser.currentToken().isNumeric()) {
        generator.writeNumber(parser.getString());
      } else if (parser.currentToken() == JsonToken.VALUE_STRING
          && generator.streamWriteContext().getNestingDepth() == 1
          && dateColumnNames.contains(parser.currentName().toLowerCase(Locale.ROOT))) {
        generator.writeString(normalizeDate(parser.getString()));
      } else {
        generator.copyCurrentEvent(parser);
      }
    } while (!generator.streamWriteContext().inRoot() && parser.nextToken() != null);
  }

  private String normalizeDate(String value) {
    try {
      return ValueSpelling.normalizeDate(value.strip(), dateOrder, dateOrder != null);
    } catch (QueryException failure) {
      throw input.createError(failure.getSqlState(), line, failure.getMessage());
    }
  }
}
