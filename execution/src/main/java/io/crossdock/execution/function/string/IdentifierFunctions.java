package io.crossdock.execution.function.string;

import com.google.common.base.Ascii;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The functions that read a qualified name. */
final class IdentifierFunctions {
  private static final Pattern NAME_PART =
      Pattern.compile(
          "\\s*(?:\"((?:[^\"]|\"\")++)\"|([A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*(\\.)?");

  private static final int TYPE_MODIFIER_OFFSET = 4;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

  private IdentifierFunctions() {}

  static void defineFunctions(FunctionTable table) {
    table
        .define("add_type_modifier", "The result of `format_type`; -2 stands for no modifier.")
        .addRowFunction(
            "text, bigint -> text",
            row -> addTypeModifier(row.getString(0), row.getLong(1)),
            Trait.INFALLIBLE);
    table
        .define("single_byte_char", "The cast to `\"char\"`: the first byte, or an octal escape.")
        .addRowFunction(
            "text -> text", row -> convertToSingleByte(row.getString(0)), Trait.INFALLIBLE);
    table
        .define(
            "parse_ident",
            "Splits a qualified name. Unless the second argument is false, no other text may follow it.")
        .addRowFunction("text -> text[]", row -> parseName(row.getString(0), true))
        .addRowFunction(
            "text, boolean -> text[]", row -> parseName(row.getString(0), row.getBoolean(1)));
    table
        .define(
            "normalize_relation_name",
            "Quotes each part of a name and omits its database. Keeps an OID.")
        .addRowFunction("text -> text", row -> normalizeName(row.getString(0)));
  }

  private static String normalizeName(String text) {
    if (text.matches("[0-9]+")) {
      return text;
    }
    List<String> parts = parseName(text, true);
    return parts.stream()
        .skip(parts.size() == 3 ? 1 : 0)
        .map(part -> '"' + part.replace("\"", "\"\"") + '"')
        .collect(Collectors.joining("."));
  }

  private static List<String> parseName(String text, boolean isStrict) {
    List<String> parts = new ArrayList<>();
    Matcher matcher = NAME_PART.matcher(text);
    while (matcher.lookingAt()) {
      parts.add(
          matcher.group(1) == null
              ? Ascii.toLowerCase(matcher.group(2))
              : matcher.group(1).replace("\"\"", "\""));
      if (matcher.group(3) == null) {
        if (isStrict && matcher.end() < text.length()) {
          break;
        }
        return parts;
      }
      matcher.region(matcher.end(), text.length());
    }
    throw new QueryException(
        SqlState.INVALID_PARAMETER_VALUE,
        "string is not a valid identifier: \"%s\"".formatted(text));
  }

  private static String addTypeModifier(String typeName, long modifier) {
    if (typeName.endsWith("[]")) {
      return addTypeModifier(typeName.substring(0, typeName.length() - 2), modifier) + "[]";
    } else if (modifier < 0) {
      // Without a length, "character" would mean character(1).
      return typeName.equals("character") && modifier == -1 ? "bpchar" : typeName;
    }
    long value = modifier - TYPE_MODIFIER_OFFSET;
    return switch (typeName) {
      case "numeric" ->
          value < 0 ? typeName : "numeric(%d,%d)".formatted(value >> 16, value & 0xFFFF);
      case "character", "character varying" ->
          value <= 0 ? typeName : "%s(%d)".formatted(typeName, value);
      default -> typeName.replaceFirst("^time\\w*", "$0(" + modifier + ")");
    };
  }

  private static String convertToSingleByte(String text) {
    int code =
        OCTAL_ESCAPE.matcher(text).matches()
            ? Integer.parseInt(text.substring(1), 8) & 0xFF
            : text.isEmpty() ? 0 : text.getBytes(StandardCharsets.UTF_8)[0] & 0xFF;
    return code == 0 ? "" : code < 0x80 ? Character.toString(code) : "\\%o".formatted(code);
  }
}
