package io.crossdock.metastore.catalog;

import io.crossdock.metadata.CatalogObject;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads and changes schemas and relations in the replicated metadata. */
public final class Relations {
  public static final String DEFAULT_SCHEMA = "public";

  /** A namespace of relations. */
  public record Schema(@Nullable String id, String name, String ownerName)
      implements CatalogObject {
    /** Creates a schema with a new id. */
    public Schema(String name, String ownerName) {
      this(UUID.randomUUID().toString(), name, ownerName);
    }
  }

  public static final Keyspace<Schema> SCHEMAS = new Keyspace<>("schemas", Schema.class);
  public static final Keyspace<Relation> KEYSPACE = new Keyspace<>("relations", Relation.class);

  /** An UPDATE, DELETE, MERGE or REPLACE WHERE of a table. */
  public record Rewrite(String writeId) {}

  /** The last committed rewrite, by relation id. */
  public static final Keyspace<Rewrite> LAST_REWRITES =
      new Keyspace<>("last_rewrites", Rewrite.class);

  /** The last append through the REST catalog, by relation id. */
  public static final Keyspace<Rewrite> LAST_EXTERNAL_APPENDS =
      new Keyspace<>("last_external_appends", Rewrite.class);

  /** The last committed rollback to a snapshot, by relation id. */
  public static final Keyspace<Rewrite> LAST_ROLLBACKS =
      new Keyspace<>("last_rollbacks", Rewrite.class);

  /** The rewrite that started last, committed or not, by relation id. */
  public static final Keyspace<Rewrite> STARTED_REWRITES =
      new Keyspace<>("started_rewrites", Rewrite.class);

  /** The relation that has last lost a name by a rename or a drop; null if none has yet. */
  public record LastHolder(@Nullable String relationId) {}

  /** By qualified name, only for the names that streams read. */
  public static final Keyspace<LastHolder> LAST_HOLDERS =
      new Keyspace<>("last_name_holders", LastHolder.class);

  private Relations() {}

  public static Optional<Relation> findRelation(MetadataView view, String schemaName, String name) {
    return view.get(KEYSPACE, buildKey(schemaName, name));
  }

  /** Returns the relation, or throws 42P01. */
  public static Relation getRelation(MetadataView view, String schemaName, String name) {
    return findRelation(view, schemaName, name)
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name)));
  }

  /** Resolves each relation of the schemas by its name, which binds a staged change to it. */
  public static List<Relation> listRelations(MetadataView view, List<String> schemaNames) {
    return view.list(KEYSPACE).values().stream()
        .filter(relation -> schemaNames.contains(relation.schemaName()))
        .map(relation -> getRelation(view, relation.schemaName(), relation.name()))
        .toList();
  }

  /** Throws 3F000 if the schema does not exist. */
  public static void checkSchemaExists(MetadataView view, String schemaName) {
    if (view.get(SCHEMAS, schemaName).isEmpty()) {
      throw new QueryException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(schemaName));
    }
  }

  /** Throws 3F000 if the schema does not exist, and 42P07 if the name is in use. */
  public static void checkNameAvailable(MetadataView view, String schemaName, String name) {
    checkSchemaExists(view, schemaName);
    if (findRelation(view, schemaName, name).isPresent()) {
      throw new QueryException(
          SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name));
    }
  }

  /** Adds a relation, after {@link #checkNameAvailable}. */
  public static void createRelation(MetadataTransaction transaction, Relation relation) {
    checkNameAvailable(transaction, relation.schemaName(), relation.name());
    putRelation(transaction, relation);
    DefaultGrant.applyGrants(transaction, relation);
  }

  /**
   * Replaces the entry of {@code relation}'s name. After a read of that entry in the same
   * transaction this is a compare-and-swap.
   */
  public static void putRelation(MetadataTransaction transaction, Relation relation) {
    transaction.put(KEYSPACE, buildKey(relation.schemaName(), relation.name()), relation);
  }

  /**
   * Also stores the unchanged grants, whose version tells snapshot pins that access has changed.
   */
  public static void changeOwner(
      MetadataTransaction transaction, Relation relation, String ownerName) {
    putRelation(transaction, relation.withOwnerName(ownerName));
    transaction.put(Grants.KEYSPACE, relation.id(), Grants.getGrants(transaction, relation.id()));
  }

  /** Removes a relation that {@code transaction} has read, and schedules its files for deletion. */
  public static void dropRelation(MetadataTransaction transaction, Relation relation) {
    removeRelation(transaction, relation);
    ReplacedTables.expireEntries(transaction, relation, Instant.MAX);
    transaction.remove(ReplacedTables.KEYSPACE, relation.id());
    if (relation.directory() != null) {
      Garbage.addDirectory(transaction, relation.directory());
    }
  }

  /** Like {@link #dropRelation}, but leaves the files. */
  public static void removeRelation(MetadataTransaction transaction, Relation relation) {
    releaseName(transaction, relation);
    transaction.remove(Grants.KEYSPACE, relation.id());
    transaction.remove(Grants.ORIGINS, relation.id());
    transaction.remove(Comments.KEYSPACE, relation.id());
    transaction.remove(ViewBinding.KEYSPACE, relation.id());
    transaction.remove(LAST_REWRITES, relation.id());
    transaction.remove(LAST_EXTERNAL_APPENDS, relation.id());
    transaction.remove(LAST_ROLLBACKS, relation.id());
    transaction.remove(STARTED_REWRITES, relation.id());
  }

  /** Moves a relation that {@code transaction} has read to an unused name in its schema. */
  public static void renameRelation(
      MetadataTransaction transaction, Relation relation, String newName) {
    checkNameAvailable(transaction, relation.schemaName(), newName);
    putRelation(transaction, relation.withName(newName));
    releaseName(transaction, relation);
  }

  private static void releaseName(MetadataTransaction transaction, Relation relation) {
    transaction.remove(KEYSPACE, buildKey(relation.schemaName(), relation.name()));
    if (transaction.get(LAST_HOLDERS, relation.getQualifiedName()).isPresent()) {
      transaction.put(LAST_HOLDERS, relation.getQualifiedName(), new LastHolder(relation.id()));
    }
  }

  /** An identifier cannot contain NUL, so the key is unambiguous. */
  private static String buildKey(String schemaName, String name) {
    return schemaName + '\0' + name;
  }
}
