package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.PlanNode.TableScan;

/** The optimizer's view of the table partitions that the workers cache. Calls can block on I/O. */
public interface PartitionCacheAdvisor {
  /** Returns the partition count of all cached inputs of one statement. */
  int getPartitionCount();

  /**
   * Records a request for the partitions of {@code cacheLayout}, and returns whether the plan
   * should read them.
   *
   * <p>Repeated calls for one layout count as one request.
   *
   * @param scan produces the rows of the partitions, and has no filter
   */
  boolean requestLayout(String cacheLayout, TableScan scan);
}
