package io.crossdock.metastore.garbage;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.sql.Statement.Privilege;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the tables whose files the statements of a role can read. */
final class UsableTables {
  private UsableTables() {}

  /**
   * Returns the {@link TablePins#getKey} of each table on which the role has a privilege, or which
   * a plain view with such a privilege reads, and those of their predecessors.
   */
  static Set<String> listKeys(MetadataSnapshot snapshot, String roleName) {
    AccessControl access = new AccessControl(snapshot, roleName);
    Collection<Relation> relations = snapshot.list(Relations.KEYSPACE).values();
    Deque<Relation> pending = new ArrayDeque<>();
    relations.stream()
        .filter(relation ->
            Stream.of(Privilege.values())
                .anyMatch(privilege ->
                    access.hasPrivilege(relation.ownerName(), relation.id(), privilege)))
        .forEach(pending::add);
    Set<String> visitedIds = new HashSet<>();
    Set<String> keys = new HashSet<>();
    while (!pending.isEmpty()) {
      Relation relation = pending.remove();
      if (!visitedIds.add(relation.id())) {
        continue;
      }
      if (relation.metadataLocation() != null) {
        keys.add(TablePins.getKey(relation.metadataLocation()));
        ReplacedTables.listEntries(snapshot, relation).forEach(entry -> pending.add(entry.table()));
      } else if (relation.kind() == Relation.Kind.VIEW) {
        pending.addAll(
            snapshot
                .get(ViewBinding.KEYSPACE, relation.id())
                .filter(ViewBinding::recordsVersions)
                .map(binding -> listInputs(snapshot, binding))
                .orElseGet(() -> List.copyOf(relations)));
      }
    }
    return keys;
  }

  private static List<Relation> listInputs(MetadataSnapshot snapshot, ViewBinding binding) {
    return binding.inputs().stream()
        .flatMap(input ->
            Relations.findRelation(snapshot, input.schemaName(), input.writtenName().name())
                .stream())
        .toList();
  }
}
