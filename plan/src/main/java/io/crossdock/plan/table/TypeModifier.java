package io.crossdock.plan.table;

/**
 * The declared length of a character column, or the precision of a time or timestamp column. It
 * applies when a value is stored.
 *
 * @param typeName PostgreSQL's internal name of the declared type, such as {@code bpchar}
 */
public record TypeModifier(String typeName, int value) {
  /** Parses the result of {@link #toString}. */
  public static TypeModifier parseText(String text) {
    int index = text.indexOf('(');
    return new TypeModifier(
        text.substring(0, index), Integer.parseInt(text, index + 1, text.length() - 1, 10));
  }

  @Override
  public String toString() {
    return typeName + "(" + value + ")";
  }
}
