package io.crossdock.sql;

import org.jspecify.annotations.Nullable;

/**
 * The name of a schema object after case folding.
 *
 * @param schema null if the statement gave none, so that the search path applies
 */
public record QualifiedName(@Nullable String schema, String name) {
  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
