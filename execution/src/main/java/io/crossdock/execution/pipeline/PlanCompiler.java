package io.crossdock.execution.pipeline;

import io.crossdock.execution.aggregate.AggregationHistory;
import io.crossdock.execution.join.BroadcastJoinSource;
import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.join.HashJoinSource;
import io.crossdock.execution.join.JoinTable;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SlicingSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.TopNBound;
import io.crossdock.execution.sort.TopNOperator;
import io.crossdock.execution.window.WindowOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RankBound;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a plan tree into one source of its root's rows. The inputs of a join or union are created
 * only when they start to run.
 */
public final class PlanCompiler {
  private final TaskOperatorFactory factory;
  private final SharedJoinBuilds sharedBuilds;
  private final OperatorContext context;
  private final OperatorProfiler profiler = new OperatorProfiler();
  private final IdentityHashMap<PlanNode.Window, RankBound> rankBounds = new IdentityHashMap<>();

  /** The size of each partitioned join's last table, unless that join spilled. */
  private final IdentityHashMap<PlanNode.Join, Integer> buildRowCounts = new IdentityHashMap<>();

  private final IdentityHashMap<PlanNode.Aggregate, AggregationHistory> aggregationHistories =
      new IdentityHashMap<>();

  public PlanCompiler(
      TaskOperatorFactory factory, SharedJoinBuilds sharedBuilds, OperatorContext context) {
    this.factory = factory;
    this.sharedBuilds = sharedBuilds;
    this.context = context;
  }

  /** Returns the rows of {@code node}, in batches that are small enough to copy. */
  public SourceOperator createSource(PlanNode node) {
    return new SlicingSource(createSource(node, List.of()), node.getOutputTypes());
  }

  /**
   * Returns {@code source} followed by a new operator. Closes {@code source} if the operator cannot
   * be created.
   */
  static SourceOperator appendOperator(SourceOperator source, Supplier<Operator> operatorFactory) {
    try {
      return new Pipeline(source, operatorFactory.get());
    } catch (RuntimeException | Error e) {
      source.close();
      throw e;
    }
  }

  /**
   * Returns the metrics of the nodes below {@code root} in pre-order, or none without profiling.
   */
  List<OperatorMetrics> listMetrics(PlanNode root) {
    return measuresOperators() ? profiler.listMetrics(root) : List.of();
  }

  private SourceOperator createSource(PlanNode node, List<RuntimeFilter> filters) {
    SourceOperator source = factory.openNode(node, () -> compileNode(node, filters));
    return measuresOperators() ? profiler.measureSource(node, source) : source;
  }

  private SourceOperator compileNode(PlanNode node, List<RuntimeFilter> filters) {
    if (node instanceof PlanNode.Aggregate aggregate
        && aggregate.step().outputsStates()
        && filters.isEmpty()) {
      SourceOperator states = factory.tryReuseAggregates(aggregate);
      if (states != null) {
        return states;
      }
    }
    return switch (node) {
      case PlanNode.TableScan scan -> factory.createScan(scan, filters);
      case PlanNode.ExchangeRead read -> factory.createExchangeRead(read);
      case PlanNode.Values values -> BatchSource.ofValues(values);
      case PlanNode.Join join -> createJoin(join, filters);
      case PlanNode.Aggregate aggregate -> {
        AggregationHistory history =
            aggregationHistories.computeIfAbsent(aggregate, _ -> new AggregationHistory());
        yield appendOperator(
            createSlicedInput(aggregate, 0, filters),
            () -> Operators.createAggregation(aggregate, history, context));
      }
      case PlanNode.TopN topN -> createTopN(topN);
      case PlanNode.Window window ->
          appendOperator(
              createSlicedInput(window, 0, filters),
              () -> new WindowOperator(window, rankBounds.get(window), context));
      case PlanNode.UnionAll union ->
          SequentialSource.concatenate(
              IntStream.range(0, union.inputs().size())
                  .<Supplier<SourceOperator>>mapToObj(
                      index -> () -> createInput(union, index, filters))
                  .toList());
      case PlanNode.TableWrite write ->
          appendOperator(
              createSlicedInput(write, 0, filters), () -> factory.createTableWrite(write));
      case PlanNode.Project project when project.input() instanceof PlanNode.Filter filter ->
          appendOperator(
              createInput(filter, 0, RuntimeFilterPushdown.pushFilters(project, 0, filters)),
              () ->
                  Operators.createProjection(
                      project, filter.predicate(), context.getEvaluationContext()));
      case PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.Expand _,
          PlanNode.Limit _,
          PlanNode.Unnest _ ->
          appendOperator(createInput(node, 0, filters), () -> Operators.create(node, context));
      default ->
          appendOperator(
              createSlicedInput(node, 0, filters), () -> Operators.create(node, context));
    };
  }

  private SourceOperator createTopN(PlanNode.TopN node) {
    TopNBound bound = TopNOperator.tryCreateBound(node);
    List<RuntimeFilter> filters =
        bound == null ? List.of() : List.of(new RuntimeFilter(bound.getKey().column(), bound));
    return appendOperator(
        new SlicingSource(createSource(node.input(), filters), node.getOutputTypes()),
        () -> new TopNOperator(node, bound, context));
  }

  /** Returns an input for an operator that copies it. */
  private SourceOperator createSlicedInput(
      PlanNode node, int inputIndex, List<RuntimeFilter> filters) {
    return new SlicingSource(
        createInput(node, inputIndex, filters), node.getInputs().get(inputIndex).getOutputTypes());
  }

  private SourceOperator createInput(PlanNode node, int inputIndex, List<RuntimeFilter> filters) {
    RankBound bound = node instanceof PlanNode.Filter filter ? RankBound.findBound(filter) : null;
    if (bound != null) {
      rankBounds.put(bound.window(), bound);
    }
    return createSource(
        node.getInputs().get(inputIndex),
        RuntimeFilterPushdown.pushFilters(node, inputIndex, filters));
  }

  private List<Supplier<@Nullable BroadcastJoinSource>> listEarlyBuilds(PlanNode probe) {
    return probe.findNodes(PlanNode.Join.class).stream()
        .filter(PlanNode.Join::isBroadcast)
        .<Supplier<@Nullable BroadcastJoinSource>>map(join -> () -> createEarlyBuild(join))
        .toList();
  }

  /** Returns null if the table is cached. */
  private @Nullable BroadcastJoinSource createEarlyBuild(PlanNode.Join join) {
    CachedJoinBuild cachedBuild = factory.findCachedBuild(join);
    if (cachedBuild != null && cachedBuild.isCached()) {
      return null;
    }
    return new BroadcastJoinSource(
            join,
            () -> createSlicedInput(join, 1, List.of()),
            _ -> new BatchSource(Collections.emptyIterator()),
            sharedBuilds,
            context)
        .withTableListener(cachedBuild == null ? _ -> {} : cachedBuild::storeTable);
  }

  private SourceOperator createJoin(PlanNode.Join join, List<RuntimeFilter> filters) {
    Supplier<SourceOperator> buildFactory = () -> createSlicedInput(join, 1, filters);
    HashJoinSource.ProbeFactory probeFactory =
        ownFilters -> {
          List<RuntimeFilter> probeFilters = new ArrayList<>(ownFilters);
          probeFilters.addAll(RuntimeFilterPushdown.pushFilters(join, 0, filters));
          return createSource(join.left(), probeFilters);
        };
    CachedJoinBuild cachedBuild =
        RuntimeFilterPushdown.pushFilters(join, 1, filters).isEmpty()
            ? factory.findCachedBuild(join)
            : null;
    SourceOperator cachedJoin =
        cachedBuild == null ? null : cachedBuild.openJoin(probeFactory, context);
    if (cachedJoin != null) {
      return cachedJoin;
    }
    Consumer<JoinTable> tableListener = cachedBuild == null ? _ -> {} : cachedBuild::storeTable;
    return join.isBroadcast()
        ? new BroadcastJoinSource(join, buildFactory, probeFactory, sharedBuilds, context)
            .withTableListener(tableListener)
            .withLaterJoins(listEarlyBuilds(join.left()))
        : new HashJoinSource(join, buildFactory, probeFactory, context)
            .withPreviousRowCount(Objects.requireNonNullElse(buildRowCounts.remove(join), 0))
            .withTableListener(
                tableListener.andThen(table -> buildRowCounts.put(join, table.getRowCount())));
  }

  private boolean measuresOperators() {
    EvaluationContext evaluation = context.getEvaluationContext();
    return evaluation.isProfiled() || !evaluation.isStream();
  }
}
