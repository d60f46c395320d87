package io.crossdock.execution.function.regex;

import io.crossdock.execution.function.regex.RegexNode.Preference;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a valid pattern that {@link RegexTranslator} wrote for the JDK. */
final class RegexTreeParser {
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\(\\?[a-z-]+\\)|\\(\\?<?[=!:]|\\[\\^?+]?+(?:[^\\\\\\]]++|\\\\.)*+]"
              + "|\\\\[xpP]\\{[^}]*}|\\\\x\\p{XDigit}{2}|\\\\0[0-7]{1,2}|\\\\c?."
              + "|(?<quantifier>[*+?]|\\{(?<min>\\d+)(?<comma>,(?<max>\\d+)?)?})(?<lazy>\\?)?|.",
          Pattern.DOTALL);

  private final Matcher tokens;
  private final int flags;
  private String inlineFlags = "";

  /** The next token; empty at the end. */
  private String token = "";

  private int groupCount;

  private RegexTreeParser(String regex, int flags) {
    tokens = TOKEN.matcher(regex);
    this.flags = flags;
  }

  static RegexNode parsePattern(String regex, int flags) {
    RegexTreeParser parser = new RegexTreeParser(regex, flags);
    parser.readToken();
    return parser.parseAlternation();
  }

  private String readToken() {
    String previous = token;
    token = tokens.find() ? tokens.group() : "";
    return previous;
  }

  private RegexNode parseAlternation() {
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> items = new ArrayList<>();
      while (!token.isEmpty() && !token.equals("|") && !token.equals(")")) {
        items.add(parseQuantifier(parseAtom()));
      }
      branches.add(new RegexNode.Sequence(items));
    } while (readToken().equals("|"));
    return branches.size() == 1 ? branches.getFirst() : new RegexNode.Alternation(branches);
  }

  private RegexNode parseAtom() {
    String first = readToken();
    if (first.equals("(?:")) {
      return parseAlternation();
    } else if (first.matches("\\\\[1-9]")) {
      return new RegexNode.BackReference(
          first.charAt(1) - '0', (flags & Pattern.CASE_INSENSITIVE) != 0);
    } else if (first.equals("(")) {
      int number = ++groupCount;
      return new RegexNode.Group(parseAlternation(), number);
    } else if (first.startsWith("(") && first.endsWith(")")) {
      inlineFlags += first;
      return new RegexNode.Sequence(List.of());
    }
    StringBuilder regex = new StringBuilder(inlineFlags).append(first);
    // A lookaround is one atom.
    for (int depth = first.startsWith("(") ? 1 : 0;
        depth > 0 && !token.isEmpty();
        regex.append(readToken())) {
      depth += token.equals(")") ? -1 : token.startsWith("(") && !token.endsWith(")") ? 1 : 0;
    }
    return new RegexNode.Atom(Pattern.compile(regex.toString(), flags));
  }

  private RegexNode parseQuantifier(RegexNode body) {
    if (token.isEmpty() || tokens.group("quantifier") == null) {
      return body;
    }
    int minCount = token.startsWith("+") ? 1 : 0;
    int maxCount = token.startsWith("?") ? 1 : RegexNode.Repetition.UNBOUNDED;
    Preference preference = tokens.group("lazy") == null ? Preference.LONGEST : Preference.SHORTEST;
    if (token.startsWith("{")) {
      minCount = Integer.parseInt(tokens.group("min"));
      if (tokens.group("comma") == null) {
        maxCount = minCount;
        preference = Preference.NONE;
      } else if (tokens.group("max") != null) {
        maxCount = Integer.parseInt(tokens.group("max"));
      }
    }
    readToken();
    return new RegexNode.Repetition(body, minCount, maxCount, preference);
  }
}
