package io.crossdock.execution.function.json;

import static io.crossdock.execution.function.json.JsonPathOperations.chainAccessor;

import com.google.common.collect.Comparators;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.crossdock.execution.function.json.JsonPathContext.Path;
import io.crossdock.execution.function.json.JsonPathOperations.Accessor;
import io.crossdock.execution.function.json.JsonPathOperations.Predicate;
import io.crossdock.execution.function.json.JsonPathOperations.Range;
import io.crossdock.execution.function.json.JsonPathOperations.Truth;
import io.crossdock.execution.function.regex.RegexMatcher;
import io.crossdock.execution.function.regex.RegexTranslator;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.JsonValue;
import io.crossdock.vector.text.NumberText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Parses PostgreSQL's JSON path language into {@link JsonPathOperations}. */
final class JsonPathParser {
  /** Also bounds the recursion of parsing and evaluation. */
  private static final int MAX_TOKEN_COUNT = 500;

  private static final Pattern TOKEN =
      Pattern.compile(
          "\\$?\"(?:[^\"\\\\]|\\\\.)*\"|(?:\\d+(?:\\.\\d+)?|\\.\\d+)(?:[eE][-+]?\\d+)?|\\$?[\\pL\\pN_]+|\\*\\*|&&|\\|\\||[=!<>]=|<>|\\S");
  private static final Set<String> COMPARISONS = Set.of("==", "!=", "<>", "<", "<=", ">", ">=");

  /** A path and its mode. */
  record ParsedPath(Path path, boolean isLax) {}

  private final List<String> tokens = new ArrayList<>();
  private int position;
  private int filterDepth;
  private int subscriptDepth;

  private JsonPathParser(String text) {
    for (Matcher matcher = TOKEN.matcher(text); matcher.find(); ) {
      tokens.add(matcher.group());
      if (tokens.size() > MAX_TOKEN_COUNT) {
        throw new QueryException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "JSON path has more than " + MAX_TOKEN_COUNT + " tokens");
      }
    }
  }

  static ParsedPath parsePath(String text) {
    JsonPathParser parser = new JsonPathParser(text);
    boolean isLax = parser.acceptToken("lax") || !parser.acceptToken("strict");
    Path path = parser.parseDisjunction();
    parser.expectToken("");
    return new ParsedPath(path, isLax);
  }

  private Path parseDisjunction() {
    Path result = parseConjunction();
    while (acceptToken("||")) {
      Predicate left = requirePredicate(result);
      Predicate right = requirePredicate(parseConjunction());
      result =
          (Predicate)
              (context, current) ->
                  Comparators.max(
                      left.evaluate(context, current), right.evaluate(context, current));
    }
    return result;
  }

  private Path parseConjunction() {
    Path result = parseComparison();
    while (acceptToken("&&")) {
      Predicate left = requirePredicate(result);
      Predicate right = requirePredicate(parseComparison());
      result =
          (Predicate)
              (context, current) ->
                  Comparators.min(
                      left.evaluate(context, current), right.evaluate(context, current));
    }
    return result;
  }

  private Path parseComparison() {
    if (acceptToken("!")) {
      Predicate operand = requirePredicate(parsePrimary());
      return (Predicate) (context, current) -> operand.evaluate(context, current).negate();
    }
    Path left = parseSum();
    if (COMPARISONS.contains(peekToken())) {
      String operator = readToken();
      return JsonPathOperations.testPairs(
          left,
          parseSum(),
          (first, second) -> JsonPathOperations.compareItems(operator, first, second));
    } else if (acceptToken("starts")) {
      expectToken("with");
      return JsonPathOperations.testPairs(
          left,
          parsePrimary(),
          (text, prefix) -> JsonPathOperations.testStrings(text, prefix, String::startsWith));
    } else if (acceptToken("like_regex")) {
      Function<String, RegexMatcher> regex = parseRegex();
      return JsonPathOperations.testPairs(
          left,
          createConstant(Truth.TRUE.value),
          (item, _) ->
              JsonPathOperations.testStrings(item, item, (text, _) -> regex.apply(text).find(0)));
    } else if (acceptToken("is")) {
      expectToken("unknown");
      Predicate operand = requirePredicate(left);
      return (Predicate)
          (context, current) -> Truth.of(operand.evaluate(context, current) == Truth.UNKNOWN);
    }
    return left;
  }

  private Function<String, RegexMatcher> parseRegex() {
    String pattern = unquoteString(readToken());
    String flags = acceptToken("flag") ? unquoteString(readToken()) : "";
    if (!flags.matches("[ism]*")) {
      throw QueryException.createUnsupported("like_regex flags other than i, s and m");
    }
    String lineOption =
        flags.contains("m") ? (flags.contains("s") ? "w" : "n") : flags.contains("s") ? "s" : "p";
    return RegexTranslator.compilePattern(pattern, lineOption + (flags.contains("i") ? "i" : ""));
  }

  private Path parseSum() {
    Path result = parseProduct();
    while (peekToken().equals("+") || peekToken().equals("-")) {
      result = JsonPathOperations.applyArithmetic(readToken(), result, parseProduct());
    }
    return result;
  }

  private Path parseProduct() {
    Path result = parseSigned();
    while (peekToken().equals("*") || peekToken().equals("/") || peekToken().equals("%")) {
      result = JsonPathOperations.applyArithmetic(readToken(), result, parseSigned());
    }
    return result;
  }

  private Path parseSigned() {
    boolean isNegated = acceptToken("-");
    if (isNegated || acceptToken("+")) {
      return new JsonPathOperations.Signed(parseSigned(), isNegated);
    }
    Path result = parsePrimary();
    while (true) {
      if (acceptToken(".")) {
        result = chainAccessor(result, parseMember());
      } else if (acceptToken("[")) {
        result = chainAccessor(result, parseSubscripts());
      } else if (acceptToken("?")) {
        filterDepth++;
        result =
            chainAccessor(
                result, JsonPathOperations.filterItems(requirePredicate(parseParenthesized())));
        filterDepth--;
      } else {
        return result;
      }
    }
  }

  private Accessor parseMember() {
    String token = readToken();
    if (token.equals("*")) {
      return JsonPathOperations.selectAllMembers();
    } else if (token.equals("**")) {
      if (peekToken().equals("{")) {
        throw QueryException.createUnsupported("levels of .** in a JSON path");
      }
      return JsonPathOperations.selectDescendants();
    } else if (acceptToken("(")) {
      Accessor method = JsonPathOperations.findMethod(token);
      if (method == null) {
        throw createSyntaxError();
      }
      expectToken(")");
      return method;
    }
    return JsonPathOperations.selectMember(parseName(token));
  }

  private Accessor parseSubscripts() {
    List<Range> ranges = new ArrayList<>();
    subscriptDepth++;
    for (boolean hasRange = !acceptToken("*"); hasRange; hasRange = acceptToken(",")) {
      Path first = parseSum();
      ranges.add(new Range(first, acceptToken("to") ? parseSum() : null));
    }
    subscriptDepth--;
    expectToken("]");
    return JsonPathOperations.selectElements(ranges);
  }

  private Path parsePrimary() {
    if (peekToken().equals("(")) {
      return parseParenthesized();
    } else if (acceptToken("exists")) {
      Path operand = parseParenthesized();
      return JsonPathOperations.suppressErrors(
          (context, current) -> Truth.of(context.hasItem(operand, current)));
    } else if (acceptToken("$")) {
      return (context, _, output) -> output.accept(context.root);
    } else if (filterDepth > 0 && acceptToken("@")) {
      return (_, current, output) -> output.accept(current);
    } else if (subscriptDepth > 0 && acceptToken("last")) {
      return (context, _, output) ->
          output.accept(JsonPathOperations.createNumber(BigDecimal.valueOf(context.lastIndex)));
    }
    String token = readToken();
    if (token.startsWith("$")) {
      return readVariable(parseName(token.substring(1)));
    } else if (token.matches("\\.?\\d[-+.\\deE]*")) {
      return createConstant(JsonPathOperations.createNumber(NumberText.parseNumeric(token)));
    }
    return createConstant(
        JsonValue.parseText(
            token.matches("true|false|null")
                ? token
                : JsonValue.quoteString(unquoteString(token))));
  }

  private Path parseParenthesized() {
    expectToken("(");
    Path result = parseDisjunction();
    expectToken(")");
    return result;
  }

  private static Path readVariable(String name) {
    return (context, _, output) -> {
      JsonValue value = context.variables.findMember(name);
      if (value == null) {
        throw new QueryException(
            SqlState.UNDEFINED_OBJECT, "could not find jsonpath variable \"" + name + "\"");
      }
      output.accept(value);
    };
  }

  private static Path createConstant(JsonValue value) {
    return (_, _, output) -> output.accept(value);
  }

  private String parseName(String token) {
    return !token.isEmpty() && Character.isUnicodeIdentifierPart(token.codePointAt(0))
        ? token
        : unquoteString(token);
  }

  /** Unlike in JSON, a backslash before an ordinary character stands for that character. */
  private String unquoteString(String token) {
    if (token.length() < 2 || !token.startsWith("\"")) {
      throw createSyntaxError();
    }
    StringBuilder json = new StringBuilder("\"");
    for (int i = 1; i < token.length() - 1; i++) {
      boolean isEscaped = token.charAt(i) == '\\';
      char character = token.charAt(isEscaped ? ++i : i);
      if (isEscaped && (character == 'x' || character == 'v' || token.startsWith("u{", i))) {
        throw QueryException.createUnsupported("the escape \\" + character + " in a JSON path");
      } else if (character < ' ') {
        json.append("\\u%04x".formatted((int) character));
      } else {
        json.append(isEscaped && "\"\\bfnrtu".indexOf(character) >= 0 ? "\\" : "")
            .append(character);
      }
    }
    return String.valueOf(JsonValue.parseText(json.append('"').toString()).toUnquotedString());
  }

  private Predicate requirePredicate(Path path) {
    if (path instanceof Predicate predicate) {
      return predicate;
    }
    throw createSyntaxError();
  }

  /** Returns an empty string at the end. */
  private String peekToken() {
    return position < tokens.size() ? tokens.get(position) : "";
  }

  private String readToken() {
    String token = peekToken();
    position++;
    return token;
  }

  private boolean acceptToken(String token) {
    boolean matches = peekToken().equalsIgnoreCase(token);
    position += matches ? 1 : 0;
    return matches;
  }

  private void expectToken(String token) {
    if (!acceptToken(token)) {
      throw createSyntaxError();
    }
  }

  private QueryException createSyntaxError() {
    return new QueryException(
        SqlState.SYNTAX_ERROR,
        "syntax error in JSON path near token %d of %d"
            .formatted(Math.min(position + 1, tokens.size()), tokens.size()));
  }
}
