package io.crossdock.master.statement.dml;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.ddl.TableReplacement;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.Replanner;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.DefaultGrant;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.transaction.FileWrites;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned table write. A durable job stores it, so that every owner runs the same plan on the
 * same snapshots.
 *
 * @param table the target as it was at planning time; for CREATE, an empty table that has no name
 *     in the catalog yet
 * @param fileDirectory holds the data files of this write only
 * @param readsTable whether the query reads the target
 * @param hasAllScans whether {@code job} has every scan of the target that the statement made
 * @param replacedLocation for CREATE OR REPLACE, the version of the existing table at planning time
 * @param replacedFiles the files that a stored plan of the first release removes. The tasks of
 *     later plans report them
 * @param lastRewrite for a REPLACE, the committed rewrite of the target that preceded planning
 * @param lastRollback likewise, the committed rollback
 * @param isRowLocal see {@link RowChangePlanner#isRowLocal}
 * @param commandTag the tag of a row change in a stored plan of the first release
 */
public record WritePlan(
    int formatVersion,
    String writeId,
    Mode mode,
    Relation table,
    String fileDirectory,
    boolean readsTable,
    boolean hasAllScans,
    @Nullable String replacedLocation,
    List<String> replacedFiles,
    Relations.@Nullable Rewrite lastRewrite,
    Relations.@Nullable Rewrite lastRollback,
    boolean isRowLocal,
    @Nullable String commandTag,
    Statement.@Nullable RowCommand rowCommand,
    JobPlan job) {
  public static final int FORMAT_VERSION = 1;

  /** What the commit does with the target. */
  public enum Mode {
    CREATE,
    CREATE_IF_NOT_EXISTS,
    CREATE_OR_REPLACE,
    APPEND,
    /** An append with the command tag of COPY. */
    COPY,
    OVERWRITE,
    REPLACE
  }

  /** Another write changed the rows that a REPLACE read. The statement can be run again. */
  public static final class RewriteConflictException extends QueryException {
    RewriteConflictException(String tableName) {
      super(
          SqlState.SERIALIZATION_FAILURE,
          "could not commit to table \"%s\": another write changed the rows that this write replaces"
              .formatted(tableName));
    }
  }

  /** Plans a table write; empty if IF NOT EXISTS finds the table. */
  public static Optional<WritePlan> planWrite(
      String writeId,
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    return planWrite(writeId, parsed, parameters, scope, cancellation, _ -> {}, new Replanner());
  }

  /** {@code jobListener} receives the plan of each query that runs during the planning. */
  public static Optional<WritePlan> planWrite(
      String writeId,
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation,
      Consumer<DistributedPlan> jobListener,
      Replanner replanner) {
    Statement statement = parsed.statement();
    new StatementAuthorizer(scope).checkWrite(statement);

    if (statement instanceof Statement.CopyFrom copy) {
      return Optional.of(
          buildPlan(
              writeId,
              Mode.COPY,
              scope.getWritableTable(copy.table()),
              CopyStatements.planRows(copy, scope),
              null,
              replanner,
              scope));
    }

    StatementScope queryScope =
        scope.withPlanEvaluator(
            new PlanEvaluator(parsed.sql(), WorkloadClass.BATCH, cancellation, jobListener));
    if (statement instanceof Statement.ChangeRows change) {
      return Optional.of(
          buildPlan(
              writeId,
              Mode.REPLACE,
              scope.getChangedTable(change),
              PlannedQuery.planStatement(change, parameters, queryScope).orElseThrow(),
              change.command(),
              replanner,
              queryScope));
    }
    if (statement instanceof Statement.Insert insert) {
      Relation table = scope.getWritableTable(insert.table());
      PlannedQuery query = PlannedQuery.planStatement(insert, parameters, queryScope).orElseThrow();

      return Optional.of(
          buildPlan(
              writeId,
              insert.isOverwrite() ? Mode.OVERWRITE : Mode.APPEND,
              table,
              query,
              null,
              replanner,
              queryScope));
    }

    Statement.CreateTableAs create = (Statement.CreateTableAs) statement;
    if (!create.orReplace()
        && !CatalogStatements.checkCreatable(create.name(), create.ifNotExists(), scope)) {
      return Optional.empty();
    }
    PlannedQuery query = PlannedQuery.planQuery(create.query(), parameters, queryScope);
    List<TableColumn> columns = DerivedColumns.deriveColumns(query.logical());
    Relation table = TableReplacement.createEmptyTable(create, columns, scope);
    Mode mode =
        create.orReplace()
            ? Mode.CREATE_OR_REPLACE
            : create.ifNotExists() ? Mode.CREATE_IF_NOT_EXISTS : Mode.CREATE;
    try {
      return Optional.of(buildPlan(writeId, mode, table, query, null, replanner, queryScope));
    } catch (RuntimeException e) {
      scope
          .services()
          .context()
          .log()
          .update(
              transaction -> Garbage.addDirectory(transaction, requireNonNull(table.directory())));
      throw e;
    }
  }

  static WritePlan buildPlan(
      String writeId,
      Mode mode,
      Relation table,
      PlannedQuery unrestricted,
      Statement.@Nullable RowCommand rowCommand,
      Replanner replanner,
      StatementScope scope) {
    String location = requireNonNull(table.metadataLocation());
    // The write m-1-2-3 of master m-1 must not use the directory of checkpoint 3 of the sink m-1-2.
    WriteTarget target =
        scope
            .services()
            .context()
            .tableStore()
            .loadTable(location)
            .createWriteTarget(writeId + ".write");
    PlannedQuery query = unrestricted.restrictScans(scope);
    PlanNode input = query.logical().root();
    PlanEvaluator evaluator = scope.planEvaluator();
    String replacedLocation =
        mode == Mode.CREATE_OR_REPLACE
            ? Relations.findRelation(scope.transaction(), table.schemaName(), table.name())
                .map(Relation::metadataLocation)
                .orElse(null)
            : null;
    String readLocation = Objects.requireNonNullElse(replacedLocation, location);
    boolean hasAllScans = evaluator == null || !evaluator.hasScanned(readLocation);
    boolean readsTable = !hasAllScans || !RowChangePlanner.listScans(input, readLocation).isEmpty();
    PlanNode write =
        rowCommand == null
            ? new PlanNode.TableWrite(input, target, input.getOutputColumns())
            : RowChangePlanner.createWrite(input, target);
    Function<DistributedPlan, JobPlan> resolver =
        plan ->
            rowCommand == null
                ? scope.resolveSplits(plan)
                : RowChangePlanner.restrictSplits(scope.resolveSplits(plan));
    JobPlan job = resolver.apply(replanner.distribute(query, write, scope, resolver));
    return new WritePlan(
        FORMAT_VERSION,
        writeId,
        mode,
        table,
        target.directory(),
        readsTable,
        hasAllScans,
        replacedLocation,
        List.of(),
        scope.transaction().getSnapshot().get(Relations.LAST_REWRITES, table.id()).orElse(null),
        scope.transaction().getSnapshot().get(Relations.LAST_ROLLBACKS, table.id()).orElse(null),
        rowCommand != null && RowChangePlanner.isRowLocal(input, location),
        null,
        rowCommand,
        job);
  }

  /**
   * Returns a write whose commit removes {@code locations}, of which {@code copyJob} writes all
   * rows.
   */
  WritePlan withReplacedFiles(List<String> locations, JobPlan copyJob) {
    return new WritePlan(
        formatVersion,
        writeId,
        mode,
        table,
        fileDirectory,
        readsTable,
        hasAllScans,
        replacedLocation,
        locations,
        lastRewrite,
        lastRollback,
        isRowLocal,
        commandTag,
        rowCommand,
        copyJob);
  }

  public boolean createsTable() {
    return mode == Mode.CREATE
        || mode == Mode.CREATE_IF_NOT_EXISTS
        || mode == Mode.CREATE_OR_REPLACE;
  }

  /** Returns the directory that an abort deletes. */
  public String getAbortDirectory() {
    return createsTable() ? requireNonNull(table.directory()) : fileDirectory;
  }

  /** Returns the id of the target if the write can replace some of its files. */
  public @Nullable String getRewrittenTableId() {
    return mode == Mode.REPLACE ? table.id() : null;
  }

  /** Returns whether the staged commit found a table that was created while the tasks ran. */
  public boolean isSkipped(MetadataTransaction view) {
    return mode == Mode.CREATE_IF_NOT_EXISTS
        && !Relations.getRelation(view, table.schemaName(), table.name()).id().equals(table.id());
  }

  public String formatCommandTag(WriteResult result) {
    if (commandTag != null) {
      return commandTag;
    }
    if (rowCommand != null && rowCommand != Statement.RowCommand.INSERT) {
      return rowCommand + " " + result.changedRowCount();
    }
    String appendTag = mode == Mode.COPY ? "COPY " : "INSERT 0 ";
    return (createsTable() ? "SELECT " : appendTag) + result.changedRowCount();
  }

  /** Returns the metadata locations of the scanned table versions, and that of the target. */
  public List<String> listReadVersions() {
    List<String> locations = new ArrayList<>(job.plan().listScannedVersions());
    locations.add(requireNonNull(table.metadataLocation()));
    return locations;
  }

  /**
   * Returns the change that publishes {@code result} and ends the write's intent.
   *
   * @param mayHaveStrayFiles whether attempts that did not commit may have written files too
   */
  public Consumer<MetadataTransaction> buildCommit(
      SqlTransaction owner, TableStore tableStore, WriteResult result, boolean mayHaveStrayFiles) {
    List<WrittenFile> files = result.files();
    List<String> removedFiles =
        Stream.concat(replacedFiles.stream(), result.replacedFiles().stream()).toList();
    if (table.isErrorTable() && removedFiles.stream().anyMatch(OutputSpec::isKeyedFile)) {
      throw new QueryException(
          SqlState.OBJECT_IN_USE,
          "cannot delete the row of a failing group from \"%s\": the view's state has that row until the group stops failing; DELETE ... WHERE \"offset\" IS NOT NULL removes the rows of events"
              .formatted(table.name()));
    }
    FileWrites fileWrites = owner.getFileWrites();
    TableChange change =
        new TableChange(
            files,
            removedFiles,
            result.deletionVectors(),
            mode == Mode.OVERWRITE,
            mode == Mode.APPEND && !replacedFiles.isEmpty(),
            Map.of());
    PendingWrite write =
        new PendingWrite(
            owner,
            tableStore,
            this,
            change.listChangedPaths().isEmpty()
                ? change
                : change.withReadVectorsOf(
                    tableStore.loadTable(requireNonNull(table.metadataLocation()))),
            mayHaveStrayFiles);
    List<TableColumn> filledColumns =
        job.plan().stages().stream()
            .flatMap(stage -> stage.root().findNodes(PlanNode.TableWrite.class).stream())
            .flatMap(node -> node.target().columns().stream())
            .filter(column -> !column.isMetadata())
            .filter(column -> files.stream().anyMatch(file -> mayHaveValues(file, column)))
            .toList();
    boolean hasKnownReads = hasAllScans && !owner.getReads().hasQueried(table);
    return transaction -> {
      if (transaction.get(WriteIntent.KEYSPACE, writeId).isEmpty()) {
        throw createConflict("its master lost contact with the others, which aborted the write");
      }
      if (mode == Mode.OVERWRITE || (mode == Mode.REPLACE && followsOtherRewrite(transaction))) {
        fileWrites.flushTable(transaction, table.id());
      }
      Optional<Relation> current =
          Relations.findRelation(transaction, table.schemaName(), table.name());
      if (mode == Mode.CREATE_IF_NOT_EXISTS && current.isPresent()) {
        WriteIntent.abortWrite(transaction, writeId);
        return;
      }
      if (replacedLocation != null
          && readsTable
          && !tableStore.hasSameContent(
              replacedLocation, current.map(Relation::metadataLocation).orElse(null))) {
        throw createConflict("another write changed the rows that this write replaces");
      }
      Relation target = createsTable() ? table : checkTarget(current, tableStore);
      if (mode == Mode.CREATE_OR_REPLACE && current.isPresent()) {
        target = TableReplacement.replaceTable(transaction, current.get(), table);
      }
      if (createsTable()) {
        Relations.checkNameAvailable(transaction, table.schemaName(), table.name());
        if (current.isEmpty()) {
          DefaultGrant.applyGrants(transaction, table);
        }
      } else {
        IcebergTable version = tableStore.loadTable(requireNonNull(target.metadataLocation()));
        checkColumnsExist(filledColumns, version);
        if (mode == Mode.REPLACE) {
          recordRewrite(
              transaction, write, fileWrites.hasPendingWrites(table.id()), hasKnownReads, version);
        }
      }
      write.addTo(transaction, target);
      transaction.remove(WriteIntent.KEYSPACE, writeId);
    };
  }

  private static boolean mayHaveValues(WrittenFile file, TableColumn column) {
    return file.columns().stream()
        .noneMatch(metrics ->
            metrics.fieldId() == column.fieldId() && metrics.nullCount() == file.rowCount());
  }

  /**
   * The transaction that dropped a column can have copied its values, without those of this write.
   */
  private void checkColumnsExist(List<TableColumn> columns, IcebergTable current) {
    Set<Integer> fieldIds =
        current.getColumns().stream().map(TableColumn::fieldId).collect(Collectors.toSet());
    for (TableColumn column : columns) {
      if (!fieldIds.contains(column.fieldId())) {
        throw mode == Mode.REPLACE
            ? new RewriteConflictException(table.name())
            : createConflict("another transaction dropped column \"%s\"".formatted(column.name()));
      }
    }
  }

  private Relation checkTarget(Optional<Relation> current, TableStore tableStore) {
    Relation target =
        current
            .filter(relation -> relation.id().equals(table.id()))
            .orElseThrow(() -> createConflict("it was replaced, dropped or renamed"));
    if (!table.isErrorTable()) {
      target.checkNotMaintained();
    }
    if (mode == Mode.OVERWRITE
        && readsTable
        && !tableStore.hasSameContent(table.metadataLocation(), target.metadataLocation())) {
      throw createConflict("another write changed the rows that this write replaces");
    }
    return target;
  }

  /**
   * Rewrites of one table are serializable. An append that commits first is ordered after the
   * rewrite, which leaves its rows as they are. Another rewrite that commits first may have read
   * such an append, so this one is then ordered at its commit, and its input must be unchanged,
   * apart from deleted rows on which it does not depend.
   */
  private void recordRewrite(
      MetadataTransaction transaction,
      PendingWrite write,
      boolean hasPendingWrites,
      boolean hasKnownReads,
      IcebergTable current) {
    // The flush of pending writes fails if a file that they do not add is missing.
    boolean isValid = hasPendingWrites || write.findsChangedFiles(current);
    if (isValid && followsOtherRewrite(transaction)) {
      // Only a rollback restores deleted rows.
      boolean ignoresDeletions =
          isRowLocal && !followsOther(Relations.LAST_ROLLBACKS, lastRollback, transaction);
      isValid =
          hasKnownReads && hasSameInput(current, ignoresDeletions) && write.tryRebase(current);
    }
    if (!isValid) {
      throw new RewriteConflictException(table.name());
    }
    transaction.put(Relations.LAST_REWRITES, table.id(), new Relations.Rewrite(writeId));
  }

  private boolean followsOtherRewrite(MetadataTransaction transaction) {
    return followsOther(Relations.LAST_REWRITES, lastRewrite, transaction);
  }

  private boolean followsOther(
      Keyspace<Relations.Rewrite> lastCommits,
      Relations.@Nullable Rewrite planned,
      MetadataTransaction transaction) {
    return !transaction
        .getSnapshot()
        .get(lastCommits, table.id())
        .equals(Optional.ofNullable(planned));
  }

  private boolean hasSameInput(IcebergTable current, boolean ignoresDeletions) {
    return job.plan().stages().stream()
        .flatMap(stage -> stage.getScans().stream())
        .filter(scan ->
            scan.source() instanceof ScanSource.IcebergTable source
                && !source.readsRewrittenFiles()
                && source.metadataLocation().equals(table.metadataLocation()))
        .allMatch(
            scan -> current.hasSameScanInput(scan, job.getSplits(scan.scanId()), ignoresDeletions));
  }

  private QueryException createConflict(String reason) {
    return new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "could not commit to table \"%s\": %s".formatted(table.name(), reason));
  }
}
