package io.crossdock.sql.optimizer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.sql.optimizer.CostModel.InputSize;
import io.crossdock.sql.optimizer.Fragment.Distribution;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the scan of a fragment by a read of the table's hash partitions, which workers keep
 * between queries. The partitions hold all rows, so the scan's filter moves above the read. See
 * journal/partition-cache.md.
 */
final class PartitionCachePlanner {
  /**
   * A cached partition cannot be split, so a key with more rows per value is not used: it may have
   * hot values.
   */
  private static final double MAX_ROWS_PER_KEY = 16;

  private final @Nullable PartitionCacheAdvisor advisor;
  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final StageList stages;

  /** By cache layout, the advisor's answer. A statement counts as one request. */
  private final Map<String, Boolean> admissions = new HashMap<>();

  private final Set<PlanNode> unfilteredReads = Sets.newIdentityHashSet();

  PartitionCachePlanner(
      @Nullable PartitionCacheAdvisor advisor,
      CardinalityEstimator estimator,
      CostModel costModel,
      StageList stages) {
    this.advisor = advisor;
    this.estimator = estimator;
    this.costModel = costModel;
    this.stages = stages;
  }

  /** Returns {@code input} partitioned by one of {@code keys}, or else unchanged. */
  Fragment partitionGroups(Fragment input, List<Column> keys, InputSize shuffledRows) {
    return keys.stream()
        .filter(key ->
            hasFewRowsPerValue(key)
                && input.listDividedScans().stream().anyMatch(scan -> scan.outputs().contains(key)))
        .findFirst()
        .map(key -> partitionRows(input, List.of(key), shuffledRows))
        .orElse(input);
  }

  /**
   * Returns {@code input} partitioned by {@code keys}, or else unchanged.
   *
   * @param shuffledRows what an ordinary shuffle of {@code input} would move
   */
  Fragment partitionRows(Fragment input, List<Column> keys, InputSize shuffledRows) {
    TableScan scan = findReplaceableScan(input);
    if (advisor == null
        || scan == null
        || !scan.outputs().containsAll(keys)
        || keys.stream().noneMatch(this::hasFewRowsPerValue)) {
      return input;
    }
    TableScan fullScan =
        TableScan.of(
            scan.scanId(),
            scan.source(),
            scan.columns().stream()
                .sorted(Comparator.comparingInt(column -> column.source().fieldId()))
                .toList());
    InputSize table =
        new InputSize(
            estimator.getSourceRowCount(scan.source()), CardinalityEstimator.getRowBytes(fullScan));
    if (!costModel.prefersCachedPartitions(table, shuffledRows)) {
      return input;
    }
    String cacheLayout = hashLayout(fullScan, keys);
    if (!admissions.computeIfAbsent(
        cacheLayout, _ -> requireNonNull(advisor).requestLayout(cacheLayout, fullScan))) {
      return input;
    }
    Fragment reader =
        stages.addCachedExchange(fullScan, keys, cacheLayout, advisor.getPartitionCount());
    // Above a bare read, a later exchange would read the cached stage itself in another
    // partitioning.
    PlanNode rows =
        Project.ofColumns(
            Plans.addFilter(reader.root(), Expressions.splitConjuncts(scan.filter())),
            scan.outputs());
    if (scan.filter() == null) {
      unfilteredReads.add(rows);
    }
    return reader.withRoot(replaceScan(input.root(), scan, rows));
  }

  /**
   * Swaps the inputs of a partitioned join if only its probe side has a hash table that later
   * queries can reuse.
   */
  Join orientJoin(Join join, InputSize probe, InputSize build) {
    if (join.type() != JoinType.INNER
        || !unfilteredReads.contains(join.left())
        || unfilteredReads.contains(join.right())
        || !costModel.prefersCachedBuild(probe, build)) {
      return join;
    }
    return new Join(
        JoinType.INNER,
        join.right(),
        join.left(),
        join.keys().stream()
            .map(key -> new JoinKey(key.right(), key.left(), key.matchesNull()))
            .toList(),
        join.filter(),
        null,
        join.outputs(),
        false);
  }

  boolean hasFewRowsPerValue(Column key) {
    ColumnEstimate estimate = estimator.findScanEstimate(key);
    return estimate != null
        && estimate.sourceRowCount() <= MAX_ROWS_PER_KEY * estimate.domainSize();
  }

  /**
   * A filter that can fail must not see the rows of the files that its scan prunes. The keys of a
   * semi join usually prune the scan too.
   */
  private static @Nullable TableScan findReplaceableScan(Fragment input) {
    List<TableScan> scans =
        input.distribution() == Distribution.SPLITS ? input.listDividedScans() : List.of();
    boolean isReplaceable =
        scans.size() == 1
            && scans.getFirst().source() instanceof ScanSource.IcebergTable
            && Expressions.splitConjuncts(scans.getFirst().filter()).stream()
                .noneMatch(FunctionRegistry::canFail)
            && input.root().findNodes(Join.class).stream()
                .noneMatch(join -> join.type() == JoinType.SEMI);
    return isReplaceable ? scans.getFirst() : null;
  }

  private static String hashLayout(TableScan scan, List<Column> keys) {
    String description =
        List.of(
                ((ScanSource.IcebergTable) scan.source()).name(),
                scan.columns().stream().map(PlanNode.ScanColumn::source).toList(),
                keys.stream().map(scan.outputs()::indexOf).toList())
            .toString();
    return Hashing.sha256().hashUnencodedChars(description).toString();
  }

  private static PlanNode replaceScan(PlanNode node, TableScan scan, PlanNode replacement) {
    return node == scan
        ? replacement
        : Plans.mapChangedInputs(node, input -> replaceScan(input, scan, replacement));
  }
}
