package io.crossdock.master.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableLayout;
import io.crossdock.master.statement.RewriteCommitter;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.transaction.SqlTransaction;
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
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on the leader: merges the small files that frequent statements leave in a table, and
 * rewrites those with many deleted rows.
 */
public final class TableCompactor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableCompactor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(30);
  private static final int MIN_FILE_COUNT = 64;

  private final StatementServices services;
  private final PeriodicTask task = new PeriodicTask();
  private volatile Cancellation cancellation = new Cancellation();

  /** The metadata locations whose file count has been read. */
  private final Set<String> countedVersions = new HashSet<>();

  /** The lowest file count of each table id since its manifests were read. */
  private final Map<String, Long> examinedFileCounts = new HashMap<>();

  /** The number of deleted rows of each table id when none of its files needed a rewrite. */
  private final Map<String, Long> examinedDeletionCounts = new HashMap<>();

  public TableCompactor(StatementServices services) {
    this.services = services;
  }

  public void start() {
    task.start("table-compactor", INTERVAL, this::runRound);
  }

  private void runRound() {
    MetadataLog log = services.context().log();
    List<Relation> tables =
        log.getLocalSnapshot().list(Relations.KEYSPACE).values().stream()
            .filter(relation ->
                relation.kind() == Relation.Kind.TABLE
                    && !relation.isErrorTable()
                    && !TemporarySchema.isTemporaryName(relation.schemaName()))
            .toList();
    countedVersions.retainAll(
        tables.stream().map(Relation::metadataLocation).collect(Collectors.toSet()));
    Set<String> tableIds = tables.stream().map(Relation::id).collect(Collectors.toSet());
    examinedFileCounts.keySet().retainAll(tableIds);
    examinedDeletionCounts.keySet().retainAll(tableIds);
    for (Relation table : tables) {
      String location = requireNonNull(table.metadataLocation());
      if (log.isLeader() && !countedVersions.contains(location)) {
        try {
          compactTable(table);
          countedVersions.add(location);
        } catch (RuntimeException e) {
          LOGGER.info(
              "The compaction of {} will be repeated: {}", table.getQualifiedName(), e.toString());
        }
      }
    }
  }

  private void compactTable(Relation table) {
    QualifiedName name = new QualifiedName(table.schemaName(), table.name());
    Instant now = Instant.now();
    StatementScope scope;
    long fileCount;
    boolean examinesSizes;
    List<List<DataFileInfo>> groups;
    try (SnapshotPins.Pin _ = services.context().pins().acquirePin()) {
      scope =
          new StatementScope(
              services,
              new SqlTransaction(services.context(), now, null).refreshView(),
              table.ownerName(),
              SessionSettings.DEFAULTS,
              now,
              now,
              _ -> {});
      IcebergTable version = scope.loadTable(scope.getWritableTable(name));
      fileCount = version.countDataFiles();
      long examinedFileCount = Math.min(fileCount, examinedFileCounts.getOrDefault(table.id(), 0L));
      examinedFileCounts.put(table.id(), examinedFileCount);
      groups = selectSparseFiles(table.id(), version);
      // The version that follows a rewrite is examined in the next round.
      examinesSizes =
          groups.isEmpty()
              && fileCount >= Math.max(MIN_FILE_COUNT, examinedFileCount + MIN_FILE_COUNT / 4);
      if (examinesSizes) {
        groups = new TableLayout(version).selectSmallFiles(MIN_FILE_COUNT);
      }
    }
    cancellation = new Cancellation();
    new RewriteCommitter(name, true)
        .commitGroups(
            "-- Automatic compaction of " + table.getQualifiedName(), groups, scope, cancellation);
    if (examinesSizes) {
      examinedFileCounts.put(table.id(), fileCount - groups.stream().mapToInt(List::size).sum());
    }
  }

  private List<List<DataFileInfo>> selectSparseFiles(String tableId, IcebergTable version) {
    long deletedRowCount = version.countStoredRows() - version.countRows();
    if (deletedRowCount == examinedDeletionCounts.getOrDefault(tableId, 0L)) {
      return List.of();
    }
    List<List<DataFileInfo>> groups = new TableLayout(version).selectSparseFiles();
    if (groups.isEmpty()) {
      examinedDeletionCounts.put(tableId, deletedRowCount);
    } else {
      examinedDeletionCounts.remove(tableId);
    }
    return groups;
  }

  @Override
  public void close() {
    cancellation.cancel(
        new QueryException(SqlState.ADMIN_SHUTDOWN, "this master is shutting down"));
    task.close();
  }
}
