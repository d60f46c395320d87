package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills and rebalances cached partitions in batch jobs, so that no query waits for it. Thread-safe.
 */
final class PartitionFiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionFiller.class);

  /** The time after a fill within which every worker has sent a heartbeat. */
  private static final long REPORT_DELAY_MILLIS = 1000;

  private final QueryScheduler scheduler;
  private final Set<String> runningLayouts = ConcurrentHashMap.newKeySet();

  PartitionFiller(QueryScheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isFilling(String cacheLayout) {
    return runningLayouts.contains(cacheLayout);
  }

  /**
   * Starts a job for each stage of {@code query} that reads one of {@code cacheLayouts}. Its cached
   * inputs get the same owners.
   */
  void startFills(JobPlan query, Set<String> cacheLayouts) {
    List<Stage> stages = query.plan().stages();
    for (Stage consumer : stages) {
      List<Stage> inputs =
          consumer.getExchangeReads().stream()
              .map(read -> stages.get(read.stageId()))
              .filter(input -> input.cacheLayout() != null)
              .toList();
      List<String> layouts =
          inputs.stream()
              .map(input -> requireNonNull(input.cacheLayout()))
              .filter(cacheLayouts::contains)
              .toList();
      if (runningLayouts.addAll(layouts)) {
        runFill(createFillPlan(query, inputs), layouts);
      }
    }
  }

  private void runFill(JobPlan plan, List<String> layouts) {
    RunningJob job =
        scheduler.submitJob(
            new JobSpec("partition-fill-" + UUID.randomUUID(), WorkloadClass.BATCH, plan, null));
    job.getCompletion()
        .whenComplete((_, error) -> {
          if (error != null) {
            // The job pins no snapshot, so its files may have been deleted.
            LOGGER.info("A fill of cached partitions failed: {}", error.getMessage());
          }
          job.release();
          CompletableFuture.delayedExecutor(REPORT_DELAY_MILLIS, TimeUnit.MILLISECONDS)
              .execute(() -> layouts.forEach(runningLayouts::remove));
        });
  }

  /** Returns a plan that reads all partitions of {@code inputs} and outputs no row. */
  private static JobPlan createFillPlan(JobPlan query, List<Stage> inputs) {
    List<Stage> stages = new ArrayList<>();
    List<PlanNode> reads = new ArrayList<>();
    for (Stage input : inputs) {
      reads.add(
          PlanNode.Project.ofColumns(
              new PlanNode.ExchangeRead(stages.size(), input.root().getOutputColumns(), false),
              List.of()));
      stages.add(
          new Stage(
              stages.size(),
              input.root(),
              input.partitionKeys(),
              input.partitionCount(),
              false,
              null,
              input.keepsPages(),
              input.cacheLayout()));
    }
    PlanNode root =
        new PlanNode.Filter(
            new PlanNode.UnionAll(reads, List.of()), Expression.Literal.ofBoolean(false));
    stages.add(new Stage(stages.size(), root, List.of(), 1, false));
    return new JobPlan(
        new DistributedPlan(stages, query.plan().context()),
        query.splitsByScanId(),
        Map.of(),
        query.sizeFactor());
  }
}
