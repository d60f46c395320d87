package io.crossdock.cli.shell;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits SQL text at the semicolons that are outside quotes and comments. */
final class StatementSplitter {
  private static final Pattern DOLLAR_QUOTE_PATTERN =
      Pattern.compile("\\$(?:[\\p{L}_][\\p{L}\\d_]*)?\\$");

  /**
   * The result of splitting.
   *
   * @param remainder the text after the last semicolon; empty if it has only space and comments
   */
  record Script(List<String> statements, String remainder) {}

  private final String text;
  private int offset;

  private StatementSplitter(String text) {
    this.text = text;
  }

  static Script splitScript(String text) {
    return new StatementSplitter(text).scanText();
  }

  private Script scanText() {
    List<String> statements = new ArrayList<>();
    int startOffset = 0;
    boolean hasToken = false;
    while (offset < text.length()) {
      if (text.startsWith("--", offset)) {
        int lineEnd = CharMatcher.anyOf("\r\n").indexIn(text, offset);
        offset = lineEnd < 0 ? text.length() : lineEnd;
      } else if (text.startsWith("/*", offset)) {
        hasToken |= !skipBlockComment();
      } else if (Character.isWhitespace(text.charAt(offset))) {
        offset++;
      } else if (text.charAt(offset) == ';') {
        if (hasToken) {
          statements.add(text.substring(startOffset, offset).strip());
        }
        offset++;
        startOffset = offset;
        hasToken = false;
      } else {
        hasToken = true;
        skipToken();
      }
    }
    return new Script(statements, hasToken ? text.substring(startOffset).strip() : "");
  }

  private void skipToken() {
    char character = text.charAt(offset);
    Matcher dollarQuote = DOLLAR_QUOTE_PATTERN.matcher(text).region(offset, text.length());
    if (text.regionMatches(true, offset, "e'", 0, 2)) {
      offset += 2;
      skipEscapeString();
    } else if (character == '\'' || character == '"') {
      offset++;
      skipPast(String.valueOf(character));
    } else if (dollarQuote.lookingAt()) {
      offset = dollarQuote.end();
      skipPast(dollarQuote.group());
    } else if (Character.isJavaIdentifierStart(character)) {
      while (offset < text.length() && Character.isJavaIdentifierPart(text.charAt(offset))) {
        offset++;
      }
    } else {
      offset++;
    }
  }

  private void skipEscapeString() {
    while (offset < text.length()) {
      if (text.charAt(offset) == '\\' || text.startsWith("''", offset)) {
        offset += 2;
      } else if (text.charAt(offset++) == '\'') {
        return;
      }
    }
  }

  /** Returns false if the comment, which may be nested, does not end. */
  private boolean skipBlockComment() {
    int depth = 0;
    while (offset < text.length()) {
      int depthChange = text.startsWith("/*", offset) ? 1 : text.startsWith("*/", offset) ? -1 : 0;
      depth += depthChange;
      offset += depthChange == 0 ? 1 : 2;
      if (depth == 0) {
        return true;
      }
    }
    return false;
  }

  private void skipPast(String terminator) {
    int index = text.indexOf(terminator, offset);
    offset = index < 0 ? text.length() : index + terminator.length();
  }
}
