package io.crossdock.metastore.access;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Checks the user functions whose bodies the plan of an output contains. */
final class PlannedFunctions {
  private PlannedFunctions() {}

  /** A dropped function fails the output only when its name gets another definition. */
  static void checkDefinitions(MetadataView metadata, StreamOutput output) {
    for (StoredFunction planned : output.functions()) {
      if (metadata
          .get(
              StoredFunction.KEYSPACE,
              StoredFunction.buildKey(planned.schemaName(), planned.name()))
          .filter(current -> current.redefinesFunction(planned))
          .isPresent()) {
        throw new QueryException(
            SqlState.UNDEFINED_FUNCTION,
            "function %s.%s was replaced".formatted(planned.schemaName(), planned.name()));
      }
    }
  }

  /**
   * Requires USAGE on the schema of each function of {@code output} that {@code sql} calls, at any
   * depth. If a name without a schema matches several of them, one suffices.
   */
  static void checkUsage(AccessControl access, StreamOutput output, String sql) {
    Predicate<StoredFunction> isUsable =
        function -> access.hasSchemaPrivilege(function.schemaName(), Privilege.USAGE);
    if (output.functions().stream().allMatch(isUsable)) {
      return;
    }
    Set<QualifiedName> seenNames = new HashSet<>(SqlParser.listCalledNames(sql));
    Deque<QualifiedName> pendingNames = new ArrayDeque<>(seenNames);
    while (!pendingNames.isEmpty()) {
      QualifiedName name = pendingNames.remove();
      List<StoredFunction> candidates =
          output.functions().stream()
              .filter(function ->
                  name.schema() == null
                      ? function.name().equals(name.name())
                      : function.getQualifiedName().equals(name))
              .toList();
      if (candidates.isEmpty()) {
        continue;
      }
      StoredFunction function =
          candidates.stream().filter(isUsable).findFirst().orElse(candidates.getFirst());
      access.checkSchema(function.schemaName(), Privilege.USAGE);
      SqlParser.listCalledNames("SELECT " + function.definition().body()).stream()
          .map(called ->
              called.schema() == null
                  ? new QualifiedName(function.schemaName(), called.name())
                  : called)
          .filter(seenNames::add)
          .forEach(pendingNames::add);
    }
  }
}
