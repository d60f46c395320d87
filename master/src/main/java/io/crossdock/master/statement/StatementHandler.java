package io.crossdock.master.statement;

import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.sql.Statement;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Everything that a master knows about one kind of statement: who may run it, how it runs, and how
 * it is audited. {@link StatementHandlers} lists them.
 *
 * @param condition selects among the handlers of one {@code type}
 * @param readOnlyCondition whether a read-only transaction allows the statement
 */
record StatementHandler<S extends Statement>(
    Class<S> type,
    Predicate<S> condition,
    Authorization<S> authorization,
    Execution<S> execution,
    Function<S, AuditRule> auditRule,
    Predicate<S> readOnlyCondition) {

  /** Throws 42501 unless the user may run the statement. */
  interface Authorization<S> {
    void checkStatement(StatementAuthorizer authorizer, S statement);
  }

  /** Runs or starts an authorized statement. */
  interface Execution<S> {
    StatementResult executeStatement(S statement, StatementRun run);
  }

  /** Returns a handler that is audited at the commit, and refused in a read-only transaction. */
  static <S extends Statement> StatementHandler<S> handleStatement(
      Class<S> type, Authorization<S> authorization, Execution<S> execution) {
    return new StatementHandler<>(
        type, _ -> true, authorization, execution, _ -> AuditRule.AT_COMMIT, _ -> false);
  }

  static <S> Authorization<S> requireSuperuser(String action) {
    return (authorizer, _) -> authorizer.getAccessControl().checkSuperuser(action);
  }

  /** For a statement whose execution checks the privileges on the objects that it resolves. */
  static <S> Authorization<S> checkDuringExecution() {
    return (_, _) -> {};
  }

  /** Returns an execution that stages {@code change}, which runs again after a conflict. */
  static <S> Execution<S> stageChange(String commandTag, BiConsumer<S, StatementScope> change) {
    return stageChange(_ -> commandTag, change);
  }

  static <S> Execution<S> stageChange(
      Function<S, String> commandTag, BiConsumer<S, StatementScope> change) {
    return (statement, run) ->
        run.stageCommand(
            commandTag.apply(statement),
            () -> run.stageChange(scope -> change.accept(statement, scope)));
  }

  StatementHandler<S> withCondition(Predicate<S> newCondition) {
    return new StatementHandler<>(
        type, newCondition, authorization, execution, auditRule, readOnlyCondition);
  }

  StatementHandler<S> withAuditRule(AuditRule rule) {
    return withAuditRule(_ -> rule);
  }

  StatementHandler<S> withAuditRule(Function<S, AuditRule> rule) {
    return new StatementHandler<>(
        type, condition, authorization, execution, rule, readOnlyCondition);
  }

  StatementHandler<S> withReadOnlyCondition(Predicate<S> newCondition) {
    return new StatementHandler<>(
        type, condition, authorization, execution, auditRule, newCondition);
  }

  boolean matchesStatement(Statement statement) {
    return condition.test(type.cast(statement));
  }

  void authorizeStatement(Statement statement, StatementAuthorizer authorizer) {
    authorization.checkStatement(authorizer, type.cast(statement));
  }

  StatementResult executeStatement(StatementRun run) {
    return execution.executeStatement(type.cast(run.parsed().statement()), run);
  }

  AuditRule getAuditRule(Statement statement) {
    return auditRule.apply(type.cast(statement));
  }

  boolean isReadOnly(Statement statement) {
    return readOnlyCondition.test(type.cast(statement));
  }
}
