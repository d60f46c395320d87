package io.crossdock.metastore.settings;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The syntax of {@code search_path}: schema names, optionally quoted, separated by commas. Names
 * are folded when the setting is assigned, not when it is read, because stored views, roles and
 * jobs can have a name with upper-case letters and no quotes.
 */
final class SearchPaths {
  /** Group 1 is the content of a quoted name. */
  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]++|\"\")*+)\"|[^,\\s][^,]*+");

  private SearchPaths() {}

  static String foldUnquotedNames(String searchPath) {
    return NAME.matcher(searchPath)
        .replaceAll(name ->
            Matcher.quoteReplacement(
                name.group(1) == null ? Ascii.toLowerCase(name.group()) : name.group()));
  }

  static List<String> parseNames(String searchPath) {
    return NAME.matcher(searchPath)
        .results()
        .map(name ->
            name.group(1) == null ? name.group().strip() : name.group(1).replace("\"\"", "\""))
        .toList();
  }
}
