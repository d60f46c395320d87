package io.crossdock.sql.optimizer;

import com.google.common.base.Suppliers;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.plan.PlanNode.Expand;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Limit;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.PlanNode.TimeWindow;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.PlanNode.Unnest;
import io.crossdock.plan.PlanNode.Values;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Chooses the distribution of each node and cuts the plan into stages at the exchanges. */
final class StagePlanner {
  /** How the tasks of a stage divide their input; see {@link Stage}. */
  private enum Distribution {
    SINGLE,
    SPLITS,
    PARTITIONS
  }

  /**
   * The part of a stage that is planned so far.
   *
   * @param partitionKeys for each key of the hash partitioning, the columns that hold its value;
   *     empty if the rows are not placed by hash
   */
  private record Fragment(
      PlanNode root, Distribution distribution, List<Set<Column>> partitionKeys) {
    Fragment withRoot(PlanNode newRoot) {
      return new Fragment(newRoot, distribution, partitionKeys);
    }

    /** Returns true if rows that are equal in {@code columns} are in the same task. */
    boolean isGroupedBy(List<Column> columns) {
      return distribution == Distribution.SINGLE
          || (!partitionKeys.isEmpty()
              && partitionKeys.stream().noneMatch(key -> Collections.disjoint(key, columns)));
    }
  }

  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final IdAllocator idAllocator;
  private final List<Stage> stages = new ArrayList<>();
  private final List<Double> stageByteCounts = new ArrayList<>();

  StagePlanner(CardinalityEstimator estimator, CostModel costModel, IdAllocator idAllocator) {
    this.estimator = estimator;
    this.costModel = costModel;
    this.idAllocator = idAllocator;
  }

  List<Stage> planStages(PlanNode plan) {
    addStage(planNode(plan).root(), List.of(), 0);
    return List.copyOf(stages);
  }

  private Fragment planNode(PlanNode node) {
    return switch (node) {
      case Values _, ExchangeRead _ -> new Fragment(node, Distribution.SINGLE, List.of());
      case TableScan scan -> new Fragment(scan, Distribution.SPLITS, List.of());
      case Filter _, Project _, Expand _, Unnest _, TimeWindow _ ->
          applyNode(node, planNode(node.getInputs().getFirst()));
      case Aggregate aggregate -> planAggregate(aggregate);
      case Join join -> planJoin(join);
      case UnionAll union -> planUnion(union);
      case Window window ->
          applyNode(
              node, groupBy(planNode(window.input()), window.input(), window.partitionKeys()));
      case Sort sort -> applyNode(node, gatherRows(planNode(sort.input()), sort.input()));
      case TopN topN -> planInTwoSteps(topN, topN);
      case Limit limit when limit.count() > Long.MAX_VALUE - 1 - limit.offset() ->
          applyNode(node, gatherRows(planNode(limit.input()), limit.input()));
      case Limit limit ->
          planInTwoSteps(new Limit(limit.input(), 0, limit.offset() + limit.count()), limit);
      case TableWrite write
          when write.input() instanceof Sort sort && TableWriteSorter.isSorted(write.target()) -> {
        List<Column> partitionKeys = TableWriteSorter.getPartitionKeys(write.target(), sort);
        Fragment input = planNode(sort.input());
        yield applyNode(
            write,
            applyNode(
                sort,
                partitionKeys.isEmpty() ? input : groupBy(input, sort.input(), partitionKeys)));
      }
      case TableWrite write -> applyNode(write, planNode(write.input()));
    };
  }

  private static Fragment applyNode(PlanNode node, Fragment input) {
    return input.withRoot(node.mapInputs(_ -> input.root()));
  }

  private Fragment planInTwoSteps(PlanNode partialStep, PlanNode finalStep) {
    Fragment input = preferSingleTask(planNode(finalStep.getInputs().getFirst()));
    return applyNode(
        finalStep,
        input.distribution() == Distribution.SINGLE
            ? input
            : gatherRows(applyNode(partialStep, input), partialStep));
  }

  private Fragment planAggregate(Aggregate aggregate) {
    Fragment input = preferSingleTask(planNode(aggregate.input()));
    List<Column> keys = aggregate.groupKeys();
    if (input.isGroupedBy(keys)
        || !aggregate.calls().stream().allMatch(StagePlanner::isMergeable)) {
      return applyNode(aggregate, groupBy(input, aggregate.input(), keys));
    }
    List<AggregateCall> calls =
        aggregate.calls().stream()
            .map(call ->
                call.withStateColumns(
                    AggregateRegistry.resolve(call).stateTypes().stream()
                        .map(
                            type -> idAllocator.createColumn(call.output().name() + "_state", type))
                        .toList()))
            .toList();
    PlanNode partialStep = new Aggregate(input.root(), keys, calls, AggregateStep.PARTIAL);
    double groupCount = estimator.getRowCount(aggregate);
    double inputRowCount = estimator.getRowCount(aggregate.input());
    boolean isSingle =
        keys.isEmpty() || costModel.prefersSingleFinalStep(groupCount, inputRowCount);
    double byteCount =
        Math.min(inputRowCount, 4 * groupCount) * CardinalityEstimator.getRowBytes(partialStep);
    Fragment states = addExchange(partialStep, isSingle ? List.of() : keys, byteCount);
    return states.withRoot(new Aggregate(states.root(), keys, calls, AggregateStep.FINAL));
  }

  private static boolean isMergeable(AggregateCall call) {
    return !call.isDistinct() && AggregateRegistry.resolve(call).isMergeable();
  }

  /** Plans the build side first, as a stage of its own if it reduces scans of the probe side. */
  private Fragment planJoin(Join join) {
    Fragment build = planNode(join.right());
    Supplier<Fragment> buildStage =
        Suppliers.memoize(() ->
            addExchange(
                build.root(),
                join.keys().stream().map(JoinKey::right).toList(),
                estimator.getByteCount(join.right())));
    PlanNode reduced =
        new SemiJoinReducer(
                estimator,
                costModel,
                idAllocator,
                join,
                () -> (ExchangeRead) buildStage.get().root())
            .reduceProbe();
    return reduced == join.left()
        ? distributeJoin(join, planNode(reduced), build)
        : distributeJoin(
            replaceInputs(join, reduced, join.right(), join.isBroadcast()),
            planNode(reduced),
            buildStage.get());
  }

  private Fragment distributeJoin(Join join, Fragment probe, Fragment build) {
    // A NULL key of a mark join affects the rows of every partition.
    List<JoinKey> keys =
        join.keys().stream()
            .filter(key -> key.matchesNull() || join.type() != JoinType.MARK)
            .toList();
    boolean isProbePartitioned = !findPartitionKeys(probe, keys, JoinKey::left).isEmpty();
    boolean prefersBroadcast =
        keys.isEmpty()
            || join.isBroadcast()
            || costModel.prefersBroadcast(
                estimator.getSize(join.left()),
                estimator.getSize(join.right()),
                isProbePartitioned);
    boolean isSmall =
        preferSingleTask(probe).distribution() == Distribution.SINGLE
            && preferSingleTask(build).distribution() == Distribution.SINGLE
            && !join.isBroadcast();
    if (probe.distribution() != Distribution.SINGLE
        && prefersBroadcast
        && !join.type().tracksBuildMatches()) {
      return probe.withRoot(
          replaceInputs(join, probe.root(), broadcastRows(build, join.right()), true));
    }
    if (keys.isEmpty()
        || isSmall
        || (probe.distribution() == Distribution.SINGLE && prefersBroadcast)) {
      Fragment single = gatherRows(probe, join.left());
      return single.withRoot(
          replaceInputs(join, single.root(), gatherRows(build, join.right()).root(), false));
    }
    List<JoinKey> partitionKeys = findPartitionKeys(probe, keys, JoinKey::left);
    if (partitionKeys.isEmpty()) {
      partitionKeys = findPartitionKeys(build, keys, JoinKey::right);
    }
    if (partitionKeys.isEmpty()) {
      partitionKeys = keys;
    }
    probe = partitionBy(probe, join.left(), partitionKeys.stream().map(JoinKey::left).toList());
    build = partitionBy(build, join.right(), partitionKeys.stream().map(JoinKey::right).toList());
    return new Fragment(
        replaceInputs(join, probe.root(), build.root(), false),
        Distribution.PARTITIONS,
        getOutputPartitioning(join.type(), probe, build));
  }

  /** The key of a NULL-extended row is not where its hash would place it. */
  private static List<Set<Column>> getOutputPartitioning(
      JoinType type, Fragment probe, Fragment build) {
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

  /**
   * Returns the join keys by which {@code fragment} is already partitioned, in order, or an empty
   * list.
   */
  private static List<JoinKey> findPartitionKeys(
      Fragment fragment, List<JoinKey> keys, Function<JoinKey, Column> side) {
    List<JoinKey> matches =
        fragment.partitionKeys().stream()
            .flatMap(
                columns -> keys.stream().filter(key -> columns.contains(side.apply(key))).limit(1))
            .toList();
    return matches.size() == fragment.partitionKeys().size() ? matches : List.of();
  }

  private static Join replaceInputs(Join join, PlanNode left, PlanNode right, boolean isBroadcast) {
    return new Join(
        join.type(),
        left,
        right,
        join.keys(),
        join.filter(),
        join.markColumn(),
        join.outputs(),
        isBroadcast);
  }

  private Fragment planUnion(UnionAll union) {
    List<Fragment> inputs = new ArrayList<>(union.inputs().stream().map(this::planNode).toList());
    Distribution distribution = inputs.getFirst().distribution();
    if (inputs.stream().map(Fragment::distribution).distinct().count() > 1) {
      boolean isSingle =
          union.outputs().isEmpty()
              || estimator.getRowCount(union) <= CostModel.SINGLE_TASK_ROW_COUNT;
      distribution = isSingle ? Distribution.SINGLE : Distribution.PARTITIONS;
      for (int i = 0; i < inputs.size(); i++) {
        PlanNode input = union.inputs().get(i);
        if (inputs.get(i).distribution() != distribution) {
          inputs.set(
              i,
              isSingle
                  ? gatherRows(inputs.get(i), input)
                  : partitionBy(inputs.get(i), input, input.getOutputColumns()));
        }
      }
    }
    return new Fragment(
        new UnionAll(inputs.stream().map(Fragment::root).toList(), union.outputs()),
        distribution,
        List.of());
  }

  /**
   * Brings the rows that are equal in {@code keys} to one task. {@code logicalNode} is what {@code
   * input} computes.
   */
  private Fragment groupBy(Fragment input, PlanNode logicalNode, List<Column> keys) {
    if (input.isGroupedBy(keys)) {
      return input;
    }
    Fragment single = preferSingleTask(input);
    return single.distribution() == Distribution.SINGLE
        ? single
        : addExchange(input.root(), keys, estimator.getByteCount(logicalNode));
  }

  private Fragment gatherRows(Fragment input, PlanNode logicalNode) {
    return groupBy(input, logicalNode, List.of());
  }

  private Fragment partitionBy(Fragment input, PlanNode logicalNode, List<Column> keys) {
    boolean isPartitioned =
        input.partitionKeys().size() == keys.size()
            && IntStream.range(0, keys.size())
                .allMatch(i -> input.partitionKeys().get(i).contains(keys.get(i)));
    return isPartitioned
        ? input
        : addExchange(input.root(), keys, estimator.getByteCount(logicalNode));
  }

  /**
   * Returns a node that gives every worker all rows. Each worker scans a table itself if that costs
   * no more than an exchange.
   */
  private PlanNode broadcastRows(Fragment input, PlanNode logicalNode) {
    PlanNode root = input.root();
    if (root instanceof Project project
        && project.input() instanceof ExchangeRead read
        && read.isReplicated()
        && !Determinism.isIndeterminate(root)) {
      return root;
    }
    boolean isLocal =
        root.findNodes(ExchangeRead.class).isEmpty()
            && !Determinism.isIndeterminate(root)
            && countScannedRows(root)
                <= Math.max(
                    2 * CostModel.SINGLE_TASK_ROW_COUNT, 2 * estimator.getRowCount(logicalNode));
    return isLocal ? replicateScans(root) : addExchange(root, List.of(), 0).root();
  }

  /** Runs a fragment that scans few rows as one task, which saves the stage of an exchange. */
  private Fragment preferSingleTask(Fragment input) {
    return input.distribution() == Distribution.SPLITS
            && countScannedRows(input.root()) <= CostModel.SINGLE_TASK_ROW_COUNT
            && input.root().findNodes(Join.class).stream().noneMatch(join -> join.keys().isEmpty())
        ? new Fragment(replicateScans(input.root()), Distribution.SINGLE, List.of())
        : input;
  }

  private double countScannedRows(PlanNode root) {
    return root.findNodes(TableScan.class).stream()
        .mapToDouble(scan -> estimator.getSourceRowCount(scan.source()))
        .sum();
  }

  private static PlanNode replicateScans(PlanNode node) {
    return switch (node.mapInputs(StagePlanner::replicateScans)) {
      case TableScan scan ->
          new TableScan(
              scan.scanId(), scan.source(), scan.columns(), scan.filter(), scan.outputs(), true);
      case Join join -> replaceInputs(join, join.left(), join.right(), false);
      case PlanNode other -> other;
    };
  }

  /**
   * Ends a stage at {@code root} and starts one that reads it: by hash of {@code keys}, or whole if
   * there are none.
   */
  private Fragment addExchange(PlanNode root, List<Column> keys, double byteCount) {
    // The whole output of a stage can be read as it is, however it is partitioned.
    int stageId =
        keys.isEmpty() && root instanceof ExchangeRead existing
            ? existing.stageId()
            : addStage(root, keys, byteCount);
    ExchangeRead read = new ExchangeRead(stageId, root.getOutputColumns(), keys.isEmpty());
    return new Fragment(
        read,
        keys.isEmpty() ? Distribution.SINGLE : Distribution.PARTITIONS,
        keys.stream().map(Set::of).toList());
  }

  /** Adds a stage, and gives the stages that it reads by partition one partition count. */
  private int addStage(PlanNode root, List<Column> keys, double byteCount) {
    List<Integer> inputIds =
        root.findNodes(ExchangeRead.class).stream()
            .filter(read -> !read.isReplicated())
            .map(ExchangeRead::stageId)
            .toList();
    int partitionCount =
        costModel.choosePartitionCount(inputIds.stream().mapToDouble(stageByteCounts::get).sum());
    for (int id : inputIds) {
      Stage input = stages.get(id);
      stages.set(
          id,
          new Stage(
              id, input.root(), input.partitionKeys(), partitionCount, input.isIndeterminate()));
    }
    stages.add(new Stage(stages.size(), root, keys, 1, Determinism.isIndeterminate(root)));
    stageByteCounts.add(byteCount);
    return stages.size() - 1;
  }
}
