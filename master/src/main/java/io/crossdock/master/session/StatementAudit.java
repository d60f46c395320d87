package io.crossdock.master.session;

import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.history.ClusterHistory;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Redaction;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the definitions, grants and denied statements of a session or job, once their outcome is
 * known.
 */
public final class StatementAudit {
  private final ClusterHistory history;
  private final String userName;
  private final String sqlPrefix;

  /** The statements of the open transaction, each with the id of the last savepoint before it. */
  private final List<PendingStatement> pendingStatements = new ArrayList<>();

  private @Nullable String clientAddress;

  private record PendingStatement(String sql, long savepointId) {}

  /** {@code sqlPrefix} precedes each statement, to name its origin. */
  public StatementAudit(ClusterHistory history, String userName, String sqlPrefix) {
    this.sqlPrefix = sqlPrefix;
    this.history = history;
    this.userName = userName;
  }

  void setClientAddress(String address) {
    clientAddress = address;
  }

  /** Runs {@code action}, which describes or executes {@code parsed}. */
  public <T extends @Nullable Object> T auditStatement(
      ParsedStatement parsed, boolean isExecution, long savepointId, Supplier<T> action) {
    boolean isAudited = isExecution && isAudited(parsed.statement());
    T result;
    try {
      result = action.get();
    } catch (RuntimeException e) {
      SqlState state = QueryException.from(e).getSqlState();
      if (isAudited || state == SqlState.INSUFFICIENT_PRIVILEGE) {
        recordStatement(redactSql(parsed, true), state);
      }
      throw e;
    }
    if (isAudited
        && (parsed.statement() instanceof Statement.ClusterCommand
            || parsed.statement() instanceof Statement.CopyTo
            || parsed.statement() instanceof Statement.Query)) {
      recordStatement(redactSql(parsed, false), null);
      history.waitForFlush();
    } else if (isAudited) {
      pendingStatements.add(new PendingStatement(redactSql(parsed, false), savepointId));
    }
    return result;
  }

  /**
   * Commits {@code transaction} with the records of its statements. After a failure, finish them.
   */
  public void commitTransaction(SqlTransaction transaction, Cancellation cancellation) {
    history.commitStatements(
        transaction,
        cancellation,
        userName,
        clientAddress,
        pendingStatements.stream().map(statement -> sqlPrefix + statement.sql()).toList());
    pendingStatements.clear();
  }

  /**
   * Records the statements since a savepoint, or all if {@code savepointId} is 0. {@code failure}
   * is null after a commit.
   */
  public void finishStatements(long savepointId, @Nullable SqlState failure) {
    Predicate<PendingStatement> isFinished = statement -> statement.savepointId() >= savepointId;
    pendingStatements.stream()
        .filter(isFinished)
        .forEach(statement -> recordStatement(statement.sql(), failure));
    pendingStatements.removeIf(isFinished);
  }

  private void recordStatement(String sql, @Nullable SqlState failure) {
    history.recordEvent(
        AuditEvent.Kind.STATEMENT, userName, clientAddress, sqlPrefix + sql, failure);
  }

  private static boolean isAudited(Statement statement) {
    return switch (statement) {
      case Statement.Query query ->
          query.query().operations().stream()
              .anyMatch(ParsedQuery.SignalSessions.class::isInstance);
      case Statement.Insert _,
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

  private static String redactSql(ParsedStatement parsed, boolean hasFailed) {
    return SqlParser.redactLiterals(
        parsed.sql(),
        selectRedaction(parsed.statement(), hasFailed),
        mayHaveRowValues(parsed.statement()));
  }

  /**
   * Returns false if the numbers of {@code statement} are settings, type parameters or session ids.
   * No erasure changes the audit log.
   */
  private static boolean mayHaveRowValues(Statement statement) {
    return switch (statement) {
      case Statement.Query _ -> !isAudited(statement);
      case Statement.CreateTable _,
          Statement.AddColumn _,
          Statement.AlterColumns _,
          Statement.SetOptions _,
          Statement.CreateSource _,
          Statement.DefineRole _,
          Statement.SetRoleVariable _,
          Statement.DefineResourceGroup _ ->
          false;
      default -> true;
    };
  }

  /** A statement with options can fail because it has a password where none belongs. */
  private static Redaction selectRedaction(Statement statement, boolean hasFailed) {
    return switch (statement) {
      case Statement.Explain explain -> selectRedaction(explain.statement(), hasFailed);
      case Statement.Call _, Statement.Backup _, Statement.AddMaster _ -> Redaction.COMMENTS;
      case Statement.CopyTo _ -> Redaction.NESTED_STRINGS;
      case Statement.CreateSource _, Statement.CreateKafkaSink _, Statement.SetOptions _ ->
          hasFailed ? Redaction.ALL_VALUES : Redaction.OPTION_VALUES;
      case Statement.CreateSink _,
          Statement.CreateMaterializedView _,
          Statement.SetRoleVariable _ ->
          hasFailed ? Redaction.ALL_VALUES : Redaction.STRINGS;
      default -> Redaction.STRINGS;
    };
  }
}
