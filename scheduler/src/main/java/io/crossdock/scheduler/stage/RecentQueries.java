package io.crossdock.scheduler.stage;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.rpc.RecordCodec;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** The plans of the last successful queries that only read files. Thread-safe. */
public final class RecentQueries {
  static final int MAX_QUERY_COUNT = 256;
  static final int MAX_SPLIT_COUNT = 100_000;

  /** Of the encoded plans without their splits. Their objects take several times as much. */
  static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** After less work than this, the other workers are hardly warmer than a new one. */
  static final long MIN_TOTAL_CPU_MILLIS = 10_000;

  private record Query(JobPlan plan, int splitCount, long byteCount, long cpuMillis) {}

  private final Queue<Query> queries = new ArrayDeque<>();
  private long totalSplitCount;
  private long totalBytes;

  public void addQuery(JobPlan plan, long cpuMillis) {
    List<Split> splits = plan.splitsByScanId().values().stream().flatMap(List::stream).toList();
    if (!splits.isEmpty()
        && splits.size() <= MAX_SPLIT_COUNT
        && splits.stream().allMatch(Split.File.class::isInstance)
        && plan.plan().getRootStage().root().findNodes(PlanNode.TableWrite.class).isEmpty()) {
      long maxBytes = MAX_TOTAL_BYTES / 8;
      long byteCount =
          plan.encodedPlanBytes() > 0
              ? plan.encodedPlanBytes()
              : RecordCodec.countEncodedBytes(plan.plan(), maxBytes);
      if (byteCount <= maxBytes) {
        addQuery(new Query(plan, splits.size(), byteCount, cpuMillis));
      }
    }
  }

  private synchronized void addQuery(Query query) {
    queries.add(query);
    totalSplitCount += query.splitCount();
    totalBytes += query.byteCount();
    while (queries.size() > MAX_QUERY_COUNT
        || totalSplitCount > MAX_SPLIT_COUNT
        || totalBytes > MAX_TOTAL_BYTES) {
      Query evicted = queries.remove();
      totalSplitCount -= evicted.splitCount();
      totalBytes -= evicted.byteCount();
    }
  }

  /**
   * Returns the plans, cheapest first, because a cold worker slows those by the largest factor.
   * Returns none if they amount to little work.
   */
  synchronized List<JobPlan> listPlans() {
    if (queries.stream().mapToLong(Query::cpuMillis).sum() < MIN_TOTAL_CPU_MILLIS) {
      return List.of();
    }
    return queries.stream()
        .sorted(Comparator.comparingLong(Query::cpuMillis))
        .map(Query::plan)
        .toList();
  }
}
