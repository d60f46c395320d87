package io.crossdock.catalog;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one statement does to a table; see {@link TableStore#prepareEdit}. */
public sealed interface TableEdit {
  /** The kind of edit that replaced a version. Table properties store the names. */
  enum Operation {
    APPEND,
    OVERWRITE,
    /** UPDATE, DELETE, MERGE or REPLACE WHERE. */
    ROW_CHANGE,
    ALTER,
    ROLLBACK,
    /** CREATE OR REPLACE TABLE. */
    REPLACE
  }

  /** Whether a write's snapshot is merged with the earlier ones of its transaction. */
  enum SnapshotMerge {
    /** Only in a table that keeps snapshots for incremental readers. */
    DEFAULT,
    /** In any table with a history, because a client validates the ancestors of a snapshot. */
    ALWAYS,
    /** Like ALWAYS, except where an incremental reader must see the write as an append. */
    UNLESS_READ_INCREMENTALLY
  }

  record WriteFiles(TableChange change, SnapshotMerge merge) implements TableEdit {
    public WriteFiles(TableChange change) {
      this(change, SnapshotMerge.DEFAULT);
    }
  }

  /**
   * Appends Parquet files that stay where they are. Before its commit, the caller rewrites those of
   * {@link PortableFiles#findNonportableFiles}.
   */
  record AddFiles(ParquetFileSet files) implements TableEdit {}

  /** Restores the rows of {@code target}. Unless forced, fails if a stream has added rows since. */
  record RollBack(RestorePoint target, boolean isForced) implements TableEdit {
    /** Throws 55006 if {@code hasLaterStreamCommit} is true and the rollback is not forced. */
    public void checkStreamCommits(boolean hasLaterStreamCommit) {
      if (hasLaterStreamCommit && !isForced) {
        throw new QueryException(
            SqlState.OBJECT_IN_USE,
            "a rollback to snapshot %s would discard the rows that a sink has appended since; copy rows back with INSERT and FOR VERSION AS OF, or pass true as the third argument"
                .formatted(target.snapshotId()));
      }
    }
  }

  /** An edit that changes neither rows nor columns. */
  sealed interface Maintenance extends TableEdit {}

  record SetOptions(Map<String, String> options) implements Maintenance {}

  /** Expires the versions whose retention has ended, as every other edit does too. */
  record ApplyRetention() implements Maintenance {}

  /**
   * Expires the versions that were replaced before {@code cutoff}, and removes the bounds of
   * deleted files, which are values of deleted rows, from the metadata.
   */
  record ExpireSnapshots(Instant cutoff) implements Maintenance {}

  /**
   * Moves the start of the current version, which the same transaction has written, to {@code
   * time}.
   *
   * @param committedLocation the version that other transactions see; null if the table gets its
   *     name in this transaction
   */
  record SetCommitTime(Instant time, @Nullable String committedLocation) implements Maintenance {}

  /** Adds the NULL counts that manifests lack; see {@link NullCounts}. */
  record CompleteNullCounts() implements Maintenance {}

  /** An edit of one top-level column that rewrites no data file. */
  sealed interface ColumnEdit extends TableEdit {
    String columnName();
  }

  /** Adds a column, which is NULL in existing rows. */
  record AddColumn(TableColumn column) implements ColumnEdit {
    @Override
    public String columnName() {
      return column.name();
    }
  }

  /** Gives the column of that name the type and the modifier of {@code column}. */
  record WidenColumn(TableColumn column) implements ColumnEdit {
    @Override
    public String columnName() {
      return column.name();
    }
  }

  record RenameColumn(String columnName, String newName) implements ColumnEdit {}

  record DropColumn(String columnName, boolean ifExists) implements ColumnEdit {}

  record DropNotNull(String columnName) implements ColumnEdit {}
}
