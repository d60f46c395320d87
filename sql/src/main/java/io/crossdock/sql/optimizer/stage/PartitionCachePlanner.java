package io.crossdock.sql.optimizer.stage;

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
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.CostModel.InputSize;
import io.crossdock.sql.optimizer.stage.Fragment.Distribution;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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

  private record CachedScan(TableScan originalScan, TableScan fullScan, String cacheLayout) {}

  private final @Nullable PartitionCacheAdvisor advisor;
  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final StageList stages;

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
    return partitionRows(input, chooseGroupKeys(input, keys), shuffledRows);
  }

  /** Predicts whether {@link #partitionGroups} changes {@code input}. */
  boolean canPartitionGroups(Fragment input, List<Column> keys, InputSize shuffledRows) {
    return findCachedScan(input, chooseGroupKeys(input, keys), shuffledRows) != null;
  }

  /** Prefers a single key, whose partitions more queries can share. */
  private List<Column> chooseGroupKeys(Fragment input, List<Column> keys) {
    List<Column> scannedKeys =
        keys.stream()
            .filter(key ->
                input.listDividedScans().stream().anyMatch(scan -> scan.outputs().contains(key)))
            .toList();
    return scannedKeys.stream()
        .map(List::of)
        .filter(this::hasFewRowsPerValue)
        .findFirst()
        .orElse(scannedKeys);
  }

  /**
   * Returns {@code input} partitioned by {@code keys}, or else unchanged.
   *
   * @param shuffledRows what an ordinary shuffle of {@code input} would move
   */
  Fragment partitionRows(Fragment input, List<Column> keys, InputSize shuffledRows) {
    CachedScan cached = findCachedScan(input, keys, shuffledRows);
    if (cached == null) {
      return input;
    }
    TableScan scan = cached.originalScan();
    Fragment reader =
        stages.addCachedExchange(
            cached.fullScan(),
            keys,
            cached.cacheLayout(),
            requireNonNull(advisor).getPartitionCount());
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

  /**
   * Assumes that the columns are independent. The advisor rejects the partitions if they turn out
   * uneven.
   */
  boolean hasFewRowsPerValue(List<Column> keys) {
    List<ColumnEstimate> estimates =
        keys.stream().map(estimator::findScanEstimate).filter(Objects::nonNull).toList();
    double valueCount =
        estimates.stream()
            .mapToDouble(ColumnEstimate::domainSize)
            .reduce(1, (first, second) -> first * second);
    return estimates.stream()
        .anyMatch(estimate -> estimate.sourceRowCount() <= MAX_ROWS_PER_KEY * valueCount);
  }

  private @Nullable CachedScan findCachedScan(
      Fragment input, List<Column> keys, InputSize shuffledRows) {
    TableScan scan = findReplaceableScan(input);
    if (advisor == null
        || scan == null
        || !scan.outputs().containsAll(keys)
        || !hasFewRowsPerValue(keys)) {
      return null;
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
      return null;
    }
    String cacheLayout = hashLayout(fullScan, keys);
    if (!advisor.requestLayout(cacheLayout, fullScan)) {
      return null;
    }
    return new CachedScan(scan, fullScan, cacheLayout);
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
