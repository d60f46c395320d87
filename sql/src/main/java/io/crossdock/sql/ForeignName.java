package io.crossdock.sql;

/** The name of a table of another system, after case folding. */
public record ForeignName(String catalog, String schema, String name) {
  @Override
  public String toString() {
    return catalog + "." + schema + "." + name;
  }
}
