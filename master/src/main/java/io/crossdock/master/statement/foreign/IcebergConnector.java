package io.crossdock.master.statement.foreign;

import com.google.common.collect.Sets;
import io.crossdock.catalog.IcebergCatalogClient;
import io.crossdock.metastore.catalog.CatalogDefinition;
import io.crossdock.plan.SecretCipher;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.ForeignName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The tables of an Iceberg REST catalog or of AWS Glue. */
final class IcebergConnector implements CatalogConnector {
  private static final String URI_OPTION = "uri";
  private static final String OAUTH_URI_OPTION = "oauth2_server_uri";
  private static final String KEY_ID_OPTION = "access_key_id";
  private static final String SECRET_KEY_OPTION = "secret_access_key";
  private static final Set<String> GLUE_OPTIONS =
      Set.of("region", "catalog_id", KEY_ID_OPTION, SECRET_KEY_OPTION);

  @Override
  public Set<String> listOptionNames() {
    return Set.of(
        "type",
        URI_OPTION,
        "warehouse",
        OAUTH_URI_OPTION,
        "scope",
        "region",
        "catalog_id",
        KEY_ID_OPTION);
  }

  @Override
  public Set<String> listSecretOptionNames() {
    return Set.of("credential", "token", SECRET_KEY_OPTION);
  }

  @Override
  public void validateOptions(CatalogDefinition definition) {
    Map<String, String> options = definition.options();
    String type = options.getOrDefault("type", "rest").toLowerCase(Locale.ROOT);
    if (!Set.of("rest", "glue").contains(type)) {
      throw QueryException.createUnsupported(
          "an Iceberg catalog whose type is not 'rest' or 'glue'");
    }
    boolean isGlue = type.equals("glue");
    Set<String> names = Sets.union(options.keySet(), definition.secretNames().keySet());
    for (String name : Sets.difference(names, Set.of("type", URI_OPTION))) {
      checkOptions(
          GLUE_OPTIONS.contains(name) == isGlue,
          "option %s does not apply to the type '%s'".formatted(name, type));
    }
    checkOptions(
        names.contains(isGlue ? "region" : URI_OPTION),
        "the type '%s' requires the option %s".formatted(type, isGlue ? "region" : URI_OPTION));
    checkOptions(
        names.contains(KEY_ID_OPTION) == names.contains(SECRET_KEY_OPTION),
        "the options access_key_id and secret_access_key require each other");
    checkOptions(
        definition.secretNames().size() <= 1,
        "the options credential and token exclude each other");
    for (String name : List.of(URI_OPTION, OAUTH_URI_OPTION)) {
      checkOptions(
          !options.containsKey(name) || options.get(name).matches("(?i)https?://[^@?#,\\s]+"),
          "option %s must be one http or https URL without credentials and without a query"
              .formatted(name));
    }
  }

  private static void checkOptions(boolean isValid, String message) {
    if (!isValid) {
      throw new QueryException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }

  @Override
  public ForeignCatalog openCatalog(
      CatalogDefinition definition, Map<String, String> ciphertexts, MasterContext context) {
    Map<String, String> properties = new HashMap<>();
    definition.options().forEach((name, value) -> properties.put(name.replace('_', '-'), value));
    SecretCipher cipher = new SecretCipher(context.config().nodeSecret());
    ciphertexts.forEach(
        (name, value) -> properties.put(name.replace('_', '-'), cipher.decryptValue(value)));
    IcebergCatalogClient client =
        new IcebergCatalogClient(context.tableStore(), definition.name(), properties);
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
