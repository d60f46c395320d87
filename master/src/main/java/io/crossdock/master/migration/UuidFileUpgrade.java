package io.crossdock.master.migration;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.PortableFiles;
import io.crossdock.master.statement.StatementExecutor;
import io.crossdock.master.statement.dml.FileRewrite;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on the leader: rewrites the files in which the first release stored UUID bounds, by which
 * Iceberg's Java library omits matching rows.
 */
public final class UuidFileUpgrade implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(UuidFileUpgrade.class);
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_FILES_PER_COMMIT = 1000;

  private final StatementServices services;
  private final MetadataLog log;
  private final PeriodicTask task = new PeriodicTask();
  private final Set<String> pendingTableIds = new HashSet<>();

  /** By table id, the rounds since the last successful attempt. */
  private final Map<String, Long> roundCounts = new HashMap<>();

  public UuidFileUpgrade(StatementServices services) {
    this.services = services;
    log = services.context().log();
  }

  /** Examines only the tables that exist now, because later ones have no such files. */
  public void start() {
    listTables().forEach(table -> pendingTableIds.add(table.id()));
    task.start("uuid-file-upgrade", INTERVAL, this::runRound);
  }

  private List<Relation> listTables() {
    return log.getLocalSnapshot().list(Relations.KEYSPACE).values().stream()
        .filter(relation ->
            relation.kind() == Relation.Kind.TABLE
                && !relation.isErrorTable()
                && !TemporarySchema.isTemporaryName(relation.schemaName()))
        .toList();
  }

  private void runRound() {
    List<Relation> tables =
        listTables().stream().filter(table -> pendingTableIds.contains(table.id())).toList();
    if (tables.isEmpty()) {
      task.close();
    }
    for (Relation table : tables) {
      // The delay after a failure doubles, because an attempt can copy many files.
      if (log.isLeader() && Long.bitCount(roundCounts.merge(table.id(), 1L, Long::sum)) == 1) {
        upgradeTable(table);
      }
    }
  }

  private void upgradeTable(Relation table) {
    SqlTransaction transaction = new SqlTransaction(services.context(), Instant.now(), null);
    try (SnapshotPins.Pin _ = transaction.acquireStatementPin()) {
      StatementScope scope =
          new CatalogUpgrade(services)
              .createScope(transaction.refreshView(), List.of(table.schemaName()));
      QualifiedName name = new QualifiedName(table.schemaName(), table.name());
      Relation current = scope.getWritableTable(name);
      List<String> locations =
          PortableFiles.findFilesWithUuidBounds(scope.loadTable(current)).stream()
              .limit(MAX_FILES_PER_COMMIT)
              .toList();
      if (locations.isEmpty()) {
        pendingTableIds.remove(current.id());
      } else {
        transaction.stageChange(view -> checkNotInUse(view, current));
        new StatementExecutor(services, transaction)
            .getWriteRunner()
            .rewriteFiles(
                "-- Rewrite the files with UUID bounds of " + table.getQualifiedName(),
                new FileRewrite(name, locations),
                scope,
                new Cancellation());
        transaction.commit();
      }
      roundCounts.remove(table.id());
    } catch (RuntimeException e) {
      transaction.rollBack(
          e instanceof QueryException failure
              ? failure
              : new QueryException(SqlState.INTERNAL_ERROR, e.toString(), e));
      LOGGER.warn(
          "The upgrade of {} failed and will be repeated: {}",
          table.getQualifiedName(),
          e.toString());
    }
  }

  /** The rewrite would fail a row change of the table, or a durable job that replaces its rows. */
  private static void checkNotInUse(MetadataTransaction view, Relation table) {
    if (WriteIntent.isRewriting(view, table.id())
        || view.list(DurablePin.KEYSPACE).values().stream()
            .flatMap(pin -> pin.metadataLocations().stream())
            .anyMatch(location -> location.startsWith(requireNonNull(table.directory())))) {
      throw new QueryException(SqlState.OBJECT_IN_USE, "a row change or a job is using the table");
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
