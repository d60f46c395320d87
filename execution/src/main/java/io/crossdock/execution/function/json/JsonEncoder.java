package io.crossdock.execution.function.json;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonValue;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts SQL values to JSON as PostgreSQL's {@code to_json} does. */
public final class JsonEncoder {
  private JsonEncoder() {}

  /** Returns the JSON text of a row of any type; {@code null} for NULL. */
  public static String encodeValue(ColumnVector vector, int row, ZoneId zone) {
    FlatVector base = vector.getBase();
    int index = vector.getBaseIndex(row);
    if (base.isNull(index)) {
      return "null";
    }
    if (base instanceof ArrayVector arrays) {
      boolean isMap = base.getType().kind() == TypeKind.MAP;
      StringJoiner output = new StringJoiner(",", isMap ? "{" : "[", isMap ? "}" : "]");
      for (int i = arrays.getStarts()[index];
          i < arrays.getStarts()[index] + arrays.getLengths()[index];
          i++) {
        if (isMap) {
          List<FlatVector> entry = ((RowVector) arrays.getElements()).getFields();
          output.add(encodeKey(entry.get(0), i, zone) + ":" + encodeValue(entry.get(1), i, zone));
        } else {
          output.add(encodeValue(arrays.getElements(), i, zone));
        }
        TextBuffer.checkValueSize(output.length());
      }
      return output.toString();
    }
    if (base instanceof RowVector rows) {
      return IntStream.range(0, rows.getFields().size())
          .mapToObj(i ->
              JsonValue.quoteString(base.getType().fields().get(i).name())
                  + ":"
                  + encodeValue(rows.getFields().get(i), index, zone))
          .collect(Collectors.joining(",", "{", "}"));
    }
    String text = ValueText.format(base, index, zone);
    return switch (base.getType().kind()) {
      case BOOLEAN -> Boolean.toString(base.getBoolean(index));
      case SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB -> text;
      case REAL, DOUBLE ->
          Double.isFinite(base.getDouble(index)) ? text : JsonValue.quoteString(text);
      case TIMESTAMP, TIMESTAMPTZ ->
          JsonValue.quoteString(
              text.replaceFirst(" ", "T").replaceFirst("[+-]\\d\\d(?=$| BC)", "$0:00"));
      default -> JsonValue.quoteString(text);
    };
  }

  /** Returns a scalar as a JSON string, for use as an object key. */
  public static String encodeKey(ColumnVector vector, int row, ZoneId zone) {
    if (vector.isNull(row)) {
      throw new QueryException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "a JSON object key must not be null");
    }
    if (vector.getType().isNested() || vector.getType().isJson()) {
      throw createInvalidArgument(
          "a JSON object key must be a scalar, not of type " + vector.getType());
    }
    String json = encodeValue(vector, row, zone);
    return json.startsWith("\"") ? json : '"' + json + '"';
  }

  /** Returns valid JSON text in the output form of jsonb. */
  public static String normalizeText(String json) {
    return JsonValue.parseText(json).normalize();
  }
}
