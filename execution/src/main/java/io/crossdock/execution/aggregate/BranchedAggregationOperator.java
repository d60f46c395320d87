package io.crossdock.execution.aggregate;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.RowBatch;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A partial aggregation of a few grouping sets, with one table for each. A set's table then has
 * only its own keys, and is indexed, flushed or bypassed independently of the others.
 */
public final class BranchedAggregationOperator implements Operator {
  private static final int MAX_BRANCH_COUNT = 4;

  private final PlanNode.Aggregate node;
  private final OperatorContext context;
  private final int[] keyIndexes;
  private final int branchCount;

  /** By the keys that are constant NULL. Any division of the rows gives the same final result. */
  private final Map<BitSet, Operator> branches = new LinkedHashMap<>();

  /** The branch that has pending output. */
  private @Nullable Operator activeBranch;

  private boolean isInputFinished;

  public BranchedAggregationOperator(PlanNode.Aggregate node, OperatorContext context) {
    this.node = node;
    this.context = context;
    keyIndexes = ColumnLayout.getIndexes(node.input().getOutputColumns(), node.groupKeys());
    branchCount = countBranches(node.input());
  }

  public static boolean isSupported(PlanNode.Aggregate node) {
    int count = countBranches(node.input());
    return !node.groupKeys().isEmpty() && count > 1 && count <= MAX_BRANCH_COUNT;
  }

  private static int countBranches(PlanNode input) {
    return switch (input) {
      case PlanNode.Expand expand -> expand.projections().size();
      case PlanNode.Filter filter -> countBranches(filter.input());
      case PlanNode.Project project -> countBranches(project.input());
      default -> 1;
    };
  }

  @Override
  public boolean needsInput() {
    return activeBranch == null && !isInputFinished;
  }

  @Override
  public void addInput(RowBatch batch) {
    BitSet nullKeys = new BitSet();
    for (int index : keyIndexes) {
      nullKeys.set(index, batch.getColumn(index) instanceof ConstantVector key && key.isNull(0));
    }
    Operator branch =
        branches.size() < branchCount || branches.containsKey(nullKeys)
            ? branches.computeIfAbsent(nullKeys, _ -> new PartialAggregationOperator(node, context))
            : branches.values().iterator().next();
    branch.addInput(batch);
    activeBranch = branch.needsInput() ? null : branch;
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
    branches.values().forEach(Operator::finishInput);
    findActiveBranch();
  }

  private void findActiveBranch() {
    activeBranch = null;
    for (Operator branch : branches.values()) {
      if (activeBranch == null && !branch.needsInput() && !branch.isFinished()) {
        activeBranch = branch;
      }
    }
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    RowBatch output = activeBranch == null ? null : activeBranch.pollOutput();
    findActiveBranch();
    return output;
  }

  @Override
  public boolean isFinished() {
    return isInputFinished && activeBranch == null;
  }

  @Override
  public void close() {
    Resources.closeAll(List.copyOf(branches.values()));
  }
}
