package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;

/** Splits text into tokens by PostgreSQL's rules, with {@code standard_conforming_strings} on. */
final class Lexer {
  static final int MAX_TEXT_LENGTH = 16 << 20;
  static final int MAX_TOKEN_COUNT = 1_000_000;

  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final String text;
  private int offset;

  private Lexer(String text) {
    this.text = text;
  }

  /** Returns the first of the linked tokens of {@code text}. The last has the category END. */
  static SqlToken tokenize(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "SQL text of %d characters exceeds the limit of %d"
              .formatted(text.length(), MAX_TEXT_LENGTH));
    }
    if (text.indexOf('\0') >= 0) {
      throw StringEscapes.createEncodingError();
    }
    Lexer lexer = new Lexer(text);
    Deque<SqlToken> openParentheses = new ArrayDeque<>();
    SqlToken first = lexer.readToken();
    SqlToken previous = first;
    SqlToken token = first;
    for (int tokenCount = 1; token.category != Category.END; tokenCount++) {
      if (tokenCount > MAX_TOKEN_COUNT) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "SQL text has more than " + MAX_TOKEN_COUNT + " tokens");
      }
      if (token.matches("(")) {
        openParentheses.push(token);
      } else if (token.matches(")") && !openParentheses.isEmpty()) {
        openParentheses.pop().closingToken = token;
      }
      token.next = lexer.readToken();
      token.kind = Keywords.getKind(previous, token);
      previous = token;
      token = token.getNext();
    }
    return first;
  }

  private SqlToken readToken() {
    PlanningGuard.checkLimits();
    skipWhitespaceAndComments();
    int start = offset;
    if (offset == text.length()) {
      return createToken(Category.END, "", start);
    }
    char first = peekCharacter(0);
    if (first == '\'') {
      return createToken(Category.STRING, readString(false), start);
    } else if (first == '"') {
      return createQuotedIdentifier(readQuoted('"', false), start);
    } else if (isDigit(first) || (first == '.' && isDigit(peekCharacter(1)))) {
      return readNumber();
    } else if (isWordStart(first)) {
      return readWordOrPrefixedString();
    } else if (first == '$') {
      return readParameterOrDollarString();
    } else if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return readOperator();
    }
    offset += text.startsWith("::", offset) ? 2 : 1;
    return createToken(Category.PUNCTUATION, text.substring(start, offset), start);
  }

  private void skipWhitespaceAndComments() {
    while (true) {
      if (" \t\n\r\f\u000b".indexOf(peekCharacter(0)) >= 0) {
        offset++;
      } else if (text.startsWith("--", offset)) {
        while (offset < text.length() && peekCharacter(0) != '\n' && peekCharacter(0) != '\r') {
          offset++;
        }
      } else if (text.startsWith("/*", offset)) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (offset >= text.length()) {
        throw createError("unterminated /* comment");
      }
      int depthChange = text.startsWith("/*", offset) ? 1 : text.startsWith("*/", offset) ? -1 : 0;
      depth += depthChange;
      offset += depthChange == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private SqlToken readWordOrPrefixedString() {
    int start = offset;
    char prefix = Ascii.toLowerCase(peekCharacter(0));
    char second = peekCharacter(1);
    if (second == '\'' && (prefix == 'e' || prefix == 'n')) {
      offset++;
      String value = readString(prefix == 'e');
      return createToken(
          Category.STRING,
          prefix == 'e' ? StringEscapes.decodeBackslashEscapes(value) : value,
          start);
    } else if (second == '\'' && (prefix == 'b' || prefix == 'x')) {
      throw QueryException.createUnsupported("bit strings");
    } else if (prefix == 'u'
        && second == '&'
        && (peekCharacter(2) == '\'' || peekCharacter(2) == '"')) {
      offset += 2;
      return peekCharacter(0) == '"'
          ? createQuotedIdentifier(
              StringEscapes.decodeUnicodeEscapes(readQuoted('"', false)), start)
          : createToken(
              Category.STRING, StringEscapes.decodeUnicodeEscapes(readString(false)), start);
    }
    while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0)) || peekCharacter(0) == '$') {
      offset++;
    }
    String word = Ascii.toLowerCase(text.substring(start, offset));
    return createToken(
        Keywords.isReserved(word) ? Category.RESERVED_WORD : Category.WORD, word, start);
  }

  /** Reads a string constant, which continues after white space that contains a line break. */
  private String readString(boolean hasBackslashEscapes) {
    StringBuilder value = new StringBuilder();
    while (true) {
      value.append(readQuoted('\'', hasBackslashEscapes));
      int end = offset;
      skipWhitespaceAndComments();
      if (peekCharacter(0) != '\'' || text.indexOf('\n', end, offset) < 0) {
        offset = end;
        return value.toString();
      }
    }
  }

  /** Returns the quoted text with doubled quotes removed and backslash escapes kept. */
  private String readQuoted(char quote, boolean hasBackslashEscapes) {
    StringBuilder value = new StringBuilder();
    for (offset++; offset < text.length(); offset++) {
      char character = peekCharacter(0);
      if (character == quote) {
        offset++;
        if (peekCharacter(0) != quote) {
          return value.toString();
        }
      } else if (character == '\\' && hasBackslashEscapes) {
        value.append(character);
        offset++;
      }
      value.append(peekCharacter(0));
    }
    throw createError(
        quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string");
  }

  private SqlToken readNumber() {
    int start = offset;
    skipDigits();
    if (peekCharacter(0) == '.') {
      offset++;
      skipDigits();
    }
    int signLength = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 1 : 0;
    if (Ascii.toLowerCase(peekCharacter(0)) == 'e' && isDigit(peekCharacter(1 + signLength))) {
      offset += 1 + signLength;
      skipDigits();
    }
    if ((peekCharacter(0) == '_' && isDigit(peekCharacter(1)))
        || (offset == start + 1
            && text.charAt(start) == '0'
            && "xob".indexOf(Ascii.toLowerCase(peekCharacter(0))) >= 0)) {
      throw QueryException.createUnsupported("numeric literals with underscores or a base prefix");
    } else if (isWordStart(peekCharacter(0))) {
      throw createError(
          "trailing junk after numeric literal at or near \""
              + text.substring(start, offset + 1)
              + "\"");
    }
    return createToken(Category.NUMBER, text.substring(start, offset), start);
  }

  private SqlToken readParameterOrDollarString() {
    int start = offset++;
    if (isDigit(peekCharacter(0))) {
      skipDigits();
      return createToken(Category.PARAMETER, text.substring(start, offset), start);
    }
    while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
      offset++;
    }
    if (peekCharacter(0) != '$') {
      throw createError("syntax error at or near \"$\"");
    }
    String delimiter = text.substring(start, ++offset);
    // A tag contains no dollar sign, so each candidate is compared only up to the next one.
    int end = text.indexOf('$', offset);
    while (end >= 0 && !text.startsWith(delimiter, end)) {
      end = text.indexOf('$', end + 1);
    }
    if (end < 0) {
      throw createError("unterminated dollar-quoted string");
    }
    String value = text.substring(offset, end);
    offset = end + delimiter.length();
    return createToken(Category.STRING, value, start);
  }

  /** An operator ends in + or - only if it contains a character that no standard operator has. */
  private SqlToken readOperator() {
    int start = offset;
    boolean isStandard = true;
    while (OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0
        && !text.startsWith("--", offset)
        && !text.startsWith("/*", offset)) {
      isStandard &= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) < 0;
      if (++offset - start > 63) {
        throw createError("operator too long");
      }
    }
    while (isStandard
        && offset > start + 1
        && (peekCharacter(-1) == '+' || peekCharacter(-1) == '-')) {
      offset--;
    }
    String operator = text.substring(start, offset);
    return createToken(Category.OPERATOR, operator.equals("!=") ? "<>" : operator, start);
  }

  private void skipDigits() {
    while (isDigit(peekCharacter(0))) {
      offset++;
    }
  }

  /** Returns NUL beyond the end of the text. */
  private char peekCharacter(int distance) {
    return offset + distance < text.length() ? text.charAt(offset + distance) : '\0';
  }

  private SqlToken createQuotedIdentifier(String name, int start) {
    if (name.isEmpty()) {
      throw createError("zero-length delimited identifier");
    }
    return createToken(Category.QUOTED_IDENTIFIER, name, start);
  }

  private SqlToken createToken(Category category, String value, int start) {
    return new SqlToken(category, value, start, offset);
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordStart(char character) {
    return Ascii.isLowerCase(character)
        || Ascii.isUpperCase(character)
        || character == '_'
        || character > Ascii.MAX;
  }

  private static QueryException createError(String message) {
    return new QueryException(SqlState.SYNTAX_ERROR, message);
  }
}
