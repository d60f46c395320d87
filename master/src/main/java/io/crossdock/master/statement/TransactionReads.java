package io.crossdock.master.statement;

import io.crossdock.catalog.TableStore;
import io.crossdock.master.catalog.Grants;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.catalog.ReplacedTables;
import io.crossdock.master.catalog.SnapshotPins;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The table versions that the statements of one transaction read. Not thread-safe. */
final class TransactionReads implements AutoCloseable {
  private record FixedSnapshot(SnapshotPins.Pin pin, MetadataSnapshot snapshot) {}

  /** The committed entry of each relation when a finished statement first resolved it, by id. */
  private final Map<String, Relation> firstVersions = new HashMap<>();

  private final Set<String> queriedIds = new HashSet<>();
  private @Nullable FixedSnapshot fixed;

  /** Starts REPEATABLE READ. Takes ownership of {@code pin}, which protects {@code snapshot}. */
  void fixSnapshot(SnapshotPins.Pin pin, MetadataSnapshot snapshot) {
    fixed = new FixedSnapshot(pin, snapshot);
  }

  boolean hasFixedSnapshot() {
    return fixed != null;
  }

  /**
   * Returns what a statement reads. Roles and grants are always those of {@code latest}, so that a
   * revocation applies at once. A relation that was dropped keeps the grants of the fixed snapshot.
   */
  MetadataSnapshot selectSnapshot(MetadataSnapshot latest) {
    return fixed == null
        ? latest
        : latest
            .withKeyspaceOf(fixed.snapshot(), Relations.KEYSPACE)
            .withKeyspaceOf(fixed.snapshot(), Relations.SCHEMAS)
            .withKeyspaceOf(fixed.snapshot(), Relations.LAST_REWRITES)
            .withKeyspaceOf(fixed.snapshot(), ReplacedTables.KEYSPACE)
            .withRemovedEntriesOf(fixed.snapshot(), Grants.KEYSPACE);
  }

  /**
   * Records the relations that a finished statement resolved in {@code view}. {@code
   * changedTableId} is the target of a row change.
   */
  void addStatement(MetadataTransaction view, @Nullable String changedTableId) {
    for (String key : view.listReadKeys(Relations.KEYSPACE)) {
      view.getSnapshot()
          .get(Relations.KEYSPACE, key)
          .ifPresent(relation -> {
            firstVersions.putIfAbsent(relation.id(), relation);
            if (!relation.id().equals(changedTableId)) {
              queriedIds.add(relation.id());
            }
          });
    }
  }

  /**
   * Returns whether a finished statement, other than a row change of {@code table}, resolved it.
   */
  boolean hasQueried(Relation table) {
    return queriedIds.contains(table.id());
  }

  /**
   * Returns the check for a statement that discards all rows of {@code table}. It throws 40001 if
   * the transaction has read the table, and another has changed it since.
   */
  Consumer<MetadataTransaction> buildDiscardCheck(Relation table, TableStore tableStore) {
    Relation read =
        fixed == null || firstVersions.containsKey(table.id())
            ? firstVersions.get(table.id())
            : Relations.findRelation(fixed.snapshot(), table.schemaName(), table.name())
                .orElse(null);
    return view -> {
      if (read != null
          && Relations.findRelation(view.getSnapshot(), read.schemaName(), read.name())
              .filter(current ->
                  tableStore.hasSameContent(read.metadataLocation(), current.metadataLocation()))
              .isEmpty()) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: table \"%s\" has changed since this transaction read it"
                .formatted(read.name()));
      }
    };
  }

  @Override
  public void close() {
    if (fixed != null) {
      fixed.pin().close();
    }
  }
}
