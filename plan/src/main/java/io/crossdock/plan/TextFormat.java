package io.crossdock.plan;

import com.google.common.base.CharMatcher;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The options of COPY, {@code read_csv} and {@code read_json}. A null option is detected per file.
 *
 * @param isCopy whether PostgreSQL's COPY defines the result, so that spaces are significant
 * @param sample null if the scan has declared columns and one file, whose reader samples it
 */
public record TextFormat(
    Kind kind,
    boolean isCopy,
    @Nullable String delimiter,
    String quote,
    String escape,
    String nullText,
    Header header,
    String encoding,
    @Nullable String decimalSeparator,
    @Nullable DateOrder dateOrder,
    EmptyRows emptyRows,
    @Nullable Sample sample) {
  private static final List<String> OPTION_NAMES =
      List.of(
          "format",
          "delimiter",
          "quote",
          "escape",
          "null",
          "header",
          "encoding",
          "decimal_separator",
          "date_order",
          "empty_rows");

  /** TEXT is PostgreSQL's format with backslash escapes. */
  public enum Kind {
    TEXT,
    CSV,
    JSON
  }

  /**
   * AUTO decides by the types of the first row, and fails if it cannot. MATCH requires the columns'
   * names, and for JSON a column for every key.
   */
  public enum Header {
    FALSE,
    TRUE,
    AUTO,
    MATCH
  }

  /** The order of a numeric date whose year is last. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** What a reader does with a row in which every field is empty. */
  public enum EmptyRows {
    SKIP,
    KEEP,
    ERROR
  }

  /**
   * What the first files decided for all files of a scan. A null component was not shown.
   *
   * @param emptyColumnNames the inferred columns that had no value, and are therefore TEXT
   */
  public record Sample(
      boolean hasInferredColumns,
      List<String> emptyColumnNames,
      @Nullable String decimalSeparator,
      @Nullable DateOrder dateOrder) {}

  public TextFormat {
    // A stored plan can lack the component.
    escape = Objects.requireNonNullElse(escape, quote);
  }

  /** Validates {@code options}, whose names are in lower case. */
  public static TextFormat parseOptions(
      Map<String, String> options, Kind defaultKind, boolean isCopy) {
    for (String name : options.keySet()) {
      if (!OPTION_NAMES.contains(name)) {
        throw QueryException.createUnsupported(
            "option \"%s\"; the options are %s".formatted(name, OPTION_NAMES));
      }
    }
    if ("binary".equalsIgnoreCase(options.get("format"))) {
      throw QueryException.createUnsupported("the binary COPY format");
    }
    Kind kind = parseChoice(options, "format", defaultKind);
    String quote = options.getOrDefault("quote", "\"");
    String escape = options.getOrDefault("escape", quote);
    String delimiter = options.getOrDefault("delimiter", kind == Kind.TEXT ? "\t" : null);
    checkOption(quote.matches("[^\r\n]") && quote.length() == 1, "quote", "one character");
    checkOption(escape.matches("[^\r\n]") && escape.length() == 1, "escape", "one character");
    checkOption(
        delimiter == null
            || (delimiter.matches("[^\r\n\\\\] ?")
                && !Character.isSurrogate(delimiter.charAt(0))
                && !delimiter.startsWith(quote)),
        "delimiter",
        "one character other than the quote, a backslash or a line break");
    checkOption(
        kind != Kind.TEXT || Objects.requireNonNull(delimiter).matches("[^a-z0-9.]"),
        "delimiter",
        "one character other than a lower-case letter, a digit or a period in the text format");
    String decimalSeparator = options.get("decimal_separator");
    checkOption(
        decimalSeparator == null || decimalSeparator.matches("[.,]"),
        "decimal_separator",
        "'.' or ','");
    String nullText = options.getOrDefault("null", kind == Kind.TEXT ? "\\N" : "");
    checkOption(
        !isCopy
            || CharMatcher.anyOf(
                    "\r\n"
                        + (delimiter == null ? ',' : delimiter.charAt(0))
                        + (kind == Kind.CSV ? quote : ""))
                .matchesNoneOf(nullText),
        "null",
        "a string without the delimiter, the quote or a line break");
    EmptyRows emptyRowsOfCopy = nullText.isEmpty() ? EmptyRows.ERROR : EmptyRows.KEEP;
    return new TextFormat(
        kind,
        isCopy,
        delimiter,
        quote,
        escape,
        nullText,
        parseChoice(options, "header", isCopy ? Header.FALSE : Header.AUTO),
        parseEncoding(options.getOrDefault("encoding", "UTF8")),
        decimalSeparator,
        options.containsKey("date_order")
            ? parseChoice(options, "date_order", DateOrder.DMY)
            : null,
        parseChoice(options, "empty_rows", isCopy ? emptyRowsOfCopy : EmptyRows.SKIP),
        null);
  }

  /** Returns the constant that the option {@code name} spells in any letter case. */
  public static <E extends Enum<E>> E parseChoice(
      Map<String, String> options, String name, E defaultValue) {
    String text = options.getOrDefault(name, defaultValue.name()).toUpperCase(Locale.ROOT);
    String choiceName =
        switch (text) {
          case "ON", "1" -> "TRUE";
          case "OFF", "0" -> "FALSE";
          default -> text;
        };
    List<E> choices = List.of(defaultValue.getDeclaringClass().getEnumConstants());
    return choices.stream()
        .filter(choice -> choice.name().equals(choiceName))
        .findFirst()
        .orElseThrow(() -> createInvalid(name, "one of " + choices));
  }

  private static String parseEncoding(String name) {
    try {
      return TextEncodings.findCharset(name).name();
    } catch (IllegalArgumentException _) {
      throw createInvalid("encoding", "a name such as UTF8, WIN1252 or UTF-16");
    }
  }

  private static void checkOption(boolean isValid, String name, String expectation) {
    if (!isValid) {
      throw createInvalid(name, expectation);
    }
  }

  private static QueryException createInvalid(String name, String expectation) {
    return new QueryException(
        SqlState.INVALID_PARAMETER_VALUE, "option \"%s\" must be %s".formatted(name, expectation));
  }

  /** Returns the form in which the names of a header are compared with column names. */
  public static String normalizeName(@Nullable String name) {
    return name == null ? "" : name.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
  }

  /** Returns the delimiter that applies without detection. */
  public String getDelimiterOrDefault() {
    return delimiter == null ? "," : delimiter.substring(0, 1);
  }

  /** Returns whether the option delimiter ends with a space, which makes spaces insignificant. */
  public boolean hasSpaceAfterDelimiter() {
    return delimiter != null && delimiter.length() > 1;
  }

  public boolean hasInferredColumns() {
    return sample != null && sample.hasInferredColumns();
  }

  public TextFormat withSample(Header newHeader, Sample newSample) {
    return new TextFormat(
        kind,
        isCopy,
        delimiter,
        quote,
        escape,
        nullText,
        newHeader,
        encoding,
        decimalSeparator,
        dateOrder,
        emptyRows,
        newSample);
  }
}
