package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.checkDuringExecution;
import static io.crossdock.master.statement.StatementHandler.handleStatement;
import static io.crossdock.master.statement.StatementHandler.stageChange;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import java.util.List;

/** The statements about durable jobs. {@link JobStatements} checks the owner of a job. */
final class JobHandlers {
  private JobHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
            Statement.CreateJob.class,
            JobHandlers::authorizeCreation,
            stageChange("CREATE JOB", JobDefinitions::createJob)),
        handleStatement(
            Statement.AlterJob.class,
            checkDuringExecution(),
            stageChange("ALTER JOB", JobDefinitions::alterJob)),
        handleStatement(
                Statement.Drop.class,
                StatementAuthorizer::checkDrop,
                stageChange("DROP JOB", JobStatements::dropJobs))
            .withCondition(drop -> drop.kind() == ObjectKind.JOB),
        handleStatement(
            Statement.ExecuteJob.class,
            checkDuringExecution(),
            stageChange("EXECUTE JOB", JobStatements::executeJob)),
        handleStatement(Statement.CancelJob.class, checkDuringExecution(), JobHandlers::cancelJob),
        handleStatement(Statement.PauseJob.class, checkDuringExecution(), JobHandlers::pauseJob),
        handleStatement(Statement.ResumeJob.class, checkDuringExecution(), JobHandlers::resumeJob),
        handleStatement(Statement.WaitForJob.class, checkDuringExecution(), JobHandlers::waitForJob)
            .withAuditRule(AuditRule.NEVER)
            .withReadOnlyCondition(_ -> true));
  }

  private static void authorizeCreation(
      StatementAuthorizer authorizer, Statement.CreateJob create) {
    StatementScope scope = authorizer.getScope();
    create
        .statements()
        .forEach(statement -> StatementHandlers.authorizeStatement(statement, scope));
    // Listing the transaction's relations would conflict with every checkpoint.
    new AccessControl(scope.transaction().getSnapshot(), scope.userName())
        .checkAnyPrivilege("create a job");
  }

  private static StatementResult cancelJob(Statement.CancelJob cancel, StatementRun run) {
    if (!JobStatements.tryCancelSessionJob(cancel.name(), run.scope())) {
      run.stageChange(view -> JobStatements.cancelJob(cancel.name(), view));
    }
    return MaterializedResult.ofCommand("CANCEL JOB");
  }

  private static StatementResult pauseJob(Statement.PauseJob pause, StatementRun run) {
    if (!JobDefinitions.isBatchJob(pause.name(), run.scope())) {
      return StreamHandlers.stageStatement(pause, run);
    }
    run.stageChange(view -> JobDefinitions.setPaused(pause.name().name(), true, view));
    return MaterializedResult.ofCommand("PAUSE JOB");
  }

  private static StatementResult resumeJob(Statement.ResumeJob resume, StatementRun run) {
    if (resume.skipsMissingOffsets() || !JobDefinitions.isBatchJob(resume.name(), run.scope())) {
      return StreamHandlers.stageStatement(resume, run);
    }
    run.stageChange(view -> JobDefinitions.setPaused(resume.name().name(), false, view));
    return MaterializedResult.ofCommand("RESUME JOB");
  }

  private static StatementResult waitForJob(Statement.WaitForJob wait, StatementRun run) {
    JobStatements.waitForJob(wait.name(), run.scope(), run.cancellation());
    return MaterializedResult.ofCommand("WAIT FOR JOB");
  }
}
