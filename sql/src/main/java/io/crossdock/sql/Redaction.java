package io.crossdock.sql;

/** What a redacted statement omits. Each level includes the earlier ones. */
public enum Redaction {
  COMMENTS,
  /** The strings within parentheses. */
  NESTED_STRINGS,
  STRINGS,
  /** Each token after "=", other than SECRET. */
  OPTION_VALUES,
  /** Each token after SECRET or TO, which can be a password in the wrong position. */
  ALL_VALUES;

  public boolean includesLevel(Redaction level) {
    return compareTo(level) >= 0;
  }
}
