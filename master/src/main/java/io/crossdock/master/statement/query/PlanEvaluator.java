package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.Cancellation;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.scheduler.job.JobRegistry;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.WorkloadClass;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the queries whose rows the plan of one statement depends on, such as the iterations of a
 * recursive query. Each is a job of its own, on the statement's snapshot.
 */
public final class PlanEvaluator {
  /** Returns no rows, for a statement that is planned only for its types. */
  public static final PlanEvaluator DESCRIBING = createDescribing(_ -> {});

  private final String sql;
  private final WorkloadClass defaultClass;
  private final @Nullable Cancellation cancellation;
  private final Set<String> scannedVersions = new HashSet<>();

  private final Consumer<PlanNode> planListener;
  private final Consumer<DistributedPlan> jobListener;
  private boolean hasHiddenRows;
  private boolean hasHiddenScans;

  /** {@code jobListener} receives the plan of each query that starts a job. */
  public PlanEvaluator(
      String sql,
      WorkloadClass defaultClass,
      Cancellation cancellation,
      Consumer<DistributedPlan> jobListener) {
    this(sql, defaultClass, cancellation, _ -> {}, jobListener);
  }

  private PlanEvaluator(
      String sql,
      WorkloadClass defaultClass,
      @Nullable Cancellation cancellation,
      Consumer<PlanNode> planListener,
      Consumer<DistributedPlan> jobListener) {
    this.jobListener = jobListener;
    this.planListener = planListener;
    this.sql = sql;
    this.defaultClass = defaultClass;
    this.cancellation = cancellation;
  }

  /** Like {@link #DESCRIBING}, and passes each plan to {@code planListener}. */
  static PlanEvaluator createDescribing(Consumer<PlanNode> planListener) {
    return new PlanEvaluator("", WorkloadClass.INTERACTIVE, null, planListener, _ -> {});
  }

  /** Returns whether a query has read the table version at {@code metadataLocation}. */
  public boolean hasScanned(String metadataLocation) {
    return scannedVersions.contains(metadataLocation);
  }

  /** See {@link DistributedPlan#hasHiddenRows}. */
  boolean hasHiddenRows() {
    return hasHiddenRows;
  }

  void markHiddenRows() {
    // All statements share DESCRIBING, whose plans are neither shown nor run.
    if (cancellation != null) {
      hasHiddenRows = true;
    }
  }

  /** See {@link DistributedPlan#hasHiddenScans}. */
  boolean hasHiddenScans() {
    return hasHiddenScans;
  }

  void markHiddenScans() {
    if (cancellation != null) {
      hasHiddenScans = true;
    }
  }

  void evaluatePlan(
      PlanNode root,
      IdAllocator ids,
      StatementScope scope,
      Consumer<List<ScalarValue>> rowConsumer) {
    planListener.accept(root);
    if (cancellation == null) {
      return;
    }
    trackPlanning(scope, cancellation);
    hasHiddenRows = hasHiddenRows || !AnalyzedPlanPrinter.canReadScans(root, scope);
    KeyedSourceRanges.pinRanges(
        root,
        ids,
        scope,
        (query, consumer) -> runQuery(query, null, ids, scope, cancellation, consumer));
    runQuery(root, null, ids, scope, cancellation, rowConsumer);
  }

  /** Runs a plan whose only scan reads {@code input}, and whose result the user may know. */
  void evaluateOnSplits(
      PlanNode root,
      ScanInput input,
      IdAllocator ids,
      StatementScope scope,
      Consumer<List<ScalarValue>> rowConsumer) {
    trackPlanning(scope, requireNonNull(cancellation));
    runQuery(root, input, ids, scope, cancellation, rowConsumer);
  }

  private void trackPlanning(StatementScope scope, Cancellation cancellation) {
    cancellation.throwIfCancelled();
    JobRegistry jobs = scope.services().jobs();
    if (!jobs.isPlanningTracked(cancellation)) {
      jobs.trackPlanning(
          scope.services().context().ownership().generateJobId(),
          scope.userName(),
          scope.getRoleId(),
          sql,
          cancellation);
    }
  }

  private void runQuery(
      PlanNode root,
      @Nullable ScanInput input,
      IdAllocator ids,
      StatementScope scope,
      Cancellation cancellation,
      Consumer<List<ScalarValue>> rowConsumer) {
    // The optimizer removes a scan whose result is in the table's metadata, which is still a read.
    for (PlanNode.TableScan scan : root.findNodes(PlanNode.TableScan.class)) {
      if (scan.source() instanceof ScanSource.IcebergTable table) {
        scannedVersions.add(table.metadataLocation());
      }
    }
    DistributedPlan plan =
        new PlannedQuery(
                new LogicalPlan(root, List.of(), List.of()),
                ids,
                false,
                hasHiddenRows,
                hasHiddenScans)
            .distribute(root, scope);
    if (LocalEvaluator.canEvaluate(plan.getRootStage().root())) {
      LocalEvaluator.evaluateRows(plan.getRootStage().root(), plan.context()).forEach(rowConsumer);
      return;
    }
    scannedVersions.addAll(plan.listScannedVersions());
    jobListener.accept(plan);
    JobPlan resolved = QueryResult.resolveSplits(plan, scope);
    JobPlan job = input == null ? resolved : resolved.mapInputs((_, _) -> input);
    try (QueryResult result = QueryResult.startStep(sql, job, defaultClass, scope, cancellation)) {
      for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          int index = row;
          rowConsumer.accept(
              batch.columns().stream().map(column -> ScalarValue.readRow(column, index)).toList());
        }
      }
    }
  }
}
