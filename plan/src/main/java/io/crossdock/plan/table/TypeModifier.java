package io.crossdock.plan.table;

/**
 * The declared length of a character column, the precision of a time or timestamp column, or the
 * inferred scale of a NUMERIC column. It applies when a value is stored.
 *
 * @param typeName PostgreSQL's internal name of the declared type, such as {@code bpchar}
 */
public record TypeModifier(String typeName, int value) {
  private static final String INFERRED_SCALE = "inferred_scale";

  /** Marks a column that is unconstrained in PostgreSQL, so that a write never rounds a value. */
  public static TypeModifier ofInferredScale(int scale) {
    return new TypeModifier(INFERRED_SCALE, scale);
  }

  public boolean hasInferredScale() {
    return typeName.equals(INFERRED_SCALE);
  }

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
