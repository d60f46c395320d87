package io.crossdock.metastore.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.RestorePoint;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The predecessors of a table under CREATE OR REPLACE, the oldest first. Their directories stay for
 * the table's snapshot retention.
 *
 * @param expiredUntil the latest replacement time of the predecessors that have expired
 */
public record ReplacedTables(List<Entry> entries, @Nullable Instant expiredUntil) {
  /** By the id of the current table. */
  public static final Keyspace<ReplacedTables> KEYSPACE =
      new Keyspace<>("replaced_tables", ReplacedTables.class);

  private static final int MAX_ENTRY_COUNT = 20;

  /**
   * A table as it was when it was replaced.
   *
   * @param committedLocation its last version before the transaction that replaced it, which can
   *     have written it first; null in the entries of earlier releases
   */
  public record Entry(Relation table, Instant replacedAt, @Nullable String committedLocation) {
    public String getCommittedLocation() {
      return committedLocation == null
          ? requireNonNull(table.metadataLocation())
          : committedLocation;
    }
  }

  /**
   * The last version of a table that other transactions have seen.
   *
   * @param replacedAt null if the table is not a predecessor
   */
  public record CommittedVersion(String location, @Nullable Instant replacedAt) {}

  /**
   * Returns nothing if {@code snapshot} has {@code table} neither as a relation nor as a
   * predecessor.
   */
  public static Optional<CommittedVersion> findCommittedVersion(
      MetadataSnapshot snapshot, Relation table) {
    Predicate<Relation> isSameTable = relation -> relation.id().equals(table.id());
    return Relations.findRelation(snapshot, table.schemaName(), table.name())
        .filter(isSameTable)
        .or(() ->
            snapshot.list(Relations.KEYSPACE).values().stream().filter(isSameTable).findFirst())
        .map(relation -> new CommittedVersion(requireNonNull(relation.metadataLocation()), null))
        .or(() ->
            snapshot.list(KEYSPACE).values().stream()
                .flatMap(tables -> tables.entries().stream())
                .filter(entry -> isSameTable.test(entry.table()))
                .findFirst()
                .map(entry ->
                    new CommittedVersion(entry.getCommittedLocation(), entry.replacedAt())));
  }

  public static List<Entry> listEntries(MetadataView view, Relation table) {
    return view.get(KEYSPACE, table.id()).map(ReplacedTables::entries).orElse(List.of());
  }

  private static @Nullable Instant findExpiredUntil(MetadataView view, Relation table) {
    return view.get(KEYSPACE, table.id()).map(ReplacedTables::expiredUntil).orElse(null);
  }

  /**
   * Returns {@code point} of {@code table} or of a predecessor, without the time before the last
   * replacement that it spans. Earlier releases did not record when a rollback made a predecessor's
   * last version current again.
   */
  public static RestorePoint correctStart(MetadataView view, Relation table, RestorePoint point) {
    Instant now = Instant.now();
    return streamReplacementTimes(listEntries(view, table), findExpiredUntil(view, table))
        // A time in the future is from a clock that was ahead.
        .filter(time -> point.isValidAt(time) && !time.isAfter(now))
        .max(Comparator.naturalOrder())
        .map(point::withStart)
        .orElse(point);
  }

  private static Stream<Instant> streamReplacementTimes(
      List<Entry> entries, @Nullable Instant expiredUntil) {
    return Stream.concat(entries.stream().map(Entry::replacedAt), Stream.ofNullable(expiredUntil));
  }

  /**
   * Makes {@code replaced} and its predecessors those of {@code successor}, which can be one of
   * them. If the transaction has created {@code replaced}, it is deleted instead.
   */
  public static void addPredecessor(
      MetadataTransaction transaction, Relation replaced, Relation successor, Instant now) {
    List<Entry> entries = new ArrayList<>(listEntries(transaction, replaced));
    entries.removeIf(entry -> entry.table().id().equals(successor.id()));
    CommittedVersion committed =
        findCommittedVersion(transaction.getSnapshot(), replaced).orElse(null);
    if (committed == null) {
      Garbage.addDirectory(transaction, requireNonNull(replaced.directory()));
    } else if (committed.replacedAt() == null) {
      entries.add(new Entry(replaced, now, committed.location()));
    } else {
      // Only this transaction has seen it restored, so it keeps its time and its position.
      Entry restored = new Entry(replaced, committed.replacedAt(), committed.location());
      int index = Math.max(0, entries.size() - 1);
      while (index > 0 && entries.get(index - 1).replacedAt().isAfter(restored.replacedAt())) {
        index--;
      }
      entries.add(index, restored);
    }
    Instant expiredUntil = findExpiredUntil(transaction, replaced);
    transaction.remove(KEYSPACE, replaced.id());
    if (!entries.isEmpty()) {
      transaction.put(KEYSPACE, successor.id(), new ReplacedTables(entries, expiredUntil));
    }
    removeEntries(
        transaction, successor, entry -> entries.indexOf(entry) < entries.size() - MAX_ENTRY_COUNT);
  }

  /** Sets the time at which {@code table} replaced its last predecessor, if it has one. */
  public static void setReplacementTime(
      MetadataTransaction transaction, Relation table, Instant time) {
    List<Entry> entries = listEntries(transaction, table);
    if (!entries.isEmpty()) {
      Entry last = entries.getLast();
      putEntry(transaction, table, new Entry(last.table(), time, last.committedLocation()));
    }
  }

  /** Replaces the entry of {@code table} that has the same predecessor as {@code updated}. */
  public static void putEntry(MetadataTransaction transaction, Relation table, Entry updated) {
    transaction.put(
        KEYSPACE,
        table.id(),
        new ReplacedTables(
            listEntries(transaction, table).stream()
                .map(entry -> entry.table().id().equals(updated.table().id()) ? updated : entry)
                .toList(),
            findExpiredUntil(transaction, table)));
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
    Instant expiredUntil =
        streamReplacementTimes(
                entries.stream().filter(isRemoved).toList(), findExpiredUntil(transaction, table))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    transaction.put(KEYSPACE, table.id(), new ReplacedTables(retained, expiredUntil));
  }
}
