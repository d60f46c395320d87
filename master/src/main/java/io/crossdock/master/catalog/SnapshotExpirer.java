package io.crossdock.master.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableHistory;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.transaction.TableCommit;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on the leader: applies the snapshot retention to tables that no statement writes. */
public final class SnapshotExpirer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotExpirer.class);
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private record Schedule(Duration retention, Instant earliestEnd) {}

  private interface ExpiryChange {
    void applyChange(MetadataTransaction view, Relation current, TableCommit commit);
  }

  private final MasterContext context;
  private final PeriodicTask task = new PeriodicTask();

  /** By metadata location, so that the metadata of an unchanged table is read once. */
  private final Map<String, Schedule> schedules = new HashMap<>();

  public SnapshotExpirer(MasterContext context) {
    this.context = context;
  }

  public void start() {
    task.start("snapshot-expirer", INTERVAL, this::runRound);
  }

  private void runRound() {
    // Every master must have read the clock before a step.
    var _ = context.tableStore().getClockOffset();
    if (!context.log().isLeader()) {
      return;
    }
    try (SnapshotPins.Pin _ = context.pins().acquirePin()) {
      MetadataSnapshot snapshot = context.log().getLocalSnapshot();
      List<Relation> tables =
          snapshot.list(Relations.KEYSPACE).values().stream()
              .filter(relation -> relation.kind() == Relation.Kind.TABLE)
              .toList();
      schedules
          .keySet()
          .retainAll(
              tables.stream()
                  .flatMap(table ->
                      Stream.concat(
                          Stream.of(table),
                          ReplacedTables.listEntries(snapshot, table).stream()
                              .map(ReplacedTables.Entry::table)))
                  .map(Relation::metadataLocation)
                  .collect(Collectors.toSet()));
      for (Relation table : tables) {
        runAndLogFailure(table, () -> expireTable(snapshot, table));
        for (ReplacedTables.Entry entry : ReplacedTables.listEntries(snapshot, table)) {
          runAndLogFailure(table, () -> expirePredecessor(table, entry));
        }
      }
    }
  }

  /** A table with damaged metadata must not stop the expiry of the others. */
  private static void runAndLogFailure(Relation table, Runnable expiry) {
    try {
      expiry.run();
    } catch (RuntimeException e) {
      LOGGER.warn(
          "The expiry of {} failed and will be repeated: {}",
          table.getQualifiedName(),
          e.toString());
    }
  }

  private Instant getCutoff(Relation table) {
    return context
        .tableStore()
        .getRetentionTime(Instant.now())
        .minus(getSchedule(table).retention());
  }

  private Schedule getSchedule(Relation table) {
    return schedules.computeIfAbsent(
        requireNonNull(table.metadataLocation()),
        location -> {
          TableHistory history = context.tableStore().loadTable(location).getHistory();
          return new Schedule(
              history.getRetention(), history.findEarliestEnd().orElse(Instant.MAX));
        });
  }

  private void expireTable(MetadataSnapshot snapshot, Relation table) {
    Instant cutoff = getCutoff(table);
    if (getSchedule(table).earliestEnd().isBefore(cutoff)
        || ReplacedTables.listEntries(snapshot, table).stream()
            .anyMatch(entry -> entry.replacedAt().isBefore(cutoff))) {
      commitExpiry(
          table,
          new TableEdit.ApplyRetention(),
          (view, current, commit) -> {
            ReplacedTables.expireEntries(view, current, getCutoff(current));
            commit.applyTo(view, current);
          });
    }
  }

  private void expirePredecessor(Relation table, ReplacedTables.Entry entry) {
    Instant cutoff = getCutoff(table);
    if (getSchedule(entry.table()).earliestEnd().isBefore(cutoff)) {
      commitExpiry(
          table,
          new TableEdit.ExpireSnapshots(cutoff),
          (view, current, commit) -> {
            // Another transaction can have changed the entry or extended the retention.
            if (ReplacedTables.listEntries(view, current).contains(entry)
                && !getCutoff(current).isBefore(cutoff)) {
              commit.applyToPredecessor(view, current, entry);
            }
          });
    }
  }

  private void commitExpiry(Relation table, TableEdit edit, ExpiryChange change) {
    SqlTransaction transaction = new SqlTransaction(context, Instant.now(), null);
    TableCommit commit = new TableCommit(transaction, context.tableStore(), edit);
    try {
      transaction.refreshView();
      transaction.stageChange(view ->
          Relations.findRelation(view, table.schemaName(), table.name())
              .filter(current -> current.id().equals(table.id()))
              .ifPresent(current -> change.applyChange(view, current, commit)));
      transaction.commit();
    } catch (QueryException e) {
      transaction.rollBack(e);
      throw e;
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
