package io.crossdock.metastore.access;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one role may do, in one view of the metadata. Every failed check throws 42501. */
public final class AccessControl {
  private final MetadataView view;
  private final String userName;
  private final boolean isSuperuser;
  private final Set<String> roleNames = new HashSet<>();

  /** A role that was dropped during its session may do nothing. */
  public AccessControl(MetadataView view, String userName) {
    this.view = view;
    this.userName = userName;
    isSuperuser = view.get(Role.KEYSPACE, userName).map(Role::isSuperuser).orElse(false);
    Deque<String> pending = new ArrayDeque<>(List.of(userName));
    while (!pending.isEmpty()) {
      view.get(Role.KEYSPACE, pending.remove())
          .filter(role -> roleNames.add(role.name()))
          .ifPresent(role -> pending.addAll(role.groupNames()));
    }
    if (!roleNames.isEmpty()) {
      roleNames.add(Role.PUBLIC);
    }
  }

  /** Returns whether the user is {@code roleName}, or a direct or indirect member of it. */
  public boolean isMemberOf(String roleName) {
    return roleNames.contains(roleName);
  }

  /** Returns whether the user has the rights of the owner {@code ownerName}. */
  public boolean canActAs(@Nullable String ownerName) {
    return isSuperuser || roleNames.contains(ownerName);
  }

  /** {@code action} completes the sentence "only a superuser may". */
  public void checkSuperuser(String action) {
    if (!isSuperuser) {
      throw createDenied("only a superuser may " + action);
    }
  }

  /**
   * Requires membership in {@code roleName}. That is not enough for a superuser role, because a
   * member does not get that attribute.
   */
  public void checkAssumable(String roleName) {
    if (Role.getRole(view, roleName).isSuperuser()) {
      checkSuperuser("act as the superuser " + roleName);
    } else if (!canActAs(roleName)) {
      throw createDenied("must be a member of role \"%s\"".formatted(roleName));
    }
  }

  /**
   * Requires that the user may run statements as {@code roleName}, which also applies that role's
   * resource group.
   */
  public void checkRunAs(String roleName) {
    checkAssumable(roleName);
    if (!ResourceGroup.resolveGroup(view, roleName)
        .equals(ResourceGroup.resolveGroup(view, userName))) {
      checkSuperuser("act as a role of another resource group");
    }
  }

  public void checkOwner(String ownerName, String kindName, String objectName) {
    if (!canActAs(ownerName)) {
      throw createDenied("must be owner of %s \"%s\"".formatted(kindName, objectName));
    }
  }

  public void checkOwner(Relation relation) {
    checkOwner(relation.ownerName(), "relation", relation.name());
  }

  /**
   * Also requires USAGE on the relation's schema, and SELECT on the inputs of an error table.
   * Throws 40001 if only a later snapshot has the privilege.
   */
  public void checkRelation(Relation relation, Privilege privilege) {
    checkSchema(relation.schemaName(), Privilege.USAGE);
    if (!hasPrivilege(relation.ownerName(), relation.id(), privilege)) {
      if (hasPrivilege(null, Grants.buildSuccessorKey(relation.id()), privilege)) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: relation \"%s\" was swapped, and %s was granted, after the transaction's snapshot"
                .formatted(relation.name(), privilege));
      }
      throw createDenied(
          "permission denied for relation \"%s\": %s is required"
              .formatted(relation.name(), privilege));
    }
    if (relation.isErrorTable()) {
      DependencyChecks.checkErrorTableInputs(this, view, relation);
    }
  }

  /** Returns whether {@link #checkRelation} accepts SELECT. */
  public boolean canSelect(Relation relation) {
    if (!canReadDefinition(relation)) {
      return false;
    }
    try {
      checkRelation(relation, Privilege.SELECT);
      return true;
    } catch (QueryException _) {
      return false;
    }
  }

  /** A grant on the catalog omits PostgreSQL's system schemas, which can hold passwords. */
  public boolean hasForeignPrivilege(ForeignName table, Privilege privilege) {
    boolean isSystemSchema =
        table.schema().startsWith("pg_") || table.schema().equals("information_schema");
    return (!isSystemSchema
            && hasPrivilege(null, Grants.buildCatalogKey(table.catalog()), privilege))
        || hasPrivilege(null, Grants.buildForeignKey(table), privilege);
  }

  public void checkForeignTable(ForeignName table, Privilege privilege) {
    if (!hasForeignPrivilege(table, privilege)) {
      throw createDenied(
          "permission denied for table \"%s\": %s is required".formatted(table, privilege));
    }
  }

  /** Requires a privilege on the catalog or on one of its tables. */
  public void checkCatalog(String catalogName) {
    if (!isSuperuser
        && view.list(Grants.KEYSPACE).entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(Grants.buildCatalogKey(catalogName)))
            .flatMap(entry -> entry.getValue().entries().stream())
            .noneMatch(grant -> isMemberOf(grant.roleName()))) {
      throw createDenied("permission denied for catalog \"%s\"".formatted(catalogName));
    }
  }

  public boolean canReadDefinition(Relation relation) {
    return hasPrivilege(relation.ownerName(), relation.id(), Privilege.SELECT)
        && hasSchemaPrivilege(relation.schemaName(), Privilege.USAGE);
  }

  public boolean hasSchemaPrivilege(String schemaName, Privilege privilege) {
    return isSuperuser
        || view.get(Relations.SCHEMAS, schemaName)
            .map(schema ->
                hasPrivilege(schema.ownerName(), Grants.buildSchemaKey(schemaName), privilege))
            .orElse(true);
  }

  /** Accepts a missing schema, which the statement itself reports. */
  public void checkSchema(String schemaName, Privilege privilege) {
    if (!hasSchemaPrivilege(schemaName, privilege)) {
      throw createDenied(
          "permission denied for schema \"%s\": %s is required".formatted(schemaName, privilege));
    }
  }

  /**
   * Requires a privilege that a new role lacks: CREATE on a schema, or any on a relation, other
   * than temporary ones.
   */
  public void checkAnyPrivilege(String action) {
    if (!hasAnyPrivilege(false)) {
      throw createDenied(
          "permission denied to %s: a privilege on a relation, or CREATE on a schema, is required"
              .formatted(action));
    }
  }

  /** Returns false if the role can neither use nor create any relation. */
  public boolean canUseWarehouse() {
    return hasPrivilege(null, Grants.DATABASE_KEY, Privilege.TEMPORARY) || hasAnyPrivilege(true);
  }

  private boolean hasAnyPrivilege(boolean includesTemporaryTables) {
    return canCreatePermanentTables()
        || view.list(Relations.KEYSPACE).values().stream()
            .filter(relation ->
                includesTemporaryTables || !TemporarySchema.isTemporaryName(relation.schemaName()))
            .anyMatch(relation ->
                Stream.of(Privilege.values())
                    .anyMatch(
                        privilege -> hasPrivilege(relation.ownerName(), relation.id(), privilege)));
  }

  /** Temporary tables use the warehouse's space, so a role needs a grant that allows it to. */
  public void checkTemporaryTables() {
    if (!canCreateTemporaryTables()) {
      throw createDenied(
          "permission denied to create temporary tables: TEMPORARY on the database, or CREATE on a schema, is required");
    }
  }

  public boolean canCreateTemporaryTables() {
    return hasPrivilege(null, Grants.DATABASE_KEY, Privilege.TEMPORARY)
        || canCreatePermanentTables();
  }

  private boolean canCreatePermanentTables() {
    return isSuperuser
        || view.list(Relations.SCHEMAS).values().stream()
            .filter(schema -> !TemporarySchema.isTemporaryName(schema.name()))
            .anyMatch(schema ->
                hasPrivilege(
                    schema.ownerName(), Grants.buildSchemaKey(schema.name()), Privilege.CREATE));
  }

  /** {@code key} is that of the object's {@link Grants}. */
  public boolean hasPrivilege(@Nullable String ownerName, String key, Privilege privilege) {
    return canActAs(ownerName)
        || Grants.getGrants(view, key).entries().stream()
            .anyMatch(grant -> grant.privilege() == privilege && isMemberOf(grant.roleName()));
  }

  private static QueryException createDenied(String message) {
    return new QueryException(SqlState.INSUFFICIENT_PRIVILEGE, message);
  }
}
