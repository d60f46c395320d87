package io.crossdock.master.statement.authorization;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.Statement.Privilege;
import java.util.Optional;

/**
 * The privilege checks that statements share. {@link CatalogResolver} checks what their queries
 * read. A missing object passes, and the statement reports it.
 */
public final class StatementAuthorizer {
  private final StatementScope scope;
  private final AccessControl access;

  public StatementAuthorizer(StatementScope scope) {
    this.scope = scope;
    access = scope.getAccessControl();
  }

  public StatementScope getScope() {
    return scope;
  }

  public AccessControl getAccessControl() {
    return access;
  }

  /** Checks a statement that writes the rows of a query or a file into a table. */
  public void checkWrite(Statement statement) {
    switch (statement) {
      case Statement.CreateTableAs create -> checkCreate(create.name(), create.orReplace());
      case Statement.Insert insert -> {
        checkRelation(insert.table(), Privilege.INSERT);
        if (insert.isOverwrite()) {
          checkRelation(insert.table(), Privilege.DELETE);
        }
      }
      case Statement.ChangeRows change ->
          change
              .actions()
              .forEach(action ->
                  checkRelation(
                      change.table(),
                      switch (action) {
                        case INSERT -> Privilege.INSERT;
                        case UPDATE -> Privilege.UPDATE;
                        case DELETE -> Privilege.DELETE;
                        case NOTHING -> Privilege.SELECT;
                      }));
      case Statement.CopyFrom copy -> {
        if (!copy.isStdin()) {
          access.checkSuperuser("COPY from a file; psql's \\copy reads the client's files");
        }
        checkRelation(copy.table(), Privilege.INSERT);
      }
      default -> throw new IllegalArgumentException("statement is not a table write: " + statement);
    }
  }

  /** Checks that the user may create an object in the schema in which {@code name} resolves. */
  public void checkSchemaCreate(QualifiedName name) {
    access.checkSchema(scope.resolveSchema(name), Privilege.CREATE);
  }

  public void checkDrop(Statement.Drop drop) {
    drop.names().forEach(name -> checkOwner(drop.kind(), name));
  }

  public void checkRename(Statement.Rename rename) {
    checkOwner(rename.kind(), rename.name());
    checkSchemaCreate(rename.name());
  }

  public void checkOwnerChange(Statement.ChangeOwner change) {
    checkOwner(change.kind(), change.name());
    access.checkAssumable(change.ownerName());
    if (change.kind() != ObjectKind.SCHEMA && !access.canActAs(null)) {
      findRelation(change.name())
          .ifPresent(relation ->
              new AccessControl(scope.transaction(), change.ownerName())
                  .checkSchema(relation.schemaName(), Privilege.CREATE));
    }
  }

  public void checkCreate(QualifiedName name, boolean orReplace) {
    String schemaName = scope.resolveCreationSchema(name);
    access.checkSchema(schemaName, Privilege.CREATE);
    if (TemporarySchema.isTemporaryName(schemaName)) {
      // Listing the transaction's schemas would conflict with the temporary tables of others.
      new AccessControl(scope.transaction().getSnapshot(), scope.userName()).checkTemporaryTables();
    }
    if (orReplace) {
      findRelation(new QualifiedName(schemaName, name.name())).ifPresent(access::checkOwner);
    }
  }

  public void checkRelation(QualifiedName name, Privilege privilege) {
    findRelation(name).ifPresent(relation -> access.checkRelation(relation, privilege));
  }

  /** The statements of jobs and sinks check their owners themselves. */
  public void checkOwner(ObjectKind kind, QualifiedName name) {
    switch (kind) {
      case TABLE, VIEW, MATERIALIZED_VIEW, SOURCE ->
          findRelation(name).ifPresent(access::checkOwner);

      case SCHEMA ->
          scope
              .transaction()
              .get(Relations.SCHEMAS, name.name())
              .ifPresent(schema -> access.checkOwner(schema.ownerName(), "schema", schema.name()));
      case ROLE, SECRET -> access.checkSuperuser("drop a role or a secret");
      case JOB, SINK -> {}
    }
  }

  private Optional<Relation> findRelation(QualifiedName name) {
    return Relations.findRelation(scope.transaction(), scope.resolveSchema(name), name.name());
  }
}
