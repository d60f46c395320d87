package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.sql.Statement.Privilege;
import java.util.List;

/**
 * The privileges that roles have on one relation, one schema or the database, apart from its
 * owner's.
 */
public record Grants(List<Grant> entries) {
  public static final Keyspace<Grants> KEYSPACE = new Keyspace<>("grants", Grants.class);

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

  public static Grants getGrants(MetadataView view, String key) {
    return view.get(KEYSPACE, key)
        .orElse(key.equals(buildSchemaKey(Relations.DEFAULT_SCHEMA)) ? OF_DEFAULT_SCHEMA : NONE);
  }
}
