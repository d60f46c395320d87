package io.crossdock.metastore.transaction;

import com.google.common.collect.Maps;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The snapshot of a REPEATABLE READ transaction, and the pin that protects its files. */
record FixedSnapshot(SnapshotPins.Pin pin, MetadataSnapshot snapshot) implements AutoCloseable {
  /**
   * Returns what a statement reads. Roles, grants and owners are always those of {@code latest}, so
   * that a revocation applies at once.
   */
  MetadataSnapshot combineWith(MetadataSnapshot latest) {
    return latest
        .withKeyspaceOf(snapshot, Relations.KEYSPACE)
        .withKeyspaceOf(snapshot, Relations.SCHEMAS)
        .withKeyspaceOf(snapshot, Relations.LAST_REWRITES)
        .withKeyspaceOf(snapshot, Relations.LAST_ROLLBACKS)
        .withKeyspaceOf(snapshot, ReplacedTables.KEYSPACE)
        .withKeyspaceOf(snapshot, ViewBinding.KEYSPACE)
        .withEntries(Grants.KEYSPACE, deriveGrants(latest))
        .withEntries(Relations.KEYSPACE, deriveRelationOwners(latest))
        .withEntries(Relations.SCHEMAS, deriveSchemaOwners(latest));
  }

  /**
   * Returns this snapshot with the version of a table in {@code latest}, if that has the same rows
   * and columns. A row change could not remove the files that a compaction has replaced.
   */
  FixedSnapshot skipCompactions(String tableId, MetadataSnapshot latest, TableStore store) {
    Map<String, Relation> advanced = new HashMap<>();
    Maps.filterValues(snapshot.list(Relations.KEYSPACE), table -> table.id().equals(tableId))
        .forEach((key, table) ->
            latest
                .get(Relations.KEYSPACE, key)
                .map(Relation::metadataLocation)
                .filter(location -> !location.equals(table.metadataLocation()))
                .filter(location -> store.hasSameContent(table.metadataLocation(), location))
                .ifPresent(location -> advanced.put(key, table.withMetadataLocation(location))));
    return new FixedSnapshot(pin, snapshot.withEntries(Relations.KEYSPACE, advanced));
  }

  /**
   * Returns the relations of the snapshot that have another owner in {@code latest}, with that
   * owner. A replaced table has the owner of its successor, and a swapped view that of its name.
   */
  private Map<String, Relation> deriveRelationOwners(MetadataSnapshot latest) {
    Map<String, String> ownerNamesById = new HashMap<>();
    Map<Grants.Origin, String> ownerNamesByOrigin = new HashMap<>();
    for (Relation current : latest.list(Relations.KEYSPACE).values()) {
      ownerNamesById.put(current.id(), current.ownerName());
      ownerNamesByOrigin.put(Grants.getOrigin(latest, current.id()), current.ownerName());
      ReplacedTables.listEntries(latest, current)
          .forEach(entry -> ownerNamesById.put(entry.table().id(), current.ownerName()));
    }
    Map<String, Relation> changed = new HashMap<>();
    snapshot
        .list(Relations.KEYSPACE)
        .forEach((key, old) -> {
          String ownerName = ownerNamesById.getOrDefault(old.id(), old.ownerName());
          if (!ownerName.equals(old.ownerName())
              && !old.ownerName()
                  .equals(ownerNamesByOrigin.get(Grants.getOrigin(snapshot, old.id())))) {
            changed.put(key, old.withOwnerName(ownerName));
          }
        });
    return changed;
  }

  /** Like {@link #deriveRelationOwners}, for schemas. */
  private Map<String, Relations.Schema> deriveSchemaOwners(MetadataSnapshot latest) {
    return Maps.filterValues(
        latest.list(Relations.SCHEMAS),
        current ->
            snapshot
                .get(Relations.SCHEMAS, current.name())
                .filter(old -> Objects.equals(old.id(), current.id()) && !old.equals(current))
                .isPresent());
  }

  /**
   * Returns the entries that replace those of {@code latest}. A relation that was swapped has the
   * grants that it had in the snapshot and that their current relation has too.
   */
  private Map<String, Grants> deriveGrants(MetadataSnapshot latest) {
    Map<String, Grants> grantsByKey = deriveGrantsOfRemovedRelations(latest);
    Map<Grants.Origin, String> oldIds = new HashMap<>();
    snapshot.list(Grants.ORIGINS).forEach((id, origin) -> oldIds.put(origin, id));
    latest
        .list(Grants.ORIGINS)
        .forEach((currentId, origin) -> {
          String oldId = oldIds.getOrDefault(origin, origin.relationId());
          if (!oldId.equals(currentId)) {
            Grants current = Grants.getGrants(latest, currentId);
            grantsByKey.put(oldId, Grants.getGrants(snapshot, oldId).intersectWith(current));
            grantsByKey.put(Grants.buildSuccessorKey(oldId), current);
            // The relation that took the grants of currentId may have been dropped.
            grantsByKey.putIfAbsent(currentId, new Grants(List.of()));
          }
        });
    return grantsByKey;
  }

  /**
   * Returns, by relation id, the grants that a removed relation had in the snapshot and that its
   * owner's current relation of that name has too.
   */
  private Map<String, Grants> deriveGrantsOfRemovedRelations(MetadataSnapshot latest) {
    Map<String, Grants> grantsById = new HashMap<>();
    Map<String, Relation> currentRelations = latest.list(Relations.KEYSPACE);
    currentRelations.forEach((key, current) ->
        snapshot
            .get(Relations.KEYSPACE, key)
            .filter(old ->
                !old.id().equals(current.id()) && old.ownerName().equals(current.ownerName()))
            .ifPresent(old ->
                grantsById.put(
                    old.id(),
                    Grants.getGrants(snapshot, old.id())
                        .intersectWith(Grants.getGrants(latest, current.id())))));
    // A renamed relation still has grants of its own.
    currentRelations.values().forEach(current -> grantsById.remove(current.id()));
    return grantsById;
  }

  /**
   * Throws 40001 if the pin has released the version of {@code table} at {@code metadataLocation}.
   * That needs a role that could not use the table at the snapshot.
   */
  void checkVersionReadable(
      Relation table,
      String metadataLocation,
      MetadataSnapshot statementSnapshot,
      TableStore store) {
    SnapshotPins.PartialProtection protection =
        pin.findPartialProtection(statementSnapshot, metadataLocation).orElse(null);
    if (protection != null
        && !protection.metadataLocations().contains(metadataLocation)
        && retainsVersion(snapshot, table, metadataLocation, store)
        && !retainsVersion(protection.snapshot(), table, metadataLocation, store)) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a version of table \"%s\" expired or was dropped while the role of this transaction had no privilege on it"
              .formatted(table.name()));
    }
  }

  private static boolean retainsVersion(
      MetadataSnapshot metadata, Relation table, String metadataLocation, TableStore store) {
    return Stream.concat(
            metadata.list(Relations.KEYSPACE).values().stream(),
            metadata.list(ReplacedTables.KEYSPACE).values().stream()
                .flatMap(tables -> tables.entries().stream())
                .map(ReplacedTables.Entry::table))
        .filter(relation -> relation.id().equals(table.id()))
        .flatMap(relation -> Stream.ofNullable(relation.metadataLocation()))
        .anyMatch(location ->
            location.equals(metadataLocation)
                || store.loadTable(location).getHistory().listVersions().stream()
                    .anyMatch(point -> point.metadataLocation().equals(metadataLocation)));
  }

  @Override
  public void close() {
    pin.close();
  }
}
