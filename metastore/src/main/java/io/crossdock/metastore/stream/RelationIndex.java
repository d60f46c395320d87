package io.crossdock.metastore.stream;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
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

  public RelationIndex(MetadataSnapshot snapshot) {
    this(snapshot.list(Relations.KEYSPACE));
  }

  /** Includes the changes of {@code transaction}, and adds no conflict to it. */
  public RelationIndex(MetadataTransaction transaction) {
    this(transaction.listWithoutCondition(Relations.KEYSPACE));
  }

  public RelationIndex(Map<String, Relation> relations) {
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

  /** Returns the relation that a running output uses for {@code dependency}. */
  public Optional<Relation> findRelation(Dependency dependency) {
    return dependency.kind() == Relation.Kind.SOURCE || dependency.privilege() == Privilege.INSERT
        ? findById(dependency.relationId())
        : findByNameOrId(dependency.qualifiedName(), dependency.relationId());
  }
}
