package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.master.statement.query.ReadListener;
import io.crossdock.master.statement.query.StatementContext;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.DroppedSink;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sql.stream.ViewInput;
import io.crossdock.streaming.StreamService;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stages one {@code CREATE MATERIALIZED VIEW} or {@code CREATE SINK}. */
final class OutputCreator {

  private final MasterContext master;
  private final StagedStatement staged;
  private final StatementContext context;
  private final MetadataTransaction transaction;
  private final StartOffsetValidator history;
  private final String sql;
  private final IdAllocator ids = new IdAllocator();
  private final Set<Dependency> dependencies = new LinkedHashSet<>();
  private final Set<StoredFunction> functions = new LinkedHashSet<>();
  private final Map<String, String> joinedTableIds = new TreeMap<>();

  /** The relations that the planner has resolved, by the qualified names that its scans have. */
  private final Map<String, Relation> resolvedRelations = new HashMap<>();

  /** The role with whose privileges the output runs. A replaced sink keeps it. */
  private String ownerName;

  OutputCreator(
      MasterContext master,
      StagedStatement staged,
      StatementContext context,
      StartOffsetValidator history,
      String sql) {
    this.history = history;
    this.master = master;
    this.staged = staged;
    this.context = context;
    this.sql = sql;
    transaction = context.getTransaction();
    ownerName = context.getEvaluationContext().userName();
  }

  private SqlPlanner createPlanner() {
    return new SqlPlanner(
        context.createRelationResolver(new ReadListener(this::addReadDependency, functions::add)),
        getOwnerContext(),
        ids);
  }

  private EvaluationContext getOwnerContext() {
    return context.getEvaluationContext().withUserName(ownerName);
  }

  private void addReadDependency(Relation relation, Optional<String> viewOwnerName) {
    resolvedRelations.put(relation.getQualifiedName(), relation);
    addDependency(
        relation, viewOwnerName.orElse(ownerName), Privilege.SELECT, viewOwnerName.isEmpty());
  }

  private void addDependency(
      Relation relation, String roleName, Privilege privilege, boolean isDirect) {
    new AccessControl(transaction, roleName).checkRelation(relation, privilege);
    Dependency dependency = Dependency.of(relation, roleName, privilege, isDirect);
    dependencies.add(
        transaction
            .get(ViewBinding.KEYSPACE, relation.id())
            .map(binding -> binding.buildSignature(context.getEvaluationContext().timeZone()))
            .map(dependency::withViewSignature)
            .orElse(dependency));
  }

  static String getErrorTableName(String outputName) {
    return outputName + StreamService.ERROR_TABLE_SUFFIX;
  }

  StreamOutput createView(QualifiedName name, Statement.CreateMaterializedView statement) {
    StreamOptions.checkOptionNames(
        statement.options(),
        Set.of(
            StreamOptions.RETENTION,
            StreamOptions.ALLOWED_LATENESS,
            StreamOptions.PARALLELISM,
            StreamOptions.UPDATE_MODE));
    LogicalPlan logical = createPlanner().planQuery(statement.query(), List.of());

    StreamPlan plan =
        planStream(
            logical.root(),
            OutputPlanner.createTarget(StreamTarget.Kind.VIEW, statement.options()));
    int keyGroupCount = getKeyGroupCount(statement.options(), plan);
    // Every check precedes the first file.
    StreamOptions.isCopyOnWrite(statement.options());
    Relations.checkNameAvailable(
        transaction, requireNonNull(name.schema()), getErrorTableName(name.name()));
    String outputId = staged.getNewObjectId();
    history.startOutput(listInputs(outputId, plan));
    Relation table =
        createTable(
            name,
            Relation.Kind.MATERIALIZED_VIEW,
            logical.fields(),
            logical.modifiers(),
            findJobId(outputId, plan));
    return createOutput(
        outputId,
        null,
        plan,
        table,
        createErrorTable(name, outputId, plan),
        keyGroupCount,
        statement.options());
  }

  StreamOutput createSink(QualifiedName name, Statement.CreateSink statement, Relation table) {
    StreamPlan plan = planSink(statement, table);
    String outputId = staged.getNewObjectId();
    SinkTarget target = new SinkTarget.Table(table);
    List<DroppedSink> predecessors = startSink(outputId, name, plan, target, statement.options());
    Relation errorTable = acquireErrorTable(outputId, name, plan, target, predecessors);
    return createOutput(
        outputId, name, plan, table, errorTable, getKeyGroupCount(Map.of(), plan), Map.of());
  }

  StreamOutput createKafkaSink(QualifiedName name, Statement.CreateKafkaSink statement) {
    KafkaSinkPlanner planner = new KafkaSinkPlanner(name, statement.options(), ids);
    LogicalPlan query = createPlanner().planQuery(statement.query(), List.of());
    PlanNode messages = planner.encodeRows(query);
    StreamTarget target =
        OutputPlanner.createTarget(
            planner.isUpsert() ? StreamTarget.Kind.CHANGES : StreamTarget.Kind.APPEND,
            statement.options());
    StreamPlan plan = planStream(messages, target);
    // Only plain events have an order in which the last row of a key can win.
    boolean isOrdered = plan.stages().size() == 1 && !plan.listSources().isEmpty();
    if (planner.isUpsert() && !isOrdered && !planner.hasUniqueKeys(query)) {
      plan = planStream(planner.requireUniqueKeys(messages), target);
    }
    TopicTarget topic = staged.prepareSink(planner.createTarget(plan));
    String outputId = staged.getNewObjectId();
    SinkTarget topicTarget = new SinkTarget.Topic(topic);
    List<DroppedSink> predecessors =
        startSink(outputId, name, plan, topicTarget, statement.options());
    Relation errorTable = acquireErrorTable(outputId, name, plan, topicTarget, predecessors);
    if (!StreamOptions.allowsDuplicates(statement.options())) {
      Map<TopicTarget.Predecessor, List<String>> sourceIdsByPublisher = new LinkedHashMap<>();
      for (DroppedSink dropped : predecessors.stream().distinct().toList()) {
        DroppedSink.Details details = requireNonNull(dropped.details());
        for (TopicTarget.Predecessor publisher : details.publishers()) {
          sourceIdsByPublisher
              .computeIfAbsent(publisher, _ -> new ArrayList<>())
              .add(details.sourceId());
        }
      }
      topic =
          topic.withPredecessors(
              sourceIdsByPublisher.entrySet().stream()
                  .map(entry -> entry.getKey().resumeInputs(entry.getValue()))
                  .toList());
    }
    StreamOutput sink =
        createOutput(
            outputId,
            name,
            plan,
            errorTable,
            errorTable,
            getKeyGroupCount(Map.of(), plan),
            Map.of());
    return sink.withSpec(sink.spec().withTopic(topic));
  }

  /** Returns the dropped sinks that the new one resumes. */
  private List<DroppedSink> startSink(
      String outputId,
      QualifiedName name,
      StreamPlan plan,
      SinkTarget target,
      Map<String, String> options) {
    return history.startSink(
        outputId,
        name.name(),
        plan,
        listInputs(outputId, plan),
        Maps.transformValues(listJoinedTables(plan), Relation::id),
        target,
        options);
  }

  /** Returns the sink's error table, which is that of the dropped sink that it resumes, if any. */
  private Relation acquireErrorTable(
      String outputId,
      QualifiedName name,
      StreamPlan plan,
      SinkTarget target,
      List<DroppedSink> predecessors) {
    DroppedErrorTables errorTables = new DroppedErrorTables(master.tableStore(), transaction);
    return errorTables
        .findTable(predecessors, requireNonNull(name.schema()), ownerName)
        // The privilege check of an error table follows the error tables that its output joins.
        .filter(table ->
            !table.id().equals(target.getId())
                && listJoinedTables(plan).values().stream()
                    .noneMatch(joined -> joined.isErrorTable() || joined.id().equals(table.id())))
        .map(table ->
            errorTables.attachTable(
                table, getErrorTableName(name.name()), ownerName, findJobId(outputId, plan)))
        .orElseGet(() -> createErrorTable(name, outputId, plan));
  }

  private int getKeyGroupCount(Map<String, String> options, StreamPlan plan) {
    return StreamOptions.getKeyGroupCount(
        options, plan, master.membership().getLiveWorkers().size());
  }

  /** Returns a sink with the id, and so the offsets, of {@code previous}. */
  StreamOutput replaceSink(
      StreamOutput previous, Statement.CreateSink statement, Relation table, Relation errorTable) {
    new AccessControl(transaction, ownerName).checkAssumable(errorTable.ownerName());
    ownerName = errorTable.ownerName();
    StreamPlan plan = planSink(statement, table);
    for (StreamPlan checked : List.of(previous.spec().plan(), plan)) {
      StartOffsetValidator.requireStateless(checked, "CREATE OR REPLACE");
    }
    if (!listSourceIds(plan).equals(previous.spec().sourceIds())) {
      throw QueryException.createUnsupported("CREATE OR REPLACE SINK with another source");
    }
    if (listJoinedTables(plan).values().stream()
        .anyMatch(joined ->
            joined.isErrorTable() && !previous.joinedTableIds().containsValue(joined.id()))) {
      throw QueryException.createUnsupported(
          "CREATE OR REPLACE SINK that adds a join with an error table");
    }
    joinedTableIds.putAll(previous.joinedTableIds());
    StreamOutput sink =
        createOutput(previous.getId(), previous.sinkName(), plan, table, errorTable, 0, Map.of());
    return previous.status() == StreamOutput.Status.PAUSED
        ? sink.withStatus(previous.status(), null)
        : sink;
  }

  private StreamPlan planSink(Statement.CreateSink statement, Relation table) {
    StreamOptions.checkOptionNames(
        statement.options(),
        Set.of(
            StartupOptions.MODE, StreamOptions.ALLOWED_LATENESS, StreamOptions.ALLOW_DUPLICATES));
    boolean allowsDuplicates = StreamOptions.allowsDuplicates(statement.options());
    if (table.kind() != Relation.Kind.TABLE || table.jobId() != null) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a table that a sink can append to".formatted(table.name()));
    }
    StreamPlan plan =
        planStream(
            createPlanner()
                .planInsert(
                    statement.query(),
                    loadTable(table).getColumns(),
                    statement.columnNames(),
                    List.of())
                .root(),
            OutputPlanner.createTarget(StreamTarget.Kind.APPEND, statement.options()));
    if (!allowsDuplicates
        && dependencies.stream()
            .anyMatch(dependency -> dependency.relationId().equals(table.id()))) {
      throw QueryException.createUnsupported(
          "a sink that reads its target \"%s\": it cannot deduplicate, because a join does not see the rows of the latest checkpoints; WITH (%s = true) accepts that"
              .formatted(table.name(), StreamOptions.ALLOW_DUPLICATES));
    }
    addDependency(table, ownerName, Privilege.INSERT, /* isDirect= */ true);
    return plan;
  }

  private StreamPlan planStream(PlanNode query, StreamTarget target) {
    return new OutputPlanner(context.getScanPlanner(), getOwnerContext(), ids)
        .planStream(query, target.enableFalls(), this::findViewInput);
  }

  private @Nullable ViewInput findViewInput(PlanNode.TableScan scan) {
    if (!(scan.source() instanceof ScanSource.IcebergTable source)) {
      return null;
    }
    Relation table = findRelation(source.name());
    StreamOutput view = StreamCatalog.findView(transaction, table.id()).orElse(null);
    if (view == null) {
      return null;
    }
    StreamPlan plan = view.spec().plan();
    ViewInput input = OutputPlanner.createViewInput(view);
    for (PlanNode.ScanColumn column : scan.columns()) {
      DataType computedType =
          plan.stages()
              .getLast()
              .transform()
              .getOutputTypes()
              .get(input.columnNames().indexOf(column.source().name()));
      if (!computedType.equals(column.column().type())) {
        throw QueryException.createUnsupported(
            "reading the changes of column \"%s\" of view %s, which computes it as %s and stores it as %s"
                .formatted(
                    column.source().name(), source.name(), computedType, column.column().type()));
      }
    }
    return input;
  }

  private Relation createErrorTable(QualifiedName name, String outputId, StreamPlan plan) {
    return createTable(
        new QualifiedName(name.schema(), getErrorTableName(name.name())),
        Relation.Kind.TABLE,
        OutputSpec.ERROR_FIELDS,
        Map.of(),
        findJobId(outputId, plan));
  }

  /** Returns the tables by their names in {@code plan}. */
  private Map<String, Relation> listJoinedTables(StreamPlan plan) {
    Map<String, Relation> tables = new TreeMap<>();
    for (PlanNode.TableScan scan : plan.listAllTableScans()) {
      if (scan.source() instanceof ScanSource.IcebergTable joined) {
        tables.put(joined.name(), findRelation(joined.name()));
      }
    }
    return tables;
  }

  private StreamOutput createOutput(
      String outputId,
      @Nullable QualifiedName sinkName,
      StreamPlan plan,
      Relation table,
      Relation errorTable,
      int keyGroupCount,
      Map<String, String> options) {
    // A resumed sink can have the error table of one whose state directory is still to be deleted.
    String stateDirectory =
        sinkName == null
            ? requireNonNull(table.directory()) + "/state"
            : requireNonNull(errorTable.directory()) + "/state-" + outputId;
    OutputSpec spec =
        new OutputSpec(
            outputId,
            findJobId(outputId, plan),
            listSourceIds(plan),
            plan,
            createTarget(table),
            createTarget(errorTable),
            stateDirectory,
            keyGroupCount,
            TimeUnit.MICROSECONDS.convert(StreamOptions.getRetention(options)),
            StreamOptions.isCopyOnWrite(options));
    listJoinedTables(plan).forEach((name, joined) -> joinedTableIds.put(name, joined.id()));
    return new StreamOutput(
        spec,
        sinkName,
        table.id(),
        errorTable.id(),
        joinedTableIds,
        List.copyOf(dependencies),
        List.copyOf(functions),
        errorTable.ownerName(),
        sql,
        System.currentTimeMillis(),
        StreamOutput.Status.RUNNING,
        null);
  }

  private Relation createTable(
      QualifiedName name,
      Relation.Kind kind,
      List<DataType.Field> fields,
      Map<Integer, TypeModifier> modifiers,
      String jobId) {
    String schemaName = requireNonNull(name.schema());
    Relations.checkNameAvailable(transaction, schemaName, name.name());
    List<TableColumn> columns = new ArrayList<>();
    for (DataType.Field field : fields) {
      // Only the length of a CHAR changes what a query reads.
      columns.add(
          TableColumn.of(field.name(), field.type())
              .withModifier(field.type().isChar() ? modifiers.get(columns.size()) : null));
    }
    StagedStatement.CreatedTable created = staged.createTable(name, columns);
    Relation relation =
        new Relation(
            created.id(),
            schemaName,
            name.name(),
            kind,
            context.getEvaluationContext().userName(),
            created.directory(),
            created.metadataLocation(),
            kind == Relation.Kind.TABLE ? null : sql,
            jobId);
    Relations.createRelation(transaction, relation);
    return relation;
  }

  private WriteTarget createTarget(Relation table) {
    WriteTarget target = loadTable(table).createWriteTarget("");
    return target.withDirectory(target.directory().replaceFirst("/$", ""));
  }

  private IcebergTable loadTable(Relation table) {
    return master.tableStore().loadTable(requireNonNull(table.metadataLocation()));
  }

  private String findJobId(String outputId, StreamPlan plan) {
    if (plan.readsOnlyTables()) {
      return outputId;
    }

    List<String> sourceIds = listSourceIds(plan);
    return sourceIds.isEmpty()
        ? transaction
            .get(StreamCatalog.OUTPUTS, plan.listViewIds().getFirst())
            .orElseThrow()
            .spec()
            .jobId()
        : StreamJobs.findJobId(transaction, sourceIds.getFirst());
  }

  private List<String> listSourceIds(StreamPlan plan) {
    return plan.listSources().stream()
        .map(source -> StreamCatalog.findSourceId(transaction, source))
        .toList();
  }

  private List<SourceInput> listInputs(String outputId, StreamPlan plan) {
    return SourceInput.listInputs(outputId, listSourceIds(plan), plan);
  }

  private Relation findRelation(String qualifiedName) {
    return requireNonNull(resolvedRelations.get(qualifiedName));
  }
}
