package io.crossdock.master.statement.ddl;

import io.crossdock.master.statement.foreign.CatalogConnector;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.CatalogDefinition;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Stages CREATE CATALOG, DROP CATALOG and the grants on catalogs and their tables. */
public final class CatalogDefinitions {
  /** A row of {@code system.catalogs}. */
  public record CatalogRow(String name, String connector) {}

  private CatalogDefinitions() {}

  public static List<CatalogRow> listRows(MetadataView view) {
    return view.list(CatalogDefinition.KEYSPACE).values().stream()
        .map(catalog -> new CatalogRow(catalog.name(), catalog.connectorName()))
        .toList();
  }

  public static void createCatalog(Statement.CreateCatalog create, StatementScope scope) {
    if (create.name().equals(QualifiedName.DATABASE_NAME)
        || scope.transaction().get(CatalogDefinition.KEYSPACE, create.name()).isPresent()) {
      CatalogStatements.reportProblem(
          create.ifNotExists(),
          SqlState.DUPLICATE_OBJECT,
          "catalog \"%s\" already exists".formatted(create.name()),
          scope);
      return;
    }
    CatalogConnector connector = CatalogConnector.getConnector(create.connectorName());
    checkOptionNames(create.options().keySet(), connector.listOptionNames(), connector);
    checkOptionNames(create.secretNames().keySet(), connector.listSecretOptionNames(), connector);
    create
        .secretNames()
        .values()
        .forEach(name -> SecretStatements.getSecret(scope.transaction(), name));
    CatalogDefinition definition =
        new CatalogDefinition(
            create.name(), create.connectorName(), create.options(), create.secretNames());
    connector.validateOptions(definition);
    scope.transaction().put(CatalogDefinition.KEYSPACE, create.name(), definition);
  }

  private static void checkOptionNames(
      Set<String> names, Set<String> validNames, CatalogConnector connector) {
    for (String name : names) {
      if (!validNames.contains(name)) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid option \"%s\"; the options are %s, and with the form SECRET name, %s"
                .formatted(
                    name,
                    new TreeSet<>(connector.listOptionNames()),
                    new TreeSet<>(connector.listSecretOptionNames())));
      }
    }
  }

  /** A later catalog of the same name must inherit no grant. */
  public static void dropCatalog(Statement.DropCatalog drop, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    if (transaction.get(CatalogDefinition.KEYSPACE, drop.name()).isEmpty()) {
      CatalogStatements.reportProblem(
          drop.ifExists(),
          SqlState.UNDEFINED_OBJECT,
          "catalog \"%s\" does not exist".formatted(drop.name()),
          scope);
      return;
    }
    transaction.remove(CatalogDefinition.KEYSPACE, drop.name());
    transaction.list(Grants.KEYSPACE).keySet().stream()
        .filter(key -> key.startsWith(Grants.buildCatalogKey(drop.name())))
        .forEach(key -> transaction.remove(Grants.KEYSPACE, key));
  }

  /**
   * The other system is not asked, so a grant can precede its table and a revocation outlast it.
   */
  public static void grantPrivileges(Statement.GrantForeign grant, StatementScope scope) {
    Stream.concat(grant.catalogNames().stream(), grant.tables().stream().map(ForeignName::catalog))
        .forEach(name -> CatalogDefinition.getDefinition(scope.transaction(), name));
    List<Grants.Grant> entries =
        RoleStatements.listGrants(grant.roleNames(), grant.privileges(), scope);
    Stream.concat(
            grant.catalogNames().stream().map(Grants::buildCatalogKey),
            grant.tables().stream().map(Grants::buildForeignKey))
        .forEach(key ->
            RoleStatements.changeGrants(scope.transaction(), key, entries, grant.isRevoke()));
  }
}
