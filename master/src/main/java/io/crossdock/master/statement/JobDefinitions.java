package io.crossdock.master.statement;

import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.job.CronSchedule;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.job.RestoreHold;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.lease.JobOwnership;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.sql.MissingComputedPathException;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The statements that define what a batch job runs, and when. */
final class JobDefinitions {
  private JobDefinitions() {}

  static void createJob(Statement.CreateJob create, StatementScope scope) {
    if (create.statements().isEmpty()
        || !create.statements().stream().allMatch(JobDefinitions::isAllowedInJob)) {
      throw QueryException.createUnsupported(
          "a job of a statement other than a query, a table write, COPY to a file, CALL, CREATE TABLE, TRUNCATE or DROP TABLE");
    } else if (create.statements().stream().anyMatch(TemporarySchema::isCreationTarget)) {
      throw QueryException.createUnsupported("a temporary table in a job");
    }
    MetadataTransaction transaction = scope.transaction();
    boolean exists = transaction.get(DurableJob.KEYSPACE, create.name()).isPresent();
    if (exists && !create.orReplace()) {
      throw new QueryException(
          SqlState.DUPLICATE_OBJECT, "job \"%s\" already exists".formatted(create.name()));
    }
    boolean runsNow =
        create.trigger().schedule() == null && create.trigger().predecessorName() == null;
    if (!runsNow || scope.temporaryAccess() != null) {
      validateQueries(create.statements(), scope);
    }
    Instant now = Instant.now();
    DurableJob job;
    if (exists) {
      job = JobStatements.getJob(scope, create.name());
      scope.getAccessControl().checkRunAs(job.userName());
      if (runsNow && job.isPaused()) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "job \"%s\" is paused, so the new statements cannot run now; RESUME JOB first"
                .formatted(job.name()));
      }
    } else {
      JobOwnership ownership = scope.services().context().ownership();
      job =
          new DurableJob(
              ownership.generateJobId(),
              create.name(),
              scope.userName(),
              create.sql(),
              scope.settings(),
              now,
              null,
              null,
              List.of(),
              null,
              false);
      ownership.createLease(transaction, job.jobId(), JobKind.BATCH);
    }
    job = applyDefinition(job, create.sql(), scope.settings(), create.trigger(), scope);
    transaction.put(
        DurableJob.KEYSPACE, job.name(), runsNow ? job.withRequestedRun(now, false, now) : job);
  }

  /**
   * Reports an error in the first statement now, and not at the first due time. A later one can use
   * the tables that earlier ones create, so only what is unsupported is reported. That includes the
   * name of a temporary table, which a run would resolve to a permanent table.
   */
  private static void validateQueries(List<Statement> statements, StatementScope scope) {
    for (int index = 0; index < statements.size(); index++) {
      try {
        PlannedQuery.planStatement(
            statements.get(index), List.of(), scope.withPlanEvaluator(PlanEvaluator.DESCRIBING));
      } catch (MissingComputedPathException _) {
        // Each run computes its own path.
      } catch (QueryException e) {
        if (index == 0 || e.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED) {
          throw e;
        }
      }
    }
  }

  private static boolean isAllowedInJob(Statement statement) {
    return switch (statement) {
      case Statement.Query _, Statement.CreateTable _, Statement.Truncate _, Statement.Call _ ->
          true;
      case Statement.InsertForeign _ -> true;
      case Statement.CopyTo copy -> copy.path() != null;
      case Statement.Drop drop -> drop.kind() == Statement.ObjectKind.TABLE;
      default -> SqlTransaction.isTableWrite(statement);
    };
  }

  static void alterJob(Statement.AlterJob alter, StatementScope scope) {
    DurableJob job = JobStatements.getJob(scope, alter.name());
    scope
        .transaction()
        .put(
            DurableJob.KEYSPACE,
            alter.name(),
            applyDefinition(job, job.sql(), job.settings(), keepTimeZone(alter, scope), scope));
  }

  private static Statement.JobTrigger keepTimeZone(Statement.AlterJob alter, StatementScope scope) {
    Statement.JobTrigger trigger = alter.trigger();
    CronSchedule previous = JobStatements.getJob(scope, alter.name()).schedule();
    return trigger.schedule() == null
            || trigger.timeZone() != null
            || previous == null
            || previous.timeZone().equals("UTC")
        ? trigger
        : new Statement.JobTrigger(trigger.schedule(), previous.timeZone(), null);
  }

  private static DurableJob applyDefinition(
      DurableJob job,
      String sql,
      SessionSettings settings,
      Statement.JobTrigger trigger,
      StatementScope scope) {
    if (trigger.predecessorName() != null) {
      DurableJob predecessor = JobStatements.getJob(scope, trigger.predecessorName());
      if (!job.canFollow(predecessor, scope.transaction())) {
        throw new QueryException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "role \"%s\", which owns job \"%s\", must be owner of job \"%s\""
                .formatted(job.userName(), job.name(), predecessor.name()));
      }
      // The write conflicts with the end of a run, or a drop, that has not seen this successor.
      scope.transaction().put(DurableJob.KEYSPACE, predecessor.name(), predecessor);
    }
    for (String name = trigger.predecessorName();
        name != null;
        name = scope.transaction().get(DurableJob.KEYSPACE, name).orElseThrow().predecessorName()) {
      if (name.equals(job.name())) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE, "job \"%s\" would run after itself".formatted(name));
      }
    }
    CronSchedule schedule =
        trigger.schedule() == null
            ? null
            : new CronSchedule(
                trigger.schedule(), Objects.requireNonNullElse(trigger.timeZone(), "UTC"));
    // The due times of the previous schedule run the previous definition.
    return job.withTrigger(
            schedule, trigger.predecessorName(), job.isPaused(), getDefinitionTime(scope))
        .withDefinition(
            sql,
            trigger.timeZone() == null
                ? settings
                : settings.withValue("timezone", trigger.timeZone()));
  }

  /**
   * Returns whether PAUSE JOB means a batch job. A materialized view or sink of that name takes
   * precedence.
   */
  static boolean isBatchJob(QualifiedName name, StatementScope scope) {
    return name.schema() == null
        && scope.transaction().get(DurableJob.KEYSPACE, name.name()).isPresent()
        && Relations.findRelation(scope.transaction(), scope.resolveSchema(name), name.name())
            .filter(relation -> relation.jobId() != null)
            .isEmpty()
        && scope.transaction().getSnapshot().list(StreamCatalog.OUTPUTS).values().stream()
            .noneMatch(output ->
                output.sinkName() != null && output.sinkName().name().equals(name.name()));
  }

  static void setPaused(String name, boolean isPaused, StatementScope scope) {
    DurableJob job = JobStatements.getJob(scope, name);
    if (!isPaused) {
      RestoreHold.releaseHold(scope.transaction(), job.jobId());
    }
    scope
        .transaction()
        .put(
            DurableJob.KEYSPACE,
            name,
            job.withTrigger(
                job.schedule(), job.predecessorName(), isPaused, getDefinitionTime(scope)));
  }

  private static Instant getDefinitionTime(StatementScope scope) {
    return scope
        .services()
        .scheduleClock()
        .getDefinitionTime(scope.services().context().tableStore().getCommitTime());
  }
}
