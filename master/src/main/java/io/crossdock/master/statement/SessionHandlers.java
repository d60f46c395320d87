package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.checkDuringExecution;
import static io.crossdock.master.statement.StatementHandler.handleStatement;

import io.crossdock.master.result.StatementResult;
import io.crossdock.sql.Statement;
import java.util.List;
import java.util.stream.Stream;

/** The statements that change only the state of a session, which executes them itself. */
final class SessionHandlers {
  private SessionHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return Stream.of(
            Statement.SetVariable.class,
            Statement.ShowVariable.class,
            Statement.Begin.class,
            Statement.SetTransaction.class,
            Statement.DiscardAll.class,
            Statement.Commit.class,
            Statement.Rollback.class,
            Statement.Prepare.class,
            Statement.Execute.class,
            Statement.SkippedCommand.class,
            Statement.Savepoint.class,
            Statement.ReleaseSavepoint.class,
            Statement.RollbackToSavepoint.class,
            Statement.DeclareCursor.class,
            Statement.Fetch.class,
            Statement.CloseCursor.class,
            Statement.UnlistenAll.class,
            Statement.Deallocate.class)
        .<StatementHandler<?>>map(
            type -> handleStatement(type, checkDuringExecution(), SessionHandlers::rejectStatement))
        .toList();
  }

  private static StatementResult rejectStatement(Statement statement, StatementRun run) {
    throw new IllegalArgumentException("the session must execute " + statement);
  }
}
