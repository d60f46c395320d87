package io.crossdock.master.statement.foreign;

import io.crossdock.catalog.RestCatalogClient;
import io.crossdock.metastore.catalog.CatalogDefinition;
import io.crossdock.plan.SecretCipher;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.ForeignName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The tables of an Iceberg REST catalog. */
final class IcebergConnector implements CatalogConnector {
  private static final String URI_OPTION = "uri";
  private static final String OAUTH_URI_OPTION = "oauth2_server_uri";

  @Override
  public Set<String> listOptionNames() {
    return Set.of("type", URI_OPTION, "warehouse", OAUTH_URI_OPTION, "scope");
  }

  @Override
  public Set<String> listSecretOptionNames() {
    return Set.of("credential", "token");
  }

  @Override
  public void validateOptions(CatalogDefinition definition) {
    Map<String, String> options = definition.options();
    if (!options.getOrDefault("type", "rest").equalsIgnoreCase("rest")) {
      throw QueryException.createUnsupported("an Iceberg catalog whose type is not 'rest'");
    }
    checkUri(URI_OPTION, options.getOrDefault(URI_OPTION, ""));
    if (options.containsKey(OAUTH_URI_OPTION)) {
      checkUri(OAUTH_URI_OPTION, options.get(OAUTH_URI_OPTION));
    }
    if (definition.secretNames().size() > 1) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "the options credential and token exclude each other");
    }
  }

  private static void checkUri(String optionName, String uri) {
    if (!uri.matches("(?i)https?://[^@?#,\\s]+")) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "option %s must be one http or https URL without credentials and without a query"
              .formatted(optionName));
    }
  }

  @Override
  public ForeignCatalog openCatalog(
      CatalogDefinition definition, Map<String, String> ciphertexts, MasterContext context) {
    Map<String, String> properties = new HashMap<>();
    definition.options().forEach((name, value) -> properties.put(name.replace('_', '-'), value));
    SecretCipher cipher = new SecretCipher(context.config().nodeSecret());
    ciphertexts.forEach((name, value) -> properties.put(name, cipher.decryptValue(value)));
    RestCatalogClient client =
        new RestCatalogClient(context.tableStore(), definition.name(), properties);
    return new ForeignCatalog() {
      @Override
      public Optional<ForeignTable> findTable(ForeignName name) {
        return client
            .findVersion(name.schema(), name.name())
            .map(version -> new ForeignIcebergTable(name, version, client, context));
      }

      @Override
      public Map<String, List<String>> listTables() {
        return client.listTables();
      }
    };
  }
}
