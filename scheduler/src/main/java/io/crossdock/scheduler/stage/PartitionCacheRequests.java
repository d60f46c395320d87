package io.crossdock.scheduler.stage;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.sql.optimizer.stage.PartitionCacheAdvisor;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** One statement's requests to a {@link PartitionCachePolicy}. Not thread-safe. */
public final class PartitionCacheRequests implements PartitionCacheAdvisor {
  private final QueryScheduler scheduler;
  private final ScanPlanner scanPlanner;
  private final int coreCount;
  private final boolean isExecuted;
  private final Supplier<PartitionCachePolicy.Inventory> inventory;
  private final Map<String, PartitionCachePolicy.Decision> decisionsByLayout = new HashMap<>();
  private boolean hasStartedFills;

  /** {@code isExecuted} is false for a plan that is only displayed, which must not cause a fill. */
  public PartitionCacheRequests(
      QueryScheduler scheduler, ScanPlanner scanPlanner, int coreCount, boolean isExecuted) {
    this.scheduler = scheduler;
    this.scanPlanner = scanPlanner;
    this.coreCount = coreCount;
    this.isExecuted = isExecuted;
    inventory = Suppliers.memoize(scheduler::getPartitionInventory);
  }

  /**
   * Returns the plan of {@code optimizer} on the partitions that are cached now. If others should
   * be filled, a first plan assumes them too, and supplies the stages of their fill.
   */
  public DistributedPlan optimizePlan(Function<PartitionCacheAdvisor, DistributedPlan> optimizer) {
    DistributedPlan plan = optimizer.apply(this);
    Set<String> filledLayouts =
        Maps.filterValues(decisionsByLayout, PartitionCachePolicy.Decision::startsFill).keySet();
    if (filledLayouts.isEmpty()) {
      return plan;
    }
    scheduler.partitionFiller.startFills(
        JobPlan.resolveSplits(plan, scanPlanner, 1), filledLayouts);
    hasStartedFills = true;
    return optimizer.apply(this);
  }

  @Override
  public int getPartitionCount() {
    return inventory.get().choosePartitionCount(coreCount);
  }

  @Override
  public boolean requestLayout(String cacheLayout, TableScan scan) {
    PartitionCachePolicy.Decision decision =
        decisionsByLayout.computeIfAbsent(
            cacheLayout,
            _ ->
                scheduler.partitionCachePolicy.decideRequest(
                    cacheLayout,
                    getPartitionCount(),
                    new TableFiles(scanPlanner.planSplits(scan)),
                    inventory.get(),
                    isExecuted && !scheduler.partitionFiller.isFilling(cacheLayout)));
    return decision.readsCache() || (decision.startsFill() && !hasStartedFills);
  }
}
