package io.crossdock.sql;

import java.util.Map;
import java.util.Optional;

/** Resolves the names of one statement. Calls can block, and can throw {@code QueryException}. */
public interface RelationResolver {
  /** Returns the relation, or nothing if it does not exist. */
  Optional<Relation> findRelation(QualifiedName name);

  /**
   * Returns the files of a table function.
   *
   * @param functionName {@code read_parquet}, {@code read_csv} or {@code read_json}
   */
  Relation resolveFiles(String functionName, String pattern, Map<String, String> options);

  /**
   * Returns a session variable, for {@code current_setting}. The planner also asks for {@code
   * current_schema}, {@code current_database} and {@code server_version}.
   */
  default Optional<String> findSetting(String name) {
    return Optional.empty();
  }
}
