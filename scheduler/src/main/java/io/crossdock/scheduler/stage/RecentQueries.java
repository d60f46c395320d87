package io.crossdock.scheduler.stage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.rpc.RecordCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The plans of the last successful queries that only read files. Thread-safe. */
public final class RecentQueries {
  static final int MAX_QUERY_COUNT = 256;
  static final int MAX_SPLIT_COUNT = 100_000;

  /** Of the encoded plans without their splits. Their objects take several times as much. */
  static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** After less work than this, the other workers are hardly warmer than a new one. */
  static final long MIN_TOTAL_CPU_MILLIS = 10_000;

  /** A longer query is replayed on a part of its splits, which compiles the same code. */
  private static final long MAX_SAMPLE_MILLIS_PER_CORE = 200;

  /**
   * In the time of a warm worker. A cold one takes about three times as long, without other tasks.
   */
  private static final long MAX_REPLAY_MILLIS_PER_CORE = 7000;

  private static final int LONG_QUERY_ROUND_COUNT = 3;

  /** A plan to replay on {@code splitFraction} of a worker's splits. */
  record Sample(JobPlan plan, double splitFraction) {}

  private record Query(JobPlan plan, int splitCount, long byteCount, long cpuMillis) {}

  private final Deque<Query> queries = new ArrayDeque<>();
  private long totalSplitCount;
  private long totalBytes;

  public void addQuery(JobPlan plan, long cpuMillis) {
    int splitCount = plan.inputsByScanId().values().stream().mapToInt(ScanInput::countSplits).sum();
    if (splitCount > 0
        && splitCount <= MAX_SPLIT_COUNT
        && plan.inputsByScanId().values().stream()
            .allMatch(input -> input.streamSplits().limit(1).allMatch(Split.File.class::isInstance))
        && plan.plan().getRootStage().root().findNodes(PlanNode.TableWrite.class).isEmpty()) {
      long maxBytes = MAX_TOTAL_BYTES / 8;
      long byteCount =
          plan.encodedPlanBytes() > 0
              ? plan.encodedPlanBytes()
              : RecordCodec.countEncodedBytes(plan.plan(), maxBytes);
      if (byteCount <= maxBytes) {
        addQuery(new Query(copySplits(plan), splitCount, byteCount, cpuMillis));
      }
    }
  }

  /** A selection would keep its whole block, also after a commit has replaced that. */
  private static JobPlan copySplits(JobPlan plan) {
    return plan.mapInputs((_, input) ->
        input instanceof ScanInput.SharedSplits
            ? ScanInput.ofSplits(input.streamSplits().toList())
            : input);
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
   * Returns the queries to replay, in rounds that have one query of each plan shape, newest first,
   * so that every operator is compiled early. A round starts with its cheapest query, because a
   * cold worker slows that by the largest factor. Returns none if the queries amount to little
   * work.
   *
   * @param coreCount that of the cluster
   */
  synchronized List<Sample> listSamples(long coreCount) {
    if (queries.stream().mapToLong(Query::cpuMillis).sum() < MIN_TOTAL_CPU_MILLIS) {
      return List.of();
    }
    double maxCpuMillis = (double) (MAX_SAMPLE_MILLIS_PER_CORE * coreCount);
    Multiset<List<Object>> shapeCounts = HashMultiset.create();
    Map<Integer, List<Query>> rounds = new TreeMap<>();
    for (Query query : queries.reversed()) {
      int round = shapeCounts.add(describeShape(query.plan()), 1);
      if (query.cpuMillis() <= maxCpuMillis || round < LONG_QUERY_ROUND_COUNT) {
        rounds.computeIfAbsent(round, _ -> new ArrayList<>()).add(query);
      }
    }
    List<Sample> samples = new ArrayList<>();
    double remainingMillis = (double) (MAX_REPLAY_MILLIS_PER_CORE * coreCount);
    for (List<Query> round : rounds.values()) {
      round.sort(Comparator.comparingLong(Query::cpuMillis));
      for (int i = 0; i < round.size() && remainingMillis > 0; i++) {
        double cpuMillis = (double) round.get(i).cpuMillis();
        samples.add(new Sample(round.get(i).plan(), Math.min(1, maxCpuMillis / cpuMillis)));
        remainingMillis -= Math.min(cpuMillis, maxCpuMillis);
      }
    }
    return samples;
  }

  /** Returns a value that is equal for plans that differ only in their expressions. */
  private static List<Object> describeShape(JobPlan plan) {
    List<Object> shape = new ArrayList<>();
    for (Stage stage : plan.plan().stages()) {
      stage.root().findNodes(PlanNode.class).forEach(node -> shape.add(node.getClass()));
      stage
          .getScans()
          .forEach(scan -> scan.columns().forEach(column -> shape.add(column.source())));
    }
    return shape;
  }
}
