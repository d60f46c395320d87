package io.crossdock.sql.optimizer.join;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.And;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.HotKeys;
import io.crossdock.sql.optimizer.join.JoinOrderEnumerator.JoinTree;
import io.crossdock.sql.optimizer.rule.PredicateInference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces logical joins by hash joins in the cheapest order, with the smaller input as the build
 * side.
 */
public final class JoinPlanner {
  /** With this ratio, an operand is cheaper to compute per build row than per pair. */
  private static final int MIN_PROBES_PER_BUILD_ROW = 4;

  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final JoinKeyExtractor keyExtractor;

  public JoinPlanner(CardinalityEstimator estimator, CostModel costModel, IdAllocator idAllocator) {
    this.estimator = estimator;
    this.costModel = costModel;
    keyExtractor = new JoinKeyExtractor(idAllocator);
  }

  public PlanNode planJoins(PlanNode node) {
    if (node instanceof PlanNode.Barrier barrier) {
      return planJoins(barrier.input());
    }
    if (!(node instanceof Join join)) {
      return node.mapInputs(this::planJoins);
    }
    PlanNode result =
        isReorderable(join)
            ? new JoinGraph(join).planGraph()
            : createOrientedJoin(
                join.type(),
                planJoins(join.left()),
                planJoins(join.right()),
                Plans.getConjuncts(join),
                join.markColumn());
    return Plans.selectColumns(result, join.outputs());
  }

  private static boolean isReorderable(Join join) {
    return (join.type() == JoinType.INNER
            || join.type() == JoinType.SEMI
            || join.type() == JoinType.ANTI)
        && Plans.getConjuncts(join).stream().allMatch(FunctionRegistry::isDeterministic);
  }

  private PlanNode createOrientedJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<Expression> conjuncts,
      @Nullable Column markColumn) {
    Join join = keyExtractor.createJoin(type, left, right, conjuncts, markColumn);
    JoinType swappedType =
        switch (type) {
          case LEFT -> JoinType.RIGHT;
          case RIGHT -> JoinType.LEFT;
          case SEMI -> JoinType.RIGHT_SEMI;
          case ANTI -> JoinType.RIGHT_ANTI;
          case INNER, FULL -> type;
          default -> null;
        };
    if (swappedType == null) {
      return join;
    }
    boolean prefersSwap =
        getOrientationCost(swappedType, right, left, join)
            < getOrientationCost(type, left, right, join);
    JoinType preferredType = prefersSwap ? swappedType : type;
    if (preferredType.tracksBuildMatches() && type != JoinType.FULL) {
      prefersSwap ^=
          prefersSwap
              ? hasHotBuildKey(right, left, join.keys().stream().map(JoinKey::left).toList())
              : hasHotBuildKey(left, right, join.keys().stream().map(JoinKey::right).toList());
    }
    return prefersSwap ? keyExtractor.createJoin(swappedType, right, left, conjuncts, null) : join;
  }

  /**
   * Returns whether one task would build a key's rows for longer than all cores would build {@code
   * probe}. Only the hot partitions of a probe side can be divided.
   */
  private boolean hasHotBuildKey(PlanNode probe, PlanNode build, List<Column> keys) {
    double clusterRowCount = estimator.getRowCount(build) * costModel.getCoreCount();
    HotKeys hot =
        clusterRowCount > estimator.getRowCount(probe)
            ? HotKeys.findKeys(build, keys, estimator, costModel)
            : null;
    return hot != null
        && clusterRowCount * hot.rowShare() / hot.keyCount() > estimator.getRowCount(probe);
  }

  /**
   * A build side whose matches are tracked cannot be broadcast, and without keys it needs a single
   * task.
   */
  private double getOrientationCost(JoinType type, PlanNode probe, PlanNode build, Join join) {
    double buildRowCount = estimator.getRowCount(build);
    if (!type.tracksBuildMatches()) {
      return buildRowCount;
    }
    return 2 * buildRowCount + estimator.getRowCount(probe) * (join.keys().isEmpty() ? 2 : 0.01);
  }

  /**
   * A semi or anti join, which filters rows and can therefore run before or after any inner join.
   */
  private record FilteringJoin(
      JoinType type, PlanNode right, List<Expression> conjuncts, Set<Column> leftColumns) {}

  /** The inputs and conjuncts of one tree of inner, semi and anti joins. */
  private final class JoinGraph {
    private final List<PlanNode> inputs = new ArrayList<>();
    private final List<Expression> conjuncts = new ArrayList<>();
    private final List<FilteringJoin> filteringJoins = new ArrayList<>();
    private final List<Set<Column>> classes;

    JoinGraph(Join root) {
      collectNode(root);
      classes = PredicateInference.findEquivalenceClasses(conjuncts);
      conjuncts.removeIf(conjunct ->
          conjunct instanceof Comparison(ComparisonOperator operator, Column left, Column right)
              && operator == ComparisonOperator.EQUAL
              && !left.equals(right));
    }

    private void collectNode(PlanNode node) {
      if (node instanceof Project project
          && project.assignments().stream()
              .allMatch(assignment -> assignment.column().equals(assignment.expression()))
          && project.input() instanceof Join) {
        collectNode(project.input());
      } else if (!(node instanceof Join join) || !isReorderable(join)) {
        inputs.add(planJoins(node));
      } else if (join.type() == JoinType.INNER) {
        collectNode(join.left());
        collectNode(join.right());
        conjuncts.addAll(Plans.getConjuncts(join));
      } else {
        collectNode(join.left());
        Set<Column> leftColumns = Expressions.findColumns(new And(Plans.getConjuncts(join)));
        leftColumns.removeAll(Plans.getOutputSet(join.right()));
        filteringJoins.add(
            new FilteringJoin(
                join.type(), planJoins(join.right()), Plans.getConjuncts(join), leftColumns));
      }
    }

    PlanNode planGraph() {
      JoinTree tree = findBestTree();
      List<FilteringJoin> lateJoins = new ArrayList<>();
      for (FilteringJoin join : filteringJoins) {
        int index = findEarlyInput(join, tree.size().rowCount());
        if (index < 0) {
          lateJoins.add(join);
        } else {
          inputs.set(index, applyFilteringJoin(inputs.get(index), join));
        }
      }
      PlanNode result =
          buildTree(lateJoins.size() == filteringJoins.size() ? tree : findBestTree());
      for (FilteringJoin join : lateJoins) {
        result = applyFilteringJoin(result, join);
      }
      return result;
    }

    /**
     * Returns the index of an input that {@code join} should filter before the inner joins, or -1.
     */
    private int findEarlyInput(FilteringJoin join, double resultRowCount) {
      for (int index = 0; index < inputs.size(); index++) {
        if (Plans.getOutputSet(inputs.get(index)).containsAll(join.leftColumns())) {
          double rowCount = estimator.getRowCount(inputs.get(index));
          boolean isSelective =
              estimator.getRowCount(applyFilteringJoin(inputs.get(index), join)) < rowCount / 10;
          return isSelective || rowCount <= 2 * resultRowCount ? index : -1;
        }
      }
      return -1;
    }

    private PlanNode applyFilteringJoin(PlanNode left, FilteringJoin join) {
      return createOrientedJoin(join.type(), left, join.right(), join.conjuncts(), null);
    }

    private JoinTree findBestTree() {
      return new JoinOrderEnumerator(estimator, costModel, inputs, classes, conjuncts)
          .findBestTree();
    }

    /** Builds the joins of {@code tree}. Within its result, all columns of one class are equal. */
    private PlanNode buildTree(JoinTree tree) {
      List<Expression> condition = new ArrayList<>();
      if (tree.probe() == null || tree.build() == null) {
        PlanNode input = inputs.get(tree.inputs().nextSetBit(0));
        for (Set<Column> members : classes) {
          List<Column> present = findMembers(members, input);
          present.stream()
              .skip(1)
              .forEach(column ->
                  condition.add(
                      new Comparison(ComparisonOperator.EQUAL, present.getFirst(), column)));
        }
        condition.addAll(takeConjuncts(Plans.getOutputSet(input)));
        return Plans.addFilter(input, condition);
      }
      PlanNode probe = buildTree(tree.probe());
      PlanNode build = buildTree(tree.build());
      for (Set<Column> members : classes) {
        List<Column> probeColumns = findMembers(members, probe);
        List<Column> buildColumns = findMembers(members, build);
        if (!probeColumns.isEmpty() && !buildColumns.isEmpty()) {
          condition.add(
              new Comparison(
                  ComparisonOperator.EQUAL, probeColumns.getFirst(), buildColumns.getFirst()));
        }
      }
      condition.addAll(
          takeConjuncts(
              new HashSet<>(
                  Plans.concatenate(probe.getOutputColumns(), build.getOutputColumns()))));
      Join join = keyExtractor.createJoin(JoinType.INNER, probe, build, condition, null);
      return estimator.getRowCount(build) * MIN_PROBES_PER_BUILD_ROW < estimator.getRowCount(probe)
          ? keyExtractor.precomputeBuildOperands(join)
          : join;
    }

    private static List<Column> findMembers(Set<Column> members, PlanNode node) {
      return node.getOutputColumns().stream().filter(members::contains).toList();
    }

    private List<Expression> takeConjuncts(Set<Column> columns) {
      List<Expression> taken =
          conjuncts.stream().filter(conjunct -> Plans.readsOnly(conjunct, columns)).toList();
      conjuncts.removeAll(taken);
      return taken;
    }
  }
}
