package io.crossdock.connectors.parquet;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.crossdock.execution.function.SessionDependence;
import io.crossdock.plan.BucketFilter;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.rpc.RecordCodec;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A partial aggregation whose input is a repeatable function of each row of one scan, so that its
 * states for a split stay valid. Its joins have broadcast builds from files.
 *
 * @param digest identifies the plan without the filter of {@code scan}, the builds' files and the
 *     time zone
 * @param conjuncts those of the filter of {@code scan}
 */
record AggregateFragment(
    PlanNode.Aggregate node,
    TableScan scan,
    List<List<Split>> buildSplits,
    HashCode digest,
    List<Expression> conjuncts) {
  private record FragmentIdentity(
      PlanNode plan, int scanId, List<List<Split>> buildSplits, String timeZone) {}

  private record FilterIdentity(String fragmentDigest, List<Expression> conjuncts) {}

  /**
   * Returns one fragment for each divided scan, of which a union has several, or none unless {@code
   * node} is such an aggregation.
   */
  static List<AggregateFragment> findFragments(
      PlanNode.Aggregate node, Map<Integer, List<Split>> replicatedSplits, String timeZone) {
    if (!isDivisible(node)
        || !node.findNodes(PlanNode.class).stream().allMatch(AggregateFragment::isRepeatable)) {
      return List.of();
    }
    List<TableScan> scans = node.findNodes(TableScan.class);
    List<List<Split>> buildSplits =
        scans.stream()
            .filter(TableScan::isReplicated)
            .map(build -> replicatedSplits.getOrDefault(build.scanId(), List.of()))
            .toList();
    PlanNode plan = normalizeScans(node);
    return scans.stream()
        .filter(scan -> !scan.isReplicated())
        .map(scan ->
            new AggregateFragment(
                node,
                scan,
                buildSplits,
                computeDigest(new FragmentIdentity(plan, scan.scanId(), buildSplits, timeZone)),
                Expressions.splitConjuncts(scan.filter())))
        .toList();
  }

  /** Returns true if each row of {@code node} comes from a divided scan and from whole builds. */
  private static boolean isDivisible(PlanNode node) {
    return switch (node) {
      // A split of such a scan has thousands of groups, and a filtered copy instead.
      case TableScan scan -> !scan.isReplicated() && BucketFilter.findFilter(scan) == null;
      case PlanNode.Join join ->
          join.isBroadcast()
              && !join.type().tracksBuildMatches()
              && isDivisible(join.left())
              && join.right().findNodes(TableScan.class).stream().allMatch(TableScan::isReplicated);
      default ->
          !node.getInputs().isEmpty()
              && node.getInputs().stream().allMatch(AggregateFragment::isDivisible);
    };
  }

  private static boolean isRepeatable(PlanNode node) {
    return switch (node) {
      case TableScan scan ->
          (scan.source() instanceof ScanSource.IcebergTable
                  || scan.source() instanceof ScanSource.ParquetFiles)
              && areRepeatable(Stream.ofNullable(scan.filter()));
      case PlanNode.Join join -> areRepeatable(Stream.ofNullable(join.filter()));
      case PlanNode.Aggregate aggregate -> aggregate.step().outputsStates();
      case PlanNode.Filter filter -> SessionDependence.isRepeatable(filter.predicate());
      case PlanNode.Project project ->
          areRepeatable(project.assignments().stream().map(PlanNode.Assignment::expression));
      case PlanNode.Expand expand ->
          areRepeatable(expand.projections().stream().flatMap(List::stream));
      case PlanNode.Unnest unnest -> areRepeatable(unnest.arrays().stream());
      case PlanNode.Values _, PlanNode.UnionAll _, PlanNode.TimeWindow _ -> true;
      default -> false;
    };
  }

  private static boolean areRepeatable(Stream<Expression> expressions) {
    return expressions.allMatch(SessionDependence::isRepeatable);
  }

  /** Removes the table versions, for which the splits stand, and the filters of divided scans. */
  private static PlanNode normalizeScans(PlanNode node) {
    return node instanceof TableScan scan
        ? new TableScan(
            scan.scanId(),
            new ScanSource.ParquetFiles(""),
            scan.columns(),
            scan.isReplicated() ? scan.filter() : null,
            scan.outputs(),
            scan.isReplicated())
        : node.mapInputs(AggregateFragment::normalizeScans);
  }

  /** Returns the digest of this fragment with only the conjuncts at {@code conjunctIndexes}. */
  HashCode computeFilterDigest(BitSet conjunctIndexes) {
    return computeDigest(
        new FilterIdentity(
            digest.toString(), conjunctIndexes.stream().mapToObj(conjuncts::get).toList()));
  }

  /** Returns the conjuncts other than inequalities, which move with a sliding time range. */
  BitSet findFixedConjuncts() {
    BitSet indexes = new BitSet();
    for (int index = 0; index < conjuncts.size(); index++) {
      indexes.set(
          index,
          !(conjuncts.get(index) instanceof Expression.Comparison comparison)
              || switch (comparison.operator()) {
                case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> false;
                case EQUAL, NOT_EQUAL, NOT_DISTINCT -> true;
              });
    }
    return indexes;
  }

  private static HashCode computeDigest(Record identity) {
    return Hashing.sha256().hashBytes(RecordCodec.encode(identity));
  }
}
