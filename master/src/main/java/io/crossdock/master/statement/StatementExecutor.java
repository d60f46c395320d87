package io.crossdock.master.statement;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.authorization.TableProcedures;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.ddl.ColumnStatements;
import io.crossdock.master.statement.ddl.CommentStatements;
import io.crossdock.master.statement.ddl.FunctionStatements;
import io.crossdock.master.statement.ddl.LayoutStatements;
import io.crossdock.master.statement.ddl.OwnerStatements;
import io.crossdock.master.statement.ddl.ResourceGroupStatements;
import io.crossdock.master.statement.ddl.RoleStatements;
import io.crossdock.master.statement.ddl.SecretStatements;
import io.crossdock.master.statement.ddl.TableReplacement;
import io.crossdock.master.statement.ddl.ViewDependencies;
import io.crossdock.master.statement.dml.CopyExport;
import io.crossdock.master.statement.dml.CopyStatements;
import io.crossdock.master.statement.dml.FileRewrite;
import io.crossdock.master.statement.dml.InsertBuffer;
import io.crossdock.master.statement.dml.WritePlan;
import io.crossdock.master.statement.query.AnalyzedPlanPrinter;
import io.crossdock.master.statement.query.LocalEvaluator;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.QueryResult;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.statement.stream.CopiedTables;
import io.crossdock.master.statement.stream.StagedStatement;
import io.crossdock.master.statement.stream.ViewRefresh;
import io.crossdock.master.system.CatalogMemory;
import io.crossdock.master.system.NodeVersions;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.backup.BackupWriter;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.job.JobRegistry.TrackedJob;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.api.AnalysisCache;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the statements of one transaction, except for SET, SHOW and transaction control. */
public final class StatementExecutor {
  public static final int MAX_REWRITE_ATTEMPTS = 5;
  private static final int MAX_BUFFERED_SQL_LENGTH = 1 << 16;

  /** The SQLSTATE classes of the errors that a query's text or values cause. */
  private static final Set<String> INVALID_QUERY_CLASSES = Set.of("0A", "22", "3F", "42", "54");

  private static final List<ResultColumn> EXPLAIN_COLUMNS =
      List.of(new ResultColumn("QUERY PLAN", DataType.TEXT));

  /** The plan of the last description, which the execution that usually follows it can reuse. */
  private record DescribedQuery(
      Statement statement, long relationsVersion, SessionSettings settings, PlannedQuery query) {}

  private final StatementServices services;
  private final SqlTransaction transaction;
  private final @Nullable CopyChannel copyChannel;
  private final CopiedTables copiedTables;
  private final AnalysisCache analysisCache;
  private @Nullable DescribedQuery described;
  private @Nullable InsertBuffer insertBuffer;

  /** Creates the executor of a transaction that has no session. */
  public StatementExecutor(StatementServices services, SqlTransaction transaction) {
    this(services, transaction, null, new AnalysisCache());
  }

  /** {@code copyChannel} is null without a client that speaks the COPY protocol. */
  public StatementExecutor(
      StatementServices services,
      SqlTransaction transaction,
      @Nullable CopyChannel copyChannel,
      AnalysisCache analysisCache) {
    this.analysisCache = analysisCache;
    this.copyChannel = copyChannel;
    this.services = services;
    this.transaction = transaction;
    copiedTables = new CopiedTables(services.context(), transaction.getReads());
  }

  /** Returns whether a read-only transaction allows {@code statement}. */
  public static boolean isReadOnly(Statement statement) {
    return statement instanceof Statement.Query
        || statement instanceof Statement.CopyTo
        || statement instanceof Statement.WaitForJob
        || (statement instanceof Statement.Explain explain
            && (!explain.isAnalyze() || isReadOnly(explain.statement())));
  }

  /** Resolves the parameter and result types. */
  public PreparedStatement describe(
      ParsedStatement parsed, List<DataType> declaredTypes, StatementScope scope) {
    Statement statement = parsed.statement();
    Optional<PlannedQuery> query =
        runPlanning(
            parsed,
            scope,
            new Cancellation(),
            () ->
                PlannedQuery.planStatement(
                    statement,
                    declaredTypes.stream().map(Expression.Literal::ofNull).toList(),
                    scope.withPlanEvaluator(PlanEvaluator.DESCRIBING)));
    if (query.isPresent()
        && declaredTypes.isEmpty()
        && query.get().isReusable()
        && !transaction.hasChanges()) {
      described =
          new DescribedQuery(statement, getRelationsVersion(scope), scope.settings(), query.get());
    }
    return new PreparedStatement(
        parsed,
        query.map(planned -> planned.logical().parameterTypes()).orElse(declaredTypes),
        switch (statement) {
          case Statement.Query select ->
              SessionSignals.mapColumns(select, query.orElseThrow().getColumns());
          case Statement.Explain _ -> EXPLAIN_COLUMNS;
          default -> null;
        });
  }

  /**
   * Starts a statement. The caller holds the transaction's statement pin until it has closed the
   * result.
   */
  public StatementResult execute(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    return runPlanning(
        parsed, scope, cancellation, () -> startStatement(parsed, parameters, scope, cancellation));
  }

  /** Runs {@code action}, and lists a query in {@code system.jobs} if it is refused. */
  private <T> T runPlanning(
      ParsedStatement parsed, StatementScope scope, Cancellation cancellation, Supplier<T> action) {
    try {
      return CatalogMemory.runStatement(action);
    } catch (QueryException e) {
      if (services.jobs().isPlanningTracked(cancellation)
          || (parsed.statement() instanceof Statement.Query
              && INVALID_QUERY_CLASSES.contains(e.getSqlState().getCode().substring(0, 2)))) {
        services
            .jobs()
            .recordFailure(
                services.context().ownership().generateJobId(),
                scope.userName(),
                scope.getRoleId(),
                parsed.sql(),
                cancellation,
                e);
      }
      throw e;
    }
  }

  private StatementResult startStatement(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    StatementAuthorizer.authorizeStatement(parsed.statement(), scope);
    if (parsed.statement() instanceof Statement.ClusterCommand
        && (transaction.isExplicit() || transaction.hasChanges())) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "this statement cannot run inside a transaction block, or after a write in one query");
    }
    TableReplacement.stageDiscardCheck(parsed.statement(), scope, transaction);
    return switch (parsed.statement()) {
      case Statement.Query query ->
          SessionSignals.sendSignals(
              query, executeQuery(parsed.sql(), query, parameters, scope, cancellation), scope);
      case Statement.Explain explain ->
          executeExplain(parsed.sql(), explain, parameters, scope, cancellation);
      case Statement.CreateTableAs _, Statement.Insert _, Statement.ChangeRows _ ->
          MaterializedResult.ofCommand(executeWrite(parsed, parameters, scope, cancellation));
      case Statement.CopyFrom copy -> {
        Statement stored =
            copy.isStdin()
                ? CopyStatements.storeClientData(copy, getCopyChannel(), scope, transaction)
                : copy;
        yield MaterializedResult.ofCommand(
            executeWrite(
                new ParsedStatement(parsed.sql(), stored, 0), parameters, scope, cancellation));
      }
      case Statement.CopyTo copy ->
          MaterializedResult.ofCommand(
              "COPY "
                  + CopyExport.exportRows(
                      copy,
                      query ->
                          executeQuery(
                              parsed.sql(),
                              new Statement.Query(query),
                              parameters,
                              scope,
                              cancellation),
                      this::getCopyChannel,
                      scope));
      case Statement.Call call when call.name().toString().equals(TableProcedures.REWRITE) -> {
        rewriteDataFiles(parsed.sql(), call, scope, cancellation);
        yield MaterializedResult.ofCommand("CALL");
      }
      case Statement.Backup backup -> {
        MasterContext context = services.context();
        BackupWriter.Result result =
            BackupWriter.writeBackup(
                backup.location(),
                backup.options(),
                context.config(),
                context.log(),
                context.pins(),
                context.blobStore(),
                context.tableStore(),
                cancellation);
        scope.addNotice(
            "wrote %s; copied %d of its %d files (%d bytes)"
                .formatted(
                    result.manifestLocation(),
                    result.copiedFileCount(),
                    result.fileCount(),
                    result.copiedBytes()));
        yield MaterializedResult.ofCommand("BACKUP");
      }
      case Statement.AddMaster add -> {
        services.masterChanges().addMaster(add.name(), add.address(), cancellation);
        yield MaterializedResult.ofCommand("ALTER CLUSTER");
      }
      case Statement.DropMaster drop -> {
        services.masterChanges().dropMaster(drop.name(), cancellation);
        yield MaterializedResult.ofCommand("ALTER CLUSTER");
      }
      case Statement.RefreshView refresh -> {
        if (transaction.hasChanges()) {
          throw new QueryException(
              SqlState.ACTIVE_SQL_TRANSACTION,
              "REFRESH MATERIALIZED VIEW cannot follow a write in one transaction, because a view reads only committed changes");
        }
        ViewRefresh.refreshView(refresh.name(), scope, cancellation);
        yield MaterializedResult.ofCommand("REFRESH MATERIALIZED VIEW");
      }
      case Statement.WaitForJob wait -> {
        JobStatements.waitForJob(wait.name(), scope, cancellation);
        yield MaterializedResult.ofCommand("WAIT FOR JOB");
      }
      case Statement.CancelJob cancel
          when JobStatements.tryCancelSessionJob(cancel.name(), scope) ->
          MaterializedResult.ofCommand("CANCEL JOB");
      default -> {
        if (parsed.statement() instanceof Statement.Call call) {
          Procedures.findColumnErasure(call)
              .ifPresent(
                  erasure -> eraseDroppedColumns(parsed.sql(), erasure, scope, cancellation));
        }
        // A staged change resolves its names again after a conflict, so it is authorized again.
        transaction.stageChange(view ->
            StatementAuthorizer.authorizeStatement(
                parsed.statement(), scope.withTransaction(view)));
        yield MaterializedResult.ofCommand(stageCommand(parsed, scope, cancellation));
      }
    };
  }

  /** Returns whether {@code parsed} is an INSERT ... VALUES that is short or has parameters. */
  public static boolean isSmallInsert(ParsedStatement parsed) {
    return (parsed.parameterCount() > 0 || parsed.sql().length() <= MAX_BUFFERED_SQL_LENGTH)
        && parsed.statement() instanceof Statement.Insert insert
        && !insert.isOverwrite()
        && insert.query().sql().regionMatches(true, 0, "values", 0, "values".length());
  }

  /**
   * Evaluates and buffers the rows of a statement for which {@link #isSmallInsert} holds. Returns
   * null if they cannot be buffered. The caller calls {@link #flushInserts} before any other
   * statement and before the commit.
   */
  public @Nullable StatementResult tryBufferInsert(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    StatementAuthorizer.authorizeStatement(parsed.statement(), scope);
    PlanEvaluator evaluator =
        new PlanEvaluator(parsed.sql(), WorkloadClass.BATCH, cancellation, copiedTables::addScans);
    PlannedQuery query =
        PlannedQuery.planStatement(
                parsed.statement(), parameters, scope.withPlanEvaluator(evaluator))
            .orElseThrow();
    DistributedPlan plan = query.distribute(query.logical().root(), scope, false);
    PlanNode root = plan.getRootStage().root();
    if (!LocalEvaluator.canEvaluate(root)) {
      return null;
    }
    List<List<ScalarValue>> rows = LocalEvaluator.evaluateRows(root, plan.context());
    InsertBuffer buffer =
        insertBuffer == null ? new InsertBuffer(parsed, query, scope) : insertBuffer;
    if (!buffer.tryAddRows(parsed, query, rows, scope)) {
      return null;
    }
    insertBuffer = buffer;
    cancellation.throwIfCancelled();
    return MaterializedResult.ofCommand("INSERT 0 " + rows.size());
  }

  public @Nullable InsertBuffer getInsertBuffer() {
    return insertBuffer;
  }

  public boolean isInsertBufferFull() {
    return insertBuffer != null && insertBuffer.getFillRatio() >= 1;
  }

  /** Writes the buffered rows and stages their commit. Requires a {@link #getInsertBuffer}. */
  public void flushInserts(StatementScope scope, Cancellation cancellation) {
    InsertBuffer buffer = requireNonNull(insertBuffer);
    insertBuffer = null;
    writeRows(buffer, scope, cancellation);
  }

  /** Writes the rows of {@code buffer} and stages their commit. */
  public void writeRows(InsertBuffer buffer, StatementScope scope, Cancellation cancellation) {
    WritePlan plan = buffer.planWrite(services.context().ownership().generateJobId(), scope);
    runWrite(buffer.getFirstStatement().sql(), plan, plan.job(), scope, cancellation);
  }

  public void discardInserts() {
    insertBuffer = null;
  }

  private CopyChannel getCopyChannel() {
    if (copyChannel == null) {
      throw QueryException.createUnsupported("COPY with STDIN or STDOUT on this connection");
    }
    return copyChannel;
  }

  private StatementResult executeQuery(
      String sql,
      Statement.Query statement,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    DescribedQuery last = described;
    described = null;
    PlannedQuery query =
        last != null
                && last.statement() == statement
                && last.settings() == scope.settings()
                && last.relationsVersion() == getRelationsVersion(scope)
                && !transaction.hasChanges()
            ? last.query()
            : PlannedQuery.planClientQuery(
                statement,
                parameters,
                scope.withPlanEvaluator(
                    new PlanEvaluator(
                        sql, WorkloadClass.INTERACTIVE, cancellation, copiedTables::addScans)),
                analysisCache);
    DistributedPlan plan = query.distribute(query.logical().root(), scope);
    if (LocalEvaluator.canEvaluate(plan.getRootStage().root())) {
      List<List<ScalarValue>> rows =
          LocalEvaluator.evaluateRows(plan.getRootStage().root(), plan.context());
      return MaterializedResult.ofRows(query.getColumns(), rows, "SELECT " + rows.size());
    }
    transaction.getStatementPin().narrowTo(plan.listScannedVersions());
    copiedTables.addScans(plan);
    return QueryResult.startQuery(
        sql, query.getColumns(), plan, WorkloadClass.INTERACTIVE, scope, cancellation);
  }

  /**
   * Returns the command tag. A rewrite that conflicts with another starts again on a new snapshot.
   */
  private String executeWrite(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope firstScope,
      Cancellation cancellation) {
    StatementScope scope = firstScope.suspendCompaction(parsed.statement(), transaction);
    for (int attempt = 1; ; attempt++) {
      Optional<WritePlan> planned = planWrite(parsed, parameters, scope, cancellation);
      if (planned.isEmpty()) {
        return "CREATE TABLE AS";
      }
      WritePlan plan = planned.get();
      try {
        WriteResult result =
            runWrite(parsed.sql(), plan, plan.job(), scope, cancellation).getCompletion().join();
        return plan.isSkipped(transaction.getView())
            ? "CREATE TABLE AS"
            : plan.formatCommandTag(result);
      } catch (WritePlan.RewriteConflictException conflict) {
        if (attempt == MAX_REWRITE_ATTEMPTS) {
          throw conflict;
        }
        scope = scope.withTransaction(transaction.refreshView());
        transaction.stageChange(view -> WriteIntent.abortWrite(view, plan.writeId()));
      }
    }
  }

  private Optional<WritePlan> planWrite(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    return WritePlan.planWrite(
        services.context().ownership().generateJobId(),
        parsed,
        parameters,
        scope,
        cancellation,
        copiedTables::addScans);
  }

  private void eraseDroppedColumns(
      String sql, ColumnErasure erasure, StatementScope firstScope, Cancellation cancellation) {
    StatementScope scope = firstScope;
    List<String> locations = erasure.findFiles(scope);
    ColumnErasure separate =
        locations.isEmpty() ? null : erasure.findSeparateErasure(scope).orElse(null);
    if (separate != null) {
      Set<String> committedLocations = erasure.selectCommittedFiles(locations, scope);
      Set<String> removedLocations = erasure.listRemovedFiles(scope);
      transaction.getStatementPin().narrowTo(List.of());
      new RewriteCommitter(separate.tableName(), false)
          .commitRewrites(sql, List.copyOf(committedLocations), scope, cancellation);
      transaction.getStatementPin().widen();
      transaction.getReads().discardStatementReads();
      scope = scope.withTransaction(transaction.refreshView());
      // The view of a REPEATABLE READ transaction lacks the separate commits.
      if (committedLocations.containsAll(locations)) {
        locations =
            separate
                .findFiles(
                    scope.withTransaction(
                        new MetadataTransaction(services.context().log().getLocalSnapshot())))
                .stream()
                .filter(location -> !removedLocations.contains(location))
                .toList();
      }
    }
    if (!locations.isEmpty()) {
      var _ = executeWrite(erasure.buildUpdate(scope), List.of(), scope, cancellation);
    }
  }

  /** A separate commit changes no row, but would conflict with what this transaction has done. */
  private boolean canCommitSeparately(QualifiedName tableName, StatementScope scope) {
    return !transaction.hasChanges()
        && !transaction.holdsResources()
        && !transaction.getReads().hasQueried(scope.getWritableTable(tableName));
  }

  private void rewriteDataFiles(
      String sql, Statement.Call call, StatementScope scope, Cancellation cancellation) {
    List<List<DataFileInfo>> groups = Procedures.selectRewrittenFiles(call, scope);
    QualifiedName tableName = SqlParser.parseName(call.arguments().getFirst());
    if (!canCommitSeparately(tableName, scope)) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "%s commits in steps, so it must be the first statement of a READ COMMITTED transaction"
              .formatted(call.name()));
    }
    transaction.getStatementPin().narrowTo(List.of());
    new RewriteCommitter(tableName, false).commitGroups(sql, groups, scope, cancellation);
    transaction.getReads().discardStatementReads();
  }

  /** Runs and stages {@code rewrite}, as a job whose statement is shown as {@code sql}. */
  public void rewriteFiles(
      String sql, FileRewrite rewrite, StatementScope scope, Cancellation cancellation) {
    WritePlan plan =
        rewrite.planWrite(services.context().ownership().generateJobId(), scope, cancellation);
    long expectedRowCount = rewrite.countRows(scope);
    long rowCount =
        runWrite(sql, plan, plan.job(), scope, cancellation)
            .getCompletion()
            .join()
            .changedRowCount();
    checkState(
        rowCount == expectedRowCount, "a rewrite copied %s of %s rows", rowCount, expectedRowCount);
  }

  /** Writes the files and stages their commit. */
  private RunningJob runWrite(
      String sql,
      WritePlan plan,
      JobPlan jobPlan,
      StatementScope scope,
      Cancellation cancellation) {
    copiedTables.addWrite(plan.job().plan(), plan.table().id());
    transaction.beginWrite(
        plan.writeId(),
        services.createIntent(plan.getAbortDirectory(), plan.getRewrittenTableId()));
    transaction.getStatementPin().narrowTo(plan.listReadVersions());
    TrackedJob tracked =
        services
            .jobs()
            .enqueueJob(
                plan.writeId(),
                scope.settings().getWorkloadClass(WorkloadClass.BATCH),
                scope.userName(),
                scope.getRoleId(),
                sql,
                cancellation);
    transaction.addJob(tracked);
    RunningJob job = tracked.start(jobPlan);
    boolean isRestarted = false;
    WriteResult result;
    try {
      result = cancellation.waitFor(job.getCompletion());
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.DISK_FULL) {
        throw e;
      }
      job = tracked.restartAlone(job);
      isRestarted = true;
      result = cancellation.waitFor(job.getCompletion());
    }
    job.release();
    transaction.getStatementPin().widen();
    transaction.refreshView();
    try {
      if (plan.createsTable()) {
        transaction.stageCheck(view ->
            new AccessControl(view, scope.userName())
                .checkSchema(plan.table().schemaName(), Statement.Privilege.CREATE));
      }
      transaction.stageChange(
          plan.buildCommit(
              transaction,
              services.context().tableStore(),
              result,
              isRestarted || job.getCounters().retriedTaskCount() > 0));
    } catch (QueryException e) {
      tracked.finish(e);
      throw e;
    }
    if (plan.mode() == WritePlan.Mode.CREATE_IF_NOT_EXISTS) {
      // The command tag tells the client whether the table has the rows.
      transaction.bindChanges();
    }
    return job;
  }

  private StatementResult executeExplain(
      String sql,
      Statement.Explain explain,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    long startNanos = System.nanoTime();
    DistributedPlan plan;
    Supplier<RunningJob> execution;
    if (explain.isAnalyze() && SqlTransaction.isTableWrite(explain.statement())) {
      Optional<WritePlan> write =
          planWrite(
              new ParsedStatement(sql, explain.statement(), parameters.size()),
              parameters,
              scope,
              cancellation);
      if (write.isEmpty()) {
        return MaterializedResult.ofRows(EXPLAIN_COLUMNS, List.of(), "EXPLAIN");
      }
      plan = write.get().job().plan();
      JobPlan job =
          new JobPlan(
              plan.withProfiling(),
              write.get().job().splitsByScanId(),
              write.get().job().keyBoundsByScanId(),
              write.get().job().sizeFactor());
      execution = () -> runWrite(sql, write.get(), job, scope, cancellation);
    } else {
      PlannedQuery query =
          PlannedQuery.planStatement(
                  explain.statement(),
                  parameters,
                  scope.withPlanEvaluator(
                      new PlanEvaluator(
                          sql, WorkloadClass.INTERACTIVE, cancellation, copiedTables::addScans)))
              .orElseThrow(
                  () -> QueryException.createUnsupported("EXPLAIN of this kind of statement"));
      plan = query.distribute(query.logical().root(), scope, explain.isAnalyze());
      execution =
          () -> {
            try (QueryResult result =
                QueryResult.startQuery(
                    sql,
                    query.getColumns(),
                    plan.withProfiling(),
                    WorkloadClass.INTERACTIVE,
                    scope,
                    cancellation)) {
              result.skipRows();
              return result.getJob();
            }
          };
    }
    long plannedNanos = System.nanoTime();
    List<String> lines =
        new ArrayList<>(
            explain.isAnalyze()
                ? AnalyzedPlanPrinter.formatPlan(plan, execution.get(), scope)
                : AnalyzedPlanPrinter.formatWithoutMetrics(plan));
    if (explain.isAnalyze()) {
      lines.add(
          String.format(Locale.ROOT, "Planning Time: %.3f ms", (plannedNanos - startNanos) / 1e6));
      lines.add(
          String.format(
              Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - plannedNanos) / 1e6));
    }
    return MaterializedResult.ofRows(
        EXPLAIN_COLUMNS,
        lines.stream().map(line -> List.of(ScalarValue.ofText(line))).toList(),
        "EXPLAIN");
  }

  /** Stages a statement that has no query, and returns its command tag. */
  private String stageCommand(
      ParsedStatement parsed, StatementScope scope, Cancellation cancellation) {
    if (parsed.statement() instanceof Statement.Drop drop && ViewDependencies.affectsViews(drop)) {
      stageChange("DROP VIEW", scope, view -> ViewDependencies.dropDependentViews(drop, view));
    }
    return switch (parsed.statement()) {
      case Statement.CreateTable create -> {
        CatalogStatements.createTable(create, scope, transaction);
        yield "CREATE TABLE";
      }
      case Statement.Truncate truncate -> {
        truncate
            .tables()
            .forEach(table ->
                truncateTable(table, scope.withTransaction(transaction.getView()), cancellation));
        yield "TRUNCATE TABLE";
      }
      case Statement.CreateView create ->
          stageChange("CREATE VIEW", scope, view -> CatalogStatements.createView(create, view));
      case Statement.Comment comment ->
          stageChange("COMMENT", scope, view -> CommentStatements.setComment(comment, view));
      case Statement.CreateFunction create ->
          stageChange(
              "CREATE FUNCTION", scope, view -> FunctionStatements.createFunction(create, view));
      case Statement.DropFunction drop ->
          stageChange("DROP FUNCTION", scope, view -> FunctionStatements.dropFunction(drop, view));
      case Statement.CreateSchema create ->
          stageChange("CREATE SCHEMA", scope, view -> CatalogStatements.createSchema(create, view));
      case Statement.Drop drop when isTableOrView(drop.kind()) ->
          stageChange(
              "DROP " + drop.kind(), scope, view -> CatalogStatements.dropRelations(drop, view));
      case Statement.Drop drop when drop.kind() == ObjectKind.SCHEMA ->
          stageChange("DROP SCHEMA", scope, view -> CatalogStatements.dropSchemas(drop, view));
      case Statement.Drop drop when drop.kind() == ObjectKind.JOB ->
          stageChange("DROP JOB", scope, view -> JobStatements.dropJobs(drop, view));
      case Statement.Rename rename when isTableOrView(rename.kind()) ->
          stageChange(
              "ALTER " + rename.kind(),
              scope,
              view -> CatalogStatements.renameRelation(rename, view));
      case Statement.Rename rename
          when rename.kind() == ObjectKind.SCHEMA || rename.kind() == ObjectKind.JOB ->
          throw QueryException.createUnsupported("ALTER " + rename.kind() + " ... RENAME");
      case Statement.AlterColumns alter -> {
        ColumnStatements.alterColumns(alter, scope, transaction);
        yield "ALTER TABLE";
      }
      case Statement.SetOptions set when set.kind() == ObjectKind.TABLE -> {
        LayoutStatements.setOptions(set, scope, transaction);
        yield "ALTER TABLE";
      }
      case Statement.AddColumn add when add.kind() != ObjectKind.SOURCE ->
          throw QueryException.createUnsupported("ALTER " + add.kind() + " ... ADD COLUMN");
      case Statement.SetRoleVariable set ->
          stageChange("ALTER ROLE", scope, view -> RoleStatements.setVariable(set, view));
      case Statement.DefineRole role ->
          stageChange(
              role.isCreate() ? "CREATE ROLE" : "ALTER ROLE",
              scope,
              view -> RoleStatements.defineRole(role, view));
      case Statement.Drop drop when drop.kind() == ObjectKind.ROLE ->
          stageChange("DROP ROLE", scope, view -> RoleStatements.dropRoles(drop, view));
      case Statement.GrantRoles grant ->
          stageChange(
              grant.isRevoke() ? "REVOKE ROLE" : "GRANT ROLE",
              scope,
              view -> RoleStatements.grantRoles(grant, view));
      case Statement.GrantPrivileges grant ->
          stageChange(
              grant.isRevoke() ? "REVOKE" : "GRANT",
              scope,
              view -> RoleStatements.grantPrivileges(grant, view));
      case Statement.DefineResourceGroup group ->
          stageChange(
              (group.isCreate() ? "CREATE" : "ALTER") + " RESOURCE GROUP",
              scope,
              view -> ResourceGroupStatements.defineGroup(group, view));
      case Statement.DropResourceGroup drop ->
          stageChange(
              "DROP RESOURCE GROUP", scope, view -> ResourceGroupStatements.dropGroup(drop, view));
      case Statement.AssignResourceGroup assignment ->
          stageChange(
              "ALTER ROLE", scope, view -> ResourceGroupStatements.assignGroup(assignment, view));
      case Statement.ChangeOwner change when change.kind() != ObjectKind.MATERIALIZED_VIEW ->
          stageChange(
              "ALTER " + change.kind(), scope, view -> OwnerStatements.changeOwner(change, view));
      case Statement.AlterDefaultPrivileges change ->
          stageChange(
              "ALTER DEFAULT PRIVILEGES",
              scope,
              view -> OwnerStatements.changeDefaults(change, view));
      case Statement.FinalizeUpgrade _ ->
          stageChange(
              "ALTER CLUSTER",
              scope,
              view -> {
                new NodeVersions(view.services().context(), view.services().masters())
                    .finalizeUpgrade(view.transaction());
                ViewDependencies.bindFunctions(view);
                StreamCatalog.trackInputNames(view.transaction());
              });
      case Statement.CreateSecret create ->
          stageChange("CREATE SECRET", scope, view -> SecretStatements.createSecret(create, view));
      case Statement.AlterSecret alter ->
          stageChange("ALTER SECRET", scope, view -> SecretStatements.alterSecret(alter, view));
      case Statement.Drop drop when drop.kind() == ObjectKind.SECRET ->
          stageChange("DROP SECRET", scope, view -> SecretStatements.dropSecrets(drop, view));
      case Statement.CreateJob create ->
          stageChange("CREATE JOB", scope, view -> JobDefinitions.createJob(create, view));
      case Statement.AlterJob alter ->
          stageChange("ALTER JOB", scope, view -> JobDefinitions.alterJob(alter, view));
      case Statement.PauseJob pause when JobDefinitions.isBatchJob(pause.name(), scope) ->
          stageChange(
              "PAUSE JOB",
              scope,
              view -> JobDefinitions.setPaused(pause.name().name(), true, view));
      case Statement.ResumeJob resume
          when !resume.skipsMissingOffsets() && JobDefinitions.isBatchJob(resume.name(), scope) ->
          stageChange(
              "RESUME JOB",
              scope,
              view -> JobDefinitions.setPaused(resume.name().name(), false, view));
      case Statement.ExecuteJob execute ->
          stageChange("EXECUTE JOB", scope, view -> JobStatements.executeJob(execute, view));
      case Statement.CancelJob cancel ->
          stageChange("CANCEL JOB", scope, view -> JobStatements.cancelJob(cancel.name(), view));
      case Statement.CreateSource _,
          Statement.CreateMaterializedView _,
          Statement.CreateSink _,
          Statement.CreateKafkaSink _,
          Statement.Drop _,
          Statement.Rename _,
          Statement.AddColumn _,
          Statement.SwapViews _,
          Statement.ChangeOwner _,
          Statement.SetOptions _,
          Statement.PauseJob _,
          Statement.ResumeJob _ -> {
        AtomicReference<String> commandTag = new AtomicReference<>();
        StagedStatement stager =
            new StagedStatement(services.context(), services.streams(), copiedTables);
        stager.stageChange(
            transaction,
            view ->
                commandTag.set(
                    stager.stageStatement(
                        SecretStatements.resolveSecrets(parsed, view),
                        scope.withTransaction(view))),
            cancellation);
        yield requireNonNull(commandTag.get());
      }
      case Statement.Call call -> {
        Procedures.stageCall(call, scope, transaction)
            .ifPresent(rewrite -> rewriteFiles(parsed.sql(), rewrite, scope, cancellation));
        yield "CALL";
      }
      default ->
          throw new IllegalArgumentException("the session must execute " + parsed.statement());
    };
  }

  /** An error table must keep the files that belong to its view's state, even without a row. */
  private void truncateTable(QualifiedName name, StatementScope scope, Cancellation cancellation) {
    Relation table =
        Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name());
    if (table.isErrorTable()) {
      String sql =
          "DELETE FROM %s.%s"
              .formatted(
                  QualifiedName.quoteIdentifier(table.schemaName()),
                  QualifiedName.quoteIdentifier(table.name()));
      var _ =
          executeWrite(SqlParser.parseStatements(sql).getFirst(), List.of(), scope, cancellation);
    } else {
      CatalogStatements.truncateTable(name, scope, transaction);
    }
  }

  private String stageChange(
      String commandTag, StatementScope scope, Consumer<StatementScope> change) {
    transaction.stageChange(view -> change.accept(scope.withTransaction(view)));
    return commandTag;
  }

  private static boolean isTableOrView(ObjectKind kind) {
    return kind == ObjectKind.TABLE || kind == ObjectKind.VIEW;
  }

  /** Returns a number that changes with any relation or privilege. */
  private static long getRelationsVersion(StatementScope scope) {
    return Stream.of(Relations.KEYSPACE, Relations.SCHEMAS, Role.KEYSPACE, Grants.KEYSPACE)
        .mapToLong(keyspace -> scope.transaction().getSnapshot().getVersion(keyspace.name(), null))
        .sum();
  }
}
