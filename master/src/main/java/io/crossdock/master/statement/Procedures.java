package io.crossdock.master.statement;

import com.google.common.collect.Comparators;
import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.ParquetFileSet;
import io.crossdock.catalog.PortableFiles;
import io.crossdock.catalog.RestorePoint;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableLayout;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.statement.authorization.TableProcedures;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.ddl.TableReplacement;
import io.crossdock.master.statement.dml.FileRewrite;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.TableVersions;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.history.ValueErasure;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.transaction.TableCommit;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.streaming.checkpoint.StoppedReaders;
import io.crossdock.streaming.checkpoint.ViewErasure;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.TimeZones;
import io.crossdock.vector.text.ValueText;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The procedures of CALL, which adopt or rewrite files, and restore or expire snapshots. */
final class Procedures {
  private Procedures() {}

  /** Returns the erasure that must precede {@code call}, if that expires all snapshots. */
  static Optional<ColumnErasure> findColumnErasure(Statement.Call call) {
    return call.name().toString().equals(TableProcedures.EXPIRY) && call.arguments().size() == 1
        ? Optional.of(new ColumnErasure(SqlParser.parseName(call.arguments().getFirst())))
        : Optional.empty();
  }

  static List<List<DataFileInfo>> selectRewrittenFiles(Statement.Call call, StatementScope scope) {
    List<String> arguments = call.arguments();
    if (arguments.isEmpty() || arguments.size() > 2) {
      throw createUndefinedError(call);
    }
    return new TableLayout(
            scope.loadTable(scope.getWritableTable(SqlParser.parseName(arguments.getFirst()))))
        .selectFiles(isArgumentTrue(arguments, 1, scope));
  }

  private static boolean isArgumentTrue(List<String> arguments, int index, StatementScope scope) {
    return index < arguments.size()
        && parseArgument(DataType.BOOLEAN, arguments.get(index), scope)
            .equals(new ScalarValue.BooleanValue(true));
  }

  /** Returns the rewrite that the statement must also execute, if any. */
  static Optional<FileRewrite> stageCall(
      Statement.Call call, StatementScope scope, SqlTransaction transaction) {
    List<String> arguments = call.arguments();
    String name = call.name().toString();
    if (name.equals("system.register_table") && arguments.size() == 3) {
      registerTable(
          new QualifiedName(arguments.get(0), arguments.get(1)),
          arguments.get(2),
          scope,
          transaction);
    } else if (name.equals("system.add_files") && arguments.size() == 2) {
      return addFiles(SqlParser.parseName(arguments.get(0)), arguments.get(1), scope, transaction);
    } else if (name.equals(TableProcedures.ROLLBACK)
        && (arguments.size() == 2 || arguments.size() == 3)) {
      boolean isForced = isArgumentTrue(arguments, 2, scope);
      rollBackTable(
          SqlParser.parseName(arguments.get(0)),
          parseLong(DataType.BIGINT, arguments.get(1), scope),
          isForced,
          scope,
          transaction);
    } else if (name.equals(TableProcedures.EXPIRY)
        && (arguments.size() == 1 || arguments.size() == 2)) {
      Instant cutoff =
          arguments.size() == 1
              ? Instant.MAX
              : Instant.EPOCH.plus(
                  parseLong(DataType.TIMESTAMPTZ, arguments.get(1), scope), ChronoUnit.MICROS);
      expireSnapshots(SqlParser.parseName(arguments.get(0)), cutoff, scope, transaction);
    } else {
      throw createUndefinedError(call);
    }
    return Optional.empty();
  }

  private static QueryException createUndefinedError(Statement.Call call) {
    return new QueryException(
        SqlState.UNDEFINED_FUNCTION,
        "procedure %s with %d arguments does not exist; the procedures are system.register_table(schema, table, location), system.add_files(table, location), system.rewrite_data_files(table [, all]), system.rollback_to_snapshot(table, snapshot_id [, force]) and system.expire_snapshots(table [, older_than])"
            .formatted(call.name(), call.arguments().size()));
  }

  private static void registerTable(
      QualifiedName name, String location, StatementScope scope, SqlTransaction transaction) {
    scope.checkOutsideWarehouse(location);
    CatalogStatements.checkCreatable(name, false, scope);
    Relation table =
        CatalogStatements.createTableEntry(
            name,
            scope,
            directory -> {
              TableStore store = scope.services().context().tableStore();
              String metadataLocation = store.registerTable(directory, location);
              store
                  .loadTable(metadataLocation)
                  .listDataFiles()
                  .forEach(file -> scope.checkOutsideWarehouse(file.path()));
              return metadataLocation;
            });
    CatalogStatements.stageTable(table, false, scope, transaction);
  }

  private static Optional<FileRewrite> addFiles(
      QualifiedName name, String pattern, StatementScope scope, SqlTransaction transaction) {
    TableStore store = scope.services().context().tableStore();
    ParquetFileSet files = store.openParquetFiles(pattern);
    files.listLocations().forEach(location -> scope.checkOutsideWarehouse(location));
    scope.stageEdit(name, new TableEdit.AddFiles(files), transaction);
    List<String> locations =
        PortableFiles.findNonportableFiles(files, scope.loadTable(scope.getWritableTable(name)));
    if (locations.isEmpty()) {
      return Optional.empty();
    }
    scope.addNotice(
        "copying %d of the files into the warehouse, because other Iceberg readers would misread them; the first is %s"
            .formatted(locations.size(), locations.getFirst()));
    return Optional.of(new FileRewrite(name, locations));
  }

  private static void rollBackTable(
      QualifiedName name,
      long snapshotId,
      boolean isForced,
      StatementScope scope,
      SqlTransaction transaction) {
    transaction.stageDiscardCheck(scope.getWritableTable(name));
    RestorePoint target =
        new TableVersions(scope.getWritableTable(name), scope).getBySnapshotId(snapshotId).point();
    TableEdit.RollBack rollback = new TableEdit.RollBack(target, isForced);
    TableCommit commit =
        new TableCommit(transaction, scope.services().context().tableStore(), rollback);
    transaction.stageChange(view -> {
      Relation table = scope.withTransaction(view).getWritableTable(name);
      // An expiry can have committed since the statement found its target.
      TableVersions versions = new TableVersions(table, scope.withTransaction(view));
      TableVersions.Version source = versions.getByLocation(target);
      if (!source.table().id().equals(table.id())) {
        rollback.checkStreamCommits(versions.hasStreamCommitAfter(source.point()));
        table =
            TableReplacement.replaceTable(
                view, table, source.table().withName(table.name()).withOwnerName(scope.userName()));
      }
      commit.applyTo(view, table);
    });
  }

  /**
   * Also accepts the relations that streams maintain, whose newest snapshots are otherwise kept.
   */
  private static void expireSnapshots(
      QualifiedName name, Instant cutoff, StatementScope scope, SqlTransaction transaction) {
    TableStore store = scope.services().context().tableStore();
    TableEdit edit = new TableEdit.ExpireSnapshots(cutoff);
    TableCommit commit = new TableCommit(transaction, store, edit);
    Map<String, TableCommit> predecessorCommits = new HashMap<>();
    transaction.stageChange(view -> {
      Relation table =
          Relations.getRelation(view, scope.withTransaction(view).resolveSchema(name), name.name());
      if (table.metadataLocation() == null) {
        table.checkKind(Relation.Kind.TABLE);
      }
      ValueErasure.stageErasure(view, table, Comparators.min(cutoff, Instant.now()));
      if (cutoff.equals(Instant.MAX)) {
        StoppedReaders.resetReaders(view, table);
      }
      ReplacedTables.expireEntries(view, table, cutoff);
      for (ReplacedTables.Entry entry : ReplacedTables.listEntries(view, table)) {
        if (scope.loadTable(entry.table()).getHistory().listVersions().stream()
            .anyMatch(point -> !point.validFrom().isAfter(cutoff))) {
          predecessorCommits
              .computeIfAbsent(entry.table().id(), _ -> new TableCommit(transaction, store, edit))
              .applyToPredecessor(view, table, entry);
        }
      }
      commit.applyTo(view, table);
      if (cutoff.equals(Instant.MAX)) {
        ViewErasure.stageRewrite(view, table.id());
      }
    });
  }

  private static long parseLong(DataType type, String text, StatementScope scope) {
    return ((ScalarValue.LongValue) parseArgument(type, text, scope)).value();
  }

  private static ScalarValue parseArgument(DataType type, String text, StatementScope scope) {
    return ValueText.parse(
        type, text, TimeZones.parseZone(scope.getEvaluationContext().timeZone()));
  }
}
