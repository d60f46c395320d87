package io.crossdock.metastore.transaction;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.RestorePoint;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.catalog.ReplacedTables.CommittedVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one edit to a table's current version. Prepares the metadata files again only if the
 * table has changed since the previous attempt.
 */
public final class TableCommit {
  /**
   * A version that was written for one base.
   *
   * @param committed null if the transaction has created the table
   * @param replacementTime the start of the version, if the transaction gives the table its name
   */
  private record Prepared(
      String baseLocation,
      @Nullable CommittedVersion committed,
      String location,
      @Nullable Instant replacementTime,
      List<String> addedFiles,
      List<Garbage> garbage) {}

  private final SqlTransaction owner;

  private final TableStore tableStore;
  private final TableEdit edit;
  private final List<String> filesOfLostAttempts = new ArrayList<>();
  private final Relations.Rewrite rewrite = new Relations.Rewrite(UUID.randomUUID().toString());
  private @Nullable Prepared prepared;

  public TableCommit(SqlTransaction owner, TableStore tableStore, TableEdit edit) {
    this.owner = owner;
    this.tableStore = tableStore;
    this.edit = edit;
  }

  /** Swaps the metadata location of {@code table}, which {@code transaction} has read. */
  public void applyTo(MetadataTransaction transaction, Relation table) {
    Prepared version = stageVersion(transaction, table);
    if (edit instanceof TableEdit.RollBack
        || (edit instanceof TableEdit.WriteFiles write && write.change().replacesAllFiles())) {
      transaction.put(Relations.LAST_REWRITES, table.id(), rewrite);
    }
    if (edit instanceof TableEdit.RollBack) {
      transaction.put(Relations.LAST_ROLLBACKS, table.id(), rewrite);
    }
    if (version.replacementTime() != null) {
      ReplacedTables.setReplacementTime(transaction, table, version.replacementTime());
    }
    Relations.putRelation(transaction, table.withMetadataLocation(version.location()));
  }

  /** Swaps the metadata location of the predecessor of {@code table} that {@code entry} has. */
  public void applyToPredecessor(
      MetadataTransaction transaction, Relation table, ReplacedTables.Entry entry) {
    ReplacedTables.putEntry(
        transaction,
        table,
        new ReplacedTables.Entry(
            entry.table().withMetadataLocation(stageVersion(transaction, entry.table()).location()),
            entry.replacedAt(),
            entry.committedLocation()));
  }

  /** Returns the next version of {@code table}, and adds its garbage to {@code transaction}. */
  private Prepared stageVersion(MetadataTransaction transaction, Relation table) {
    Supplier<@Nullable CommittedVersion> committed =
        () -> ReplacedTables.findCommittedVersion(transaction.getSnapshot(), table).orElse(null);
    // The base of a rollback stays the same if another transaction replaces its table.
    if (prepared == null
        || !prepared.baseLocation().equals(table.metadataLocation())
        || (edit instanceof TableEdit.RollBack
            && !Objects.equals(prepared.committed(), committed.get()))) {
      if (prepared != null) {
        filesOfLostAttempts.addAll(prepared.addedFiles());
        filesOfLostAttempts.addAll(Garbage.listStoredLocations(prepared.garbage()));
      }
      prepared = prepareVersion(table, committed.get());
    }
    Prepared version = prepared;
    version.garbage().forEach(garbage -> garbage.addTo(transaction));
    return version;
  }

  private Prepared prepareVersion(Relation table, @Nullable CommittedVersion committed) {
    if (edit instanceof TableEdit.WriteFiles write) {
      tableStore.checkFilesVisible(write.change());
    }
    String baseLocation = requireNonNull(table.metadataLocation());
    TableStore.PreparedVersion version =
        tableStore.prepareEdit(
            baseLocation,
            edit,
            committed != null && tableStore.hasSameContent(committed.location(), baseLocation),
            committed == null ? null : committed.replacedAt());
    owner.addPreparedFiles(version.writtenFiles());
    List<String> files =
        Stream.concat(version.unreferencedFiles().stream(), filesOfLostAttempts.stream()).toList();
    Instant replacementTime =
        committed != null && committed.replacedAt() == null
            ? null
            : tableStore
                .loadTable(version.metadataLocation())
                .getHistory()
                .findCurrentVersion()
                .map(RestorePoint::validFrom)
                .orElseGet(tableStore::getCommitTime);
    return new Prepared(
        baseLocation,
        committed,
        version.metadataLocation(),
        replacementTime,
        version.writtenFiles(),
        files.isEmpty()
            ? List.of()
            : owner.prepareGarbage(new Garbage(files, List.of(), List.of()), table));
  }
}
