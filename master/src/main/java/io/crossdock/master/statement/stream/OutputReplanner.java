package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.ReadListener;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.vector.QueryException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans the stored statement of a view or sink again, for the columns of its existing table. */
public final class OutputReplanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutputReplanner.class);

  private record Input(String relationId, @Nullable String viewSql) {
    Input(Dependency dependency) {
      this(dependency.relationId(), dependency.viewSql());
    }
  }

  record Plans(LogicalPlan logical, StreamPlan stream) {}

  private record OutputQuery(
      ParsedQuery query, StreamTarget.Kind kind, Map<String, String> options) {}

  private OutputReplanner() {}

  /**
   * Returns empty unless the names resolve in {@code scope} to the output's recorded dependencies.
   */
  public static Optional<StreamPlan> planOutput(StreamOutput output, StatementScope scope) {
    EvaluationContext context = output.spec().plan().context();
    IdAllocator ids = new IdAllocator();
    Set<Input> inputs = new HashSet<>();
    try {
      SqlPlanner planner =
          createPlanner(
              output,
              scope,
              ids,
              relation ->
                  inputs.add(
                      new Input(Dependency.of(relation, output.ownerName(), Privilege.SELECT))));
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

  /**
   * Plans the output's query alone, without the conversion to its table or topic. Returns empty
   * unless the query reads relations with the recorded names in {@code scope}, and passes an error
   * of the planning to {@code errorListener}.
   */
  public static Optional<StreamPlan> planQuery(
      StreamOutput output, StatementScope scope, Consumer<QueryException> errorListener) {
    return planStages(
            output, scope, (planner, query) -> planner.planQuery(query, List.of()), errorListener)
        .map(Plans::stream);
  }

  /** Like {@link #planQuery}, with the conversion to the {@code columns} of a table sink. */
  static Optional<Plans> planSink(
      StreamOutput sink, List<TableColumn> columns, StatementScope scope) {
    Statement.CreateSink statement =
        (Statement.CreateSink) SqlParser.parseStatements(sink.sql()).getFirst().statement();
    return planStages(
        sink,
        scope,
        (planner, query) -> planner.planInsert(query, columns, statement.columnNames(), List.of()),
        _ -> {});
  }

  /**
   * Returns a transaction that is never committed, in which the inputs of {@code output} have the
   * names that its statement uses.
   */
  public static MetadataTransaction restoreInputNames(
      MetadataSnapshot snapshot, StreamOutput output) {
    MetadataTransaction transaction = new MetadataTransaction(snapshot);
    RelationIndex relations = new RelationIndex(snapshot);
    Set<String> viewTableIds =
        output.spec().plan().listViewIds().stream()
            .flatMap(viewId -> snapshot.get(StreamCatalog.OUTPUTS, viewId).stream())
            .map(StreamOutput::tableId)
            .collect(Collectors.toSet());
    for (Dependency dependency : output.dependencies()) {
      // A reader follows a view through a swap.
      (viewTableIds.contains(dependency.relationId())
              ? relations.findById(dependency.relationId())
              : relations.findRelation(dependency))
          .filter(relation ->
              dependency.privilege() == Privilege.SELECT
                  && !relation.getQualifiedName().equals(dependency.qualifiedName()))
          .map(relation ->
              relation.withName(
                  dependency
                      .qualifiedName()
                      .substring(Relation.formatQualifiedName(relation.schemaName(), "").length())))
          .ifPresent(relation -> Relations.putRelation(transaction, relation));
    }
    return transaction;
  }

  /** Returns a superuser's scope, because what a name refers to does not depend on privileges. */
  public static StatementScope createScope(
      StatementServices services, MetadataTransaction transaction, List<String> searchPath) {
    Role superuser =
        transaction.list(Role.KEYSPACE).values().stream()
            .filter(Role::isSuperuser)
            .findFirst()
            .orElseThrow();
    String quotedPath =
        searchPath.stream()
            .map(name -> '"' + name.replace("\"", "\"\"") + '"')
            .collect(Collectors.joining(", "));
    Instant now = Instant.now();
    return new StatementScope(
        services,
        transaction,
        superuser.name(),
        SessionSettings.DEFAULTS.withValue("search_path", quotedPath),
        now,
        now,
        _ -> {});
  }

  private static Optional<Plans> planStages(
      StreamOutput output,
      StatementScope scope,
      BiFunction<SqlPlanner, ParsedQuery, LogicalPlan> conversion,
      Consumer<QueryException> errorListener) {
    IdAllocator ids = new IdAllocator();
    Map<String, Relation> relations = new HashMap<>();
    try {
      OutputQuery query = parseQuery(output);
      LogicalPlan logical =
          conversion.apply(
              createPlanner(
                  output,
                  scope,
                  ids,
                  relation -> relations.put(relation.getQualifiedName(), relation)),
              query.query());
      Set<String> expectedNames =
          output.dependencies().stream()
              .filter(dependency -> dependency.privilege() == Privilege.SELECT)
              .map(Dependency::qualifiedName)
              .collect(Collectors.toSet());
      if (!relations.keySet().equals(expectedNames)) {
        return Optional.empty();
      }
      StreamPlan plan =
          new OutputPlanner(scope.getScanPlanner(), output.spec().plan().context(), ids)
              .planStream(
                  logical.root(),
                  OutputPlanner.createTarget(query.kind(), query.options()),
                  scan ->
                      scan.source() instanceof ScanSource.IcebergTable table
                          ? StreamCatalog.findView(
                                  scope.transaction(),
                                  requireNonNull(relations.get(table.name())).id())
                              .map(OutputPlanner::createViewInput)
                              .orElse(null)
                          : null);
      return Optional.of(new Plans(logical, plan));
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.debug("The query of output {} is invalid with this search path", output.getId(), e);
      errorListener.accept(QueryException.from(e));
      return Optional.empty();
    }
  }

  private static OutputQuery parseQuery(StreamOutput output) {
    return switch (SqlParser.parseStatements(output.sql()).getFirst().statement()) {
      case Statement.CreateMaterializedView view ->
          new OutputQuery(view.query(), StreamTarget.Kind.VIEW, view.options());
      case Statement.CreateSink sink ->
          new OutputQuery(sink.query(), StreamTarget.Kind.APPEND, sink.options());
      case Statement.CreateKafkaSink sink ->
          new OutputQuery(
              sink.query(),
              output.spec().plan().isAppendOnly()
                  ? StreamTarget.Kind.APPEND
                  : StreamTarget.Kind.CHANGES,
              sink.options());
      default ->
          throw new IllegalStateException(
              "the statement of output %s creates no view or sink".formatted(output.getId()));
    };
  }

  private static SqlPlanner createPlanner(
      StreamOutput output, StatementScope scope, IdAllocator ids, Consumer<Relation> readListener) {
    EvaluationContext context = output.spec().plan().context();
    return new SqlPlanner(
        scope
            .withSetting("timezone", context.timeZone())
            .createRelationResolver(
                new ReadListener((relation, _) -> readListener.accept(relation), _ -> {})),
        context,
        ids);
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
