package io.crossdock.sql;

import org.jspecify.annotations.Nullable;

/**
 * The name of a schema object after case folding.
 *
 * @param schema null if the statement gave none, so that the search path applies
 */
public record QualifiedName(@Nullable String schema, String name) {
  /** The alias of the schema that holds the session's temporary tables. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /** The name of the cluster's only database. */
  public static final String DATABASE_NAME = "crossdock";

  /** Returns {@code name} as a quoted identifier, for generated SQL. */
  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
