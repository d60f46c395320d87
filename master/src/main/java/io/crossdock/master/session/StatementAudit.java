package io.crossdock.master.session;

import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.history.ClusterHistory;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records a session's definitions, grants and denied statements, once their outcome is known. */
final class StatementAudit {
  private final ClusterHistory history;
  private final String userName;

  /** The statements of the open transaction, each with the id of the last savepoint before it. */
  private final List<PendingStatement> pendingStatements = new ArrayList<>();

  private @Nullable String clientAddress;

  private record PendingStatement(String sql, long savepointId) {}

  StatementAudit(ClusterHistory history, String userName) {
    this.history = history;
    this.userName = userName;
  }

  void setClientAddress(String address) {
    clientAddress = address;
  }

  /** Runs {@code action}, which describes or executes {@code parsed}. */
  <T> T auditStatement(
      ParsedStatement parsed, boolean isExecution, long savepointId, Supplier<T> action) {
    boolean isAudited = isExecution && isAudited(parsed.statement());
    T result;
    try {
      result = action.get();
    } catch (RuntimeException e) {
      SqlState state = QueryException.from(e).getSqlState();
      if (isAudited || state == SqlState.INSUFFICIENT_PRIVILEGE) {
        recordStatement(redactSql(parsed), state);
      }
      throw e;
    }
    if (isAudited
        && (parsed.statement() instanceof Statement.ClusterCommand
            || parsed.statement() instanceof Statement.CopyTo)) {
      recordStatement(redactSql(parsed), null);
    } else if (isAudited) {
      pendingStatements.add(new PendingStatement(redactSql(parsed), savepointId));
    }
    return result;
  }

  /**
   * Records the statements since a savepoint, or all if {@code savepointId} is 0. {@code failure}
   * is null after a commit.
   */
  void finishStatements(long savepointId, @Nullable SqlState failure) {
    Predicate<PendingStatement> isFinished = statement -> statement.savepointId() >= savepointId;
    pendingStatements.stream()
        .filter(isFinished)
        .forEach(statement -> recordStatement(statement.sql(), failure));
    pendingStatements.removeIf(isFinished);
  }

  private void recordStatement(String sql, @Nullable SqlState failure) {
    history.recordEvent(AuditEvent.Kind.STATEMENT, userName, clientAddress, sql, failure);
  }

  private static boolean isAudited(Statement statement) {
    return switch (statement) {
      case Statement.Query _,
          Statement.Insert _,
          Statement.ChangeRows _,
          Statement.CopyFrom _,
          Statement.RefreshView _,
          Statement.WaitForJob _ ->
          false;
      case Statement.Explain explain -> explain.isAnalyze() && isAudited(explain.statement());
      case Statement.CopyTo copy -> copy.path() != null;
      default -> true;
    };
  }

  private static String redactSql(ParsedStatement parsed) {
    return switch (parsed.statement()) {
      case Statement.Call _, Statement.CopyTo _, Statement.Backup _, Statement.AddMaster _ ->
          parsed.sql();
      case Statement.CreateSource _, Statement.CreateKafkaSink _, Statement.SetOptions _ ->
          SqlParser.redactLiterals(parsed.sql(), true);
      default -> SqlParser.redactLiterals(parsed.sql(), false);
    };
  }
}
