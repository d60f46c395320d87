package io.crossdock.master.statement;

import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.ddl.ViewDependencies;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.statement.stream.CopiedTables;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.Expression;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a statement, and the parts of its transaction that a handler uses.
 *
 * @param copyChannel null without a client that speaks the COPY protocol
 */
record StatementRun(
    ParsedStatement parsed,
    List<Expression.Literal> parameters,
    StatementScope scope,
    Cancellation cancellation,
    SqlTransaction transaction,
    QueryRunner queries,
    WriteRunner writes,
    CopiedTables copiedTables,
    @Nullable CopyChannel copyChannel) {

  StatementServices getServices() {
    return scope.services();
  }

  CopyChannel getCopyChannel() {
    if (copyChannel == null) {
      throw QueryException.createUnsupported("COPY with STDIN or STDOUT on this connection");
    }
    return copyChannel;
  }

  StatementResult executeQuery(Statement.Query query) {
    return queries.executeQuery(parsed.sql(), query, parameters, scope, cancellation);
  }

  /** Runs {@code staging}, which stages the statement's changes. */
  StatementResult stageCommand(String commandTag, Runnable staging) {
    stageAuthorization();
    staging.run();
    return MaterializedResult.ofCommand(commandTag);
  }

  /** A staged change resolves its names again after a conflict, so it is authorized again. */
  void stageAuthorization() {
    stageChange(view -> StatementHandlers.authorizeStatement(parsed.statement(), view));
  }

  /** Applies {@code change} to the transaction's view, now and after each conflict. */
  void stageChange(Consumer<StatementScope> change) {
    transaction.stageChange(view -> change.accept(scope.withTransaction(view)));
  }

  /** Stages the RESTRICT or CASCADE of {@code drop}, before the drop itself. */
  void dropDependentViews(Statement.Drop drop) {
    if (ViewDependencies.affectsViews(drop)) {
      stageChange(view -> ViewDependencies.dropDependentViews(drop, view));
    }
  }
}
