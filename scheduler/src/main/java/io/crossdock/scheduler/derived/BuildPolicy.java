package io.crossdock.scheduler.derived;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.math.IntMath;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.vector.memory.HeapSizes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the recent scans when an entry is worth its build. Thread-safe.
 *
 * <p>Each scan adds its gain ratio to the columns that it reads of a file. The columns are built
 * when the key was requested before and the sum reaches {@link #MIN_GAIN_SUM}.
 */
final class BuildPolicy {
  /** A workload that has repeated is expected to continue four times as long. */
  private static final double MIN_GAIN_SUM = 0.25;

  private static final Duration HISTORY_TIMEOUT = Duration.ofHours(25);
  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_HISTORY_SIZE =
      HeapSizes.limitEntryCount(50_000, /* entryBytes= */ 600);
  private static final int MAX_RUN_COUNT = 2048;

  /** Bounds the messages that one statement sends while it is planned. */
  static final int MAX_BUILD_COUNT = 1 << 16;

  private static final class Demand {
    final Map<Set<TableColumn>, Double> gainSums = new HashMap<>();
    double maxGainRatio;
    @Nullable EntrySpec sentSpec;
    long sentNanos;
  }

  private final Ticker ticker;
  private final Map<EntrySpec, Demand> demands;

  BuildPolicy(Ticker ticker) {
    this.ticker = ticker;
    demands =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .maximumSize(MAX_HISTORY_SIZE)
            .expireAfterAccess(HISTORY_TIMEOUT)
            .<EntrySpec, Demand>build()
            .asMap();
  }

  /** An entry to build, with the columns of all scans that have earned it. */
  record Build(EntrySpec spec, double gainRatio) {}

  /**
   * Records a scan that gains from the entries {@code specs}, which differ only in their files, and
   * returns the builds to request.
   *
   * <p>In a large scan, a run of files shares the demand of its first. A hash of the path starts
   * each run, so that other files' changes do not move it. Earlier files join the first run.
   */
  List<Build> recordScan(List<EntrySpec> specs, double gainRatio, Predicate<EntrySpec> isCovered) {
    int runLength = IntMath.ceilingPowerOfTwo(specs.size() / MAX_RUN_COUNT + 1);
    List<Build> builds = new ArrayList<>();
    int end = 0;
    while (end < specs.size()) {
      int start = end;
      int first = Math.min(findRunStart(specs, start, runLength), specs.size() - 1);
      end = findRunStart(specs, first + 1, runLength);
      List<EntrySpec> missing =
          builds.size() >= MAX_BUILD_COUNT
              ? List.of()
              : specs.subList(start, end).stream().filter(isCovered.negate()).toList();
      Build due = recordFileScan(specs.get(first), gainRatio, missing.isEmpty());
      if (due != null) {
        missing.forEach(
            spec -> builds.add(new Build(spec.withColumns(due.spec().columns()), due.gainRatio())));
      }
    }
    return builds;
  }

  private static int findRunStart(List<EntrySpec> specs, int minIndex, int meanRunLength) {
    int index = minIndex;
    while (index < specs.size()
        && specs.get(index).source().path().hashCode() % meanRunLength != 0) {
      index++;
    }
    return index;
  }

  private synchronized @Nullable Build recordFileScan(
      EntrySpec spec, double gainRatio, boolean isCovered) {
    Demand demand = demands.computeIfAbsent(spec.withColumns(Set.of()), _ -> new Demand());
    boolean isRepeated = !demand.gainSums.isEmpty();
    double gainSum = demand.gainSums.merge(spec.columns(), gainRatio, Double::sum);
    demand.maxGainRatio = Math.max(demand.maxGainRatio, gainRatio);
    if (isCovered || !isRepeated || gainSum < MIN_GAIN_SUM) {
      return null;
    }
    EntrySpec widened =
        spec.withColumns(
            demand.gainSums.entrySet().stream()
                .filter(sum -> sum.getValue() >= MIN_GAIN_SUM)
                .flatMap(sum -> sum.getKey().stream())
                .filter(column -> isCompatible(column, spec.columns()))
                .collect(Collectors.toSet()));
    if (!widened.columns().stream().allMatch(column -> isCompatible(column, widened.columns()))) {
      demand.gainSums.keySet().retainAll(Set.of(spec.columns()));
      return null;
    }
    if (widened.equals(demand.sentSpec)
        && ticker.read() - demand.sentNanos < RESEND_INTERVAL.toNanos()) {
      return null;
    }
    demand.sentSpec = widened;
    demand.sentNanos = ticker.read();
    return new Build(widened, demand.maxGainRatio);
  }

  /** The history can have a column from before a change of its name or type. */
  private static boolean isCompatible(TableColumn column, Set<TableColumn> columns) {
    return columns.stream()
        .allMatch(other ->
            other.equals(column)
                || (other.fieldId() != column.fieldId() && !other.name().equals(column.name())));
  }
}
