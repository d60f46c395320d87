package io.crossdock.execution.function.string;

import com.google.common.base.Ascii;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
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

  private IdentifierFunctions() {}

  static void defineFunctions(FunctionTable table) {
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
}
