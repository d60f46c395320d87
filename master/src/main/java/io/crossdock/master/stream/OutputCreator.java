package io.crossdock.master.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.master.MasterContext;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.master.statement.StatementContext;
import io.crossdock.master.statement.StreamService;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.SqlPlanner;
import io.crossdock.sql.Statement;
import io.crossdock.sql.optimizer.Optimizer;
import io.crossdock.sql.optimizer.OptimizerSettings;
import io.crossdock.sql.stream.StreamPlanner;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stages one {@code CREATE MATERIALIZED VIEW} or {@code CREATE SINK}. */
final class OutputCreator {

  private final MasterContext master;
  private final StatementContext context;
  private final MetadataTransaction transaction;
  private final String sql;
  private final IdAllocator ids = new IdAllocator();
  private final SqlPlanner planner;

  OutputCreator(MasterContext master, StatementContext context, String sql) {
    this.master = master;
    this.context = context;
    this.sql = sql;
    transaction = context.getTransaction();
    planner = new SqlPlanner(context.getRelationResolver(), context.getEvaluationContext(), ids);
  }

  static String getErrorTableName(String outputName) {
    return outputName + StreamService.ERROR_TABLE_SUFFIX;
  }

  StreamOutput createView(QualifiedName name, Statement.CreateMaterializedView statement) {
    StreamOptions.checkOptionNames(
        statement.options(),
        Set.of(StreamOptions.RETENTION, StreamOptions.PARALLELISM, StreamOptions.UPDATE_MODE));
    LogicalPlan logical = planner.planQuery(statement.query(), List.of());
    StreamPlan plan = planStream(logical);
    AggregationPlan aggregation = plan.aggregation();
    Duration retention = StreamOptions.getRetention(statement.options());
    if (!retention.isZero()
        && (aggregation == null
            || aggregation.window() == null
            || StreamPlan.listSteps(plan.input()).stream()
                .anyMatch(step ->
                    step instanceof PlanNode.TimeWindow window
                        && window.slideMicros() != window.sizeMicros()))) {
      throw QueryException.createUnsupported(
          "retention on a view that is not grouped by window_start or window_end, or that uses the bounds of a HOP in expressions before the aggregation");
    }
    int keyGroupCount =
        StreamOptions.getKeyGroupCount(
            statement.options(), aggregation, master.membership().getLiveWorkers().size());
    // Every check precedes the first file.
    StreamOptions.isCopyOnWrite(statement.options());
    Relations.checkNameAvailable(
        transaction, requireNonNull(name.schema()), getErrorTableName(name.name()));
    Relation table =
        createTable(name, Relation.Kind.MATERIALIZED_VIEW, logical.fields(), findJobId(plan));
    return createOutput(name, null, plan, table, keyGroupCount, statement.options());
  }

  StreamOutput createSink(QualifiedName name, Statement.CreateSink statement) {
    StreamOptions.checkOptionNames(statement.options(), Set.of());
    Relation table =
        Relations.getRelation(
            transaction, context.resolveSchema(statement.table()), statement.table().name());
    if (table.kind() != Relation.Kind.TABLE || table.jobId() != null) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a table that a sink can append to".formatted(table.name()));
    }
    StreamPlan plan =
        planStream(
            planner.planInsert(
                statement.query(),
                loadTable(table).getColumns(),
                statement.columnNames(),
                List.of()));
    if (plan.aggregation() != null) {
      throw QueryException.createUnsupported(
          "an aggregation in a sink, which only appends; use a materialized view");
    }
    return createOutput(name, name, plan, table, 0, statement.options());
  }

  private StreamPlan planStream(LogicalPlan logical) {
    // A stream's plan has no stages, so the size of the cluster does not affect it.
    Optimizer optimizer =
        new Optimizer(
            context.getScanPlanner(),
            ids,
            context.getEvaluationContext(),
            new OptimizerSettings(1, 1, 1L << 30));
    return StreamPlanner.planStream(
        logical.root(), optimizer::optimizeLogical, context.getEvaluationContext());
  }

  private StreamOutput createOutput(
      QualifiedName name,
      @Nullable QualifiedName sinkName,
      StreamPlan plan,
      Relation table,
      int keyGroupCount,
      Map<String, String> options) {
    String jobId = findJobId(plan);
    Relation errorTable =
        createTable(
            new QualifiedName(name.schema(), getErrorTableName(name.name())),
            Relation.Kind.TABLE,
            OutputSpec.ERROR_FIELDS,
            jobId);
    String stateDirectory =
        requireNonNull((sinkName == null ? table : errorTable).directory()) + "/state";
    OutputSpec spec =
        new OutputSpec(
            master.ownership().generateJobId(),
            jobId,
            plan,
            createTarget(table),
            createTarget(errorTable),
            stateDirectory,
            keyGroupCount,
            TimeUnit.MICROSECONDS.convert(StreamOptions.getRetention(options)),
            StreamOptions.isCopyOnWrite(options));
    Map<String, String> joinedTableIds = new TreeMap<>();
    for (PlanNode.TableScan scan : plan.getTableScans()) {
      if (scan.source() instanceof ScanSource.IcebergTable joined) {
        joinedTableIds.put(joined.name(), findRelation(joined.name()).id());
      }
    }
    return new StreamOutput(
        spec,
        sinkName,
        table.id(),
        errorTable.id(),
        joinedTableIds,
        context.getEvaluationContext().userName(),
        sql,
        System.currentTimeMillis(),
        StreamOutput.Status.RUNNING,
        null);
  }

  private Relation createTable(
      QualifiedName name, Relation.Kind kind, List<DataType.Field> fields, String jobId) {
    String schemaName = requireNonNull(name.schema());
    Relations.checkNameAvailable(transaction, schemaName, name.name());
    String id = master.ownership().generateJobId();
    String directory = master.getRelationDirectory(id);
    String location =
        master
            .tableStore()
            .createTable(
                directory,
                fields.stream().map(field -> TableColumn.of(field.name(), field.type())).toList(),
                Map.of());
    Relation relation =
        new Relation(
            id,
            schemaName,
            name.name(),
            kind,
            context.getEvaluationContext().userName(),
            directory,
            location,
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

  private String findJobId(StreamPlan plan) {
    SourceDefinition source = StreamPlanner.getSource(plan);
    return transaction.list(StreamCatalog.SOURCES).entrySet().stream()
        .filter(entry -> entry.getValue().equals(source))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow();
  }

  private Relation findRelation(String qualifiedName) {
    // Listing the transaction would conflict with every checkpoint, so it serves only for a table
    // that it created.
    return StreamCatalog.findRelationByName(transaction.getSnapshot(), qualifiedName)
        .or(() -> StreamCatalog.findRelationByName(transaction, qualifiedName))
        .orElseThrow();
  }
}
