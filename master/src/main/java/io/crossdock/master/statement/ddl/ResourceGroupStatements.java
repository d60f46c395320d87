package io.crossdock.master.statement.ddl;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Map;
import java.util.Set;

/** Stages the statements that define and assign resource groups. */
public final class ResourceGroupStatements {
  private static final int MAX_CPU_WEIGHT = 1000;

  private ResourceGroupStatements() {}

  public static void defineGroup(Statement.DefineResourceGroup definition, StatementScope scope) {
    String name = definition.name();
    if (definition.isCreate() && ResourceGroup.findGroup(scope.transaction(), name).isPresent()) {
      throw new QueryException(
          SqlState.DUPLICATE_OBJECT, "resource group \"%s\" already exists".formatted(name));
    }
    ResourceGroup base = definition.isCreate() ? ResourceGroup.DEFAULT : getGroup(scope, name);
    int cpuWeight = base.cpuWeight();
    int maxRunningQueries = base.maxRunningQueries();
    long timeoutMillis = base.maxStatementTimeoutMs();
    for (Map.Entry<String, String> option : definition.options().entrySet()) {
      switch (option.getKey()) {
        case "cpu_weight" -> cpuWeight = parseInteger(option, 1, MAX_CPU_WEIGHT);
        case "max_running_queries" ->
            maxRunningQueries = parseInteger(option, 0, Integer.MAX_VALUE);
        case "max_statement_timeout" ->
            timeoutMillis =
                SessionSettings.DEFAULTS
                    .withValue("statement_timeout", option.getValue())
                    .getStatementTimeout()
                    .toMillis();
        default ->
            throw new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "unknown option \"%s\"; a resource group has cpu_weight, max_running_queries and max_statement_timeout"
                    .formatted(option.getKey()));
      }
    }
    scope
        .transaction()
        .put(
            ResourceGroup.KEYSPACE,
            name,
            new ResourceGroup(name, cpuWeight, maxRunningQueries, timeoutMillis));
  }

  public static void dropGroup(Statement.DropResourceGroup drop, StatementScope scope) {
    if (ResourceGroup.findGroup(scope.transaction(), drop.name()).isEmpty()) {
      CatalogStatements.reportProblem(
          drop.ifExists(), SqlState.UNDEFINED_OBJECT, describeMissingGroup(drop.name()), scope);
      return;
    }
    Set<String> roleNames =
        Maps.filterValues(
                scope.transaction().list(ResourceGroup.ASSIGNMENTS),
                assignment -> assignment.groupName().equals(drop.name()))
            .keySet();
    if (drop.name().equals(ResourceGroup.DEFAULT.name())) {
      throw new QueryException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "the default resource group cannot be dropped");
    } else if (!roleNames.isEmpty()) {
      throw new QueryException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "resource group \"%s\" is assigned to the roles %s".formatted(drop.name(), roleNames));
    }
    scope.transaction().remove(ResourceGroup.KEYSPACE, drop.name());
  }

  public static void assignGroup(Statement.AssignResourceGroup assignment, StatementScope scope) {
    String roleName = Role.getRole(scope.transaction(), assignment.roleName()).name();
    if (assignment.groupName() == null) {
      scope.transaction().remove(ResourceGroup.ASSIGNMENTS, roleName);
    } else {
      scope
          .transaction()
          .put(
              ResourceGroup.ASSIGNMENTS,
              roleName,
              new ResourceGroup.Assignment(getGroup(scope, assignment.groupName()).name()));
    }
  }

  private static ResourceGroup getGroup(StatementScope scope, String name) {
    return ResourceGroup.findGroup(scope.transaction(), name)
        .orElseThrow(
            () -> new QueryException(SqlState.UNDEFINED_OBJECT, describeMissingGroup(name)));
  }

  private static String describeMissingGroup(String name) {
    return "resource group \"%s\" does not exist".formatted(name);
  }

  private static int parseInteger(Map.Entry<String, String> option, int minimum, int maximum) {
    Integer value = Ints.tryParse(option.getValue());
    if (value == null || value < minimum || value > maximum) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be an integer between %d and %d, but is %s"
              .formatted(option.getKey(), minimum, maximum, option.getValue()));
    }
    return value;
  }
}
