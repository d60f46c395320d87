package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metadata.Cancellation;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import io.crossdock.scheduler.job.JobRegistry.TrackedJob;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.sql.optimizer.cost.SizeFeedback;
import io.crossdock.sql.optimizer.cost.SizeFeedback.SizeCheck;
import io.crossdock.sql.optimizer.cost.SubplanKey;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.sql.optimizer.stage.FrequentGroupRewriter;
import io.crossdock.vector.QueryException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a statement again with another plan when a stage that is broadcast, or read by one task,
 * turns out far larger than estimated. Each plan is a job of its own on the same snapshot, so no
 * retry depends on the decision. See journal/wrong-estimates.md. Not thread-safe.
 */
public final class Replanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replanner.class);
  private static final int MAX_RESTART_COUNT = 3;
  private static final double MIN_ERROR_FACTOR = 4;

  /** One core hashes fewer rows in about the time that a restart takes. */
  private static final double MIN_ROW_COUNT = 300_000;

  /** The time for which one core hashes or sorts a row while the others wait. */
  private static final double NANOS_PER_ROW = 100;

  /** For rows that exceed the memory, which every driver then spills and reads again. */
  private static final double NANOS_PER_SPILLED_ROW = 1000;

  private record Input(
      PlannedQuery query,
      PlanNode root,
      StatementScope scope,
      Function<DistributedPlan, JobPlan> resolver) {}

  private @Nullable Input input;
  private SizeFeedback feedback = new SizeFeedback();
  private int restartCount;
  private @Nullable GroupSummarizer summarizer;

  /** Lets the plans of a {@link QueryResult} be speculative; see {@link FrequentGroupRewriter}. */
  public void allowSpeculation(PlannedQuery query, StatementScope planningScope) {
    summarizer = new GroupSummarizer(query, planningScope, planningScope.planEvaluator());
  }

  /** Returns the plan that an execution of {@code query} would start with. Runs no job. */
  public static DistributedPlan describePlan(PlannedQuery query, StatementScope scope) {
    return query.distribute(
        query.logical().root(),
        scope,
        false,
        new SizeFeedback(new GroupSummarizer(query, scope, null)));
  }

  /**
   * Returns the first plan, like {@link PlannedQuery#distribute}.
   *
   * @param resolver turns a later plan into its job
   */
  public DistributedPlan distribute(
      PlannedQuery query,
      PlanNode root,
      StatementScope scope,
      Function<DistributedPlan, JobPlan> resolver) {
    input = new Input(query, root, scope, resolver);
    feedback = new SizeFeedback(summarizer);
    restartCount = 0;
    return query.distribute(root, scope, true, feedback);
  }

  /**
   * Returns a plan that reads the projections that were built while {@code queued} waited for its
   * admission, or else {@code queued}.
   */
  public JobPlan refreshPlan(JobPlan queued) {
    Input planned = input;
    if (planned == null) {
      return queued;
    }
    return Objects.requireNonNullElse(
        tryPlanAgain(
            planned,
            queued,
            new SizeFeedback(),
            plan -> !listPartIds(queued.plan()).containsAll(listPartIds(plan))),
        queued);
  }

  private static List<String> listPartIds(DistributedPlan plan) {
    return plan.stages().stream()
        .map(Stage::copy)
        .filter(Objects::nonNull)
        .flatMap(copy -> copy.partIds().stream())
        .toList();
  }

  public int getRestartCount() {
    return restartCount;
  }

  /**
   * Waits for {@code result}, a future of {@code job}, of which the caller has used no output.
   * Returns null if {@code job} continues, and otherwise the job that has replaced it.
   */
  public @Nullable RunningJob restartIfMisestimated(
      TrackedJob tracked, RunningJob job, CompletableFuture<?> result, Cancellation cancellation) {
    Input planned = input;
    if (planned == null
        || restartCount >= MAX_RESTART_COUNT
        || planned.scope.settings().getDisabledRewrites().contains(Rewrite.REPLANNING)) {
      return null;
    }
    Map<Integer, SizeCheck> checks = listChecks(planned.root);
    double sizeFactor = job.getPlan().sizeFactor();
    Map<Integer, Long> rowLimits =
        new HashMap<>(
            Maps.transformValues(
                checks,
                check ->
                    (long)
                        (Math.max(
                                MIN_ERROR_FACTOR * check.estimatedRowCount(),
                                Math.min(MIN_ROW_COUNT, check.maxRowCount()))
                            / sizeFactor)));
    while (!rowLimits.isEmpty()) {
      CompletableFuture<Integer> oversized = job.watchOutputSizes(Map.copyOf(rowLimits));
      cancellation.waitFor(CompletableFuture.anyOf(oversized, result.exceptionally(_ -> null)));
      if (result.isDone()) {
        break;
      }
      int stageId = oversized.join();
      long rowCount = job.getStageMetrics().get(stageId).outputRowCount();
      JobPlan next =
          tryReplan(
              planned, job, requireNonNull(checks.get(stageId)), (double) rowCount * sizeFactor);
      if (next != null && !result.isDone()) {
        restartCount++;
        return tracked.restartWithPlan(job, next);
      }
      rowLimits.put(stageId, rowCount + rowCount / 2);
    }
    return null;
  }

  void recordSuccess(RunningJob job) {
    if (summarizer != null && FrequentGroupRewriter.isSpeculative(job.getPlan().plan())) {
      summarizer.recordOutcome(true);
    }
  }

  /**
   * Returns the job that replaces {@code job}, or null unless its {@code failure} can be that of a
   * speculative plan: its check, or an overflow of a bound.
   */
  @Nullable RunningJob restartIfSpeculative(
      TrackedJob tracked, RunningJob job, QueryException failure) {
    Input planned = input;
    if (planned == null
        || summarizer == null
        || feedback.getGroupAdvisor() == null
        || !failure.getSqlState().getCode().startsWith("22")
        || !FrequentGroupRewriter.isSpeculative(job.getPlan().plan())) {
      return null;
    }
    summarizer.recordOutcome(false);
    feedback = feedback.withoutGroupAdvisor();
    restartCount++;
    return tracked.restartWithPlan(
        job,
        planned.resolver.apply(
            planned.query.distribute(planned.root, planned.scope, false, feedback)));
  }

  /** Returns the checks by stage id. A scan that the optimizer adds has another id in each plan. */
  private Map<Integer, SizeCheck> listChecks(PlanNode root) {
    Map<Integer, SizeCheck> checks = new HashMap<>();
    if (!feedback.listChecks().isEmpty()) {
      Set<Integer> scanIds = SubplanKey.of(root).scanIds();
      feedback.listChecks().stream()
          .filter(check -> scanIds.containsAll(check.key().scanIds()))
          .forEach(check -> checks.put(check.stageId(), check));
    }
    return checks;
  }

  /**
   * Returns null unless a plan without the checked exchange would save more than a restart costs.
   */
  private @Nullable JobPlan tryReplan(
      Input planned, RunningJob job, SizeCheck check, double rowCount) {
    int coreCount =
        planned.scope.services().context().membership().getLiveWorkers().stream()
            .mapToInt(LiveWorker::coreCount)
            .sum();
    double lostNanos =
        (double) TimeUnit.MILLISECONDS.toNanos(job.getCounters().cpuMs()) / Math.max(1, coreCount);
    if (rowCount * (rowCount > check.maxRowCount() ? NANOS_PER_SPILLED_ROW : NANOS_PER_ROW)
        < lostNanos) {
      return null;
    }
    SizeFeedback next = feedback.withObservation(check, rowCount);
    return tryPlanAgain(
        planned,
        job.getPlan(),
        next,
        _ -> next.listChecks().stream().noneMatch(other -> other.key().equals(check.key())));
  }

  /** Returns null unless the new plan passes {@code isBetter}. */
  private @Nullable JobPlan tryPlanAgain(
      Input planned, JobPlan previous, SizeFeedback next, Predicate<DistributedPlan> isBetter) {
    try {
      DistributedPlan plan = planned.query.distribute(planned.root, planned.scope, false, next);
      // The statement's pin protects only the table versions of its first plan.
      if (!isBetter.test(plan)
          || !previous.plan().listScannedVersions().containsAll(plan.listScannedVersions())) {
        return null;
      }
      JobPlan resolved = planned.resolver.apply(plan);
      feedback = next;
      return resolved;
    } catch (QueryException e) {
      LOGGER.info(
          "A job keeps its plan, because planning it again failed: {}", e.getLoggedMessage());
      return null;
    }
  }
}
