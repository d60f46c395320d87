package io.crossdock.master.statement.foreign;

import io.crossdock.metastore.catalog.CatalogDefinition;
import io.crossdock.plan.PostgresEndpoint;
import io.crossdock.plan.SecretCipher;
import io.crossdock.scheduler.MasterContext;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The relations of one PostgreSQL database. */
final class PostgresConnector implements CatalogConnector {
  @Override
  public Set<String> listOptionNames() {
    return PostgresEndpoint.OPTION_NAMES;
  }

  @Override
  public Set<String> listSecretOptionNames() {
    return Set.of(PostgresEndpoint.PASSWORD);
  }

  @Override
  public void validateOptions(CatalogDefinition definition) {
    new PostgresEndpoint(definition.name(), definition.options()).validateOptions();
  }

  @Override
  public ForeignCatalog openCatalog(
      CatalogDefinition definition, Map<String, String> ciphertexts, MasterContext context) {
    Map<String, String> options = new TreeMap<>(definition.options());
    options.putAll(ciphertexts);
    return new PostgresDatabase(
        new PostgresEndpoint(definition.name(), options),
        new SecretCipher(context.config().nodeSecret()));
  }
}
