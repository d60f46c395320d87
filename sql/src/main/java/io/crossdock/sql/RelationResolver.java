package io.crossdock.sql;

import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Resolves the names of one statement. Calls can block, and can throw {@code QueryException}. */
public interface RelationResolver {
  /** Returns the relation, or nothing if it does not exist. */
  Optional<Relation> findRelation(QualifiedName name);

  /** A function, with the schema in which the calls in its body are resolved. */
  record ResolvedFunction(String schemaName, FunctionDefinition definition) {}

  /** Returns a function of CREATE FUNCTION. */
  default Optional<ResolvedFunction> findFunction(QualifiedName name) {
    return Optional.empty();
  }

  /** Returns whether the statement is a materialized view or sink, whose plan outlives it. */
  default boolean isStreaming() {
    return false;
  }

  /**
   * Returns the result of {@code statement_timestamp()}, or nothing if it is that of {@code now()}.
   */
  default Optional<Instant> findStatementTime() {
    return Optional.empty();
  }

  /** Returns the result of {@code pg_backend_pid()}, or nothing without a client connection. */
  default Optional<Integer> findSessionId() {
    return Optional.empty();
  }

  /** Returns whether names resolve with the privileges of a role that the reader cannot act as. */
  default boolean hasOtherPrivileges() {
    return false;
  }

  /** Returns the schema and name by which a column reference can qualify an existing relation. */
  default QualifiedName qualifyName(QualifiedName name) {
    return name;
  }

  /**
   * Returns the files of a table function.
   *
   * @param functionName {@code read_parquet}, {@code read_csv} or {@code read_json}
   */
  Relation resolveFiles(String functionName, String pattern, Map<String, String> options);

  /** Returns the value of the first argument of a file function that is no literal. */
  default String evaluatePath(String expressionSql) {
    throw QueryException.createUnsupported("a computed path in this kind of statement");
  }

  /** Returns a table of a catalog of CREATE CATALOG. */
  default Relation resolveForeignTable(ForeignName name) {
    throw QueryException.createUnsupported("a table of another catalog in this kind of statement");
  }

  /** Returns a table as of the time or the snapshot id that {@code expressionSql} gives. */
  default Relation resolveVersion(QualifiedName name, boolean isTimestamp, String expressionSql) {
    throw QueryException.createUnsupported("AS OF in this kind of statement");
  }

  /**
   * Runs a plan whose rows the rest of the statement's plan depends on. Returns no rows if the
   * statement is planned only for its types.
   *
   * @param ids the allocator of the plan's columns
   * @param feature names the construct that needs the rows, for an error message
   * @param rowConsumer can throw to end the plan
   */
  default void evaluatePlan(
      PlanNode plan, IdAllocator ids, String feature, Consumer<List<ScalarValue>> rowConsumer) {
    throw QueryException.createUnsupported(feature + " in this kind of statement");
  }

  /**
   * Returns a session variable, for {@code current_setting}. The planner also asks for {@code
   * current_schema}, {@code current_database} and {@code server_version}.
   */
  default Optional<String> findSetting(String name) {
    return Optional.empty();
  }
}
