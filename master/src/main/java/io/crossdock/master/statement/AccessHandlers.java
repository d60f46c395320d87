package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.handleStatement;
import static io.crossdock.master.statement.StatementHandler.requireSuperuser;
import static io.crossdock.master.statement.StatementHandler.stageChange;

import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.ddl.OwnerStatements;
import io.crossdock.master.statement.ddl.ResourceGroupStatements;
import io.crossdock.master.statement.ddl.RoleStatements;
import io.crossdock.master.statement.ddl.SecretStatements;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import java.util.List;

/** The statements about roles, privileges, owners, resource groups and secrets. */
final class AccessHandlers {
  private AccessHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
                Statement.DefineRole.class,
                AccessHandlers::authorizeRoleDefinition,
                stageChange(
                    role -> role.isCreate() ? "CREATE ROLE" : "ALTER ROLE",
                    RoleStatements::defineRole))
            .withAuditRule(AuditRule.WITH_NUMBERS),
        handleStatement(
                Statement.SetRoleVariable.class,
                requireSuperuser("change the settings of a role"),
                stageChange("ALTER ROLE", RoleStatements::setVariable))
            .withAuditRule(AuditRule.WITH_NUMBERS.redactFailures()),
        handleStatement(
                Statement.Drop.class,
                StatementAuthorizer::checkDrop,
                stageChange("DROP ROLE", RoleStatements::dropRoles))
            .withCondition(drop -> drop.kind() == ObjectKind.ROLE),
        handleStatement(
            Statement.GrantRoles.class,
            requireSuperuser("change the members of a role"),
            stageChange(
                grant -> grant.isRevoke() ? "REVOKE ROLE" : "GRANT ROLE",
                RoleStatements::grantRoles)),
        handleStatement(
            Statement.GrantPrivileges.class,
            AccessHandlers::authorizeGrant,
            stageChange(
                grant -> grant.isRevoke() ? "REVOKE" : "GRANT", RoleStatements::grantPrivileges)),
        handleStatement(
                Statement.ChangeOwner.class,
                StatementAuthorizer::checkOwnerChange,
                stageChange(change -> "ALTER " + change.kind(), OwnerStatements::changeOwner))
            .withCondition(change -> change.kind() != ObjectKind.MATERIALIZED_VIEW),
        handleStatement(
            Statement.AlterDefaultPrivileges.class,
            (authorizer, _) ->
                authorizer.getAccessControl().checkAnyPrivilege("alter default privileges"),
            stageChange("ALTER DEFAULT PRIVILEGES", OwnerStatements::changeDefaults)),
        handleStatement(
                Statement.DefineResourceGroup.class,
                requireSuperuser("change or assign a resource group"),
                stageChange(
                    group -> (group.isCreate() ? "CREATE" : "ALTER") + " RESOURCE GROUP",
                    ResourceGroupStatements::defineGroup))
            .withAuditRule(AuditRule.WITH_NUMBERS),
        handleStatement(
            Statement.DropResourceGroup.class,
            requireSuperuser("change or assign a resource group"),
            stageChange("DROP RESOURCE GROUP", ResourceGroupStatements::dropGroup)),
        handleStatement(
            Statement.AssignResourceGroup.class,
            requireSuperuser("change or assign a resource group"),
            stageChange("ALTER ROLE", ResourceGroupStatements::assignGroup)),
        handleStatement(
            Statement.CreateSecret.class,
            requireSuperuser("create a secret"),
            stageChange("CREATE SECRET", SecretStatements::createSecret)),
        handleStatement(
            Statement.AlterSecret.class,
            requireSuperuser("change a secret"),
            stageChange("ALTER SECRET", SecretStatements::alterSecret)),
        handleStatement(
                Statement.Drop.class,
                StatementAuthorizer::checkDrop,
                stageChange("DROP SECRET", SecretStatements::dropSecrets))
            .withCondition(drop -> drop.kind() == ObjectKind.SECRET));
  }

  private static void authorizeRoleDefinition(
      StatementAuthorizer authorizer, Statement.DefineRole role) {
    if (role.isCreate()
        || !role.name().equals(authorizer.getScope().userName())
        || role.isSuperuser() != null
        || role.connectionLimit() != null
        || role.canLogin() != null) {
      authorizer
          .getAccessControl()
          .checkSuperuser("create or alter a role, except for the user's own password");
    }
  }

  private static void authorizeGrant(
      StatementAuthorizer authorizer, Statement.GrantPrivileges grant) {
    AccessControl access = authorizer.getAccessControl();
    if (grant.target() == Statement.GrantTarget.DATABASE) {
      access.checkSuperuser("change the privileges on the database");
    } else if (grant.target() == Statement.GrantTarget.SCHEMA) {
      grant.names().forEach(name -> authorizer.checkOwner(ObjectKind.SCHEMA, name));
    } else {
      RoleStatements.listRelations(grant, authorizer.getScope()).forEach(access::checkOwner);
    }
  }
}
