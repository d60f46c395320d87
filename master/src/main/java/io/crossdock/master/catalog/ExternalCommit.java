package io.crossdock.master.catalog;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.crossdock.catalog.ExternalConflicts;
import io.crossdock.catalog.ExternalDefinition;
import io.crossdock.catalog.ExternalFiles;
import io.crossdock.catalog.ExternalUpdate;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.StagingDirectory;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableEdit;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.StatementExecutor;
import io.crossdock.master.statement.StatementHandlers;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.ddl.TableReplacement;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.RoleOptions;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.transaction.FileWrites;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.transaction.TableCommit;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Executes one request of another engine as a SQL transaction of its user. The rows of the client's
 * files are copied by INSERT, so every privilege, constraint and dependency check applies.
 */
final class ExternalCommit {
  private final StatementServices services;
  private final ExternalCatalog.Client client;
  private final QualifiedName name;
  private final String quotedName;
  private final SqlTransaction transaction;
  private final StatementExecutor executor;
  private final Cancellation cancellation = new Cancellation();

  /** The definitions for the audit log. */
  private final List<String> definitions = new ArrayList<>();

  /** Whether the transaction repairs the table's manifests instead of executing the request. */
  private boolean isRepairOnly;

  ExternalCommit(StatementServices services, ExternalCatalog.Client client, QualifiedName name) {
    this.services = services;
    this.client = client;
    this.name = name;
    quotedName = quoteName(name);
    transaction =
        new SqlTransaction(
            services.context(),
            Instant.now(),
            Role.getRole(services.context().log().readSnapshot(), client.userName()));
    transaction.markExplicit();
    executor = new StatementExecutor(services, transaction);
  }

  static String quoteName(QualifiedName name) {
    return (name.schema() == null ? "" : quoteIdentifier(name.schema()) + ".")
        + quoteIdentifier(name.name());
  }

  /** Executes a definition that has an equal in SQL. */
  void commitSql(String sql) {
    commitChanges(
        () -> executeDefinition(sql, SqlParser.parseStatements(sql).getFirst().statement()));
  }

  void commitCreation(ExternalDefinition definition) {
    commitChanges(() -> stageCreation(null, definition));
  }

  /** {@code reads} is what the masters know of the reads of the client's statement. */
  void commitUpdate(
      ExternalUpdate update, StagingDirectory staging, ClientTableState.Outcome reads) {
    commitChanges(() -> stageUpdate(update, staging, reads));
    if (isRepairOnly) {
      // After a conflict, Iceberg's Java library would remove the same files in its next attempt.
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the manifests of table %s lacked NULL counts, so the client may have selected wrong files. They have the counts now; load the table again and repeat the statement"
              .formatted(quotedName));
    }
  }

  private void commitChanges(Runnable stager) {
    ResourceGroup.resolveGroup(services.context().log().getLocalSnapshot(), client.userName())
        .applyTimeout(cancellation, Duration.ZERO);
    try (SnapshotPins.Pin _ = transaction.acquireStatementPin()) {
      stager.run();
      client.commitRequest(services.history(), transaction, cancellation, definitions);
    } catch (RuntimeException e) {
      QueryException failure = QueryException.from(e);
      transaction.rollBack(failure);
      SqlState failureState = failure.getSqlState();
      if (failureState == SqlState.INSUFFICIENT_PRIVILEGE && definitions.isEmpty()) {
        definitions.add("commit to " + quotedName);
      }
      for (String sql : definitions) {
        client.recordRequest(services.history(), sql, failureState);
      }
      throw e;
    } finally {
      cancellation.close();
    }
  }

  private StatementScope createScope() {
    transaction.bindChanges();
    MetadataTransaction view = transaction.refreshView();
    return new StatementScope(
        services,
        view,
        client.userName(),
        new SessionSettings(
            RoleOptions.getOptions(view.getSnapshot(), client.userName()).settings()),
        transaction.getStartTime(),
        transaction.getStartTime(),
        _ -> {});
  }

  private void executeDefinition(String description, Statement statement) {
    definitions.add(description);
    executor
        .execute(
            new ParsedStatement(description, statement, 0), List.of(), createScope(), cancellation)
        .close();
  }

  /** Returns the command tag. */
  private String executeSql(String sql) {
    try (StatementResult result =
        executor.execute(
            SqlParser.parseStatements(sql).getFirst(), List.of(), createScope(), cancellation)) {
      return result.getCommandTag();
    }
  }

  private void stageUpdate(
      ExternalUpdate update, StagingDirectory staging, ClientTableState.Outcome reads) {
    StatementScope scope = createScope();
    Relation table = update.createsTable() ? null : scope.getWritableTable(name);
    if (table != null) {
      stagePrivilegeCheck(table, Privilege.SELECT);
    }
    ExternalUpdate.Effect effect;
    try {
      effect =
          update.computeEffect(
              table == null ? null : scope.loadTable(table),
              staging,
              services.context().tableStore());
    } catch (QueryException e) {
      // The client's retry would keep its selection, and another client can add the counts first.
      if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE
          || table == null
          || update.replacesTable()
          || !update.mayRemoveUncountedFiles(scope.loadTable(table))) {
        throw e;
      }
      stageRepair(table, scope);
      return;
    }
    ExternalFiles files = effect.files();
    if (table != null && update.replacesTable()) {
      if (files.hasAddedFiles() && scope.loadTable(table).countRows() > 0) {
        checkRewritable(scope.loadTable(table).getColumns());
      }
      if (update.addsSnapshot()) {
        checkReadIsCurrent(update, reads, table);
        stageReplacementCheck(table, scope);
      }
    } else if (table != null && files.removesUncountedFile(scope.loadTable(table))) {
      stageRepair(table, scope);
      return;
    } else if (table != null && (files.hasAddedFiles() || !files.getRemovedLocations().isEmpty())) {
      // Spark's MERGE removes only the files that it has read, and validates the later snapshots.
      if (update.mayRemoveRows() && !update.isMerge()) {
        checkOverwrite(update, reads.scan(), files, table, scope);
      }
      stageConflictCheck(
          table, scope, files.getRemovedLocations().isEmpty(), update.isCompaction());
    }
    if (effect.base() == null || update.replacesTable()) {
      stageCreation(effect.base(), effect.target());
    } else {
      stageAlteration(effect.base(), effect.target());
    }
    if (!files.getRemovedLocations().isEmpty()) {
      stagePrivilegeCheck(requireNonNull(table), Privilege.DELETE);
      if (files.hasAddedFiles()) {
        checkRewritable(scope.loadTable(table).getColumns());
      }
      FileWrites.Write removal =
          new FileWrites.Write(
              transaction.getPreparingChangeIndex(),
              new TableChange(List.of(), List.copyOf(files.getRemovedLocations()), List.of(), false)
                  .withReadVectorsOf(scope.loadTable(table)));
      transaction.stageChange(view ->
          transaction
              .getFileWrites()
              .addWrite(view, scope.withTransaction(view).getWritableTable(name), removal));
    }
    for (ExternalFiles.Group group : files.listAddedGroups()) {
      transaction
          .getFileWrites()
          .setSnapshotMerge(
              group.isSeparateAppend()
                  ? TableEdit.SnapshotMerge.UNLESS_READ_INCREMENTALLY
                  : TableEdit.SnapshotMerge.ALWAYS);
      copyRows(
          files,
          group,
          effect.target().listColumnNames(),
          table != null && !update.replacesTable());
    }
    if (!files.listStagedLocations().isEmpty()) {
      List<Garbage> garbage =
          transaction.prepareGarbage(
              new Garbage(files.listStagedLocations(), List.of(), List.of()),
              createScope().getWritableTable(name));
      transaction.stageChange(view -> garbage.forEach(entry -> entry.addTo(view)));
    }
  }

  /**
   * Other engines do not see the scale of each value, so their copy of an unchanged row would lose
   * its trailing zeros.
   */
  private static void checkRewritable(List<TableColumn> columns) {
    for (TableColumn column : columns) {
      if (StoredNumerics.needsExactCopy(column.type())) {
        throw QueryException.createUnsupported(
            "replacing rows through the REST catalog, because column \"%s\" is a NUMERIC without a scale"
                .formatted(column.name()));
      }
    }
  }

  /** Also fails if the name refers to another table by the time of the commit. */
  private void stagePrivilegeCheck(Relation table, Privilege privilege) {
    transaction.stageChange(view ->
        new AccessControl(view, client.userName())
            .checkRelation(
                Relations.getRelation(view, table.schemaName(), table.name()), privilege));
  }

  private void stageRepair(Relation table, StatementScope scope) {
    stagePrivilegeCheck(table, Privilege.DELETE);
    TableCommit repair =
        new TableCommit(
            transaction, services.context().tableStore(), new TableEdit.CompleteNullCounts());
    transaction.stageChange(
        view -> repair.applyTo(view, scope.withTransaction(view).getWritableTable(name)));
    isRepairOnly = true;
  }

  private boolean isOutdated(ClientTableState.@Nullable Version version, Relation table) {
    return version == null
        || !services
            .context()
            .tableStore()
            .hasSameContent(version.metadataLocation(), table.metadataLocation());
  }

  /**
   * The scan covers the overwrites whose files do not show a conflict: one without a result, and
   * one whose query can have read rows that were deleted since.
   */
  private void checkOverwrite(
      ExternalUpdate update,
      ClientTableState.@Nullable Scan scan,
      ExternalFiles files,
      Relation table,
      StatementScope scope) {
    ExternalConflicts conflicts =
        new ExternalConflicts(scope.loadTable(table), services.context().tableStore());
    if (scan == null || !scan.isRowLevel()) {
      conflicts.checkOverwrite(
          files, files.addsUnpartitionedFile() || (scan == null && !update.overwritesPartitions()));
    }
    if (scan == null || !isOutdated(scan.version(), table)) {
      return;
    }
    ClientTableState.Version version = requireNonNull(scan.version());
    boolean hasRowChange =
        !scope
            .transaction()
            .getSnapshot()
            .get(Relations.LAST_REWRITES, table.id())
            .map(Relations.Rewrite::writeId)
            .equals(Optional.ofNullable(version.lastRewriteId()));
    boolean mayRestoreRows =
        hasRowChange
            && files.hasAddedFiles()
            && !scan.isRowLevel()
            && (files.addsUnpartitionedFile()
                || (!update.overwritesPartitions()
                    && conflicts.mayHaveLostPartition(version.metadataLocation())))
            && mayReadOtherFiles(scan, files, conflicts);
    if (mayRestoreRows
        || files.removesRowsAfter(version.sequenceNumber(), scope.loadTable(table))) {
      throw createConflict("the overwritten rows have changed since the client's query read them");
    }
  }

  /**
   * Returns false if {@code scan} has read no file, or as many files and bytes as are removed,
   * unless a deleted file can be among those.
   */
  private static boolean mayReadOtherFiles(
      ClientTableState.Scan scan, ExternalFiles files, ExternalConflicts conflicts) {
    ExternalCatalog.ScanReport report = requireNonNull(scan.report());
    return !scan.hasOneFileSet()
        || (report.fileCount() > 0
            && (!report.hasFiles(files.getRemovedLocations().size(), files.getRemovedSizeBytes())
                || conflicts.mayHaveScannedLostFile(
                    requireNonNull(scan.version()).metadataLocation(),
                    report.fileCount(),
                    report.sizeBytes())));
  }

  /**
   * Only Spark has a cache, so another client's query has read nothing that it has not reported.
   */
  private void checkReadIsCurrent(
      ExternalUpdate update, ClientTableState.Outcome reads, Relation table) {
    ClientTableState.Scan scan = reads.scan();
    boolean areReadsLost = update.hasOutdatedCache() && !reads.hasOutdatedCache();
    if (scan == null
        ? areReadsLost && update.isFromSpark()
        : (scan.report() != null || update.isFromSpark()) && isOutdated(scan.version(), table)) {
      throw createConflict(
          "the query can have read an outdated version from the client's cache; run REFRESH TABLE and repeat the statement");
    }
  }

  /** The client's query may have read the table, so no write may commit during the copy. */
  private void stageReplacementCheck(Relation table, StatementScope scope) {
    transaction.stageChange(view -> {
      String location = scope.withTransaction(view).getWritableTable(name).metadataLocation();
      if (!services.context().tableStore().hasSameContent(table.metadataLocation(), location)) {
        throw createConflict("another write changed its rows");
      }
    });
  }

  /**
   * The client may have read any row, also for an append, such as an upsert of a new key. So a row
   * change or another client's commit during the copy fails it. An append of SQL is ordered after
   * it. A compaction reads only the files that it removes, which must exist at the commit.
   */
  private void stageConflictCheck(
      Relation table, StatementScope scope, boolean isAppend, boolean isCompaction) {
    MetadataView start = scope.transaction().getSnapshot();
    List<TableColumn> columns = scope.loadTable(table).getColumns();
    Relations.Rewrite commit = new Relations.Rewrite(UUID.randomUUID().toString());
    transaction.stageChange(view -> {
      for (Keyspace<Relations.Rewrite> commits :
          isCompaction
              ? List.of(Relations.LAST_ROLLBACKS)
              : List.of(Relations.LAST_REWRITES, Relations.LAST_EXTERNAL_APPENDS)) {
        if (!view.get(commits, table.id()).equals(start.get(commits, table.id()))) {
          throw createConflict("another write changed its rows");
        }
      }
      IcebergTable current = scope.loadTable(scope.withTransaction(view).getWritableTable(name));
      for (TableColumn column : columns) {
        if (current
            .findColumn(column.name())
            .filter(other -> other.fieldId() == column.fieldId())
            .isEmpty()) {
          throw createConflict(
              "another transaction dropped or renamed column \"%s\"".formatted(column.name()));
        }
      }
      view.put(
          isAppend ? Relations.LAST_EXTERNAL_APPENDS : Relations.LAST_REWRITES, table.id(), commit);
    });
  }

  private QueryException createConflict(String reason) {
    return new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "could not commit to table %s: %s".formatted(quotedName, reason));
  }

  private void stageAlteration(ExternalDefinition base, ExternalDefinition target) {
    target.checkSupported(base);
    List<TableEdit.ColumnEdit> edits = target.computeColumnEdits(base);
    if (!edits.isEmpty()) {
      executeDefinition(
          "ALTER TABLE %s, to the columns %s".formatted(quotedName, target.listColumnNames()),
          new Statement.AlterColumns(name, edits));
    }
    Map<String, String> options = target.computeChangedOptions(base);
    if (!options.isEmpty()) {
      executeDefinition(
          "ALTER TABLE %s SET %s".formatted(quotedName, options),
          new Statement.SetOptions(Statement.ObjectKind.TABLE, name, options));
    }
    stageComments(base.getComments(), target);
  }

  /** {@code replaced} is null unless the table takes the name of an existing one. */
  private void stageCreation(@Nullable ExternalDefinition replaced, ExternalDefinition target) {
    target.checkSupported(replaced);
    definitions.add((replaced == null ? "CREATE TABLE " : "CREATE OR REPLACE TABLE ") + quotedName);
    StatementScope scope = createScope();
    Statement creation = new Statement.CreateTable(name, false, List.of(), Map.of());
    transaction.stageChange(
        view -> StatementHandlers.authorizeStatement(creation, scope.withTransaction(view)));
    Relation table =
        CatalogStatements.createTableEntry(
            name,
            scope,
            directory ->
                target.writeEmptyTable(services.context().tableStore(), directory, replaced));
    if (replaced == null) {
      CatalogStatements.stageTable(table, false, scope, transaction);
    } else {
      TableReplacement.stageReplacement(name, table, scope, transaction);
    }
    stageComments(Map.of(), target);
  }

  private void stageComments(Map<String, String> before, ExternalDefinition target) {
    Map<String, String> after = target.getComments();
    for (String columnName : Iterables.concat(List.of(""), target.listColumnNames())) {
      if (!Objects.equals(before.get(columnName), after.get(columnName))) {
        executeDefinition(
            "COMMENT ON " + quotedName,
            new Statement.Comment(
                Statement.ObjectKind.TABLE,
                name,
                Strings.emptyToNull(columnName),
                after.get(columnName)));
      }
    }
  }

  /** Clients store JSON as text, which INSERT does not convert without a cast. */
  private static boolean containsJson(TableColumn column) {
    return column.type().kind() == TypeKind.JSON
        || column.type().kind() == TypeKind.JSONB
        || column.children().stream().anyMatch(ExternalCommit::containsJson);
  }

  /** Omits the lengths and precisions, which INSERT applies. */
  private static String formatType(TableColumn column) {
    List<TableColumn> children = column.children();
    return switch (column.type().kind()) {
      case ARRAY -> formatType(children.getFirst()) + "[]";
      case MAP ->
          "map(%s, %s)".formatted(formatType(children.getFirst()), formatType(children.getLast()));
      case ROW ->
          children.stream()
              .map(child -> quoteIdentifier(child.name()) + " " + formatType(child))
              .collect(Collectors.joining(", ", "row(", ")"));
      default -> column.type().kind().getSqlName();
    };
  }

  /** The source table exists only within the transaction. */
  private void copyRows(
      ExternalFiles files,
      ExternalFiles.Group group,
      List<String> columnNames,
      boolean keepsEncodings) {
    StatementScope scope = createScope();
    QualifiedName sourceName = new QualifiedName(name.schema(), "staged_" + UUID.randomUUID());
    String values =
        scope.loadTable(scope.getWritableTable(name)).getColumns().stream()
            .filter(column -> columnNames.contains(column.name()))
            .map(column ->
                quoteIdentifier(column.name())
                    + (containsJson(column) ? "::" + formatType(column) : ""))
            .collect(Collectors.joining(", "));
    CatalogStatements.stageTable(
        CatalogStatements.createTableEntry(
            sourceName,
            scope,
            directory -> files.writeSourceTable(group, directory, keepsEncodings)),
        false,
        scope,
        transaction);
    String commandTag =
        executeSql(
            "INSERT INTO %s (%s) SELECT %s FROM %s"
                .formatted(
                    quotedName,
                    columnNames.stream()
                        .map(QualifiedName::quoteIdentifier)
                        .collect(Collectors.joining(", ")),
                    values,
                    quoteName(sourceName)));
    if (!commandTag.equals("INSERT 0 " + group.countRows())) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the added files do not have the %d rows that their manifests state"
              .formatted(group.countRows()));
    }
    var _ = executeSql("DROP TABLE " + quoteName(sourceName));
  }
}
