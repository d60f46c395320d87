package io.crossdock.master.statement.ddl;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.DefaultGrant;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.RoleOptions;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.GrantTarget;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Stages CREATE, ALTER and DROP ROLE, GRANT and REVOKE. */
public final class RoleStatements {
  private RoleStatements() {}

  public static void defineRole(Statement.DefineRole definition, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    String name = definition.name();
    if (definition.isCreate()
        && (name.equals(Role.PUBLIC) || transaction.get(Role.KEYSPACE, name).isPresent())) {
      throw new QueryException(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
    }
    definition.groupNames().forEach(groupName -> Role.getRole(transaction, groupName));
    Role base =
        definition.isCreate()
            ? new Role(
                UUID.randomUUID().toString(), name, false, false, null, definition.groupNames())
            : Role.getRole(transaction, name);
    ScramVerifier verifier = base.verifier();
    if (definition.password() != null) {
      String password = definition.password().value();
      verifier = password.isEmpty() ? null : ScramVerifier.fromPasswordOrText(password);
    }
    transaction.put(
        Role.KEYSPACE,
        name,
        new Role(
            base.id(),
            name,
            Objects.requireNonNullElse(definition.isSuperuser(), base.isSuperuser()),
            Objects.requireNonNullElse(definition.canLogin(), base.canLogin()),
            verifier,
            base.groupNames()));
    if (definition.connectionLimit() != null) {
      transaction.put(
          RoleOptions.KEYSPACE,
          name,
          new RoleOptions(
              definition.connectionLimit(), RoleOptions.getOptions(transaction, name).settings()));
    }
    checkSuperuserRemains(transaction);
  }

  public static void setVariable(Statement.SetRoleVariable set, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    String name = Role.getRole(transaction, set.roleName()).name();
    if (set.variable().name().startsWith("transaction_")) {
      throw QueryException.createUnsupported(
          "%1$s for a role; set default_%1$s".formatted(set.variable().name()));
    }
    RoleOptions options = RoleOptions.getOptions(transaction, name);
    SessionSettings settings =
        new SessionSettings(options.settings())
            .withVariable(set.variable(), SessionSettings.DEFAULTS);
    transaction.put(
        RoleOptions.KEYSPACE, name, new RoleOptions(options.connectionLimit(), settings.values()));
  }

  /**
   * Whether the directory knows a role cannot be checked, so the last other superuser stays too.
   */
  private static void checkSuperuserRemains(MetadataTransaction transaction) {
    if (streamLoginSuperusers(transaction).findAny().isEmpty()) {
      throw new QueryException(
          SqlState.OBJECT_IN_USE, "at least one superuser must be able to log in");
    } else if (!hasLocalSuperuser(transaction) && hasLocalSuperuser(transaction.getSnapshot())) {
      throw new QueryException(
          SqlState.OBJECT_IN_USE,
          "at least one superuser must be able to log in without being a member of role \"%s\""
              .formatted(Role.DIRECTORY_USERS));
    }
  }

  private static Stream<Role> streamLoginSuperusers(MetadataView view) {
    return view.list(Role.KEYSPACE).values().stream()
        .filter(role -> role.isSuperuser() && role.canLogin() && role.verifier() != null);
  }

  private static boolean hasLocalSuperuser(MetadataView view) {
    return streamLoginSuperusers(view)
        .anyMatch(role -> !new AccessControl(view, role.name()).isMemberOf(Role.DIRECTORY_USERS));
  }

  public static void dropRoles(Statement.Drop drop, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    for (QualifiedName qualifiedName : drop.names()) {
      String name = qualifiedName.name();
      if (transaction.get(Role.KEYSPACE, name).isEmpty()) {
        CatalogStatements.reportProblem(
            drop.ifExists(),
            SqlState.UNDEFINED_OBJECT,
            "role \"%s\" does not exist".formatted(name),
            scope);
        continue;
      } else if (name.equals(scope.userName())) {
        throw new QueryException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
      }
      checkOwnsNothing(transaction, name);
      transaction.remove(Role.KEYSPACE, name);
      transaction.remove(RoleOptions.KEYSPACE, name);
      DefaultGrant.removeGrants(
          transaction, grant -> grant.ownerName().equals(name) || grant.roleName().equals(name));
      transaction.remove(ResourceGroup.ASSIGNMENTS, name);
      // A later role of the same name must inherit neither members nor privileges.
      transaction
          .list(Role.KEYSPACE)
          .values()
          .forEach(role -> changeMembership(transaction, role, name, true));
      transaction
          .list(Grants.KEYSPACE)
          .forEach((key, grants) ->
              changeGrants(
                  transaction,
                  key,
                  grants.entries().stream().filter(grant -> grant.roleName().equals(name)).toList(),
                  true));
    }
    checkSuperuserRemains(transaction);
  }

  private static void checkOwnsNothing(MetadataView view, String roleName) {
    Stream.of(
            view.list(Relations.KEYSPACE).values().stream()
                .filter(relation -> relation.ownerName().equals(roleName))
                .map(relation -> "relation " + relation.getQualifiedName()),
            view.list(Relations.SCHEMAS).values().stream()
                .filter(schema -> schema.ownerName().equals(roleName))
                .map(schema -> "schema " + schema.name()),
            view.list(StoredFunction.KEYSPACE).values().stream()
                .filter(function -> function.ownerName().equals(roleName))
                .map(function -> "function " + function.name()),
            view.list(DurableJob.KEYSPACE).values().stream()
                .filter(job -> job.userName().equals(roleName))
                .map(job -> "job " + job.name()))
        .flatMap(descriptions -> descriptions)
        .findFirst()
        .ifPresent(description -> {
          throw new QueryException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "role \"%s\" cannot be dropped because it owns %s".formatted(roleName, description));
        });
  }

  public static void grantRoles(Statement.GrantRoles grant, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    for (String groupName : grant.groupNames()) {
      Role.getRole(transaction, groupName);
      for (String memberName : grant.memberNames()) {
        Role member = Role.getRole(transaction, memberName);
        if (!grant.isRevoke() && new AccessControl(transaction, groupName).isMemberOf(memberName)) {
          throw new QueryException(
              SqlState.INVALID_GRANT_OPERATION,
              "role \"%s\" is a member of role \"%s\"".formatted(groupName, memberName));
        }
        changeMembership(transaction, member, groupName, grant.isRevoke());
      }
    }
    checkSuperuserRemains(transaction);
  }

  private static void changeMembership(
      MetadataTransaction transaction, Role member, String groupName, boolean isRevoke) {
    List<String> groupNames = changeElements(member.groupNames(), List.of(groupName), isRevoke);
    if (!groupNames.equals(member.groupNames())) {
      transaction.put(Role.KEYSPACE, member.name(), member.withGroupNames(groupNames));
    }
  }

  /** Throws 42704 for a missing role. */
  static List<Grants.Grant> listGrants(
      List<String> roleNames, Set<Statement.Privilege> privileges, StatementScope scope) {
    List<Grants.Grant> entries = new ArrayList<>();
    for (String roleName : roleNames) {
      if (!roleName.equals(Role.PUBLIC)) {
        Role.getRole(scope.transaction(), roleName);
      }
      privileges.forEach(privilege -> entries.add(new Grants.Grant(roleName, privilege)));
    }
    return entries;
  }

  public static void grantPrivileges(Statement.GrantPrivileges grant, StatementScope scope) {
    List<Grants.Grant> entries = listGrants(grant.roleNames(), grant.privileges(), scope);
    Stream<String> keys =
        switch (grant.target()) {
          case DATABASE -> grant.names().stream().map(RoleStatements::getDatabaseKey);
          case SCHEMA -> listSchemaNames(grant, scope).stream().map(Grants::buildSchemaKey);
          case TABLE, ALL_TABLES_IN_SCHEMA ->
              listRelations(grant, scope).stream().map(Relation::id);
        };
    keys.forEach(key -> changeGrants(scope.transaction(), key, entries, grant.isRevoke()));
  }

  private static String getDatabaseKey(QualifiedName database) {
    if (!database.name().equals(QualifiedName.DATABASE_NAME)) {
      throw new QueryException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist".formatted(database.name()));
    }
    return Grants.DATABASE_KEY;
  }

  /** Returns the relations of a grant whose target is neither SCHEMA nor DATABASE. */
  public static List<Relation> listRelations(
      Statement.GrantPrivileges grant, StatementScope scope) {
    if (grant.target() == GrantTarget.TABLE) {
      return grant.names().stream()
          .map(name ->
              Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name()))
          .toList();
    }
    return Relations.listRelations(scope.transaction(), listSchemaNames(grant, scope));
  }

  private static List<String> listSchemaNames(
      Statement.GrantPrivileges grant, StatementScope scope) {
    List<String> names = grant.names().stream().map(QualifiedName::name).toList();
    names.forEach(name -> Relations.checkSchemaExists(scope.transaction(), name));
    return names;
  }

  static void changeGrants(
      MetadataTransaction transaction, String key, List<Grants.Grant> entries, boolean isRevoke) {
    if (!entries.isEmpty()) {
      transaction.put(
          Grants.KEYSPACE,
          key,
          new Grants(
              changeElements(Grants.getGrants(transaction, key).entries(), entries, isRevoke)));
    }
  }

  private static <T> List<T> changeElements(List<T> current, List<T> changed, boolean isRemoval) {
    return isRemoval
        ? current.stream().filter(element -> !changed.contains(element)).toList()
        : Stream.concat(current.stream(), changed.stream()).distinct().toList();
  }
}
