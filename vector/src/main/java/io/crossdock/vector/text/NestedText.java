package io.crossdock.vector.text;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.TypeKind;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.function.BiFunction;

/** The text forms of arrays, {@code {1,NULL,"a b"}}, and rows, {@code (1,,"a b")}. */
public final class NestedText {
  private final String text;
  private final DataType type;
  private final ZoneId zone;
  private final BiFunction<String, DataType, String> rewriter;
  private int position;

  private NestedText(
      String text, DataType type, ZoneId zone, BiFunction<String, DataType, String> rewriter) {
    this.text = text.strip();
    this.type = type;
    this.zone = zone;
    this.rewriter = rewriter;
  }

  static void appendArray(ArrayVector arrays, int row, ZoneId zone, TextBuffer output) {
    FlatVector elements = arrays.getElements();
    output.appendByte('{');
    for (int i = 0; i < arrays.getLengths()[row]; i++) {
      int element = arrays.getStarts()[row] + i;
      output.appendString(i > 0 ? "," : "");
      if (elements.isNull(element)) {
        output.appendString("NULL");
        continue;
      }
      String value = ValueText.format(elements, element, zone);
      if (elements.getType().kind() != TypeKind.ARRAY
          && (needsQuotes(value, "{}") || value.equalsIgnoreCase("null"))) {
        value = '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      }
      output.appendString(value);
    }
    output.appendByte('}');
  }

  static void appendRow(RowVector rows, int row, ZoneId zone, TextBuffer output) {
    output.appendByte('(');
    List<FlatVector> fields = rows.getFields();
    for (int i = 0; i < fields.size(); i++) {
      output.appendString(i > 0 ? "," : "");
      if (!fields.get(i).isNull(row)) {
        String value = ValueText.format(fields.get(i), row, zone);
        output.appendString(
            needsQuotes(value, "()")
                ? '"' + value.replace("\\", "\\\\").replace("\"", "\"\"") + '"'
                : value);
      }
    }
    output.appendByte(')');
  }

  /** Parses what {@code rewriter} returns for the text and the type of each scalar. */
  public static void appendParsed(
      String text, ZoneId zone, BiFunction<String, DataType, String> rewriter, FlatVector output) {
    NestedText parser = new NestedText(text, output.getType(), zone, rewriter);
    if (output instanceof ArrayVector arrays) {
      parser.readArray(arrays);
    } else {
      parser.readRow((RowVector) output);
    }
    if (parser.position < parser.text.length()) {
      throw ValueText.createSyntaxError(output.getType(), text);
    }
  }

  private static boolean needsQuotes(String value, String brackets) {
    String specialCharacters = brackets + ",\"\\ \t\n\r\f\013";
    return value.isEmpty() || value.chars().anyMatch(c -> specialCharacters.indexOf(c) >= 0);
  }

  private void readArray(ArrayVector output) {
    FlatVector elements = output.getElements();
    int start = elements.getSize();
    expectCharacter('{');
    skipWhitespace();
    while (peekCharacter() != '}') {
      if (elements.getSize() > start) {
        expectCharacter(',');
        skipWhitespace();
      }
      if (peekCharacter() == '{' && elements instanceof ArrayVector nested) {
        readArray(nested);
        skipWhitespace();
        continue;
      }
      int itemStart = position;
      String value = readItem('}');
      String spelling = text.substring(itemStart, position).strip();
      if (spelling.isEmpty() || spelling.startsWith("{")) {
        throw ValueText.createSyntaxError(type, text);
      }
      appendItem(spelling.equalsIgnoreCase("null"), value, elements);
    }
    position++;
    output.appendView(start, elements.getSize() - start);
  }

  private void readRow(RowVector output) {
    char separator = '(';
    for (FlatVector field : output.getFields()) {
      expectCharacter(separator);
      separator = ',';
      field.resize(output.getSize());
      int itemStart = position;
      String value = readItem(')');
      appendItem(position == itemStart, value, field);
    }
    expectCharacter(')');
    output.resize(output.getSize() + 1);
  }

  /** Reads up to a comma or {@code terminator}, and removes quotes and escapes. */
  private String readItem(char terminator) {
    StringBuilder value = new StringBuilder();
    int significantLength = 0;
    boolean isQuoted = false;
    while (isQuoted || (peekCharacter() != ',' && peekCharacter() != terminator)) {
      char character = peekCharacter();
      position++;
      if (character == '\\'
          || (character == '"' && isQuoted && terminator == ')' && peekCharacter() == '"')) {
        value.append(peekCharacter());
        position++;
      } else if (character == '"') {
        isQuoted = !isQuoted;
      } else {
        value.append(character);
      }
      if (isQuoted || terminator == ')' || !Character.isWhitespace(character)) {
        significantLength = value.length();
      }
    }
    return value.substring(0, significantLength);
  }

  private void appendItem(boolean isNull, String value, FlatVector output) {
    if (isNull) {
      output.appendNull();
    } else if (output.getType().isNested()) {
      appendParsed(value, zone, rewriter, output);
    } else {
      byte[] bytes = rewriter.apply(value, output.getType()).getBytes(StandardCharsets.UTF_8);
      ValueText.appendParsed(bytes, 0, bytes.length, zone, output);
    }
  }

  private void skipWhitespace() {
    while (Character.isWhitespace(peekCharacter())) {
      position++;
    }
  }

  private void expectCharacter(char expected) {
    if (peekCharacter() != expected) {
      throw ValueText.createSyntaxError(type, text);
    }
    position++;
  }

  private char peekCharacter() {
    if (position >= text.length()) {
      throw ValueText.createSyntaxError(type, text);
    }
    return text.charAt(position);
  }
}
