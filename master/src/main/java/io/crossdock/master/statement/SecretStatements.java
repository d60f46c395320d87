package io.crossdock.master.statement;

import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.metadata.MetadataView;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stages CREATE and DROP SECRET, and gives a new source the values of its secrets. */
final class SecretStatements {
  /** No statement returns the value. */
  record Secret(Statement.Credential value) {}

  private static final Keyspace<Secret> KEYSPACE = new Keyspace<>("secrets", Secret.class);

  /** These options take only a secret, and no other option takes one: errors quote their values. */
  private static final List<String> SECRET_OPTIONS =
      List.of("sasl_password", "properties.ssl.key.password", "properties.ssl.keystore.key");

  private SecretStatements() {}

  static void createSecret(Statement.CreateSecret create, StatementScope scope) {
    if (scope.transaction().get(KEYSPACE, create.name()).isEmpty()) {
      scope.transaction().put(KEYSPACE, create.name(), new Secret(create.value()));
    } else {
      CatalogStatements.reportProblem(
          create.ifNotExists(),
          SqlState.DUPLICATE_OBJECT,
          "secret \"%s\" already exists".formatted(create.name()),
          scope);
    }
  }

  static void dropSecrets(Statement.Drop drop, StatementScope scope) {
    for (QualifiedName name : drop.names()) {
      if (scope.transaction().get(KEYSPACE, name.name()).isEmpty()) {
        CatalogStatements.reportProblem(
            drop.ifExists(), SqlState.UNDEFINED_OBJECT, describeMissingSecret(name.name()), scope);
      }
      scope.transaction().remove(KEYSPACE, name.name());
    }
  }

  /**
   * Returns {@code parsed}, with the values of the secrets among the options if it creates a
   * source.
   */
  static ParsedStatement resolveSecrets(ParsedStatement parsed, MetadataView view) {
    if (!(parsed.statement() instanceof Statement.CreateSource create)) {
      return parsed;
    }
    Map<String, String> options = new LinkedHashMap<>(create.options());
    for (String optionName : SECRET_OPTIONS) {
      if (options.containsKey(optionName)) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "option \"%s\" requires the form SECRET name; see CREATE SECRET".formatted(optionName));
      }
    }
    create
        .secretNames()
        .forEach((optionName, secretName) -> {
          if (!SECRET_OPTIONS.contains(optionName)) {
            throw new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "option \"%s\" takes no secret; only %s do".formatted(optionName, SECRET_OPTIONS));
          }
          Secret secret =
              view.get(KEYSPACE, secretName)
                  .orElseThrow(() ->
                      new QueryException(
                          SqlState.UNDEFINED_OBJECT, describeMissingSecret(secretName)));
          options.put(optionName, secret.value().value());
        });
    return new ParsedStatement(
        parsed.sql(),
        new Statement.CreateSource(
            create.name(),
            create.ifNotExists(),
            create.columns(),
            create.watermark(),
            options,
            Map.of()),
        parsed.parameterCount());
  }

  private static String describeMissingSecret(String name) {
    return "secret \"%s\" does not exist".formatted(name);
  }
}
