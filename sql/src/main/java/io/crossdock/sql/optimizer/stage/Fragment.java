package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Stage;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stage that is planned so far.
 *
 * @param partitionKeys for each key of the hash or range partitioning, the columns that hold its
 *     value; empty if the rows are not placed by key
 * @param ranges only for {@link Distribution#RANGES}
 */
record Fragment(
    PlanNode root,
    Distribution distribution,
    List<Set<Column>> partitionKeys,
    @Nullable RangePartitioning ranges) {
  /** How the tasks of a stage divide their input; see {@link Stage}. */
  enum Distribution {
    SINGLE,
    SPLITS,
    RANGES,
    PARTITIONS
  }

  Fragment(PlanNode root, Distribution distribution, List<Set<Column>> partitionKeys) {
    this(root, distribution, partitionKeys, null);
  }

  Fragment withRoot(PlanNode newRoot) {
    return new Fragment(newRoot, distribution, partitionKeys, ranges);
  }

  /** Returns true if rows that are equal in {@code columns} are in the same task. */
  boolean isGroupedBy(List<Column> columns) {
    return distribution == Distribution.SINGLE
        || (!partitionKeys.isEmpty()
            && partitionKeys.stream().noneMatch(key -> Collections.disjoint(key, columns)));
  }

  /** Returns the keys whose hash has placed the rows; empty if none has. */
  List<Set<Column>> getHashKeys() {
    return distribution == Distribution.PARTITIONS ? partitionKeys : List.of();
  }

  /** The key of a NULL-extended row is not where its hash would place it. */
  static List<Set<Column>> getJoinPartitioning(JoinType type, Fragment probe, Fragment build) {
    return switch (type) {
      case LEFT, SEMI, ANTI, MARK -> probe.partitionKeys();
      case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> build.partitionKeys();
      case FULL -> List.of();
      case INNER ->
          IntStream.range(0, probe.partitionKeys().size())
              .mapToObj(i ->
                  Set.<Column>copyOf(
                      Plans.concatenate(
                          probe.partitionKeys().get(i), build.partitionKeys().get(i))))
              .toList();
    };
  }

  List<TableScan> listDividedScans() {
    return root.findNodes(TableScan.class).stream().filter(scan -> !scan.isReplicated()).toList();
  }
}
