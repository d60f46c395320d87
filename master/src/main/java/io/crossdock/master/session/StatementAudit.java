package io.crossdock.master.session;

import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.history.ClusterHistory;
import io.crossdock.master.statement.StatementHandlers;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.sql.ParsedStatement;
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
    AuditRule.Timing timing =
        isExecution
            ? StatementHandlers.getAuditRule(parsed.statement()).timing()
            : AuditRule.Timing.NEVER;
    T result;
    try {
      result = action.get();
    } catch (RuntimeException e) {
      SqlState state = QueryException.from(e).getSqlState();
      if (timing != AuditRule.Timing.NEVER || state == SqlState.INSUFFICIENT_PRIVILEGE) {
        recordStatement(redactSql(parsed, true), state);
      }
      throw e;
    }
    if (timing == AuditRule.Timing.IMMEDIATELY) {
      recordStatement(redactSql(parsed, false), null);
      history.waitForFlush();
    } else if (timing == AuditRule.Timing.AT_COMMIT) {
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

  private static String redactSql(ParsedStatement parsed, boolean hasFailed) {
    AuditRule rule = StatementHandlers.getAuditRule(parsed.statement());
    return SqlParser.redactLiterals(
        parsed.sql(),
        hasFailed ? rule.failureRedaction() : rule.redaction(),
        rule.mayHaveRowValues());
  }
}
