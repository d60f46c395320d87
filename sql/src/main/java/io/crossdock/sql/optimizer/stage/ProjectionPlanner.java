package io.crossdock.sql.optimizer.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.CostModel.InputSize;
import io.crossdock.sql.optimizer.stage.Fragment.Distribution;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves the shuffle of a fragment down to its scan if workers hold a projection of the scanned
 * files, which then replaces that shuffle. See journal/projections-on-shards.md.
 */
final class ProjectionPlanner {
  /** A bucket cannot be split, and a key with more rows per value may have hot values. */
  private static final double MAX_ROWS_PER_KEY = 16;

  private static final double MIN_JOIN_COVERAGE = 0.25;

  /** The uncovered rows lose their partial aggregation, whose gain the estimates often miss. */
  private static final double MIN_GROUP_COVERAGE = 0.6;

  /** A scan that would gain from a complete projection. */
  private record Candidate(
      TableScan scan,
      List<Column> keys,
      ProjectionAdvisor.Coverage coverage,
      InputSize shuffledRows) {}

  private final @Nullable ProjectionAdvisor advisor;
  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final StageList stages;

  /**
   * By their keys, the groups that need no projection unless a join shuffles them by the same keys.
   */
  private final Map<List<Column>, Candidate> rangeCandidates = new HashMap<>();

  ProjectionPlanner(
      @Nullable ProjectionAdvisor advisor,
      CardinalityEstimator estimator,
      CostModel costModel,
      StageList stages) {
    this.advisor = advisor;
    this.estimator = estimator;
    this.costModel = costModel;
    this.stages = stages;
  }

  /**
   * Returns {@code input} partitioned by some of {@code keys}, or else unchanged.
   *
   * @param hasRanges whether key ranges can group the input without a shuffle
   */
  Fragment partitionGroups(
      Fragment input, List<Column> keys, InputSize shuffledRows, boolean hasRanges) {
    Candidate candidate = findCandidate(input, chooseGroupKeys(input, keys), shuffledRows);
    if (candidate == null) {
      return input;
    }
    if (hasRanges) {
      rangeCandidates.put(candidate.keys(), candidate);
    } else {
      recordDemand(candidate, MIN_GROUP_COVERAGE);
    }
    return readProjection(input, candidate, MIN_GROUP_COVERAGE);
  }

  /** Prefers a single key, whose projection more queries can share. */
  private List<Column> chooseGroupKeys(Fragment input, List<Column> keys) {
    List<Column> scannedKeys =
        keys.stream()
            .filter(key ->
                input.listDividedScans().stream().anyMatch(scan -> scan.outputs().contains(key)))
            .toList();
    return scannedKeys.stream()
        .map(List::of)
        .filter(key -> isBucketKey(input, key))
        .findFirst()
        .orElse(scannedKeys);
  }

  /**
   * Returns {@code input} partitioned by {@code keys}, or else unchanged.
   *
   * @param shuffledRows what an ordinary shuffle of {@code input} would move
   */
  Fragment partitionJoinInput(Fragment input, List<Column> keys, InputSize shuffledRows) {
    Candidate groups = rangeCandidates.get(keys);
    if (groups != null && prefersProjection(groups, shuffledRows)) {
      recordDemand(groups, MIN_GROUP_COVERAGE);
    }
    Candidate candidate = findCandidate(input, keys, shuffledRows);
    if (candidate == null) {
      return input;
    }
    recordDemand(candidate, MIN_JOIN_COVERAGE);
    return readProjection(input, candidate, MIN_JOIN_COVERAGE);
  }

  private void recordDemand(Candidate candidate, double minCoverage) {
    requireNonNull(advisor)
        .recordDemand(
            candidate.scan(),
            candidate.keys(),
            candidate.coverage(),
            candidate.shuffledRows().rowCount() * candidate.shuffledRows().rowBytes(),
            minCoverage);
  }

  private Fragment readProjection(Fragment input, Candidate candidate, double minCoverage) {
    TableScan scan = candidate.scan();
    ProjectionAdvisor.Coverage coverage = candidate.coverage();
    if (coverage.coveredShare() <= minCoverage * coverage.scannedShare()) {
      return input;
    }
    double uncoveredFraction = coverage.getUncoveredFraction();
    double cost =
        uncoveredFraction * costModel.getShuffleCost(estimator.getSize(scan))
            + costModel.getScanCost(
                coverage.extraShare() * estimator.getSourceRowCount(scan.source()));
    if (cost >= costModel.getShuffleCost(candidate.shuffledRows())) {
      return input;
    }
    Fragment reader =
        stages.addProjectionExchange(
            scan,
            candidate.keys(),
            estimator.getByteCount(scan),
            coverage.projection(),
            uncoveredFraction);
    // Above a bare read, a later exchange would read the stage itself, which lacks the projection's
    // rows.
    return reader.withRoot(
        Plans.replaceNode(input.root(), scan, Project.ofColumns(reader.root(), scan.outputs())));
  }

  /** Returns whether buckets by {@code keys} would have about equal shares of {@code input}. */
  boolean isBucketKey(Fragment input, List<Column> keys) {
    if (hasFewRowsPerValue(keys)) {
      return true;
    }
    TableScan scan = findReplaceableScan(input);
    return advisor != null
        && scan != null
        && scan.outputs().containsAll(keys)
        && advisor.isDeclaredKey(scan, keys);
  }

  /** Assumes that the columns are independent. The build fails if a bucket turns out large. */
  private boolean hasFewRowsPerValue(List<Column> keys) {
    List<ColumnEstimate> estimates =
        keys.stream().map(estimator::findTableEstimate).filter(Objects::nonNull).toList();
    double valueCount =
        estimates.stream()
            .mapToDouble(ColumnEstimate::domainSize)
            .reduce(1, (first, second) -> first * second);
    return estimates.stream()
        .anyMatch(estimate -> estimate.sourceRowCount() <= MAX_ROWS_PER_KEY * valueCount);
  }

  private @Nullable Candidate findCandidate(
      Fragment input, List<Column> keys, InputSize shuffledRows) {
    TableScan scan = advisor == null ? null : findReplaceableScan(input);
    if (advisor == null
        || scan == null
        || !scan.outputs().containsAll(keys)
        || !isBucketKey(input, keys)
        || !costModel.prefersProjection(0, shuffledRows)) {
      return null;
    }
    ProjectionAdvisor.Coverage coverage = advisor.findCoverage(scan, keys);
    if (coverage == null) {
      return null;
    }
    Candidate candidate = new Candidate(scan, keys, coverage, shuffledRows);
    return prefersProjection(candidate, shuffledRows) ? candidate : null;
  }

  private boolean prefersProjection(Candidate candidate, InputSize shuffledRows) {
    return costModel.prefersProjection(
        candidate.coverage().scannedShare()
            * estimator.getSourceRowCount(candidate.scan().source()),
        shuffledRows);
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
            && scans.getFirst().readsOnlyStoredColumns()
            && Expressions.splitConjuncts(scans.getFirst().filter()).stream()
                .noneMatch(FunctionRegistry::canFail)
            && input.root().findNodes(Join.class).stream()
                .noneMatch(join -> join.type() == JoinType.SEMI);
    return isReplaceable ? scans.getFirst() : null;
  }
}
