package io.crossdock.master.statement.dml;

import io.crossdock.catalog.DeletionVectorMerger;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.transaction.FileWrites;
import io.crossdock.metastore.transaction.SqlTransaction;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The files of a finished write, as they apply to the latest version of its table. */
final class PendingWrite {
  /** {@code garbage} has the files in the write's directory that {@code change} does not use. */
  private record Version(TableChange change, FileWrites.Write write, List<Garbage> garbage) {}

  private final SqlTransaction owner;
  private final TableStore tableStore;
  private final WritePlan plan;
  private final TableChange original;
  private Version latest;

  /** {@code mayHaveStrayFiles} is true if attempts that did not commit may have written files. */
  PendingWrite(
      SqlTransaction owner,
      TableStore tableStore,
      WritePlan plan,
      TableChange change,
      boolean mayHaveStrayFiles) {
    this.owner = owner;
    this.tableStore = tableStore;
    this.plan = plan;
    original = change;
    latest = createVersion(change, mayHaveStrayFiles);
  }

  private Version createVersion(TableChange change, boolean mayHaveStrayFiles) {
    return new Version(
        change,
        new FileWrites.Write(owner.getPreparingChangeIndex(), change),
        mayHaveStrayFiles
            ? owner.prepareGarbage(
                new Garbage(List.of(), List.of(plan.fileDirectory()), change.listWrittenPaths()),
                plan.table())
            : List.of());
  }

  /** Returns whether {@code current} has every file that the write removes or deletes rows of. */
  boolean findsChangedFiles(IcebergTable current) {
    Set<String> paths = original.listChangedPaths();
    return current.describeFiles(paths).size() == paths.size();
  }

  /**
   * Adds the rows that other commits have deleted to the write's deletion vectors. Returns false if
   * one of them has changed a row that this write changes or copies.
   */
  boolean tryRebase(IcebergTable current) {
    // Later statements of the transaction can have read the merged vectors, so they are kept.
    if (current
        .findDeletionVectors(original.listChangedPaths())
        .equals(latest.change.readVectors())) {
      return true;
    }
    Optional<TableChange> rebased =
        new DeletionVectorMerger(tableStore, plan.fileDirectory()).rebaseChange(original, current);
    rebased.ifPresent(change -> {
      owner.getFileWrites().discardVersion(latest.write);
      latest = createVersion(change, true);
    });
    return rebased.isPresent();
  }

  void addTo(MetadataTransaction transaction, Relation target) {
    owner.getFileWrites().addWrite(transaction, target, latest.write);
    latest.garbage.forEach(garbage -> garbage.addTo(transaction));
  }
}
