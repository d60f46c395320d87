package io.crossdock.execution.function.regex;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static java.util.regex.Pattern.UNICODE_CASE;
import static java.util.regex.Pattern.UNIX_LINES;

import com.google.common.base.CharMatcher;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.crossdock.execution.function.kernel.CancellableText;
import io.crossdock.execution.function.regex.RegexNode.Preference;
import io.crossdock.execution.function.string.LikePattern;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiles PostgreSQL's regular expressions for RE2/J, which matches in linear time. Back
 * references and lookaround cannot be matched that way, so such a pattern is translated for {@link
 * BacktrackingMatcher}.
 */
public final class RegexTranslator {
  private static final int MAX_EXPANDED_SIZE = 20_000;
  private static final int MAX_GROUP_DEPTH = 100;
  private static final Pattern QUANTIFIED_GROUP = Pattern.compile("\\)[*+?{]");

  /** The JDK leaves such a group unmatched, whereas PostgreSQL captures the empty string. */
  private static final Pattern REPEATED_EMPTY_GROUP =
      Pattern.compile("(?:^|[^\\\\\\[])\\((?:[$^]|\\\\[AZmMyY])*\\)+(?:\\*|\\{0?,)");

  private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("\\(\\?([bceimnpqstwx]+)\\)");

  /** Escapes and group options that a {@link RegexProgram} does not handle. */
  private static final Pattern UNCOMMON_SYNTAX =
      Pattern.compile("\\\\[^dDsSwWnrt [:punct:]]|\\(\\?[^:]|\\[:[<>]");

  private static final String WORD_CLASS = CharacterClasses.WORD;
  private static final String SPACE_CLASS = CharacterClasses.SPACE;
  private static final String WORD_START = "(?<![" + WORD_CLASS + "])(?=[" + WORD_CLASS + "])";
  private static final String WORD_END = "(?<=[" + WORD_CLASS + "])(?![" + WORD_CLASS + "])";
  private static final int NO_CODE_POINT = -1;

  /** The length of a class's ranges that counts as one atom. */
  private static final int CLASS_LENGTH_PER_ATOM = 100;

  private final String source;
  private final boolean isForJdk;
  private final boolean isMultiline;
  private final boolean excludesNewline;
  private final boolean ignoresCase;
  private final StringBuilder output = new StringBuilder();
  // The size of the compiled program, with counted repetitions expanded, at each open group.
  private final Deque<Long> groupStartSizes = new ArrayDeque<>();
  private long size;
  private long lastAtomSize;
  private int position;
  private int capturingGroupCount;
  private boolean hasLazyQuantifier;

  private boolean needsBacktracking;
  private boolean hasWordBoundary;
  private boolean hasBackReference;
  // The depth of the outermost open lookaround or lookbehind group; 0 if there is none.
  private int lookaroundDepth;
  private int lookbehindDepth;

  private RegexTranslator(String source, boolean isForJdk, int flags) {
    this.isForJdk = isForJdk;
    isMultiline = (flags & Pattern.MULTILINE) != 0;
    excludesNewline = (flags & Pattern.DOTALL) == 0;
    ignoresCase = (flags & Pattern.CASE_INSENSITIVE) != 0;
    this.source = source;
  }

  /** Compiles {@code pattern} with PostgreSQL's option letters. The letter g is ignored. */
  public static Function<String, RegexMatcher> compilePattern(String pattern, String options) {
    return compileRegex(pattern, options).matchers();
  }

  static CompiledRegex compileRegex(String pattern, String options) {
    if (pattern.startsWith("***")) {
      throw QueryException.createUnsupported("the regular expression prefix ***");
    }
    Matcher embeddedOptions = EMBEDDED_OPTIONS.matcher(pattern);
    if (embeddedOptions.lookingAt()) {
      options += embeddedOptions.group(1);
      pattern = pattern.substring(embeddedOptions.end());
    }
    int flags = Pattern.DOTALL;
    for (int i = 0; i < options.length(); i++) {
      char option = options.charAt(i);
      flags =
          switch (option) {
            case 'g', 't' -> flags;
            case 'i' -> flags | Pattern.CASE_INSENSITIVE;
            case 'c' -> flags & ~Pattern.CASE_INSENSITIVE;
            case 'm', 'n' -> (flags | Pattern.MULTILINE) & ~Pattern.DOTALL;
            case 's' -> (flags | Pattern.DOTALL) & ~Pattern.MULTILINE;
            case 'p' -> flags & ~Pattern.DOTALL & ~Pattern.MULTILINE;
            case 'w' -> flags | Pattern.DOTALL | Pattern.MULTILINE;
            case 'b', 'e', 'q', 'x' ->
                throw QueryException.createUnsupported(
                    "regular expression option \"" + option + "\"");
            default ->
                throw createInvalidArgument(
                    "invalid regular expression option: \"" + option + "\"");
          };
    }
    RegexTranslator translator = new RegexTranslator(pattern, false, flags);
    translator.translatePattern();
    if (translator.hasBackReference && REPEATED_EMPTY_GROUP.matcher(pattern).find()) {
      throw QueryException.createUnsupported(
          "a back reference beside a repeated group that matches no character");
    }
    try {
      // The engines select PostgreSQL's match and groups for any other pattern.
      boolean needsPreferences =
          translator.hasLazyQuantifier
              || (pattern.contains("|") && pattern.contains("("))
              || QUANTIFIED_GROUP.matcher(pattern).find();
      Function<String, RegexMatcher> matchers =
          translator.compileGeneralMatcher(flags, needsPreferences);
      RegexProgram program = translator.compileProgram(flags, needsPreferences);
      return program == null
          ? new CompiledRegex(matchers, matchers, null)
          : new CompiledRegex(
              BitStateMatcher.createFactory(program, matchers), matchers, new LazyDfa(program));
    } catch (PatternSyntaxException e) {
      throw createSyntaxError(e.getDescription(), e);
    } catch (java.util.regex.PatternSyntaxException e) {
      throw createSyntaxError(e.getDescription(), e);
    }
  }

  private @Nullable RegexProgram compileProgram(int flags, boolean needsPreferences) {
    try {
      return needsBacktracking || UNCOMMON_SYNTAX.matcher(source).find()
          ? null
          : RegexProgram.compileTree(
              RegexTreeParser.parsePattern(translateForJdk(source, flags), convertFlags(flags)),
              needsPreferences);
    } catch (java.util.regex.PatternSyntaxException _) {
      // RE2/J accepts some bracket expressions that the JDK does not.
      return null;
    }
  }

  private Function<String, RegexMatcher> compileGeneralMatcher(
      int flags, boolean needsPreferences) {
    // Compilation validates the syntax, so it precedes the tree's parser.
    Function<String, RegexMatcher> longestSearch = compileSearch(flags, Preference.LONGEST);
    if (!needsPreferences) {
      return longestSearch;
    }
    RegexNode root =
        RegexTreeParser.parsePattern(translateForJdk(source, flags), convertFlags(flags));
    boolean prefersShortest = root.getPreference() == Preference.SHORTEST;
    if (hasBackReference) {
      Function<String, RegexMatcher> exactSearch =
          prefersShortest ? compileForJdk(flags, Preference.SHORTEST) : longestSearch;
      // The JDK gives each quantifier its preferred length, but takes the first alternative.
      return source.contains("|")
          ? text -> new PreferenceMatcher(exactSearch.apply(text), true, root, text)
          : exactSearch;
    }
    Function<String, RegexMatcher> search =
        prefersShortest ? compileSearch(flags, Preference.NONE) : longestSearch;
    return text -> new PreferenceMatcher(search.apply(text), !prefersShortest, root, text);
  }

  private Function<String, RegexMatcher> compileSearch(int flags, Preference preference) {
    if (needsBacktracking) {
      return compileForJdk(flags, preference);
    }
    Pattern compiled =
        Pattern.compile(
            output.toString(),
            preference == Preference.LONGEST ? flags | Pattern.LONGEST_MATCH : flags);
    // The word boundaries of RE2/J know only ASCII letters.
    Function<String, RegexMatcher> unicodeMatcher =
        hasWordBoundary ? compileForJdk(flags, preference) : null;
    return text ->
        unicodeMatcher == null || CharMatcher.ascii().matchesAllOf(text)
            ? new RegexMatcher.Linear(compiled.matcher(new CancellableText(text)))
            : unicodeMatcher.apply(text);
  }

  private Function<String, RegexMatcher> compileForJdk(int flags, Preference preference) {
    return BacktrackingMatcher.compilePattern(
        translateForJdk(source, flags), convertFlags(flags), preference);
  }

  private static String translateForJdk(String pattern, int flags) {
    RegexTranslator translator = new RegexTranslator(pattern, true, flags);
    translator.translatePattern();
    return translator.output.toString();
  }

  private static int convertFlags(int flags) {
    return UNIX_LINES
        | UNICODE_CASE
        | ((flags & Pattern.CASE_INSENSITIVE) == 0 ? 0 : java.util.regex.Pattern.CASE_INSENSITIVE)
        | ((flags & Pattern.DOTALL) == 0 ? 0 : java.util.regex.Pattern.DOTALL);
  }

  private static QueryException createSyntaxError(String description, Exception cause) {
    return new QueryException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + description, cause);
  }

  /** Converts a {@code SIMILAR TO} pattern. The part between two escaped quotes becomes group 1. */
  static String convertSimilarPattern(String pattern, String escape) {
    int escapeCharacter = LikePattern.getEscapeCharacter(escape);
    StringBuilder regex = new StringBuilder("^(?:");
    boolean isEscaped = false;
    int bracketDepth = 0;
    // The index in the result at which a closing bracket is still an item.
    int firstItemIndex = 0;
    int quoteCount = 0;
    for (int character : pattern.codePoints().toArray()) {
      String text = Character.toString(character);
      boolean isInBrackets = bracketDepth > 0;
      if (isEscaped) {
        regex.append(
            character != '"' || isInBrackets
                ? "\\" + text
                : quoteCount++ == 0 ? "){1,1}?(" : "){1,1}(?:");
      } else if (character != escapeCharacter) {
        regex.append(
            switch (isInBrackets && character != '\\' ? ' ' : character) {
              // What precedes the quoted part matches as little as possible.
              case '%' -> quoteCount == 0 && pattern.contains(escape + '"') ? ".*?" : ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + text;
              default -> text;
            });
        if (character == '[' && bracketDepth++ == 0) {
          firstItemIndex = regex.length();
        } else if (character == ']' && isInBrackets) {
          int itemCount = regex.length() - 1 - firstItemIndex;
          bracketDepth -= itemCount > (regex.charAt(firstItemIndex) == '^' ? 1 : 0) ? 1 : 0;
        }
      }
      isEscaped = !isEscaped && character == escapeCharacter;
    }
    return regex.append(")$").toString();
  }

  private void translatePattern() {
    while (position < source.length()) {
      if (source.startsWith("(?#", position)) {
        int end = source.indexOf(')', position);
        position = end < 0 ? source.length() : end + 1;
        continue;
      }
      char character = source.charAt(position++);
      long atomSize = 1;
      switch (character) {
        case '\\' -> {
          int codePoint = translateEscape(false);
          checkFolding(codePoint, codePoint);
        }
        case '[' -> translateBrackets();
        case '(' -> openGroup();
        case '^' -> output.append(isForJdk && isMultiline ? "(?<![^\\n])" : "^");
        case '$' -> output.append(!isForJdk ? "$" : isMultiline ? "(?![^\\n])" : "\\z");
        case '{' ->
            output.append(
                position < source.length() && Character.isDigit(source.charAt(position))
                    ? "{"
                    : "\\{");
        case '?' -> {
          hasLazyQuantifier |=
              position >= 2
                  && "*+?}".indexOf(source.charAt(position - 2)) >= 0
                  && !source.startsWith("\\", position - 3);
          output.append(character);
        }
        default -> {
          output.append(character);
          checkFolding(character, character);
        }
      }
      if (lookbehindDepth > 0
          && (character == '*' || character == '+' || source.startsWith(",}", position - 1))) {
        throw QueryException.createUnsupported("a lookbehind of unlimited length");
      } else if (character == '{') {
        size += lastAtomSize * readRepetitionCount();
      } else if (character == ')' && !groupStartSizes.isEmpty()) {
        atomSize = size - groupStartSizes.pop();
        lookaroundDepth = lookaroundDepth > groupStartSizes.size() ? 0 : lookaroundDepth;
        lookbehindDepth = lookbehindDepth > groupStartSizes.size() ? 0 : lookbehindDepth;
      }
      lastAtomSize = atomSize;
      size++;
      checkComplexity();
    }
  }

  private void openGroup() {
    groupStartSizes.push(size);
    boolean isLookbehind = source.startsWith("?<=", position) || source.startsWith("?<!", position);
    if (isLookbehind || source.startsWith("?=", position) || source.startsWith("?!", position)) {
      needsBacktracking = true;
      lookaroundDepth = lookaroundDepth == 0 ? groupStartSizes.size() : lookaroundDepth;
      lookbehindDepth =
          lookbehindDepth == 0 && isLookbehind ? groupStartSizes.size() : lookbehindDepth;
    }
    // In PostgreSQL, parentheses within a lookaround do not capture.
    capturingGroupCount += lookaroundDepth == 0 && !source.startsWith("?", position) ? 1 : 0;
    output
        .append(isForJdk ? BacktrackingMatcher.STEP_COUNTER : "")
        .append(lookaroundDepth > 0 && !source.startsWith("?", position) ? "(?:" : "(");
  }

  private void checkFolding(int firstCodePoint, int lastCodePoint) {
    needsBacktracking |=
        ignoresCase && CharacterClasses.containsUnfoldable(firstCodePoint, lastCodePoint);
  }

  private void appendClass(String items) {
    size += items.length() / CLASS_LENGTH_PER_ATOM;
    checkComplexity();
    output.append(items);
  }

  private void checkComplexity() {
    if (size > MAX_EXPANDED_SIZE || groupStartSizes.size() > MAX_GROUP_DEPTH) {
      throw new QueryException(
          SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
    }
  }

  private int appendCodePoint(int codePoint) {
    output.append("\\x{%X}".formatted(codePoint));
    return codePoint;
  }

  /** Returns the larger number of the bound that starts at the position, or 0. */
  private int readRepetitionCount() {
    int largest = 0;
    int current = 0;
    for (int i = position;
        i < source.length() && "0123456789,".indexOf(source.charAt(i)) >= 0;
        i++) {
      current =
          source.charAt(i) == ','
              ? 0
              : Math.min(current * 10 + source.charAt(i) - '0', MAX_EXPANDED_SIZE);
      largest = Math.max(largest, current);
    }
    return largest;
  }

  private void translateBrackets() {
    boolean isWordStart = source.startsWith("[:<:]]", position);
    if (isWordStart || source.startsWith("[:>:]]", position)) {
      position += "[:<:]]".length();
      appendWordEdge(isWordStart);
      return;
    }
    output.append('[');
    if (source.startsWith("^", position)) {
      position++;
      output.append(excludesNewline ? "^\\n" : "^");
    }
    int first = position;
    int previous = NO_CODE_POINT;
    boolean isRangeEnd = false;
    while (position < source.length()) {
      char character = source.charAt(position);
      if (position > first && (character == ']' || (character == '-' && !isRangeEnd))) {
        position++;
        output.append(character);
        if (character == ']') {
          return;
        }
        isRangeEnd = true;
      } else {
        int codePoint = translateBracketItem();
        checkFolding(isRangeEnd ? previous : codePoint, codePoint);
        previous = codePoint;
        isRangeEnd = false;
      }
    }
  }

  /** Returns the item's code point, or {@link #NO_CODE_POINT}. */
  private int translateBracketItem() {
    int classEnd =
        source.startsWith("[:", position)
            ? source.indexOf(":]", position + 2, Math.min(source.length(), position + 12))
            : -1;
    if (classEnd >= 0) {
      String name = source.substring(position + 2, classEnd);
      appendClass(CharacterClasses.translateClass(name, isForJdk, ignoresCase));
      position = classEnd + 2;
      return NO_CODE_POINT;
    } else if (source.startsWith("[.", position) || source.startsWith("[=", position)) {
      return translateCollatingElement();
    }
    int codePoint = source.codePointAt(position);
    position += Character.charCount(codePoint);
    if (codePoint == '\\') {
      return translateEscape(true);
    }
    // The JDK has nested classes and intersections.
    output.append("[]&-".indexOf(codePoint) < 0 ? "" : "\\").appendCodePoint(codePoint);
    return codePoint;
  }

  /** In the collation C, a collating element and an equivalence class are one character. */
  private int translateCollatingElement() {
    int start = position + 2;
    int end = source.indexOf(source.charAt(position + 1) + "]", start);
    if (end < 0) {
      throw new QueryException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: a collating element is not closed");
    } else if (source.codePointCount(start, end) != 1) {
      throw QueryException.createUnsupported("a named collating element in a regular expression");
    }
    position = end + 2;
    return appendCodePoint(source.codePointAt(start));
  }

  /** Reads the {@code minDigitCount} to {@code maxDigitCount} digits of an escape. */
  private int translateHexadecimal(int minDigitCount, int maxDigitCount) {
    int start = position;
    long codePoint = 0;
    while (position < source.length()
        && position - start < maxDigitCount
        && codePoint <= Character.MAX_CODE_POINT
        && HexFormat.isHexDigit(source.charAt(position))) {
      codePoint = codePoint * 16 + HexFormat.fromHexDigit(source.charAt(position++));
    }
    if (position - start < minDigitCount || codePoint > Character.MAX_CODE_POINT) {
      throw createEscapeError();
    }
    return appendCodePoint((int) codePoint);
  }

  /** Returns the code point of a numeric or non-ASCII escape, or {@link #NO_CODE_POINT}. */
  private int translateEscape(boolean isInBrackets) {
    if (position == source.length()) {
      throw new QueryException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: it ends with a backslash");
    }
    char escape = source.charAt(position++);
    switch (escape) {
      case 'w', 's' -> {
        String items = escape == 'w' ? WORD_CLASS : SPACE_CLASS;
        output.append(isInBrackets ? items : "[" + items + "]");
      }
      case 'W', 'S' -> {
        String items = escape == 'W' ? WORD_CLASS : SPACE_CLASS;
        appendClass(
            isInBrackets ? CharacterClasses.getComplement(items, ignoresCase) : "[^" + items + "]");
      }
      case 'y' -> {
        hasWordBoundary = true;
        output.append(isForJdk ? "(?:" + WORD_START + "|" + WORD_END + ")" : "\\b");
      }
      case 'Y' -> {
        hasWordBoundary = true;
        output.append(isForJdk ? "(?!" + WORD_START + "|" + WORD_END + ")" : "\\B");
      }
      case 'Z' -> output.append("\\z");
      case 'b' -> output.append("\\x08");
      case 'B' -> output.append("\\\\");
      case 'v' -> output.append("\\x0B");
      case 'e' -> output.append("\\x1B");
      case 'u', 'U' -> {
        int digitCount = escape == 'u' ? 4 : 8;
        return translateHexadecimal(digitCount, digitCount);
      }
      case 'x' -> {
        // Braces are an extension.
        position += source.startsWith("{", position) ? 1 : 0;
        boolean hasBraces = source.charAt(position - 1) == '{';
        int codePoint = translateHexadecimal(1, Integer.MAX_VALUE);
        position += hasBraces && source.startsWith("}", position) ? 1 : 0;
        return codePoint;
      }
      case 'm', 'M' -> appendWordEdge(escape == 'm');
      case '0', '1', '2', '3', '4', '5', '6', '7', '8', '9' -> {
        return translateDigits();
      }
      default -> output.append(escape < 0x80 ? "\\" : "").append(escape);
    }
    return escape < 0x80 ? NO_CODE_POINT : escape;
  }

  private void appendWordEdge(boolean isStart) {
    needsBacktracking = true;
    output.append(isStart ? WORD_START : WORD_END);
  }

  /**
   * Translates an escape whose first digit has been read. One digit, or the number of an earlier
   * group, is a back reference. Other digits are an octal code of at most 0377, which is returned.
   */
  private int translateDigits() {
    int start = position - 1;
    int number = source.charAt(start) - '0';
    while (position < source.length()
        && number <= MAX_EXPANDED_SIZE
        && "0123456789".indexOf(source.charAt(position)) >= 0) {
      number = number * 10 + source.charAt(position++) - '0';
    }
    if (source.charAt(start) != '0' && (position == start + 1 || number <= capturingGroupCount)) {
      hasBackReference = true;
      needsBacktracking = true;
      output.append('\\').append(number);
      return NO_CODE_POINT;
    }
    int end = Math.min(position, start + 3);
    int codePoint = 0;
    for (position = start; position < end && source.charAt(position) < '8' && codePoint < 32; ) {
      codePoint = codePoint * 8 + source.charAt(position++) - '0';
    }
    if (position == start) {
      throw createEscapeError();
    }
    return appendCodePoint(codePoint);
  }

  private static QueryException createEscapeError() {
    return new QueryException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: invalid escape sequence");
  }
}
