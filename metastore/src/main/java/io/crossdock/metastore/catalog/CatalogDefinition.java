package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Map;

/**
 * The result of CREATE CATALOG.
 *
 * @param secretNames by option name. Each statement reads their current values
 */
public record CatalogDefinition(
    String name,
    String connectorName,
    Map<String, String> options,
    Map<String, String> secretNames) {
  /** By name. */
  public static final Keyspace<CatalogDefinition> KEYSPACE =
      new Keyspace<>("foreign_catalogs", CatalogDefinition.class);

  /** As in PostgreSQL, a name in an unknown database is 0A000. */
  public static CatalogDefinition getDefinition(MetadataView view, String name) {
    return view.get(KEYSPACE, name)
        .orElseThrow(() ->
            new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "catalog \"%s\" does not exist, and references to other databases are not supported; see CREATE CATALOG"
                    .formatted(name)));
  }

  /** Throws 2BP01 if a catalog uses the secret. */
  public static void checkSecretUnused(MetadataView view, String secretName) {
    for (CatalogDefinition catalog : view.list(KEYSPACE).values()) {
      if (catalog.secretNames.containsValue(secretName)) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop secret \"%s\" because catalog \"%s\" uses it; drop the catalog first, or use ALTER SECRET"
                .formatted(secretName, catalog.name));
      }
    }
  }
}
