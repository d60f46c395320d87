package io.crossdock.sql.stream;

import com.google.common.collect.Maps;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.TimeBound;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.rule.DistinctAggregateRewriter;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates each node of an optimized plan into stages, and infers which of them only append. */
final class FlowPlanner {
  private final StageGraph graph;
  private final IdAllocator ids;
  private final StreamTarget target;
  private final Function<PlanNode.TableScan, @Nullable ViewInput> views;
  private final TableReads reads;
  private final FallingThresholds thresholds;

  /** The columns of the conditions that apply the retention. */
  private final Set<Column> retentionTimes;

  /** The flows whose stages exist already, for the next visit of their node. */
  private final Map<PlanNode, Flow> plannedFlows = new HashMap<>();

  private final AggregationPlanner aggregations;
  private final RecomputationPlanner recomputations;

  FlowPlanner(
      StageGraph graph,
      IdAllocator ids,
      StreamTarget target,
      Function<PlanNode.TableScan, @Nullable ViewInput> views,
      TableReads reads,
      Set<Column> retentionTimes,
      FallingThresholds thresholds) {
    this.thresholds = thresholds;
    this.reads = reads;
    this.retentionTimes = retentionTimes;
    this.graph = graph;
    this.ids = ids;
    this.target = target;
    this.views = views;
    // Windows that expire by themselves would refuse the retractions of their events.
    aggregations = new AggregationPlanner(graph, ids, target, !retentionTimes.isEmpty());
    recomputations = new RecomputationPlanner(graph, ids);
  }

  /** Returns the final stages of the target. */
  Flow planOutput(PlanNode root) {
    boolean isView = target.kind() == StreamTarget.Kind.VIEW;
    Flow flow = planNode(root, isView);
    if (flow.isWeighted() && target.kind() == StreamTarget.Kind.APPEND) {
      return appendFinalRows(flow);
    }
    Flow.Branch first = flow.branches().getFirst();
    boolean endsWithAggregation =
        flow.branches().size() == 1
            && first.transform().getInputs().isEmpty()
            && first.head() instanceof StageHead.Keyed(_, KeyedFunction.Aggregation _);
    return isView && flow.isWeighted() && !endsWithAggregation
        ? Flow.ofFunction(
            List.of(graph.partitionByRow(flow)),
            new KeyedFunction.Materialization(flow.columns()),
            flow.columns(),
            true)
        : flow;
  }

  /** Holds the changes of each row until the watermark shows that no more can follow. */
  private Flow appendFinalRows(Flow flow) {
    TimeBound bound = flow.createBound(flow.selectFirstDelay(flow.columns()), List.of());
    if (bound == null) {
      throw QueryException.createUnsupported(
          "an aggregation, outer join or other operator that revises its rows in a sink, which only appends; use a materialized view. A row can be appended only if allowed_lateness is set and a selected column, a window or event time, makes it final; lag, lead and other window functions have no such column");
    }
    KeyedFunction function =
        new KeyedFunction.TimeFilter(
            flow.columns(),
            flow.columns().get(bound.timeIndex()),
            ComparisonOperator.LESS,
            null,
            false);
    return Flow.ofFunction(
        List.of(graph.partitionByRow(flow).withBound(bound)), function, flow.columns(), false);
  }

  private Flow planNode(PlanNode node) {
    return planNode(node, false);
  }

  private Flow planNode(PlanNode node, boolean isViewResult) {
    Flow planned = plannedFlows.remove(node);
    if (planned != null) {
      return planned;
    }
    PlanNode.Aggregate aggregate = AggregationPlanner.findAggregate(node);
    if (aggregate != null) {
      return planAggregation(node, aggregate, isViewResult);
    }
    return switch (node) {
      case PlanNode.TableScan scan ->
          addConditions(planScan(scan), Expressions.splitConjuncts(scan.filter()))
              .selectColumns(scan.outputs());
      case PlanNode.Project(PlanNode.Filter filter, List<PlanNode.Assignment> assignments) ->
          planFilter(filter, assignments.stream().map(PlanNode.Assignment::expression).toList())
              .addNode(node);
      case PlanNode.Filter filter -> planFilter(filter, filter.getOutputColumns());
      case PlanNode.Project _, PlanNode.TimeWindow _, PlanNode.Unnest _, PlanNode.Expand _ ->
          planNode(node.getInputs().getFirst()).addNode(node);
      case PlanNode.UnionAll union -> planUnion(union);
      case PlanNode.Join join -> planJoin(join);
      case PlanNode.Window window ->
          recomputations.planRecomputation(
              node, window.input(), planNode(window.input()), window.partitionKeys());
      case PlanNode.TopN topN -> recomputations.planTopN(topN, planNode(topN.input()));
      case PlanNode.Limit limit -> planLimit(limit);
      // The rows of a table have no order.
      case PlanNode.Sort sort -> planNode(sort.input(), isViewResult);
      default -> throw StreamPlanner.refuse(node.getClass().getSimpleName());
    };
  }

  /** Returns all columns of {@code scan}, without its filter. */
  private Flow planScan(PlanNode.TableScan scan) {
    if (!(scan.source() instanceof ScanSource.Kafka)) {
      ViewInput view = views.apply(scan);
      if (view == null) {
        return planTableChanges(scan);
      }
      List<Integer> indexes =
          scan.columns().stream()
              .map(column -> view.columnNames().indexOf(column.source().name()))
              .toList();
      List<Column> columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
      Flow changes =
          Flow.ofHead(
              new StageHead.ViewChanges(view.outputId(), indexes), columns, !view.isAppendOnly());
      return changes.isWeighted() && !thresholds.readsRetractions(view)
          ? Flow.ofFunction(
              List.of(graph.partitionByRow(changes)),
              new KeyedFunction.RetractionFilter(columns),
              columns,
              false)
          : changes;
    }
    PlanNode leaf = PlanNode.TableScan.of(scan.scanId(), scan.source(), scan.columns());
    String timeName = ((ScanSource.Kafka) scan.source()).definition().eventTimeColumn();
    List<Column> times =
        scan.columns().stream()
            .filter(column -> column.source().name().equals(timeName))
            .map(PlanNode.ScanColumn::column)
            .toList();
    Long latenessMicros = target.allowedLatenessMicros();
    return new Flow(
        List.of(new Flow.Branch(new StageHead.SourceEvents(), leaf)),
        leaf.getOutputColumns(),
        false,
        latenessMicros == null
            ? TimeDelays.NONE
            : new TimeDelays(Maps.toMap(times, _ -> latenessMicros)));
  }

  private static Flow planTableChanges(PlanNode.TableScan scan) {
    List<Column> columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
    Expression filter =
        Expressions.combineConjuncts(
            Expressions.splitConjuncts(scan.filter()).stream()
                .filter(conjunct -> !ClockConditions.readsClock(conjunct))
                .toList());
    return Flow.ofHead(
        new StageHead.TableChanges(
            new PlanNode.TableScan(
                scan.scanId(), scan.source(), scan.columns(), filter, columns, false)),
        columns,
        true);
  }

  /** The result has at least the columns that {@code uses} read. */
  private Flow planFilter(PlanNode.Filter filter, List<? extends Expression> uses) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
    Expression.Comparison rankCondition = RecomputationPlanner.findRankCondition(filter);
    if (rankCondition == null) {
      return addConditions(planNode(filter.input()), conjuncts);
    }
    if (RecomputationPlanner.keepsPrefix(rankCondition)) {
      conjuncts.remove(rankCondition);
    }
    Set<Column> usedColumns = new HashSet<>();
    Plans.<Expression>concatenate(uses, conjuncts)
        .forEach(use -> Expressions.collectColumns(use, usedColumns));
    PlanNode.Window window = (PlanNode.Window) filter.input();
    return addConditions(
        recomputations.planRankLimit(
            window,
            rankCondition,
            planNode(window.input()),
            usedColumns,
            target.kind() == StreamTarget.Kind.APPEND),
        conjuncts);
  }

  /** Filters {@code input}, with one more stage for each condition on the clock. */
  private Flow addConditions(Flow input, List<Expression> conjuncts) {
    Flow flow =
        input.addFilter(
            conjuncts.stream().filter(conjunct -> !ClockConditions.readsClock(conjunct)).toList());
    for (Expression conjunct : conjuncts.stream().filter(ClockConditions::readsClock).toList()) {
      ClockConditions.Condition condition = ClockConditions.findCondition(conjunct);
      if (condition == null) {
        throw StreamPlanner.refuse("this condition on the function now");
      }
      Column time =
          condition.time() instanceof Column column
              ? column
              : ids.createColumn("time", condition.time().type());
      flow =
          flow.addColumns(
                  time.equals(condition.time())
                      ? List.of()
                      : List.of(new PlanNode.Assignment(time, condition.time())))
              .addFilter(List.of(new Expression.Not(new Expression.IsNull(time))));
      KeyedFunction.TimeFilter function =
          new KeyedFunction.TimeFilter(
              flow.columns(),
              time,
              condition.operator(),
              condition.threshold(),
              thresholds.followsFalls(condition, flow.isWeighted()));
      TimeBound bound =
          retentionTimes.contains(time) && !flow.isWeighted() && !function.keepsPastRows()
              ? new TimeBound(flow.columns().indexOf(time), true, target.retentionMicros(), null)
              : null;
      flow =
          Flow.ofFunction(
                  List.of(graph.partitionByRow(flow).withBound(bound)),
                  function,
                  flow.columns(),
                  flow.isWeighted() || !function.keepsPastRows() || function.followsFalls())
              .selectColumns(input.columns());
    }
    return flow;
  }

  private Flow planAggregation(PlanNode root, PlanNode.Aggregate aggregate, boolean isViewResult) {
    // An accumulator refuses the arguments that must be constants and are not.
    aggregate.calls().forEach(AggregateRegistry::createAccumulator);
    SessionAggregation sessions = SessionAggregation.findAggregation(aggregate, ids);
    if (sessions != null && FeatureFlag.SESSION_MERGING.isEnabled()) {
      Flow events = planNode(sessions.getInput());
      // A time among the keys lets the other plan expire its state.
      if (!events.isWeighted() && events.delays().listTimes(sessions.getKeys()).isEmpty()) {
        return addOutputNodes(sessions.planSessions(events, graph), root, aggregate);
      }
      plannedFlows.put(sessions.getInput(), events);
    }
    Flow input = planNode(aggregate.input());
    boolean isExpiringDistinct =
        aggregations.keepsFirstRows(aggregate, input)
            && target.retentionMicros() == 0
            && !input.delays().listTimes(aggregate.groupKeys()).isEmpty();
    if (!isExpiringDistinct
        && AggregationPlanner.canKeepStates(aggregate, input)
        && !recomputations.canExtend(aggregate, aggregate.groupKeys())) {
      return aggregations.planAggregation(root, aggregate, input, isViewResult);
    }
    // With a time among the keys, the recomputation expires its state.
    if (input.isWeighted()
        && AggregationPlanner.canGroupByDistinctArguments(aggregate)
        && input.delays().listTimes(aggregate.groupKeys()).isEmpty()
        && !recomputations.canExtend(aggregate, aggregate.groupKeys())) {
      plannedFlows.put(aggregate.input(), input);
      PlanNode rewritten = new DistinctAggregateRewriter(ids, "max").rewriteAggregate(aggregate);
      return planNode(StreamPlanner.replaceNode(root, aggregate, rewritten), isViewResult);
    }
    if (input.isWeighted()
        && ExtremeAggregation.canSplit(aggregate)
        && !recomputations.canExtend(aggregate, aggregate.groupKeys())
        && FeatureFlag.SPLIT_EXTREMES.isEnabled()) {
      Flow groups =
          new ExtremeAggregation(aggregate, graph, ids)
              .planGroups(input, new AggregationPlanner(graph, ids, target, true), recomputations);
      return addOutputNodes(groups, root, aggregate);
    }
    Flow flow =
        isExpiringDistinct
            ? recomputations.planDistinct(input.selectColumns(aggregate.groupKeys()))
            : recomputations.planRecomputation(
                aggregate, aggregate.input(), input, aggregate.groupKeys());
    return addOutputNodes(flow, root, aggregate);
  }

  /** Adds the operators up to {@code root} to the {@code groups} of {@code aggregate}. */
  private static Flow addOutputNodes(Flow groups, PlanNode root, PlanNode.Aggregate aggregate) {
    Flow flow = groups;
    for (PlanNode step :
        StreamPlan.listSteps(StreamPlanner.replaceNode(root, aggregate, flow.createLeaf()))) {
      flow = flow.addNode(step);
    }
    return flow;
  }

  private Flow planUnion(PlanNode.UnionAll union) {

    List<Flow> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      if (!reads.isStream(input)) {
        reads.enableChanges(input);
      }
      List<PlanNode.Assignment> assignments =
          IntStream.range(0, union.outputs().size())
              .mapToObj(i ->
                  new PlanNode.Assignment(union.outputs().get(i), input.getOutputColumns().get(i)))
              .toList();
      inputs.add(
          (reads.isStream(input) ? planNode(input) : planConstantRows(input, union))
              .addNode(new PlanNode.Project(input, assignments)));
    }
    return Flow.ofUnion(inputs);
  }

  /**
   * Joins {@code rows} with the only row of an aggregation, which takes its barriers from an input
   * of {@code union}.
   */
  private Flow planConstantRows(PlanNode rows, PlanNode.UnionAll union) {
    if (!rows.findNodes(PlanNode.TableScan.class).isEmpty()) {
      throw StreamPlanner.refuse(
          "a union with a table function, or with a table in a sink that only appends,");
    }
    PlanNode.TableScan scan =
        union.findNodes(PlanNode.TableScan.class).stream()
            .filter(reads::isStream)
            .findFirst()
            .orElseThrow();
    Flow row = aggregations.planSingleRow(planScan(scan));
    return row.addNode(PlanNode.Join.of(JoinType.INNER, row.createLeaf(), rows, null, null));
  }

  private Flow planLimit(PlanNode.Limit limit) {
    if (limit.getOutputColumns().isEmpty() && limit.count() == 1) {
      // EXISTS without a correlation needs no particular row.
      Column count = ids.createColumn("count", DataType.BIGINT);
      PlanNode counted =
          new PlanNode.Aggregate(
              limit.input(),
              List.of(),
              List.of(AggregateCall.of(count, "count", List.of())),
              PlanNode.AggregateStep.SINGLE);
      Expression hasRow =
          new Expression.Comparison(
              ComparisonOperator.GREATER,
              count,
              Expression.Literal.ofLong(DataType.BIGINT, limit.offset()));
      return planNode(PlanNode.Project.ofColumns(new PlanNode.Filter(counted, hasRow), List.of()));
    }
    PlanNode ordered = limit.input();
    while (ordered instanceof PlanNode.Project project) {
      ordered = project.input();
    }
    if (!(ordered instanceof PlanNode.TopN || ordered instanceof PlanNode.Sort)) {
      throw StreamPlanner.refuse("LIMIT and OFFSET without ORDER BY");
    }
    PlanNode input = ordered.getInputs().getFirst();
    Flow rows = planNode(input);
    if (ordered instanceof PlanNode.TopN topN) {
      // The first stage keeps the skipped rows too, and the second sorts only its result.
      PlanNode resorted = StreamPlanner.replaceNode(limit, topN, topN.mapInputs(_ -> topN));
      return recomputations.planRecomputation(
          resorted, topN, recomputations.planTopN(topN, rows), List.of());
    }
    return recomputations.planRecomputation(limit, input, rows, List.of());
  }

  private Flow planJoin(PlanNode.Join join) {
    if (reads.isStream(join.left()) && reads.isStream(join.right())) {
      return planStreamJoin(join, planNode(join.left()));
    }
    PlanNode.Join lookup = reads.isStream(join.left()) ? join : swapInputs(join);
    if (lookup != null && !lookup.type().tracksBuildMatches()) {
      return planLookupJoin(lookup);
    }
    PlanNode tables = reads.isStream(join.left()) ? join.right() : join.left();
    reads.enableChanges(tables);
    if (!reads.isStream(tables)) {
      throw StreamPlanner.refuse(
          "a join that returns unmatched rows of a constant relation, or of a table in a sink that only appends,");
    }
    return planJoin(join);
  }

  private Flow planStreamJoin(PlanNode.Join join, Flow leftInput) {
    JoinType type = join.type();
    if (type == JoinType.MARK) {
      return MarkJoins.planJoin(join, leftInput, ids, this::planStreamJoin);
    }

    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(join.filter()));
    boolean emitsUnmatchedLeft =
        type == JoinType.LEFT || type == JoinType.FULL || type == JoinType.ANTI;
    boolean emitsUnmatchedRight =
        type == JoinType.RIGHT || type == JoinType.FULL || type == JoinType.RIGHT_ANTI;
    Flow left = filterJoinInput(leftInput, emitsUnmatchedLeft ? new ArrayList<>() : conjuncts);
    Flow right =
        filterJoinInput(
            planNode(join.right()), emitsUnmatchedRight ? new ArrayList<>() : conjuncts);
    List<Expression> laterConjuncts =
        type == JoinType.INNER
            ? conjuncts.stream().filter(ClockConditions::readsClock).toList()
            : List.of();
    conjuncts.removeAll(laterConjuncts);
    List<Column> outputs =
        laterConjuncts.isEmpty()
            ? join.outputs()
            : Plans.concatenate(left.columns(), right.columns());
    PlanNode.Join node =
        new PlanNode.Join(
            type,
            left.createLeaf(),
            right.createLeaf(),
            join.keys(),
            Expressions.combineConjuncts(conjuncts),
            null,
            outputs,
            false);
    ClockConditions.checkNoClock(node);
    JoinBounds bounds = JoinBounds.findBounds(node, left, right);
    List<KeyedInput> inputs =
        List.of(
            graph
                .partitionFlow(left, join.keys().stream().map(JoinKey::left).toList())
                .withBound(bounds.left()),
            graph
                .partitionFlow(right, join.keys().stream().map(JoinKey::right).toList())
                .withBound(bounds.right()));
    boolean isWeighted =
        left.isWeighted() || right.isWeighted() || emitsUnmatchedLeft || emitsUnmatchedRight;
    return addConditions(
            Flow.ofFunction(inputs, new KeyedFunction.Join(node), outputs, isWeighted)
                .withDelays(bounds.outputDelays()),
            laterConjuncts)
        .selectColumns(join.outputs());
  }

  /**
   * Moves the {@code conjuncts} that compare only columns of {@code input} with the clock to it.
   */
  private Flow filterJoinInput(Flow input, List<Expression> conjuncts) {
    List<Expression> moved =
        conjuncts.stream()
            .filter(conjunct ->
                ClockConditions.readsClock(conjunct) && Plans.readsOnly(conjunct, input.columns()))
            .toList();
    conjuncts.removeAll(moved);
    return addConditions(input, moved);
  }

  /** Plans a join whose right input reads only tables. */
  private Flow planLookupJoin(PlanNode.Join join) {
    Flow left = planNode(join.left());
    for (PlanNode.TableScan scan : join.right().findNodes(PlanNode.TableScan.class)) {
      if (scan.source() instanceof ScanSource.ParquetFiles
          || scan.source() instanceof ScanSource.TextFiles) {
        throw StreamPlanner.refuse("a join with read_parquet, read_csv or read_json");
      }
    }
    // A retraction must match the rows that its insertion matched, so the join must have state.
    if (left.isWeighted() && !reads.acceptsWeightedRows(join.right())) {
      if (target.kind() == StreamTarget.Kind.APPEND) {
        throw refuseRevisingJoin();
      }
      reads.enableChanges(join.right());
      return planStreamJoin(join, left);
    }
    return left.addNode(join);
  }

  static QueryException refuseRevisingJoin() {
    return QueryException.createUnsupported(
        "a join of a table with the result of an aggregation, outer join or other operator that revises its rows in a sink, which only appends");
  }

  /** Returns null if the join returns rows of its left input that have no match, or only those. */
  private static PlanNode.@Nullable Join swapInputs(PlanNode.Join join) {
    JoinType type =
        switch (join.type()) {
          case INNER -> JoinType.INNER;
          case RIGHT -> JoinType.LEFT;
          case RIGHT_SEMI -> JoinType.SEMI;
          case RIGHT_ANTI -> JoinType.ANTI;
          default -> null;
        };
    if (type == null) {
      return null;
    }
    List<JoinKey> keys =
        join.keys().stream()
            .map(key -> new JoinKey(key.right(), key.left(), key.matchesNull()))
            .toList();
    return new PlanNode.Join(
        type, join.right(), join.left(), keys, join.filter(), null, join.outputs(), true);
  }
}
