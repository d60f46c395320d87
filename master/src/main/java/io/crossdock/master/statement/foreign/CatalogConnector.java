package io.crossdock.master.statement.foreign;

import io.crossdock.metastore.catalog.CatalogDefinition;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.vector.QueryException;
import java.util.Map;
import java.util.Set;

/** A kind of system that CREATE CATALOG can name. See docs/connectors.md. */
public interface CatalogConnector {
  /** The options that take a text. */
  Set<String> listOptionNames();

  /** The options that take only {@code SECRET name}. */
  Set<String> listSecretOptionNames();

  /** Throws 22023 or 0A000 for an invalid value, without quoting it. Does not reach the system. */
  void validateOptions(CatalogDefinition definition);

  /** {@code ciphertexts} has the values of the secret options. Does not block. */
  ForeignCatalog openCatalog(
      CatalogDefinition definition, Map<String, String> ciphertexts, MasterContext context);

  static CatalogConnector getConnector(String name) {
    return switch (name) {
      case "iceberg" -> new IcebergConnector();
      case "postgresql" -> new PostgresConnector();
      default ->
          throw QueryException.createUnsupported(
              "the connector \"%s\"; the connectors are iceberg and postgresql".formatted(name));
    };
  }
}
