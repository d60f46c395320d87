package io.crossdock.master.statement.ddl;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.DefaultGrant;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;

/** Authorizes and stages OWNER TO and ALTER DEFAULT PRIVILEGES. */
public final class OwnerStatements {
  private OwnerStatements() {}

  /** Requires that the user owns the object. */
  public static void changeOwner(Statement.ChangeOwner change, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    String ownerName = change.ownerName();
    String name = change.name().name();
    if (change.kind() == ObjectKind.SCHEMA) {
      Relations.checkSchemaExists(transaction, name);
      checkPermanent(name);
      transaction.put(
          Relations.SCHEMAS,
          name,
          new Relations.Schema(
              transaction.get(Relations.SCHEMAS, name).orElseThrow().id(), name, ownerName));
      return;
    }
    Relation relation =
        Relations.getRelation(transaction, scope.resolveSchema(change.name()), name);
    checkPermanent(relation.schemaName());
    relation.checkKind(change.kind() == ObjectKind.VIEW ? Relation.Kind.VIEW : Relation.Kind.TABLE);
    relation.checkNotMaintained();
    if (relation.kind() == Relation.Kind.VIEW) {
      List<QualifiedName> streamNames =
          DependencyChecks.listDependentOutputs(transaction, relation);
      if (!streamNames.isEmpty()) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "the streams %s read view \"%s\" with its owner's privileges"
                .formatted(streamNames, name));
      }
    }
    Relations.changeOwner(transaction, relation, ownerName);
  }

  public static void changeDefaults(Statement.AlterDefaultPrivileges change, StatementScope scope) {
    String ownerName = requireNonNullElse(change.ownerName(), scope.userName());
    scope.getAccessControl().checkAssumable(ownerName);
    if (change.schemaName() != null) {
      Relations.checkSchemaExists(scope.transaction(), change.schemaName());
    }
    for (String roleName : change.roleNames()) {
      if (!roleName.equals(Role.PUBLIC)) {
        Role.getRole(scope.transaction(), roleName);
      }
      for (Privilege privilege : change.privileges()) {
        DefaultGrant grant = new DefaultGrant(ownerName, change.schemaName(), roleName, privilege);
        if (change.isRevoke()) {
          scope.transaction().remove(DefaultGrant.KEYSPACE, grant.getKey());
        } else {
          scope.transaction().put(DefaultGrant.KEYSPACE, grant.getKey(), grant);
        }
      }
    }
  }

  private static void checkPermanent(String schemaName) {
    if (TemporarySchema.isTemporaryName(schemaName)) {
      throw QueryException.createUnsupported("OWNER TO of a temporary object");
    }
  }
}
