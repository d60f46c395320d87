package io.crossdock.master.statement.query;

import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.statement.foreign.ForeignTable;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.derived.ProjectionRequests;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.AnalysisCache;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.optimizer.Optimizer;
import io.crossdock.sql.optimizer.cost.SizeFeedback;
import io.crossdock.sql.optimizer.rule.SubqueryRanges;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The logical plan of the query within a statement.
 *
 * @param isReusable whether planning again on the same metadata would give the same plan
 * @param hasHiddenRows see {@link DistributedPlan#hasHiddenRows}
 * @param hasHiddenScans see {@link DistributedPlan#hasHiddenScans}
 */
public record PlannedQuery(
    LogicalPlan logical,
    IdAllocator ids,
    boolean isReusable,
    boolean hasHiddenRows,
    boolean hasHiddenScans) {
  public PlannedQuery(LogicalPlan logical, IdAllocator ids, boolean isReusable) {
    this(logical, ids, isReusable, false, false);
  }

  /** Plans the query of a SELECT, table write or EXPLAIN; empty for other statements. */
  public static Optional<PlannedQuery> planStatement(
      Statement statement, List<Expression.Literal> parameters, StatementScope scope) {
    return switch (statement) {
      case Statement.Query query ->
          Optional.of(
              runPlanner(scope, planner -> planner.planClientQuery(query.query(), parameters)));
      case Statement.CreateTableAs create ->
          Optional.of(planQuery(create.query(), parameters, scope));
      case Statement.Explain explain -> planStatement(explain.statement(), parameters, scope);
      case Statement.ChangeRows change -> {
        Relation table = scope.getChangedTable(change);
        QualifiedName target = new QualifiedName(table.schemaName(), table.name());
        // A stream rewrites the files of its error table, and identifies their rows by path.
        boolean writesDeletionVectors =
            !table.isErrorTable() && scope.loadTable(table).isMergeOnRead();
        yield Optional.of(
            runPlanner(
                scope,
                planner ->
                    planner.planRowChange(change, target, writesDeletionVectors, parameters)));
      }
      case Statement.Insert insert -> {
        List<TableColumn> columns =
            scope.loadTable(scope.getWritableTable(insert.table())).getColumns();
        yield Optional.of(
            runPlanner(
                scope,
                planner ->
                    planner.planInsert(insert.query(), columns, insert.columnNames(), parameters)));
      }
      case Statement.InsertForeign insert -> {
        ForeignTable table = scope.getInsertedTable(insert);
        yield Optional.of(
            runPlanner(scope, planner -> table.planInsert(planner, insert, parameters)));
      }
      default -> Optional.empty();
    };
  }

  public static PlannedQuery planQuery(
      ParsedQuery query, List<Expression.Literal> parameters, StatementScope scope) {
    return runPlanner(scope, planner -> planner.planQuery(query, parameters));
  }

  public static PlannedQuery planClientQuery(
      Statement.Query statement,
      List<Expression.Literal> parameters,
      StatementScope scope,
      AnalysisCache cache) {
    return runPlanner(
        scope, planner -> planner.planClientQuery(statement.query(), parameters, cache));
  }

  private static PlannedQuery runPlanner(
      StatementScope scope, Function<SqlPlanner, LogicalPlan> action) {
    CatalogResolver resolver = new CatalogResolver(scope);
    IdAllocator ids = new IdAllocator();
    LogicalPlan plan = action.apply(new SqlPlanner(resolver, scope.getEvaluationContext(), ids));
    PlanEvaluator evaluator = scope.planEvaluator();
    return new PlannedQuery(
        plan,
        ids,
        !resolver.hasUnversionedInput(),
        evaluator != null && evaluator.hasHiddenRows(),
        evaluator != null && evaluator.hasHiddenScans());
  }

  public List<ResultColumn> getColumns() {
    List<ResultColumn> columns = new ArrayList<>();
    for (DataType.Field field : logical.fields()) {
      boolean hasFixedScale =
          field.type().precision() == 0
              || logical.parameterTypes().isEmpty()
              || logical.isScannedColumn(columns.size());
      columns.add(new ResultColumn(field.name(), field.type(), hasFixedScale));
    }
    return columns;
  }

  /** Optimizes {@code root}, which is or contains this plan's root, for the live workers. */
  public DistributedPlan distribute(PlanNode root, StatementScope scope) {
    return distribute(root, scope, true);
  }

  /** {@code isExecuted} is false for a plan that is only displayed. */
  public DistributedPlan distribute(PlanNode root, StatementScope scope, boolean isExecuted) {
    return distribute(root, scope, isExecuted, new SizeFeedback());
  }

  DistributedPlan distribute(
      PlanNode root, StatementScope scope, boolean isExecuted, SizeFeedback feedback) {
    return optimizePlan(root, scope, isExecuted, feedback)
        .withHiddenInputs(hasHiddenRows, hasHiddenScans);
  }

  /**
   * Returns this query with {@link SubqueryRanges}, which are valid only for its table versions.
   * Runs their queries with the evaluator of {@code scope}.
   */
  public PlannedQuery restrictScans(StatementScope scope) {
    PlanEvaluator evaluator = scope.planEvaluator();
    if (evaluator == null
        || scope.settings().getDisabledRewrites().contains(Rewrite.SUBQUERY_RANGES)) {
      return this;
    }
    SubqueryRanges ranges =
        new SubqueryRanges(
            scope.getScanPlanner(),
            ids,
            scope.getEvaluationContext(),
            query -> {
              List<ScalarValue> row = new ArrayList<>();
              evaluator.evaluatePlan(query, ids, scope, row::addAll);
              return row;
            });
    PlanNode root = PlanningGuard.runPhase(0, () -> ranges.restrictScans(logical.root()));
    return root == logical.root()
        ? this
        : new PlannedQuery(
            new LogicalPlan(root, logical.fields(), logical.parameterTypes(), logical.modifiers()),
            ids,
            false,
            hasHiddenRows || evaluator.hasHiddenRows(),
            hasHiddenScans);
  }

  private DistributedPlan optimizePlan(
      PlanNode root, StatementScope scope, boolean isExecuted, SizeFeedback feedback) {
    List<LiveWorker> workers = scope.services().context().membership().getLiveWorkers();
    Set<Rewrite> disabledRewrites = new HashSet<>(scope.settings().getDisabledRewrites());
    if (hasHiddenScans) {
      // EXPLAIN would show the key bounds of a hidden table, and hashes of its frequent keys.
      disabledRewrites.add(Rewrite.JOIN_KEY_RANGES);
      disabledRewrites.add(Rewrite.HOT_KEYS);
    }

    OptimizerSettings settings =
        new OptimizerSettings(
            Math.max(1, workers.size()),
            Math.max(1, workers.stream().mapToInt(LiveWorker::coreCount).sum()),
            workers.stream().mapToLong(LiveWorker::memoryBytes).min().orElse(1L << 30),
            (int) workers.stream().map(worker -> worker.address().host()).distinct().count(),
            disabledRewrites);
    ScanPlanner scanPlanner = scope.getScanPlanner();
    Supplier<Optimizer> optimizer =
        () -> new Optimizer(scanPlanner, ids, scope.getEvaluationContext(), settings);
    if (!FeatureFlag.BUCKETED_COPIES.isEnabled()) {
      return optimizer.get().optimize(root, null, feedback);
    }
    ProjectionRequests projections =
        new ProjectionRequests(
            scope.services().derivedCatalog(),
            scope.getEvaluationContext(),
            scope
                .settings()
                .getWorkloadClass(
                    root instanceof PlanNode.TableWrite
                        ? WorkloadClass.BATCH
                        : WorkloadClass.INTERACTIVE),
            scope.settings().getSizeEstimateFactor());
    DistributedPlan plan;
    do {
      plan = optimizer.get().optimize(root, projections, feedback);
    } while (isExecuted && projections.publishDemands());
    return plan;
  }
}
