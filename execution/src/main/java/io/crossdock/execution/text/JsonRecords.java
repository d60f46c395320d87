package io.crossdock.execution.text;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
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
  private final Map<String, DataType> typesByName = new HashMap<>();
  private final Set<String> objectKeys = new HashSet<>();
  private final boolean hasInferredColumns;
  private final TextFormat.@Nullable DateOrder dateOrder;
  private long line = 1;

  /**
   * Rewrites the dates of {@code columns} whose year is last, which need {@code dateOrder} if
   * ambiguous.
   *
   * @param hasInferredColumns whether a member that {@code columns} cannot hold is an error
   */
  public JsonRecords(
      TextInput input,
      List<TableColumn> columns,
      TextFormat.@Nullable DateOrder dateOrder,
      boolean hasInferredColumns) {
    this.dateOrder = dateOrder;
    this.hasInferredColumns = hasInferredColumns;
    columns.forEach(
        column -> typesByName.putIfAbsent(column.name().toLowerCase(Locale.ROOT), column.type()));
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
    objectKeys.clear();
    do {
      JsonToken token = parser.currentToken();
      DataType type =
          generator.streamWriteContext().getNestingDepth() == 1
                  && (token.isScalarValue() || token.isStructStart())
              ? findMemberType()
              : null;
      if (token.isNumeric()) {
        generator.writeNumber(parser.getString());
      } else if (token == JsonToken.VALUE_STRING
          && type != null
          && ValueSpelling.isDateType(type)) {
        generator.writeString(normalizeDate(parser.getString()));
      } else {
        generator.copyCurrentEvent(parser);
      }
    } while (!generator.streamWriteContext().inRoot() && parser.nextToken() != null);
  }

  /** Returns the type of the column of the current value, or null if it has no column. */
  private @Nullable DataType findMemberType() {
    String name = parser.currentName().toLowerCase(Locale.ROOT);
    DataType type = typesByName.get(name);
    if (!hasInferredColumns) {
      return type;
    } else if (type == null) {
      throw createMemberError("is absent from the sample from which the columns were inferred");
    } else if (!objectKeys.add(name)) {
      throw createMemberError("occurs twice in the object, ignoring letter case");
    } else if (parser.currentToken().isScalarValue()
        && !ColumnInference.isReadableAs(parser.getString(), type)) {
      throw createMemberError(
          "has the value %s, which the inferred type %s cannot hold"
              .formatted(parser.getString(), type));
    }
    return type;
  }

  private QueryException createMemberError(String cause) {
    return input.createError(
        SqlState.BAD_COPY_FILE_FORMAT,
        parser.currentTokenLocation().getLineNr(),
        "the key \"%s\" %s; set the option columns".formatted(parser.currentName(), cause));
  }

  private String normalizeDate(String value) {
    try {
      return ValueSpelling.normalizeDate(value.strip(), dateOrder, dateOrder != null);
    } catch (QueryException failure) {
      throw input.createError(failure.getSqlState(), line, failure.getMessage());
    }
  }
}
