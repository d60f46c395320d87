package io.crossdock.sql.parser;

import org.jspecify.annotations.Nullable;

/** A token whose {@code image} is its value: a word after case folding, or unescaped text. */
final class SqlToken extends Token {
  private static final long serialVersionUID = 1;

  enum Category {
    WORD,
    RESERVED_WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  final Category category;
  final int startOffset;
  final int endOffset;

  /** The parenthesis that closes this opening one. */
  @Nullable SqlToken closingToken;

  SqlToken(Category category, String value, int startOffset, int endOffset) {
    this.category = category;
    this.image = value;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
  }

  /** Returns true if this is the keyword, operator or punctuation {@code text}. */
  boolean matches(String text) {
    return image.equals(text)
        && category != Category.STRING
        && category != Category.QUOTED_IDENTIFIER;
  }

  /** Returns the text that {@link #matches} accepts, or an empty string. */
  String getKeyword() {
    return matches(image) ? image : "";
  }

  boolean isIdentifier() {
    return category == Category.WORD || category == Category.QUOTED_IDENTIFIER;
  }

  /** Returns the next token, or this one at the end of the text. */
  SqlToken getNext() {
    return next == null ? this : (SqlToken) next;
  }
}
