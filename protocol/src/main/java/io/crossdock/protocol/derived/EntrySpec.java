package io.crossdock.protocol.derived;

import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import java.util.Set;

/**
 * The identity of an entry of derived data: everything that determines its contents.
 *
 * @param source a whole file, with a row count of 0. An index has no deletion vector
 * @param columns those that the entry stores, with {@code key}
 * @param filterDigest identifies the filter of a filtered copy, whose source is one split; empty
 *     for the other kinds
 */
public record EntrySpec(
    Kind kind, FileSplit source, TableColumn key, Set<TableColumn> columns, String filterDigest) {
  /** The format of an entry. */
  public enum Kind {
    SORTED_COPY,
    KEY_INDEX,
    FILTERED_COPY
  }

  public static EntrySpec ofCopy(FileSplit split, TableColumn key, Set<TableColumn> columns) {
    return new EntrySpec(Kind.SORTED_COPY, split.extendToFile(0), key, columns, "");
  }

  public static EntrySpec ofIndex(FileSplit split, TableColumn key) {
    return new EntrySpec(
        Kind.KEY_INDEX, split.extendToFile(0).withoutDeletionVector(), key, Set.of(key), "");
  }

  public EntrySpec withColumns(Set<TableColumn> newColumns) {
    return new EntrySpec(kind, source, key, Set.copyOf(newColumns), filterDigest);
  }

  /** Returns whether this entry serves every scan that {@code other} serves. */
  public boolean coversSpec(EntrySpec other) {
    return kind == other.kind
        && source.equals(other.source)
        && key.equals(other.key)
        && filterDigest.equals(other.filterDigest)
        && columns.containsAll(other.columns);
  }
}
