package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.Statement.Privilege;
import java.util.List;

/**
 * The privileges that roles have on one relation, one schema or the database, apart from its
 * owner's.
 */
public record Grants(List<Grant> entries) {
  public static final Keyspace<Grants> KEYSPACE = new Keyspace<>("grants", Grants.class);

  /** Identifies the grants of a name across swaps, by the relation that had them first. */
  public record Origin(String relationId) {}

  /** By the id of each relation that was swapped. */
  public static final Keyspace<Origin> ORIGINS = new Keyspace<>("grant_origins", Origin.class);

  /** The key of the database. */
  public static final String DATABASE_KEY = "database";

  private static final Grants NONE = new Grants(List.of());
  private static final Grants OF_DEFAULT_SCHEMA =
      new Grants(List.of(new Grant(Role.PUBLIC, Privilege.USAGE)));

  /** One privilege of one role. */
  public record Grant(String roleName, Privilege privilege) {}

  /** Returns the key of a schema. That of a relation is its id, so grants follow a rename. */
  public static String buildSchemaKey(String schemaName) {
    return "schema/" + schemaName;
  }

  /** Returns the key of all tables of a catalog. It starts the key of each of them. */
  public static String buildCatalogKey(String catalogName) {
    return "catalog/" + catalogName + '\0';
  }

  /** The grants of a foreign table belong to its name, because another system can replace it. */
  public static String buildForeignKey(ForeignName table) {
    return buildCatalogKey(table.catalog()) + table.schema() + '\0' + table.name();
  }

  /**
   * Returns the key under which the view of a REPEATABLE READ transaction has the current grants
   * that a swap has taken from {@code relationId}. It is never stored.
   */
  public static String buildSuccessorKey(String relationId) {
    return "successor/" + relationId;
  }

  public static Origin getOrigin(MetadataView view, String relationId) {
    return view.get(ORIGINS, relationId).orElseGet(() -> new Origin(relationId));
  }

  /** Exchanges the grants of two relations that exchange their names. */
  public static void swapGrants(
      MetadataTransaction transaction, String relationId, String otherId) {
    Grants grants = getGrants(transaction, relationId);
    Origin origin = getOrigin(transaction, relationId);
    transaction.put(KEYSPACE, relationId, getGrants(transaction, otherId));
    transaction.put(ORIGINS, relationId, getOrigin(transaction, otherId));
    transaction.put(KEYSPACE, otherId, grants);
    transaction.put(ORIGINS, otherId, origin);
  }

  public Grants intersectWith(Grants other) {
    return new Grants(entries.stream().filter(other.entries::contains).toList());
  }

  public static Grants getGrants(MetadataView view, String key) {
    return view.get(KEYSPACE, key)
        .orElse(key.equals(buildSchemaKey(Relations.DEFAULT_SCHEMA)) ? OF_DEFAULT_SCHEMA : NONE);
  }
}
