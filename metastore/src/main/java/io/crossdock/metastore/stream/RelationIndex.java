package io.crossdock.metastore.stream;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.sql.Statement.Privilege;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The relations of one snapshot, by id and by qualified name. */
public final class RelationIndex {
  private final Map<String, Relation> relationsById = new HashMap<>();
  private final Map<String, Relation> relationsByName = new HashMap<>();
  private final Map<String, Relations.LastHolder> lastHolders;

  public RelationIndex(MetadataSnapshot snapshot) {
    this(snapshot.list(Relations.KEYSPACE), snapshot.list(Relations.LAST_HOLDERS));
  }

  /** Includes the changes of {@code transaction}, and adds no conflict to it. */
  public RelationIndex(MetadataTransaction transaction) {
    this(
        transaction.listWithoutCondition(Relations.KEYSPACE),
        transaction.listWithoutCondition(Relations.LAST_HOLDERS));
  }

  public static RelationIndex of(MetadataView view) {
    return view instanceof MetadataTransaction transaction
        ? new RelationIndex(transaction)
        : new RelationIndex((MetadataSnapshot) view);
  }

  private RelationIndex(
      Map<String, Relation> relations, Map<String, Relations.LastHolder> lastHolders) {
    this.lastHolders = lastHolders;
    for (Relation relation : relations.values()) {
      relationsById.put(relation.id(), relation);
      relationsByName.put(relation.getQualifiedName(), relation);
    }
  }

  public Optional<Relation> findById(String relationId) {
    return Optional.ofNullable(relationsById.get(relationId));
  }

  /**
   * Returns the relation that has the name now or, while the name is unused, the renamed original.
   */
  public Optional<Relation> findByNameOrId(String qualifiedName, String relationId) {
    return Optional.ofNullable(relationsByName.get(qualifiedName)).or(() -> findById(relationId));
  }

  /**
   * Returns the relation that an output reads as {@code qualifiedName}: the one that has the name
   * or, while the name is unused, the one that had it last.
   */
  public Optional<Relation> findInput(String qualifiedName, String plannedId) {
    return findByNameOrId(
        qualifiedName,
        Optional.ofNullable(lastHolders.get(qualifiedName))
            .map(Relations.LastHolder::relationId)
            .orElse(plannedId));
  }

  /** Returns the relation that a running output uses for {@code dependency}. */
  public Optional<Relation> findRelation(Dependency dependency) {
    return dependency.kind() == Relation.Kind.SOURCE || dependency.privilege() == Privilege.INSERT
        ? findById(dependency.relationId())
        : findInput(dependency.qualifiedName(), dependency.relationId());
  }
}
