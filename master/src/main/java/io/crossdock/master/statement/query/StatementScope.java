package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.FileLocations;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableEdit;
import io.crossdock.master.statement.foreign.ForeignCatalogs;
import io.crossdock.master.statement.foreign.ForeignTable;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.transaction.TableCommit;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.scheduler.derived.DerivedScans;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one statement sees: its user, settings and times, and one view of the metadata.
 *
 * @param statementTime the result of {@code statement_timestamp()}
 * @param scheduledTime the result of {@code scheduled_time()}
 * @param planEvaluator null if the planner must refuse a construct that needs a query's rows
 * @param temporaryAccess null without temporary tables, and within a view
 * @param boundFunctions within a view, its {@link ViewBinding#functions}; otherwise null
 */
public record StatementScope(
    StatementServices services,
    MetadataTransaction transaction,
    String userName,
    SessionSettings settings,
    Instant startTime,
    Instant statementTime,
    Instant scheduledTime,
    Consumer<String> noticeSink,
    @Nullable PlanEvaluator planEvaluator,
    @Nullable TemporaryAccess temporaryAccess,
    FileListings fileListings,
    @Nullable List<QualifiedName> boundFunctions)
    implements StatementContext {

  /** No schema has this name, because an identifier is not empty. */
  private static final String MISSING_SCHEMA = "";

  /** The session's temporary schema, and whether the statement may use it. */
  public record TemporaryAccess(String schemaName, boolean isAllowed) {}

  public StatementScope(
      StatementServices services,
      MetadataTransaction transaction,
      String userName,
      SessionSettings settings,
      Instant startTime,
      Instant scheduledTime,
      Consumer<String> noticeSink) {
    this(
        services,
        transaction,
        userName,
        settings,
        startTime,
        startTime,
        scheduledTime,
        noticeSink,
        null,
        null,
        new FileListings(services.context().tableStore(), new ForeignCatalogs(services.context())),
        null);
  }

  public StatementScope withStatementTime(Instant time) {
    return withTimes(startTime, time);
  }

  StatementScope withTimes(Instant newStartTime, Instant newStatementTime) {
    return new StatementScope(
        services,
        transaction,
        userName,
        settings,
        newStartTime,
        newStatementTime,
        scheduledTime,
        noticeSink,
        planEvaluator,
        temporaryAccess,
        fileListings,
        boundFunctions);
  }

  public StatementScope withPlanEvaluator(PlanEvaluator evaluator) {
    return new StatementScope(
        services,
        transaction,
        userName,
        settings,
        startTime,
        statementTime,
        scheduledTime,
        noticeSink,
        evaluator,
        temporaryAccess,
        fileListings,
        boundFunctions);
  }

  public StatementScope withTemporaryAccess(@Nullable TemporaryAccess access) {
    return new StatementScope(
        services,
        transaction,
        userName,
        settings,
        startTime,
        statementTime,
        scheduledTime,
        noticeSink,
        planEvaluator,
        access,
        fileListings,
        boundFunctions);
  }

  /** Returns the scope for applying this statement again to {@code view}, without notices. */
  public StatementScope withTransaction(MetadataTransaction view) {
    return view == transaction
        ? this
        : new StatementScope(
            services,
            view,
            userName,
            settings,
            startTime,
            statementTime,
            scheduledTime,
            _ -> {},
            null,
            temporaryAccess,
            new FileListings(services.context().tableStore(), getForeignCatalogs()),
            null);
  }

  public StatementScope withSetting(String name, String value) {
    return new StatementScope(
        services,
        transaction,
        userName,
        settings.withValue(name, value),
        startTime,
        statementTime,
        scheduledTime,
        noticeSink,
        null,
        temporaryAccess,
        fileListings,
        boundFunctions);
  }

  /** Returns the scope of a view's query: its owner's privileges and its own search path. */
  public StatementScope enterView(Relation view) {
    return new StatementScope(
        services,
        transaction,
        view.ownerName(),
        settings.withValue("search_path", requireNonNull(view.searchPath())),
        startTime,
        statementTime,
        scheduledTime,
        noticeSink,
        planEvaluator,
        null,
        fileListings,
        transaction.get(ViewBinding.KEYSPACE, view.id()).map(ViewBinding::functions).orElse(null));
  }

  /** See {@link Role#id}. */
  public @Nullable String getRoleId() {
    return Role.findId(transaction, userName);
  }

  public ForeignCatalogs getForeignCatalogs() {
    return fileListings.getForeignCatalogs();
  }

  /** Returns the target of {@code insert}, after checking the user's privilege. */
  public ForeignTable getInsertedTable(Statement.InsertForeign insert) {
    return getForeignCatalogs()
        .getTable(insert.table(), Statement.Privilege.INSERT, transaction, getAccessControl());
  }

  public AccessControl getAccessControl() {
    return new AccessControl(transaction, userName);
  }

  /** Returns the current version of a table or materialized view. */
  public IcebergTable loadTable(Relation table) {
    String metadataLocation = requireNonNull(table.metadataLocation());
    transaction.checkVersionReadable(table, metadataLocation);
    return services.context().tableStore().loadTable(metadataLocation);
  }

  @Override
  public MetadataTransaction getTransaction() {
    return transaction;
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return new EvaluationContext(
        ChronoUnit.MICROS.between(Instant.EPOCH, startTime),
        ChronoUnit.MICROS.between(Instant.EPOCH, scheduledTime),
        settings.getValue("timezone"),
        userName,
        false,
        Long.parseLong(settings.getValue("operator_memory_kb")) << 10);
  }

  @Override
  public String resolveSchema(QualifiedName name) {
    if (name.schema() != null) {
      return resolveTemporarySchema(name.schema());
    } else if (temporaryAccess != null && hasRelation(temporaryAccess.schemaName(), name.name())) {
      return resolveTemporarySchema(temporaryAccess.schemaName());
    }
    return listUsableSchemas().stream()
        .filter(schemaName -> hasRelation(schemaName, name.name()))
        .findFirst()
        .or(this::findCurrentSchema)
        .map(this::resolveTemporarySchema)
        .orElse(MISSING_SCHEMA);
  }

  /**
   * Maps {@code pg_temp} to this session's schema, and another session's to one that never exists.
   */
  private String resolveTemporarySchema(String schemaName) {
    if (!TemporarySchema.isTemporaryName(schemaName)) {
      return schemaName;
    } else if (temporaryAccess == null
        || !(schemaName.equals(QualifiedName.TEMPORARY_SCHEMA)
            || schemaName.equals(temporaryAccess.schemaName()))) {
      return QualifiedName.TEMPORARY_SCHEMA;
    } else if (!temporaryAccess.isAllowed()) {
      throw QueryException.createUnsupported("a temporary table in a view, stream or job");
    }
    return temporaryAccess.schemaName();
  }

  /** Returns the schema in which a relation called {@code name} is created. */
  public String resolveCreationSchema(QualifiedName name) {
    String schemaName =
        Optional.ofNullable(name.schema())
            .or(this::findCurrentSchema)
            .map(this::resolveTemporarySchema)
            .orElseThrow(() ->
                new QueryException(
                    SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
    if (schemaName.equals(SystemCatalog.SCHEMA_NAME)) {
      throw new QueryException(SqlState.INSUFFICIENT_PRIVILEGE, "schema \"system\" is read-only");
    }
    return schemaName;
  }

  /** Returns the search path without the schemas on which the user lacks USAGE. */
  public List<String> listUsableSchemas() {
    AccessControl access = getAccessControl();
    return settings.getSearchPath(userName).stream()
        .filter(schemaName -> access.hasSchemaPrivilege(schemaName, Statement.Privilege.USAGE))
        .toList();
  }

  Stream<String> listCurrentSchemas() {
    return listUsableSchemas().stream()
        .distinct()
        .filter(schemaName -> transaction.get(Relations.SCHEMAS, schemaName).isPresent());
  }

  Optional<String> findCurrentSchema() {
    return listCurrentSchemas().findFirst();
  }

  private boolean hasRelation(String schemaName, String name) {
    return schemaName.equals(SystemCatalog.SCHEMA_NAME)
        ? services.systemCatalog().findColumns(name).isPresent()
        : Relations.findRelation(transaction, schemaName, name).isPresent();
  }

  /** A view searches its path only for a function that was missing when it was bound. */
  public Optional<StoredFunction> findFunction(QualifiedName name) {
    QualifiedName boundName =
        Stream.ofNullable(boundFunctions)
            .flatMap(List::stream)
            .filter(function -> name.schema() == null && function.name().equals(name.name()))
            .findFirst()
            .orElse(name);
    return StoredFunction.findFunction(transaction, boundName, listUsableSchemas());
  }

  /** Returns a table that statements may write, or throws. */
  public Relation getWritableTable(QualifiedName name) {
    Relation relation = Relations.getRelation(transaction, resolveSchema(name), name.name());
    relation.checkKind(Relation.Kind.TABLE);
    relation.checkNotMaintained();
    return relation;
  }

  /** Like {@link #getWritableTable}, but a deletion may also change an error table. */
  public Relation getChangedTable(Statement.ChangeRows change) {
    Relation relation =
        Relations.getRelation(transaction, resolveSchema(change.table()), change.table().name());
    return relation.isErrorTable()
            && Set.of(Statement.RowAction.DELETE, Statement.RowAction.NOTHING)
                .containsAll(change.actions())
        ? relation
        : getWritableTable(change.table());
  }

  @Override
  public RelationResolver createRelationResolver(ReadListener readListener) {
    return new CatalogResolver(this, readListener);
  }

  @Override
  public ScanPlanner getScanPlanner() {

    return new SourceScanPlanner(
        services.context().tableStore(),
        fileListings,
        services.streams(),
        services.context().membership(),
        settings.getSizeEstimateFactor());
  }

  public JobPlan resolveSplits(DistributedPlan plan) {
    ScanPlanner planner = getScanPlanner();
    return new DerivedScans(
            services.derivedCatalog(),
            getEvaluationContext(),
            settings.getDisabledRewrites(),
            settings.getSizeEstimateFactor())
        .applyEntries(
            JobPlan.resolveSplits(plan, planner, settings.getSizeEstimateFactor()), planner);
  }

  @Override
  public void addNotice(String message) {
    noticeSink.accept(message);
  }

  /**
   * For a row change, suspends compaction of the target until {@code owner} ends, and returns a
   * scope with a later snapshot. Otherwise returns this scope.
   */
  public StatementScope suspendCompaction(Statement statement, SqlTransaction owner) {
    if (!(statement instanceof Statement.ChangeRows change)) {
      return this;
    }
    String writeId = services.context().ownership().generateJobId();
    WriteIntent intent =
        services.createIntent(
            services.context().getRelationDirectory(writeId), getChangedTable(change).id());
    return withTransaction(owner.suspendCompaction(writeId, intent));
  }

  /** Stages in {@code owner} an edit of the table {@code name}, which no stream may maintain. */
  public void stageEdit(QualifiedName name, TableEdit edit, SqlTransaction owner) {
    TableCommit commit = new TableCommit(owner, services.context().tableStore(), edit);
    owner.stageChange(view -> commit.applyTo(view, withTransaction(view).getWritableTable(name)));
  }

  /**
   * Files in the warehouse belong to a table, which deletes them without regard to other readers.
   */
  public void checkOutsideWarehouse(String location) {
    if (FileLocations.isInside(location, services.context().config().warehouseLocation())) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "'%s' is inside the cluster's warehouse".formatted(location));
    }
  }
}
