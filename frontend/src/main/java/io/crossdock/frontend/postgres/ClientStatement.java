package io.crossdock.frontend.postgres;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.session.PreparedStatement;
import io.crossdock.master.session.ResultColumn;
import io.crossdock.master.session.Session;
import io.crossdock.master.session.StatementResult;
import io.crossdock.master.system.PostgresType;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a Parse message. Its types are resolved when they are first needed. */
final class ClientStatement {
  private final Session session;
  private final @Nullable ParsedStatement parsedStatement;
  private final List<Integer> declaredOids;
  private @Nullable PreparedStatement preparedStatement;

  /** {@code parsedStatement} is null for an empty query. */
  ClientStatement(
      Session session, @Nullable ParsedStatement parsedStatement, List<Integer> declaredOids) {
    this.session = session;
    this.parsedStatement = parsedStatement;
    this.declaredOids = declaredOids;
  }

  boolean isEmpty() {
    return parsedStatement == null;
  }

  /**
   * Removes from {@code statements} what this statement names, if it is a DEALLOCATE or DISCARD
   * ALL.
   */
  void applyDeallocation(Map<String, ClientStatement> statements) {
    if (parsedStatement != null && parsedStatement.statement() instanceof Statement.DiscardAll) {
      statements.clear();
    } else if (parsedStatement != null
        && parsedStatement.statement() instanceof Statement.Deallocate(String name)) {
      if (name == null) {
        statements.clear();
      } else if (statements.remove(name) == null) {
        throw new QueryException(
            SqlState.INVALID_SQL_STATEMENT_NAME,
            "prepared statement \"" + name + "\" does not exist");
      }
    }
  }

  /** Returns whether execution sends messages, which must follow the reply to Describe. */
  boolean isCopy() {
    return parsedStatement != null
        && (parsedStatement.statement() instanceof Statement.CopyFrom
            || parsedStatement.statement() instanceof Statement.CopyTo);
  }

  boolean hasParameters() {
    return parsedStatement != null
        && (parsedStatement.parameterCount() > 0 || !declaredOids.isEmpty());
  }

  /** Requires a statement that is not empty. */
  PreparedStatement resolveTypes() {
    if (preparedStatement == null) {
      List<@Nullable DataType> types = new ArrayList<>();
      declaredOids.forEach(oid -> types.add(PostgresType.findParameterType(oid)));
      preparedStatement = session.prepare(requireNonNull(parsedStatement), types);
    }
    return preparedStatement;
  }

  List<DataType> getParameterTypes() {
    return hasParameters() ? resolveTypes().parameterTypes() : List.of();
  }

  /** Returns the OID that the client declared, if any: it expects that OID to be described. */
  int getParameterOid(int index) {
    return index < declaredOids.size()
            && PostgresType.findParameterType(declaredOids.get(index)) != null
        ? declaredOids.get(index)
        : PostgresType.getOid(getParameterTypes().get(index));
  }

  @Nullable List<ResultColumn> getResultColumns() {
    return isEmpty() ? null : resolveTypes().resultColumns();
  }

  /** Starts a statement that is not empty. */
  StatementResult startExecution(List<Literal> parameters) {
    if (preparedStatement == null) {
      return session.execute(requireNonNull(parsedStatement));
    }
    List<ResultColumn> describedColumns = preparedStatement.resultColumns();
    StatementResult result = session.execute(preparedStatement, parameters);
    if (!listOids(result.getColumns()).equals(listOids(describedColumns))) {
      result.close();
      throw new ChangedResultTypeException();
    }
    return result;
  }

  private static List<Integer> listOids(@Nullable List<ResultColumn> columns) {
    return columns == null
        ? List.of()
        : columns.stream().map(column -> PostgresType.getOid(column.type())).toList();
  }

  /** A table has changed since the client received the statement's description. */
  static final class ChangedResultTypeException extends QueryException {
    /** pgjdbc prepares the statement again when an error names this PostgreSQL routine. */
    static final String ROUTINE_NAME = "RevalidateCachedQuery";

    ChangedResultTypeException() {
      super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
  }
}
