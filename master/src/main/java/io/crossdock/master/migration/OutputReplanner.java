package io.crossdock.master.migration;

import io.crossdock.master.statement.query.ReadListener;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.stream.OutputPlanner;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.stream.StreamTarget;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans the stored statement of a view or sink again, for the columns of its existing table. */
final class OutputReplanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutputReplanner.class);

  private record Input(String relationId, @Nullable String viewSql) {
    Input(Dependency dependency) {
      this(dependency.relationId(), dependency.viewSql());
    }
  }

  private OutputReplanner() {}

  /**
   * Returns empty unless the names resolve in {@code scope} to the output's recorded dependencies.
   */
  static Optional<StreamPlan> planOutput(StreamOutput output, StatementScope scope) {
    EvaluationContext context = output.spec().plan().context();
    IdAllocator ids = new IdAllocator();
    Set<Input> inputs = new HashSet<>();
    try {
      SqlPlanner planner =
          new SqlPlanner(
              scope
                  .withSetting("timezone", context.timeZone())
                  .createRelationResolver(
                      new ReadListener(
                          (relation, _) ->
                              inputs.add(
                                  new Input(
                                      Dependency.of(
                                          relation, output.ownerName(), Privilege.SELECT))),
                          _ -> {})),
              context,
              ids);
      LogicalPlan logical = planStatement(output, planner);
      Set<Input> expectedInputs =
          output.dependencies().stream()
              .filter(dependency -> dependency.privilege() == Privilege.SELECT)
              .map(Input::new)
              .collect(Collectors.toSet());
      if (!inputs.equals(expectedInputs)) {
        return Optional.empty();
      }
      StreamTarget target =
          new StreamTarget(
              output.sinkName() == null ? StreamTarget.Kind.VIEW : StreamTarget.Kind.APPEND,
              output.spec().retentionMicros(),
              null);
      return Optional.of(
          new OutputPlanner(scope.getScanPlanner(), context, ids)
              .planStream(logical.root(), target, _ -> null));
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.debug("The query of output {} is invalid with this search path", output.getId(), e);
      return Optional.empty();
    }
  }

  private static LogicalPlan planStatement(StreamOutput output, SqlPlanner planner) {
    Statement statement = SqlParser.parseStatements(output.sql()).getFirst().statement();
    List<TableColumn> columns = output.spec().table().columns();
    return statement instanceof Statement.CreateSink sink
        ? planner.planInsert(sink.query(), columns, sink.columnNames(), List.of())
        : planner.planInsert(
            ((Statement.CreateMaterializedView) statement).query(),
            // The length of a view's column pads on reading, and limits no value.
            columns.stream().map(column -> column.withModifier(null)).toList(),
            List.of(),
            List.of());
  }
}
