package io.crossdock.connectors.parquet;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.crossdock.execution.function.SessionDependence;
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
import org.jspecify.annotations.Nullable;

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
  private record FragmentIdentity(PlanNode plan, List<List<Split>> buildSplits, String timeZone) {}

  private record FilterIdentity(String fragmentDigest, List<Expression> conjuncts) {}

  /** Returns null unless {@code node} is such an aggregation. */
  static @Nullable AggregateFragment findFragment(
      PlanNode.Aggregate node, Map<Integer, List<Split>> replicatedSplits, String timeZone) {
    List<TableScan> scans = node.findNodes(TableScan.class);
    PlanNode leaf = node;
    while (!leaf.getInputs().isEmpty()) {
      if (leaf instanceof PlanNode.Join join
          && (!join.isBroadcast() || join.type().tracksBuildMatches())) {
        return null;
      }
      leaf = leaf.getInputs().getFirst();
    }
    if (!(leaf instanceof TableScan scan)
        || scan.isReplicated()
        || !scans.stream().skip(1).allMatch(TableScan::isReplicated)
        || !node.findNodes(PlanNode.class).stream().allMatch(AggregateFragment::isRepeatable)) {
      return null;
    }
    List<List<Split>> buildSplits =
        scans.stream()
            .skip(1)
            .map(build -> replicatedSplits.getOrDefault(build.scanId(), List.of()))
            .toList();
    return new AggregateFragment(
        node,
        scan,
        buildSplits,
        computeDigest(new FragmentIdentity(normalizeScans(node), buildSplits, timeZone)),
        Expressions.splitConjuncts(scan.filter()));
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
      case PlanNode.Values _, PlanNode.TimeWindow _ -> true;
      default -> false;
    };
  }

  private static boolean areRepeatable(Stream<Expression> expressions) {
    return expressions.allMatch(SessionDependence::isRepeatable);
  }

  /** Removes the table versions, for which the splits stand, and the filter of the divided scan. */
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
