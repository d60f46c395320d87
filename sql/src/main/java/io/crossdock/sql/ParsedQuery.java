package io.crossdock.sql;

import java.util.List;
import java.util.stream.Stream;

/**
 * The text of a query whose syntax is valid, and the operations that its statement applies to the
 * result. Validation modifies a syntax tree, so {@code SqlPlanner} builds a new one for each plan.
 *
 * @param isTableName true if {@code sql} is only the name of a relation, which the query reads
 */
public record ParsedQuery(String sql, boolean isTableName, List<Operation> operations) {
  /** A step that the syntax tree has in addition to the text. */
  public sealed interface Operation {}

  /** Gives the leading columns new names. */
  public record RenameColumns(List<String> names) implements Operation {}

  public record SelectColumns(List<String> names) implements Operation {}

  /** Keeps the columns and returns no row. */
  public record DiscardRows() implements Operation {}

  /**
   * Replaces the call of {@code pg_cancel_backend} or {@code pg_terminate_backend} that is the
   * select item at {@code columnIndex} by its argument. The master calls the function on the
   * result.
   */
  public record SignalSessions(int columnIndex, boolean isTermination) implements Operation {}

  public ParsedQuery(String sql) {
    this(sql, false, List.of());
  }

  public ParsedQuery addOperation(Operation operation) {
    return new ParsedQuery(
        sql, isTableName, Stream.concat(operations.stream(), Stream.of(operation)).toList());
  }

  public ParsedQuery renameColumns(List<String> names) {
    return names.isEmpty() ? this : addOperation(new RenameColumns(names));
  }
}
