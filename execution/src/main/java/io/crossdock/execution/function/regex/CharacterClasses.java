package io.crossdock.execution.function.regex;

import com.google.common.base.CaseFormat;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** PostgreSQL's character classes, as items of a bracket expression of RE2/J or the JDK. */
final class CharacterClasses {
  static final String WORD = "\\p{L}\\p{Nd}_";
  static final String SPACE =
      "\\t-\\r \\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{2028}\\x{2029}\\x{205F}\\x{3000}";
  private static final String ALPHANUMERIC = "\\p{L}\\p{Nd}";
  private static final String CONTROL = "\\x00-\\x1F\\x7F-\\x9F";

  /** RE2/J never ends the case folding of the Cyrillic letters in this range. */
  private static final int FIRST_UNFOLDABLE = 0x1C80;

  private static final int LAST_UNFOLDABLE = 0x1C88;

  /** The unfoldable letters, and a combining mark that folds to the letter iota. */
  private static final String EXCLUDED_FROM_FOLDING = "\\x{345}\\x{1C80}-\\x{1C88}";

  private static final Map<String, String> COMPLEMENTS = new ConcurrentHashMap<>();

  private CharacterClasses() {}

  /** Returns the items of {@code [:name:]}. */
  static String translateClass(String name, boolean isForJdk, boolean ignoresCase) {
    return switch (name) {
      case "alpha" -> "\\p{L}";
      case "alnum" -> ALPHANUMERIC;
      case "upper" -> ignoresCase ? "\\p{L}" : "\\p{Lu}";
      case "lower" -> ignoresCase ? "\\p{L}" : "\\p{Ll}";
      case "space" -> SPACE;
      case "word" -> WORD;
      case "cntrl" -> CONTROL;
      case "print" -> getComplement(CONTROL + "\\x{2028}\\x{2029}", ignoresCase);
      case "graph" -> getComplement(CONTROL + SPACE, ignoresCase);
      case "punct" -> getComplement(CONTROL + SPACE + ALPHANUMERIC, ignoresCase);
      case "xdigit" -> "0-9A-Fa-f";
      case "ascii" -> "\\x00-\\x7F";
      default ->
          isForJdk
              ? "\\p{" + CaseFormat.LOWER_CAMEL.to(CaseFormat.UPPER_CAMEL, name) + "}"
              : "[:" + name + ":]";
    };
  }

  /** Returns the ranges of all other code points, because RE2/J cannot nest a negation. */
  static String getComplement(String items, boolean ignoresCase) {
    return COMPLEMENTS.computeIfAbsent(
        ignoresCase ? items + EXCLUDED_FROM_FOLDING : items, CharacterClasses::computeComplement);
  }

  static boolean containsUnfoldable(int firstCodePoint, int lastCodePoint) {
    return firstCodePoint <= LAST_UNFOLDABLE && lastCodePoint >= FIRST_UNFOLDABLE;
  }

  private static String computeComplement(String items) {
    int[] codePoints =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
            .toArray();
    String text = new String(codePoints, 0, codePoints.length);
    StringBuilder ranges = new StringBuilder();
    Matcher run = Pattern.compile("[^" + items + "]+").matcher(text);
    while (run.find()) {
      ranges.append(
          "\\x{%X}-\\x{%X}"
              .formatted(text.codePointAt(run.start()), text.codePointBefore(run.end())));
    }
    return ranges.toString();
  }
}
