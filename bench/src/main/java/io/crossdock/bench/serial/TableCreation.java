package io.crossdock.bench.serial;

import io.crossdock.bench.query.Query;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A statement of the form {@code CREATE TABLE tableName AS selectSql}. */
record TableCreation(String tableName, String selectSql) {
  private static final Pattern SYNTAX = Pattern.compile("(?is)CREATE TABLE (\\w+) AS (.+)");

  /** Returns null for any other statement. */
  static @Nullable TableCreation parseStatement(Query query) {
    Matcher match = SYNTAX.matcher(query.sql());
    return match.matches() ? new TableCreation(match.group(1), match.group(2)) : null;
  }
}
