package io.crossdock.sql.optimizer.join;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.CostModel.InputSize;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.cost.FilterEstimator;
import io.crossdock.sql.optimizer.cost.JoinSelectivity;
import io.crossdock.sql.optimizer.cost.SizeFeedback;
import io.crossdock.sql.optimizer.cost.SubplanKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest bushy order and the build sides for inner joins: by dynamic programming for
 * few inputs, and by greedy merging of the cheapest pair for many.
 */
final class JoinOrderEnumerator {
  private static final int MAX_EXHAUSTIVE_INPUT_COUNT = 8;

  /**
   * A join of the inputs in {@code inputs}; {@code probe} and {@code build} are null for one input.
   */
  record JoinTree(
      BitSet inputs,
      InputSize size,
      double cost,
      @Nullable JoinTree probe,
      @Nullable JoinTree build) {}

  /** A conjunct and the inputs that it reads. An equality also has the inputs of each operand. */
  private record Edge(
      BitSet inputs, double selectivity, @Nullable Operand left, @Nullable Operand right) {}

  private record Operand(BitSet inputs, ColumnEstimate estimate) {}

  private final CostModel costModel;
  private final SizeFeedback feedback;
  private final List<SubplanKey> inputKeys;
  private final List<JoinTree> leaves = new ArrayList<>();
  private final Map<Column, Integer> inputIndexes = new HashMap<>();
  private final BitSet largeInputs = new BitSet();
  private final BitSet locallyScannedInputs = new BitSet();
  private final List<Edge> edges = new ArrayList<>();
  private final List<List<Operand>> equivalenceClasses = new ArrayList<>();

  /** {@code conjuncts} excludes the equalities that {@code classes} stand for. */
  JoinOrderEnumerator(
      CardinalityEstimator estimator,
      CostModel costModel,
      List<PlanNode> inputs,
      List<Set<Column>> classes,
      List<Expression> conjuncts) {
    this.costModel = costModel;
    feedback = estimator.getFeedback();
    inputKeys =
        feedback.hasObservations() ? inputs.stream().map(SubplanKey::of).toList() : List.of();
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (PlanNode input : inputs) {
      locallyScannedInputs.set(leaves.size(), estimator.isScannedLocally(input, costModel));
      for (Column column : input.getOutputColumns()) {
        inputIndexes.put(column, leaves.size());
        columns.put(column, estimator.getEstimate(input).getColumn(column));
      }
      largeInputs.set(
          leaves.size(), estimator.countScannedRows(input) > 2 * CostModel.SINGLE_TASK_ROW_COUNT);
      BitSet members = new BitSet();
      members.set(leaves.size());
      leaves.add(new JoinTree(members, estimator.getSize(input), 0, null, null));
    }
    Estimate combined = new Estimate(1, columns);
    classes.forEach(members ->
        equivalenceClasses.add(
            members.stream().map(column -> createOperand(combined, column)).toList()));
    for (Expression conjunct : conjuncts) {
      double selectivity = FilterEstimator.getSelectivity(combined, conjunct);
      edges.add(
          JoinKeyExtractor.isEquality(conjunct) && conjunct instanceof Comparison comparison
              ? new Edge(
                  findInputs(conjunct),
                  selectivity,
                  createOperand(combined, comparison.left()),
                  createOperand(combined, comparison.right()))
              : new Edge(findInputs(conjunct), selectivity, null, null));
    }
  }

  JoinTree findBestTree() {
    return leaves.size() <= MAX_EXHAUSTIVE_INPUT_COUNT ? enumerateSubsets() : mergeGreedily();
  }

  private JoinTree enumerateSubsets() {
    JoinTree[] best = new JoinTree[1 << leaves.size()];
    for (int set = 1; set < best.length; set++) {
      if (Integer.bitCount(set) == 1) {
        best[set] = leaves.get(Integer.numberOfTrailingZeros(set));
        continue;
      }
      // Each split is visited once, with the highest input on the second side.
      int lowerInputs = set & ~Integer.highestOneBit(set);
      for (int subset = lowerInputs; subset > 0; subset = (subset - 1) & lowerInputs) {
        if (best[set] == null
            || best[subset].cost() + best[set ^ subset].cost() < best[set].cost()) {
          JoinTree candidate = joinTrees(best[subset], best[set ^ subset]);
          if (best[set] == null || candidate.cost() < best[set].cost()) {
            best[set] = candidate;
          }
        }
      }
    }
    return best[best.length - 1];
  }

  private JoinTree mergeGreedily() {
    List<JoinTree> trees = new ArrayList<>(leaves);
    while (trees.size() > 1) {
      List<JoinTree> candidates = new ArrayList<>();
      for (int i = 0; i < trees.size(); i++) {
        for (int j = 0; j < i; j++) {
          candidates.add(joinTrees(trees.get(j), trees.get(i)));
        }
      }
      JoinTree best =
          Collections.min(
              candidates,
              Comparator.comparing(this::isCrossProduct)
                  .thenComparingDouble(tree -> tree.size().rowCount()));
      trees.removeIf(tree -> tree.inputs().intersects(best.inputs()));
      trees.add(best);
    }
    return trees.getFirst();
  }

  private boolean isCrossProduct(JoinTree tree) {
    return tree.probe() != null
        && tree.build() != null
        && !estimateMatches(tree.probe(), tree.build(), tree.inputs()).hasKeys();
  }

  private JoinTree joinTrees(JoinTree first, JoinTree second) {
    BitSet inputs = (BitSet) first.inputs().clone();
    inputs.or(second.inputs());
    Matches matches = estimateMatches(first, second, inputs);
    // The join keys are usually dropped after the join.
    InputSize size =
        new InputSize(
            matches.rowCount(),
            Math.max(8, first.size().rowBytes() + second.size().rowBytes() - 8));
    double cost =
        first.cost()
            + second.cost()
            + costModel.getOutputCost(size)
            + matches.candidateCount() * (matches.hasKeys() ? 0.5 : 2);
    double firstProbeCost = getJoinCost(first, second);
    double secondProbeCost = getJoinCost(second, first);
    return firstProbeCost <= secondProbeCost
        ? new JoinTree(inputs, size, cost + firstProbeCost, first, second)
        : new JoinTree(inputs, size, cost + secondProbeCost, second, first);
  }

  /**
   * A small table is a safer build side than the few rows that are expected from a large one: it
   * needs no stage, and a hot key in a filter cannot make it large.
   */
  private double getJoinCost(JoinTree probe, JoinTree build) {
    boolean needsStage =
        build.inputs().intersects(largeInputs) && !probe.inputs().intersects(largeInputs);
    boolean isScannedLocally =
        build.probe() == null && build.inputs().intersects(locallyScannedInputs);
    return costModel.getJoinCost(probe.size(), build.size(), isScannedLocally)
        + (needsStage ? CostModel.SINGLE_TASK_ROW_COUNT : 0);
  }

  /** The row pairs that agree on the keys, and those of them that pass the other conjuncts. */
  private record Matches(boolean hasKeys, double candidateCount, double rowCount) {}

  private Matches estimateMatches(JoinTree first, JoinTree second, BitSet inputs) {
    PlanningGuard.checkLimits();
    JoinSelectivity keys = new JoinSelectivity(first.size().rowCount(), second.size().rowCount());
    boolean hasKeys = false;
    for (List<Operand> members : equivalenceClasses) {
      ColumnEstimate left = findSmallestDomain(members, first.inputs());
      ColumnEstimate right = findSmallestDomain(members, second.inputs());
      if (left != null && right != null) {
        keys.addEquality(left, right);
        hasKeys = true;
      }
    }
    double selectivity = 1;
    for (Edge edge : edges) {
      if (!edge.inputs().intersects(first.inputs())
          || !edge.inputs().intersects(second.inputs())
          || !isSubset(edge.inputs(), inputs)) {
        continue;
      }
      List<Operand> operands =
          edge.left() == null || edge.right() == null
              ? List.of()
              : List.of(edge.left(), edge.right());
      ColumnEstimate left = findSmallestDomain(operands, first.inputs());
      ColumnEstimate right = findSmallestDomain(operands, second.inputs());
      if (left != null && right != null) {
        keys.addEquality(left, right);
        hasKeys = true;
      } else {
        selectivity *= edge.selectivity();
      }
    }
    double correction =
        feedback.hasObservations()
            ? feedback.getFactor(
                getKey(inputs), List.of(getKey(first.inputs()), getKey(second.inputs())))
            : 1;
    double candidateCount = Math.clamp(keys.getMatchCount() * correction, 1, 1e60);
    return new Matches(hasKeys, candidateCount, Math.max(1, candidateCount * selectivity));
  }

  private SubplanKey getKey(BitSet inputs) {
    return SubplanKey.combineKeys(inputs.stream().mapToObj(inputKeys::get).toList());
  }

  private static @Nullable ColumnEstimate findSmallestDomain(
      List<Operand> operands, BitSet inputs) {
    ColumnEstimate smallest = null;
    for (Operand operand : operands) {
      if (isSubset(operand.inputs(), inputs)
          && (smallest == null || operand.estimate().domainSize() < smallest.domainSize())) {
        smallest = operand.estimate();
      }
    }
    return smallest;
  }

  private static boolean isSubset(BitSet subset, BitSet set) {
    for (int index = subset.nextSetBit(0); index >= 0; index = subset.nextSetBit(index + 1)) {
      if (!set.get(index)) {
        return false;
      }
    }
    return true;
  }

  private Operand createOperand(Estimate estimate, Expression expression) {
    return new Operand(findInputs(expression), estimate.getColumn(expression));
  }

  private BitSet findInputs(Expression expression) {
    BitSet inputs = new BitSet();
    Expressions.findColumns(expression)
        .forEach(column -> inputs.set(Objects.requireNonNull(inputIndexes.get(column))));
    return inputs;
  }
}
