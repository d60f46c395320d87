package io.crossdock.master.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.master.metadata.MetadataView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The predecessors of a table under CREATE OR REPLACE, the oldest first. Their directories stay for
 * the table's snapshot retention.
 */
public record ReplacedTables(List<Entry> entries) {
  /** By the id of the current table. */
  public static final Keyspace<ReplacedTables> KEYSPACE =
      new Keyspace<>("replaced_tables", ReplacedTables.class);

  private static final int MAX_ENTRY_COUNT = 20;

  /** A table as it was when it was replaced. */
  public record Entry(Relation table, Instant replacedAt) {}

  public static List<Entry> listEntries(MetadataView view, Relation table) {
    return view.get(KEYSPACE, table.id()).map(ReplacedTables::entries).orElse(List.of());
  }

  /**
   * Makes {@code replaced} and its predecessors those of {@code successor}, which can be one of
   * them.
   */
  public static void addPredecessor(
      MetadataTransaction transaction, Relation replaced, Relation successor, Instant now) {
    List<Entry> entries = new ArrayList<>(listEntries(transaction, replaced));
    entries.removeIf(entry -> entry.table().id().equals(successor.id()));
    entries.add(new Entry(replaced, now));
    transaction.remove(KEYSPACE, replaced.id());
    transaction.put(KEYSPACE, successor.id(), new ReplacedTables(entries));
    removeEntries(
        transaction, successor, entry -> entries.indexOf(entry) < entries.size() - MAX_ENTRY_COUNT);
  }

  /** Schedules the deletion of the predecessors that were replaced before {@code cutoff}. */
  public static void expireEntries(
      MetadataTransaction transaction, Relation table, Instant cutoff) {
    removeEntries(transaction, table, entry -> entry.replacedAt().isBefore(cutoff));
  }

  private static void removeEntries(
      MetadataTransaction transaction, Relation table, Predicate<Entry> isRemoved) {
    List<Entry> entries = listEntries(transaction, table);
    List<Entry> retained = entries.stream().filter(isRemoved.negate()).toList();
    if (retained.size() == entries.size()) {
      return;
    }
    entries.stream()
        .filter(isRemoved)
        .forEach(
            entry -> Garbage.addDirectory(transaction, requireNonNull(entry.table().directory())));
    if (retained.isEmpty()) {
      transaction.remove(KEYSPACE, table.id());
    } else {
      transaction.put(KEYSPACE, table.id(), new ReplacedTables(retained));
    }
  }
}
