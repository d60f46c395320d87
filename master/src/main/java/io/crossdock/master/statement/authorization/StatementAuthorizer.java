package io.crossdock.master.statement.authorization;

import io.crossdock.master.statement.ddl.RoleStatements;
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
 * Checks that the user may run a statement. {@link CatalogResolver} checks what its queries read,
 * {@link JobStatements} the owner of a batch job, and the {@link StreamService} that of a
 * materialized view or sink. A missing object passes, and the statement reports it.
 */
public final class StatementAuthorizer {
  private final StatementScope scope;
  private final AccessControl access;

  private StatementAuthorizer(StatementScope scope) {
    this.scope = scope;
    access = scope.getAccessControl();
  }

  public static void authorizeStatement(Statement statement, StatementScope scope) {
    new StatementAuthorizer(scope).checkStatement(statement);
  }

  private void checkStatement(Statement statement) {
    switch (statement) {
      case Statement.Explain explain -> checkStatement(explain.statement());
      case Statement.CreateJob create -> {
        create.statements().forEach(this::checkStatement);
        // Listing the transaction's relations would conflict with every checkpoint.
        new AccessControl(scope.transaction().getSnapshot(), scope.userName())
            .checkAnyPrivilege("create a job");
      }
      case Statement.CreateFunction create -> checkCreate(create.name(), false);
      case Statement.CreateTable create -> checkCreate(create.name(), false);
      case Statement.CreateTableAs create -> checkCreate(create.name(), create.orReplace());
      case Statement.CreateView create -> checkCreate(create.name(), create.orReplace());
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
      case Statement.CopyTo copy -> {
        if (copy.path() != null) {
          access.checkSuperuser("COPY to a file; psql's \\copy writes the client's files");
        }
      }
      case Statement.Truncate truncate ->
          truncate.tables().forEach(table -> checkRelation(table, Privilege.TRUNCATE));
      case Statement.CreateSchema _ -> access.checkSuperuser("create a schema");
      case Statement.CreateSource _ -> access.checkSuperuser("create a source");
      case Statement.CreateKafkaSink _ -> access.checkSuperuser("create a Kafka sink");
      case Statement.CreateSecret _ -> access.checkSuperuser("create a secret");
      case Statement.AddMaster _, Statement.DropMaster _ ->
          access.checkSuperuser("add or drop a master");
      case Statement.Backup _ -> access.checkSuperuser("write a backup");
      case Statement.DefineResourceGroup _,
          Statement.DropResourceGroup _,
          Statement.AssignResourceGroup _ ->
          access.checkSuperuser("change or assign a resource group");
      case Statement.ChangeOwner change -> {
        checkOwner(change.kind(), change.name());
        access.checkAssumable(change.ownerName());
        if (change.kind() != ObjectKind.SCHEMA && !access.canActAs(null)) {
          findRelation(change.name())
              .ifPresent(relation ->
                  new AccessControl(scope.transaction(), change.ownerName())
                      .checkSchema(relation.schemaName(), Privilege.CREATE));
        }
      }
      case Statement.RefreshView refresh ->
          checkOwner(ObjectKind.MATERIALIZED_VIEW, refresh.name());
      case Statement.AlterDefaultPrivileges _ ->
          access.checkAnyPrivilege("alter default privileges");
      case Statement.FinalizeUpgrade _ -> access.checkSuperuser("finalize an upgrade");
      case Statement.AlterSecret _ -> access.checkSuperuser("change a secret");
      case Statement.Call call ->
          TableProcedures.findOwnedTable(call)
              .ifPresentOrElse(
                  table -> checkOwner(ObjectKind.TABLE, table),
                  () -> access.checkSuperuser("call " + call.name()));
      case Statement.GrantRoles _ -> access.checkSuperuser("change the members of a role");
      case Statement.SetRoleVariable _ -> access.checkSuperuser("change the settings of a role");
      case Statement.DefineRole role -> {
        if (role.isCreate()
            || !role.name().equals(scope.userName())
            || role.isSuperuser() != null
            || role.connectionLimit() != null
            || role.canLogin() != null) {
          access.checkSuperuser("create or alter a role, except for the user's own password");
        }
      }
      case Statement.CreateMaterializedView create ->
          access.checkSchema(scope.resolveSchema(create.name()), Privilege.CREATE);
      case Statement.CreateSink create -> {
        access.checkSchema(scope.resolveSchema(create.name()), Privilege.CREATE);
        checkRelation(create.table(), Privilege.INSERT);
      }
      case Statement.Drop drop -> drop.names().forEach(name -> checkOwner(drop.kind(), name));
      case Statement.AlterColumns alter -> checkOwner(ObjectKind.TABLE, alter.table());
      case Statement.Comment comment -> checkOwner(comment.kind(), comment.name());
      case Statement.AddColumn add -> checkOwner(add.kind(), add.name());
      case Statement.Rename rename -> {
        checkOwner(rename.kind(), rename.name());
        access.checkSchema(scope.resolveSchema(rename.name()), Privilege.CREATE);
      }
      case Statement.SetOptions set -> checkOwner(set.kind(), set.name());
      case Statement.GrantPrivileges grant -> {
        if (grant.target() == Statement.GrantTarget.DATABASE) {
          access.checkSuperuser("change the privileges on the database");
        } else if (grant.target() == Statement.GrantTarget.SCHEMA) {
          grant.names().forEach(name -> checkOwner(ObjectKind.SCHEMA, name));
        } else {
          RoleStatements.listRelations(grant, scope).forEach(access::checkOwner);
        }
      }
      case Statement.Query _,
          Statement.SwapViews _,
          Statement.PauseJob _,
          Statement.ResumeJob _,
          Statement.ExecuteJob _,
          Statement.DropFunction _,
          Statement.AlterJob _,
          Statement.WaitForJob _,
          Statement.CancelJob _,
          Statement.SetVariable _,
          Statement.ShowVariable _,
          Statement.Begin _,
          Statement.SetTransaction _,
          Statement.DiscardAll _,
          Statement.Commit _,
          Statement.Rollback _,
          Statement.Prepare _,
          Statement.Execute _,
          Statement.SkippedCommand _,
          Statement.Savepoint _,
          Statement.ReleaseSavepoint _,
          Statement.RollbackToSavepoint _,
          Statement.DeclareCursor _,
          Statement.Fetch _,
          Statement.CloseCursor _,
          Statement.UnlistenAll _,
          Statement.Deallocate _ -> {}
    }
  }

  private void checkCreate(QualifiedName name, boolean orReplace) {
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

  private void checkRelation(QualifiedName name, Privilege privilege) {
    findRelation(name).ifPresent(relation -> access.checkRelation(relation, privilege));
  }

  private void checkOwner(ObjectKind kind, QualifiedName name) {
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
