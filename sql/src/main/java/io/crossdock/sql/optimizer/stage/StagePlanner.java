package io.crossdock.sql.optimizer.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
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
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Determinism;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.CostModel.InputSize;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.cost.SizeFeedback;
import io.crossdock.sql.optimizer.cost.SubplanKey;
import io.crossdock.sql.optimizer.rule.PercentileRewriter;
import io.crossdock.sql.optimizer.rule.TableWriteSorter;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.sql.optimizer.stage.Fragment.Distribution;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the distribution of each node and cuts the plan into stages at the exchanges. */
public final class StagePlanner {
  /** A shared stage with more rows is partitioned, so that several tasks can read it. */
  private static final double MAX_GATHERED_ROW_COUNT = 10_000;

  private static final double MIN_CHECKED_ROW_COUNT = 50_000;
  private static final int MIN_CORE_COUNT_FOR_PARTIAL_SORT = 8;

  private final CardinalityEstimator estimator;
  private final OptimizerSettings settings;
  private final CostModel costModel;
  private final IdAllocator idAllocator;
  private final RangeAligner rangeAligner;
  private final StageList stages;
  private final MergeTreePlanner treePlanner;
  private final PartitionedWriteInput writeInput;
  private final SortPartitioner sortPartitioner;
  private final ProjectionPlanner projectionPlanner;

  /** The fragment that starts with each read of a shared stage. */
  private final Map<ExchangeRead, Fragment> sharedReaders = new HashMap<>();

  /** The keys of the joins whose output is shuffled by groups that include them. */
  private final Set<List<JoinKey>> groupedJoinKeys = new HashSet<>();

  /** The rows that a row change writes. The first input reads the rewritten files. */
  private @Nullable UnionAll rowChangeUnion;

  /** The highest node that is not a projection or a write. No exchange reorders its rows. */
  private @Nullable PlanNode resultNode;

  /** Whether only the shuffle by the partition of a written table remains to be planned. */
  private boolean isPartitioningWrite;

  public StagePlanner(
      ScanPlanner scanPlanner,
      CardinalityEstimator estimator,
      OptimizerSettings settings,
      IdAllocator idAllocator,
      @Nullable ProjectionAdvisor projectionAdvisor) {
    this.estimator = estimator;
    this.settings = settings;
    this.idAllocator = idAllocator;
    costModel = new CostModel(settings);
    writeInput = new PartitionedWriteInput(scanPlanner, estimator);
    rangeAligner = new RangeAligner(scanPlanner, estimator, costModel, settings);
    stages =
        new StageList(
            costModel,
            key ->
                settings.isEnabled(Rewrite.PAGE_PARTITIONING)
                    ? estimator.findScanEstimate(key)
                    : null);
    treePlanner = new MergeTreePlanner(settings, estimator, stages);
    sortPartitioner = new SortPartitioner(estimator, settings, idAllocator, stages);
    projectionPlanner =
        new ProjectionPlanner(
            settings.isEnabled(Rewrite.BUCKETED_COPIES)
                    && settings.isEnabled(Rewrite.PAGE_PARTITIONING)
                ? projectionAdvisor
                : null,
            estimator,
            costModel,
            stages);
  }

  public DistributedPlan planStages(PlanNode plan, EvaluationContext context) {
    if (plan instanceof TableWrite write && write.changes() != null) {
      rowChangeUnion = write.findNodes(UnionAll.class).stream().findFirst().orElse(null);
    }
    resultNode = plan;
    while (resultNode instanceof Project || resultNode instanceof TableWrite) {
      resultNode = resultNode.getInputs().getFirst();
    }
    stages.addStage(planNode(plan), List.of(), 0);
    return new DistributedPlan(
        stages.buildStages(),
        context,
        false,
        false,
        stages.estimateExchangeBytes(),
        rangeAligner.getMaxStateBytes());
  }

  /** Makes {@code plan} a stage that later plans can read any number of times. */
  public SubplanSharing.SharedStage planSharedStage(PlanNode plan) {
    Fragment fragment = planNode(plan);
    Estimate estimate = estimator.getEstimate(plan);
    List<Column> columns = plan.getOutputColumns();
    List<Column> ownKeys =
        fragment.partitionKeys().stream()
            .flatMap(key -> columns.stream().filter(key::contains).limit(1))
            .toList();
    List<Column> keys =
        fragment.distribution() == Distribution.SINGLE
                || estimate.rowCount() <= MAX_GATHERED_ROW_COUNT
            ? List.of()
            : ownKeys.isEmpty() ? columns : ownKeys;
    int stageId = stages.addStage(fragment, keys, estimator.getByteCount(plan));
    return outputs -> {
      Map<Column, Column> copies = Plans.zipColumns(columns, outputs);
      Fragment reader =
          StageList.createReader(
              stageId, outputs, keys.stream().map(key -> requireNonNull(copies.get(key))).toList());
      Map<Column, ColumnEstimate> estimates = new HashMap<>();
      copies.forEach((column, copy) -> estimates.put(copy, estimate.getColumn(column)));
      estimator.putEstimate(reader.root(), new Estimate(estimate.rowCount(), estimates));
      sharedReaders.put((ExchangeRead) reader.root(), reader);
      return reader.root();
    };
  }

  private Fragment planNode(PlanNode node) {
    PlanningGuard.checkLimits();
    return switch (node) {
      case ExchangeRead read when sharedReaders.containsKey(read) -> sharedReaders.get(read);
      case Values _, ExchangeRead _ -> new Fragment(node, Distribution.SINGLE, List.of());
      case TableScan scan -> new Fragment(scan, Distribution.SPLITS, List.of());
      case PlanNode.Materialize materialize ->
          throw new IllegalArgumentException(
              "materialization " + materialize.id() + " has no stage");
      case Filter filter -> planFilter(filter);
      case PlanNode.Barrier barrier -> planNode(barrier.input());
      case Project _, Expand _, Unnest _, TimeWindow _ ->
          applyNode(node, planNode(node.getInputs().getFirst()));
      case Aggregate aggregate when aggregate.step().outputsStates() ->
          applyNode(node, planNode(aggregate.input()));
      case Aggregate aggregate when aggregate.step() == AggregateStep.FINAL ->
          planFinalStep(aggregate);
      case Aggregate aggregate -> planAggregate(aggregate);
      case Join join -> planJoin(join);
      case UnionAll union -> planUnion(union);
      case Window window -> planWindow(window, planNode(window.input()));
      case Sort sort ->
          sortRows(planNode(sort.input()), sort.input(), sort.keys(), node == resultNode);
      case Limit limit when limit.input() instanceof Sort sort -> planSortedLimit(limit, sort);
      case Limit limit
          when limit.input() instanceof Project(Sort sort, _)
              && sort.getOutputColumns().containsAll(limit.getOutputColumns()) -> {
        Fragment rows = planSortedLimit(new Limit(sort, limit.offset(), limit.count()), sort);
        yield rows.withRoot(Plans.selectColumns(rows.root(), limit.getOutputColumns()));
      }
      case TopN topN -> planInTwoSteps(topN, topN);
      case Limit limit when limit.count() > Long.MAX_VALUE - 1 - limit.offset() ->
          applyNode(node, gatherRows(planNode(limit.input()), limit.input()));
      case Limit limit ->
          planInTwoSteps(new Limit(limit.input(), 0, limit.offset() + limit.count()), limit);
      case TableWrite write
          when write.input() instanceof Sort sort && TableWriteSorter.isSorted(write.target()) -> {
        List<Column> partitionKeys = TableWriteSorter.getPartitionKeys(write.target(), sort);
        Fragment input = planNode(sort.input());
        isPartitioningWrite = true;
        boolean isPartitioned =
            partitionKeys.isEmpty()
                || (settings.isEnabled(Rewrite.PARTITIONED_WRITE_INPUT)
                    && writeInput.isPartitioned(write, input));
        yield applyNode(
            write,
            applyNode(sort, isPartitioned ? input : groupBy(input, sort.input(), partitionKeys)));
      }
      case TableWrite write ->
          applyNode(
              write,
              new WriteClustering(estimator, settings).sortInput(write, planNode(write.input())));
    };
  }

  private static Fragment applyNode(PlanNode node, Fragment input) {
    return input.withRoot(node.mapInputs(_ -> input.root()));
  }

  private Fragment planWindow(Window window, Fragment input) {
    if (RangeWindowPlanner.isSupported(window)
        && (window.partitionKeys().isEmpty()
            || (!input.isGroupedBy(window.partitionKeys())
                && RangeWindowPlanner.hasOnlyLargePartitions(window, estimator, costModel)))
        && sortPartitioner.isBeneficial(input, window.input(), window.sortKeys())) {
      List<SortKey> order =
          Plans.concatenate(
              window.partitionKeys().stream().map(SortKey::ofAscending).toList(),
              window.sortKeys());
      return new RangeWindowPlanner(
              idAllocator,
              stages,
              window,
              sortPartitioner.partitionRows(input, window.input(), order))
          .planWindow();
    }
    return applyNode(window, groupBy(input, window.input(), window.partitionKeys()));
  }

  /** Only the tasks of the root stage are read in order, so any other sort is one task. */
  private Fragment sortRows(
      Fragment input, PlanNode logicalNode, List<SortKey> keys, boolean isResult) {
    if (isResult && sortPartitioner.isBeneficial(input, logicalNode, keys)) {
      return sortPartitioner.sortRows(input, logicalNode, keys);
    }
    Fragment gathered = gatherRows(input, logicalNode);
    return gathered.withRoot(new Sort(gathered.root(), keys));
  }

  /** Selects the rows of a limit that is too large for a top-N by their row numbers. */
  private Fragment planSortedLimit(Limit limit, Sort sort) {
    Fragment input = planNode(sort.input());
    long lastNumber = LongMath.saturatedAdd(limit.offset(), limit.count());
    // One task merges only the rows up to the last, with less than a third of the CPU time.
    boolean prefersOneTask =
        limit.count() == 0
            || (settings.coreCount() < MIN_CORE_COUNT_FOR_PARTIAL_SORT
                && (double) lastNumber < estimator.getRowCount(sort) / 2);
    if (prefersOneTask || !sortPartitioner.isBeneficial(input, sort.input(), sort.keys())) {
      return applyNode(limit, sortRows(input, sort.input(), sort.keys(), false));
    }
    Column number = idAllocator.createColumn("row_number", DataType.BIGINT);
    WindowCall call =
        new WindowCall(number, "row_number", List.of(), null, false, LogicalNodes.DEFAULT_FRAME);
    Fragment numbered =
        planWindow(new Window(sort.input(), List.of(), sort.keys(), List.of(call)), input);
    PlanNode selected =
        Plans.addFilter(
            numbered.root(),
            List.of(
                new Expression.Comparison(
                    ComparisonOperator.GREATER,
                    number,
                    Expression.Literal.ofLong(DataType.BIGINT, limit.offset())),
                new Expression.Comparison(
                    ComparisonOperator.LESS_OR_EQUAL,
                    number,
                    Expression.Literal.ofLong(DataType.BIGINT, lastNumber))));
    return sortRows(
        numbered.withRoot(Plans.selectColumns(selected, limit.getOutputColumns())),
        limit,
        sort.keys(),
        limit == resultNode);
  }

  private Fragment planFilter(Filter filter) {
    RankLimit limit = settings.isEnabled(Rewrite.RANK_LIMIT) ? RankLimit.findLimit(filter) : null;
    if (limit == null || !limit.isSelective(estimator, costModel)) {
      return applyNode(filter, planNode(filter.input()));
    }
    Window window = limit.window();
    Fragment input = planNode(window.input());
    if (!input.isGroupedBy(window.partitionKeys())) {
      input = input.withRoot(limit.createPartialStep(input.root(), idAllocator));
    }
    return applyNode(
        filter, applyNode(window, groupBy(input, window.input(), window.partitionKeys())));
  }

  private Fragment planInTwoSteps(PlanNode partialStep, PlanNode finalStep) {
    Fragment input = preferSingleTask(planNode(finalStep.getInputs().getFirst()));
    if (partialStep instanceof TopN topN
        && treePlanner.needsTree(input, estimator.getRowCount(topN))) {
      return applyNode(
          finalStep,
          treePlanner.gatherInTree(applyNode(topN, input), read -> topN.mapInputs(_ -> read)));
    }
    return applyNode(
        finalStep,
        input.distribution() == Distribution.SINGLE
            ? input
            : gatherRows(applyNode(partialStep, input), partialStep));
  }

  private Fragment planAggregate(Aggregate aggregate) {
    Fragment input = preferSingleTask(planNode(aggregate.input()));
    List<Column> keys = aggregate.groupKeys();
    if (!input.isGroupedBy(keys) && !prefersSingleFinalStep(aggregate)) {
      input = alignGroups(input, keys, estimateStates(aggregate), estimator.getSize(aggregate));
    }
    if (input.isGroupedBy(keys) || !aggregate.calls().stream().allMatch(Plans::isMergeable)) {
      return applyNode(aggregate, groupBy(input, aggregate.input(), keys));
    }
    List<AggregateCall> calls = Plans.addStateColumns(aggregate.calls(), idAllocator);
    Fragment partial =
        input.withRoot(new Aggregate(input.root(), keys, calls, AggregateStep.PARTIAL));
    Fragment states =
        !PercentileRewriter.collectsValues(aggregate)
                && treePlanner.prefersTree(input, estimator.getRowCount(aggregate))
            ? treePlanner.gatherInTree(
                partial, read -> new Aggregate(read, keys, calls, AggregateStep.INTERMEDIATE))
            : exchangeStates(partial, keys, aggregate);
    return states.withRoot(new Aggregate(states.root(), keys, calls, AggregateStep.FINAL));
  }

  /** Plans an aggregation that {@code AggregationPushdown} has split. */
  private Fragment planFinalStep(Aggregate aggregate) {
    List<Column> keys = aggregate.groupKeys();
    if (!(aggregate.input() instanceof UnionAll union)) {
      markGroupedJoin(aggregate);
      Fragment input = preferSingleTask(planNode(aggregate.input()));
      if (!input.isGroupedBy(keys)) {
        return applyNode(aggregate, exchangeStates(input, keys, aggregate));
      }
      // The final step merges the same states.
      return applyNode(
          aggregate,
          input.root() instanceof Aggregate step && step.step() == AggregateStep.INTERMEDIATE
              ? input.withRoot(step.input())
              : input);
    }
    List<Fragment> inputs =
        union.inputs().stream().map(input -> preferSingleTask(planNode(input))).toList();
    boolean isSingle =
        prefersSingleFinalStep(aggregate)
            || inputs.stream().allMatch(input -> input.distribution() == Distribution.SINGLE);
    // Each branch starts with the keys.
    List<PlanNode> branches =
        inputs.stream()
            .map(input ->
                isSingle && input.distribution() == Distribution.SINGLE
                    ? input
                    : exchangeStates(
                        input, input.root().getOutputColumns().subList(0, keys.size()), aggregate))
            .map(Fragment::root)
            .toList();
    return applyNode(
        aggregate,
        new Fragment(
            new UnionAll(branches, union.outputs()),
            isSingle ? Distribution.SINGLE : Distribution.PARTITIONS,
            isSingle ? List.of() : keys.stream().map(Set::of).toList()));
  }

  /**
   * If a final step shuffles states that a join has only extended by the attributes of their keys,
   * shuffling them before the join costs nothing more, and moves narrower rows.
   */
  private void markGroupedJoin(Aggregate finalStep) {
    if (finalStep.input() instanceof Aggregate step
        && step.input() instanceof Join join
        && join.left() instanceof Aggregate partial
        && partial.step() == AggregateStep.PARTIAL
        && !prefersSingleFinalStep(finalStep)
        && join.keys().stream()
            .allMatch(key ->
                finalStep.groupKeys().contains(key.left())
                    || (join.type() == JoinType.INNER
                        && finalStep.groupKeys().contains(key.right())))) {
      groupedJoinKeys.add(join.keys());
    }
  }

  private Fragment exchangeStates(Fragment states, List<Column> keys, Aggregate aggregate) {
    Fragment reader =
        stages.addExchange(
            states,
            prefersSingleFinalStep(aggregate) ? List.of() : keys,
            Math.min(
                    estimator.getRowCount(aggregate.input())
                        * (aggregate.step().readsStates() ? 4 : 1),
                    Math.max(4, settings.workerCount() / 4) * estimator.getRowCount(aggregate))
                * CardinalityEstimator.getRowBytes(states.root()));
    return !keys.isEmpty() && reader.distribution() == Distribution.SINGLE
        ? checkSize(reader, aggregate, estimateStates(aggregate))
        : reader;
  }

  /**
   * Returns a fragment that reads all rows of {@code input}, which computes {@code logicalNode}.
   */
  private Fragment readAllRows(Fragment input, PlanNode logicalNode, double byteCount) {
    return checkSize(
        stages.addExchange(input, List.of(), byteCount),
        logicalNode,
        estimator.getSize(logicalNode));
  }

  /** Records that the plan relies on a low {@code size} of the stage that {@code reader} reads. */
  private Fragment checkSize(Fragment reader, PlanNode logicalNode, InputSize size) {
    if (estimator.countScannedRows(logicalNode) >= MIN_CHECKED_ROW_COUNT) {
      estimator
          .getFeedback()
          .addCheck(
              new SizeFeedback.SizeCheck(
                  ((ExchangeRead) reader.root()).stageId(),
                  SubplanKey.of(logicalNode),
                  size.rowCount(),
                  costModel.getMaxBroadcastRowCount(size.rowBytes())));
    }
    return reader;
  }

  private InputSize estimateStates(Aggregate aggregate) {
    return new InputSize(
        costModel.estimatePartialRowCount(
            estimator.getRowCount(aggregate.input()), estimator.getRowCount(aggregate)),
        CardinalityEstimator.getRowBytes(aggregate));
  }

  private boolean prefersSingleFinalStep(Aggregate aggregate) {
    return aggregate.groupKeys().isEmpty()
        || costModel.prefersSingleFinalStep(
            estimator.getRowCount(
                PercentileRewriter.collectsValues(aggregate) ? aggregate.input() : aggregate),
            estimator.getRowCount(aggregate.input()));
  }

  /** Plans the build side first, as a stage of its own if it reduces scans of the probe side. */
  private Fragment planJoin(Join join) {
    Fragment build = planNode(join.right());
    if (!settings.isEnabled(Rewrite.SEMI_JOIN_REDUCTION)
        || rangeAligner.mayAlignJoin(join, build)) {
      return distributeJoin(join, planNode(join.left()), build);
    }
    Supplier<Fragment> buildStage =
        Suppliers.memoize(() ->
            stages.addExchange(
                build,
                join.keys().stream().map(JoinKey::right).toList(),
                estimator.getByteCount(join.right())));
    SemiJoinReducer reducer =
        new SemiJoinReducer(
            estimator,
            costModel,
            idAllocator,
            join,
            () ->
                (ExchangeRead)
                    checkSize(buildStage.get(), join.right(), estimator.getSize(join.right()))
                        .root());
    PlanNode reduced = reducer.reduceProbe();
    return reduced == join.left()
        ? distributeJoin(join, planNode(reduced), build)
        : distributeJoin(
            Plans.replaceInputs(join, reduced, join.right(), join.isBroadcast()),
            planNode(reduced),
            reducer.readsBuildStage() ? buildStage.get() : build);
  }

  private Fragment distributeJoin(Join join, Fragment probe, Fragment build) {
    // A NULL key of a mark join affects the rows of every partition.
    List<JoinKey> keys =
        join.keys().stream()
            .filter(key -> key.matchesNull() || join.type() != JoinType.MARK)
            .toList();
    Fragment aligned = rangeAligner.alignJoin(join, keys, probe, build);
    if (aligned != null) {
      return aligned;
    }
    boolean isProbePartitioned = !findPartitionKeys(probe, keys, JoinKey::left).isEmpty();
    boolean isGrouped = groupedJoinKeys.contains(join.keys());
    boolean prefersBroadcast =
        keys.isEmpty()
            || join.isBroadcast()
            || costModel.prefersBroadcast(
                estimator.getSize(join.left()),
                estimator.getSize(join.right()),
                // A cached table saves less than the shuffle of its columns costs.
                !isGrouped && estimator.isScannedLocally(join.right(), costModel),
                isGrouped || isProbePartitioned);
    boolean isSmall =
        preferSingleTask(probe).distribution() == Distribution.SINGLE
            && preferSingleTask(build).distribution() == Distribution.SINGLE
            && !join.isBroadcast();
    if (probe.distribution() != Distribution.SINGLE
        && prefersBroadcast
        && !join.type().tracksBuildMatches()) {
      return probe.withRoot(
          Plans.replaceInputs(join, probe.root(), broadcastRows(build, join.right()), true));
    }
    if (keys.isEmpty()
        || isSmall
        || (probe.distribution() == Distribution.SINGLE && prefersBroadcast)) {
      Fragment single = gatherRows(probe, join.left());
      return single.withRoot(
          Plans.replaceInputs(join, single.root(), gatherRows(build, join.right()).root(), false));
    }
    List<JoinKey> partitionKeys = findPartitionKeys(probe, keys, JoinKey::left);
    if (partitionKeys.isEmpty()) {
      partitionKeys = findPartitionKeys(build, keys, JoinKey::right);
    }
    if (partitionKeys.isEmpty()) {
      partitionKeys = keys;
    }
    List<Column> probeKeys = partitionKeys.stream().map(JoinKey::left).toList();
    List<Column> buildKeys = partitionKeys.stream().map(JoinKey::right).toList();
    if (projectionPlanner.isBucketKey(probe, probeKeys)) {
      probe =
          projectionPlanner.partitionJoinInput(probe, probeKeys, estimator.getSize(join.left()));
      build =
          projectionPlanner.partitionJoinInput(build, buildKeys, estimator.getSize(join.right()));
    }
    probe = partitionBy(probe, join.left(), probeKeys);
    build = partitionBy(build, join.right(), buildKeys);
    return new Fragment(
        Plans.replaceInputs(join, probe.root(), build.root(), false),
        Distribution.PARTITIONS,
        Fragment.getJoinPartitioning(join.type(), probe, build));
  }

  /**
   * Returns the join keys by which {@code fragment} is already partitioned, in order, or an empty
   * list.
   */
  private static List<JoinKey> findPartitionKeys(
      Fragment fragment, List<JoinKey> keys, Function<JoinKey, Column> side) {
    List<JoinKey> matches =
        fragment.getHashKeys().stream()
            .flatMap(
                columns -> keys.stream().filter(key -> columns.contains(side.apply(key))).limit(1))
            .toList();
    return matches.size() == fragment.getHashKeys().size() ? matches : List.of();
  }

  private Fragment planUnion(UnionAll union) {
    List<Fragment> inputs = new ArrayList<>(union.inputs().stream().map(this::planNode).toList());
    Distribution distribution = inputs.getFirst().distribution();
    boolean addsConstants =
        estimator.getRowCount(union) > CostModel.SINGLE_TASK_ROW_COUNT
            && union.inputs().stream().skip(1).allMatch(Plans::isConstant);
    if ((union == rowChangeUnion || addsConstants) && distribution == Distribution.SPLITS) {
      for (int i = 1; i < inputs.size(); i++) {
        inputs.set(i, attachToSplit(inputs.get(i), union.inputs().get(i)));
      }
    }
    // Each input with key ranges has its own.
    if (inputs.stream().anyMatch(input -> input.distribution() == Distribution.RANGES)
        || inputs.stream().map(Fragment::distribution).distinct().count() > 1) {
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
   * Makes one task of a scan stage return the rows of a small {@code input}, by a join with a scan
   * of one row. The stage's other rows then need no shuffle, and keep the order of their files.
   */
  private Fragment attachToSplit(Fragment input, PlanNode logicalNode) {
    if (input.distribution() == Distribution.SPLITS
        || !costModel.fitsBroadcast(estimator.getSize(logicalNode))) {
      return input;
    }
    Column value = idAllocator.createColumn("value", DataType.BIGINT);
    TableScan oneRow =
        TableScan.of(
            idAllocator.createScanId(),
            new ScanSource.Series(0, 1, 1),
            List.of(new PlanNode.ScanColumn(value, TableColumn.of(value.name(), value.type()))));
    PlanNode rows = readAllRows(input, logicalNode, 0).root();
    return new Fragment(
        new Join(
            JoinType.INNER, oneRow, rows, List.of(), null, null, rows.getOutputColumns(), true),
        Distribution.SPLITS,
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
    if (single.distribution() == Distribution.SINGLE) {
      return single;
    }
    InputSize size = estimator.getSize(logicalNode);
    Fragment aligned = alignGroups(input, keys, size, size);
    if (aligned.isGroupedBy(keys)) {
      return aligned;
    }
    return keys.isEmpty()
        ? readAllRows(input, logicalNode, estimator.getByteCount(logicalNode))
        : stages.addExchange(input, keys, estimator.getByteCount(logicalNode));
  }

  /**
   * Returns {@code input} grouped by {@code keys} if that needs no shuffle in each execution, or
   * else unchanged.
   */
  private Fragment alignGroups(
      Fragment input, List<Column> keys, InputSize shuffledRows, InputSize heldRows) {
    long stateBytes = rangeAligner.getMaxStateBytes();
    Fragment ranges = rangeAligner.alignGroups(input, keys, shuffledRows, heldRows);
    // A write can be planned for a whole table, and then be restricted to some of its files.
    Fragment buckets =
        isPartitioningWrite
            ? input
            : projectionPlanner.partitionGroups(
                input, keys, shuffledRows, ranges.isGroupedBy(keys));
    if (buckets.distribution() == input.distribution()) {
      return ranges;
    }
    rangeAligner.restoreMaxStateBytes(stateBytes);
    return buckets;
  }

  private Fragment gatherRows(Fragment input, PlanNode logicalNode) {
    return groupBy(input, logicalNode, List.of());
  }

  private Fragment partitionBy(Fragment input, PlanNode logicalNode, List<Column> keys) {
    boolean isPartitioned =
        input.getHashKeys().size() == keys.size()
            && IntStream.range(0, keys.size())
                .allMatch(i -> input.partitionKeys().get(i).contains(keys.get(i)));
    return isPartitioned
        ? input
        : stages.addExchange(input, keys, estimator.getByteCount(logicalNode));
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
            && costModel.prefersLocalScan(
                estimator.countScannedRows(root), estimator.getSize(logicalNode))
            && !estimator.readsManyFiles(root);
    return isLocal ? replicateScans(root) : readAllRows(input, logicalNode, 0).root();
  }

  /** Runs a fragment that scans few rows as one task, which saves the stage of an exchange. */
  private Fragment preferSingleTask(Fragment input) {
    return input.distribution() == Distribution.SPLITS
            && estimator.countScannedRows(input.root()) <= CostModel.SINGLE_TASK_ROW_COUNT
            && !estimator.readsManyFiles(input.root())
            && input.root().findNodes(Join.class).stream().noneMatch(join -> join.keys().isEmpty())
        ? new Fragment(replicateScans(input.root()), Distribution.SINGLE, List.of())
        : input;
  }

  private static PlanNode replicateScans(PlanNode node) {
    return switch (node.mapInputs(StagePlanner::replicateScans)) {
      case TableScan scan ->
          new TableScan(
              scan.scanId(), scan.source(), scan.columns(), scan.filter(), scan.outputs(), true);
      case Join join -> Plans.replaceInputs(join, join.left(), join.right(), false);
      case PlanNode other -> other;
    };
  }
}
