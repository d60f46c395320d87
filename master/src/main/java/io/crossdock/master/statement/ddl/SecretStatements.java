package io.crossdock.master.statement.ddl;

import static io.crossdock.plan.SecretCipher.SECRET_OPTIONS;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.CatalogDefinition;
import io.crossdock.metastore.catalog.Secret;
import io.crossdock.metastore.stream.SourceCredentials;
import io.crossdock.plan.SecretCipher;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;

/** Stages CREATE, ALTER and DROP SECRET, and gives a new source the ciphertexts of its secrets. */
public final class SecretStatements {
  private SecretStatements() {}

  public static void createSecret(Statement.CreateSecret create, StatementScope scope) {
    if (scope.transaction().get(Secret.KEYSPACE, create.name()).isEmpty()) {
      scope.transaction().put(Secret.KEYSPACE, create.name(), encryptSecret(create.value(), scope));
    } else {
      CatalogStatements.reportProblem(
          create.ifNotExists(),
          SqlState.DUPLICATE_OBJECT,
          "secret \"%s\" already exists".formatted(create.name()),
          scope);
    }
  }

  public static void alterSecret(Statement.AlterSecret alter, StatementScope scope) {
    Secret oldSecret = getSecret(scope.transaction(), alter.name());
    Secret newSecret = encryptSecret(alter.value(), scope);
    scope.transaction().put(Secret.KEYSPACE, alter.name(), newSecret);
    SourceCredentials.replaceCiphertext(
        scope.transaction(), oldSecret.ciphertext(), newSecret.ciphertext());
  }

  private static Secret encryptSecret(Statement.Credential credential, StatementScope scope) {
    return new Secret(
        new SecretCipher(scope.services().context().config().nodeSecret())
            .encryptValue(credential.value()));
  }

  static Secret getSecret(MetadataView view, String name) {
    return view.get(Secret.KEYSPACE, name)
        .orElseThrow(
            () -> new QueryException(SqlState.UNDEFINED_OBJECT, describeMissingSecret(name)));
  }

  public static void dropSecrets(Statement.Drop drop, StatementScope scope) {
    for (QualifiedName name : drop.names()) {
      if (scope.transaction().get(Secret.KEYSPACE, name.name()).isEmpty()) {
        CatalogStatements.reportProblem(
            drop.ifExists(), SqlState.UNDEFINED_OBJECT, describeMissingSecret(name.name()), scope);
      } else {
        CatalogDefinition.checkSecretUnused(scope.transaction(), name.name());
        SourceCredentials.checkSecretUnused(
            scope.transaction(),
            name.name(),
            getSecret(scope.transaction(), name.name()).ciphertext());
      }
      scope.transaction().remove(Secret.KEYSPACE, name.name());
    }
  }

  /**
   * Returns {@code parsed}, with the ciphertexts of the secrets among the options if it creates a
   * source or a Kafka sink. The secret options take only a secret, and no other option takes one,
   * because errors quote their values.
   */
  public static ParsedStatement resolveSecrets(ParsedStatement parsed, MetadataView view) {
    Statement resolved =
        switch (parsed.statement()) {
          case Statement.CreateSource create ->
              new Statement.CreateSource(
                  create.name(),
                  create.ifNotExists(),
                  create.columns(),
                  create.watermark(),
                  create.primaryKey(),
                  addCiphertexts(create.options(), create.secretNames(), view),
                  Map.of());
          case Statement.CreateKafkaSink create ->
              new Statement.CreateKafkaSink(
                  create.name(),
                  create.ifNotExists(),
                  addCiphertexts(create.options(), create.secretNames(), view),
                  Map.of(),
                  create.query());
          default -> null;
        };
    return resolved == null
        ? parsed
        : new ParsedStatement(parsed.sql(), resolved, parsed.parameterCount());
  }

  private static Map<String, String> addCiphertexts(
      Map<String, String> plainOptions, Map<String, String> secretNames, MetadataView view) {
    Map<String, String> options = new LinkedHashMap<>(plainOptions);
    for (String optionName : SECRET_OPTIONS) {
      if (options.containsKey(optionName)) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "option \"%s\" requires the form SECRET name; see CREATE SECRET".formatted(optionName));
      }
    }
    secretNames.forEach((optionName, secretName) -> {
      if (!SECRET_OPTIONS.contains(optionName)) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "option \"%s\" takes no secret; only %s do".formatted(optionName, SECRET_OPTIONS));
      }
      options.put(optionName, getSecret(view, secretName).ciphertext());
    });
    return options;
  }

  private static String describeMissingSecret(String name) {
    return "secret \"%s\" does not exist".formatted(name);
  }
}
