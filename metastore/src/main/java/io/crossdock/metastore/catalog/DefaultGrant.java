package io.crossdock.metastore.catalog;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.sql.Statement.Privilege;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A privilege that {@code roleName} gets on each relation that {@code ownerName} creates. It is
 * also a row of {@code system.default_privileges}.
 *
 * @param schemaName null for every schema
 */
public record DefaultGrant(
    String ownerName, @Nullable String schemaName, String roleName, Privilege privilege) {
  public static final Keyspace<DefaultGrant> KEYSPACE =
      new Keyspace<>("default_grants", DefaultGrant.class);

  public String getKey() {
    return String.join(
        "\0", ownerName, requireNonNullElse(schemaName, ""), roleName, privilege.name());
  }

  /** Sets the grants of a new relation. */
  public static void applyGrants(MetadataTransaction transaction, Relation relation) {
    List<Grants.Grant> grants =
        transaction.list(KEYSPACE).values().stream()
            .filter(grant ->
                grant.ownerName.equals(relation.ownerName())
                    && (grant.schemaName == null || grant.schemaName.equals(relation.schemaName())))
            .map(grant -> new Grants.Grant(grant.roleName, grant.privilege))
            .distinct()
            .toList();
    if (!grants.isEmpty() && !TemporarySchema.isTemporaryName(relation.schemaName())) {
      transaction.put(Grants.KEYSPACE, relation.id(), new Grants(grants));
    }
  }

  public static void removeGrants(MetadataTransaction transaction, Predicate<DefaultGrant> filter) {
    transaction.list(KEYSPACE).values().stream()
        .filter(filter)
        .forEach(grant -> transaction.remove(KEYSPACE, grant.getKey()));
  }
}
