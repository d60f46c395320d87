package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.join.JoinTable;
import io.crossdock.execution.join.JoinTableBuilder;
import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.rpc.Failures;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.TaskFailures;
import io.crossdock.worker.context.WorkerContext;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The hash tables of the tables that one output joins with its events. Not thread-safe. */
final class JoinTables implements AutoCloseable {
  /**
   * A larger build would wait for the memory of the job's own readers and state, and so stall all
   * of its outputs.
   */
  private static final int MAX_POOL_PERCENT = 75;

  private final WorkerContext worker;

  private final TaskContext context;
  private final Map<PlanNode.Join, JoinTableBuilder> builders = new HashMap<>();
  private final Map<Integer, SplitOperatorFactory.BoundScan> scansById = new HashMap<>();
  private final boolean recordsOmissions;

  /** By join, the error messages of the rows that its last load has omitted. */
  private final Map<PlanNode.Join, Set<String>> omissions = new HashMap<>();

  private final List<String> newOmissions = new ArrayList<>();
  private Map<PlanNode.Join, List<PlanNode>> omissionQueries = Map.of();
  private PlanNode plan;
  private boolean hasDeferredErrors;
  private StepQueue steps = new StepQueue();
  private List<CheckpointInterval.JoinedTable> newTables = List.of();
  private boolean hasNewTables;
  private long newCheckpointId;
  private long loadCheckpointId;
  private @Nullable SharedJoinBuilds nestedBuilds;
  private @Nullable SourceOperator source;

  /** One instance of a stage {@code recordsOmissions}, because all load the same rows. */
  JoinTables(WorkerContext worker, PlanNode plan, TaskContext context, boolean recordsOmissions) {
    this.recordsOmissions = recordsOmissions;
    this.worker = worker;
    this.plan = plan;
    this.context = context;
  }

  /** Returns the plan whose joins have the tables. A load can replace it. */
  PlanNode getPlan() {
    return plan;
  }

  JoinTable getTable(PlanNode.Join join) {
    return requireNonNull(builders.get(join)).getTable();
  }

  /** Sets the snapshots of the next load, which the interval of {@code checkpointId} has bound. */
  void setNewTables(List<CheckpointInterval.JoinedTable> tables, long checkpointId) {
    newTables = tables;
    hasNewTables = true;
    newCheckpointId = checkpointId;
  }

  boolean hasNewTables() {
    return hasNewTables;
  }

  /** Returns the error messages of the rows that loads have begun to omit since the last call. */
  List<String> takeNewOmissions() {
    List<String> messages = List.copyOf(newOmissions);
    newOmissions.clear();
    return messages;
  }

  boolean isLoading() {
    return !steps.isEmpty();
  }

  /** Returns the first interval whose snapshots are still to be read, or {@link Long#MAX_VALUE}. */
  long getFirstUnloadedId() {
    if (isLoading()) {
      return loadCheckpointId;
    }
    return hasNewTables() ? newCheckpointId : Long.MAX_VALUE;
  }

  /**
   * Does bounded work of the load, or returns a future to wait for. Only this call reports a
   * failure, so that the caller can attribute it to the output.
   */
  @Nullable CompletableFuture<?> continueLoad() {
    try {
      CompletableFuture<?> future = steps.runStep();
      if (future != null && future.isCompletedExceptionally()) {
        var _ = future.join();
      }
      return future == null ? null : future.handle((_, _) -> true);
    } catch (RuntimeException e) {
      QueryException error = TaskFailures.toQueryException(Failures.unwrap(e));
      if (hasDeferredErrors || !error.getSqlState().isDataError()) {
        throw new JoinLoadException(loadCheckpointId, error);
      }
      // Only after a failure, because expressions are then evaluated twice.
      hasDeferredErrors = true;
      DeferredErrors.Result rewritten = DeferredErrors.rewritePlan(plan);
      plan = rewritten.plan();
      omissionQueries = rewritten.omissionQueries();
      close();
      steps = new StepQueue();
      addBuildSteps(Set.of());
      return null;
    }
  }

  /** Starts to build each hash table that is missing, or that reads a new snapshot. */
  void startLoad() {
    Set<Integer> changedScanIds = new HashSet<>();
    for (CheckpointInterval.JoinedTable table : newTables) {
      PlanNode.TableScan scan = table.scan();
      SplitOperatorFactory.BoundScan previous =
          scansById.put(scan.scanId(), new SplitOperatorFactory.BoundScan(scan, table.splits()));
      if (previous == null || !previous.scan().source().equals(scan.source())) {
        changedScanIds.add(scan.scanId());
      }
    }
    hasNewTables = false;
    loadCheckpointId = newCheckpointId;
    addBuildSteps(changedScanIds);
  }

  private void addBuildSteps(Set<Integer> changedScanIds) {
    for (PlanNode step : StreamPlan.listSteps(plan)) {
      if (step instanceof PlanNode.Join join
          && (!builders.containsKey(join)
              || join.right().findNodes(PlanNode.TableScan.class).stream()
                  .anyMatch(scan -> changedScanIds.contains(scan.scanId())))) {
        Resources.closeAll(builders.remove(join));
        steps.addAction(() -> startBuild(join));
        steps.addAction(this::closeSource);
        steps.addAction(() -> addOmissionSteps(join));
      }
    }
  }

  @Override
  public void close() {
    closeSource();
    Resources.closeAll(builders.values());
    builders.clear();
  }

  private void startBuild(PlanNode.Join join) {
    JoinTableBuilder builder =
        new JoinTableBuilder(
            join,
            new OperatorMemory(context),
            JoinTableBuilder.OverflowPolicy.WAIT,
            context.getEvaluationContext());
    builders.put(join, builder);
    SourceOperator loader = builder.createLoader(openSource(join.right()));
    steps.addStep(Step.ofLoop(() -> loadBatch(loader), loader::getBlockingFuture));
  }

  private SourceOperator openSource(PlanNode root) {
    nestedBuilds = new SharedJoinBuilds(context::createReservation);
    source =
        SplitOperatorFactory.createSource(
            root, List.copyOf(scansById.values()), worker, nestedBuilds, context, _ -> {});
    return source;
  }

  /**
   * Adds the steps that find the rows that the build has omitted. They fail if no row remains,
   * because the events would then be discarded for an error of the query or of its only parameter.
   */
  private void addOmissionSteps(PlanNode.Join join) {
    boolean isEmpty = getTable(join).getRowCount() == 0;
    if (!recordsOmissions && !isEmpty) {
      return;
    }
    Set<String> messages = new TreeSet<>();
    for (PlanNode query : omissionQueries.getOrDefault(join, List.of())) {
      steps.addAction(() -> {
        SourceOperator rows = openSource(query);
        steps.addStep(Step.ofLoop(() -> readMessages(rows, messages), rows::getBlockingFuture));
      });
      steps.addAction(this::closeSource);
    }
    steps.addAction(() -> {
      if (isEmpty && !messages.isEmpty()) {
        throw new QueryException(SqlState.DATA_EXCEPTION, messages.iterator().next());
      }
      Set<String> previous = omissions.getOrDefault(join, Set.of());
      messages.stream().filter(message -> !previous.contains(message)).forEach(newOmissions::add);
      omissions.put(join, messages);
    });
  }

  /** Returns true once {@code rows} is finished. */
  private static boolean readMessages(SourceOperator rows, Set<String> messages) {
    RowBatch batch = rows.isFinished() ? null : rows.pollOutput();
    for (int row = 0; batch != null && row < batch.rowCount(); row++) {
      messages.add(ValueText.format(batch.getColumn(0), row, ZoneOffset.UTC));
    }
    return rows.isFinished();
  }

  /** Returns true once the hash table is complete. */
  private boolean loadBatch(SourceOperator loader) {
    boolean isFinished = loader.pollOutput() == null && loader.isFinished();
    long limitBytes = worker.config().memoryBytes() * MAX_POOL_PERCENT / 100;
    if (builders.values().stream().mapToLong(JoinTableBuilder::getRequiredBytes).sum()
        > limitBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the joined tables need more than %d bytes, which is %d%% of a worker's memory pool"
              .formatted(limitBytes, MAX_POOL_PERCENT));
    }
    return isFinished;
  }

  private void closeSource() {
    Resources.closeAll(source, nestedBuilds);
    source = null;
    nestedBuilds = null;
  }
}
