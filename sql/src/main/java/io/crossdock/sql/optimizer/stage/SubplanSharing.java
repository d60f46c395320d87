package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Limit;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.ScanSource;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.optimizer.analysis.Determinism;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Computes equal aggregations and windows once, such as those of a {@code WITH} query that is read
 * twice. It runs after predicate pushdown, so copies with different filters stay separate and keep
 * them. Scans and joins alone are not shared: repeating them costs about as much as an exchange.
 */
public final class SubplanSharing {
  /** A subplan that has been made a stage. */
  public interface SharedStage {
    /** Returns a read of the stage, which gives its columns the ids of {@code outputs}. */
    PlanNode createRead(List<Column> outputs);
  }

  /** What equal subplans have in common, and is cheap to compute. */
  private record Signature(List<String> outputNames, List<ScanSource> sources) {}

  private final CardinalityEstimator estimator;
  private final Function<PlanNode, SharedStage> stagePlanner;

  /** For each candidate that may have an equal, its copy with ids that start at 0. */
  private final IdentityHashMap<PlanNode, PlanNode> normalForms = new IdentityHashMap<>();

  private final Map<PlanNode, Integer> useCounts = new HashMap<>();
  private final Map<PlanNode, SharedStage> stages = new HashMap<>();

  public SubplanSharing(
      CardinalityEstimator estimator, Function<PlanNode, SharedStage> stagePlanner) {
    this.estimator = estimator;
    this.stagePlanner = stagePlanner;
  }

  /** Requires logical joins, and columns that have not been pruned. */
  public PlanNode shareSubplans(PlanNode plan) {
    Map<Signature, List<PlanNode>> candidates = new HashMap<>();
    for (PlanNode node : plan.findNodes(PlanNode.class)) {
      if (!isCandidate(node)) {
        continue;
      }
      Signature signature =
          new Signature(
              node.getOutputColumns().stream().map(Column::name).toList(),
              node.findNodes(TableScan.class).stream().map(TableScan::source).toList());
      candidates.computeIfAbsent(signature, _ -> new ArrayList<>()).add(node);
    }
    candidates.forEach((signature, nodes) -> {
      if (nodes.size() > 1
          && signature.sources().stream().mapToDouble(estimator::getSourceRowCount).sum()
              > 2 * CostModel.SINGLE_TASK_ROW_COUNT) {
        nodes.stream()
            .filter(SubplanSharing::isShareable)
            .forEach(
                node -> normalForms.put(node, new PlanCopier(new IdAllocator()).copyPlan(node)));
      }
    });
    if (normalForms.isEmpty()) {
      return plan;
    }
    countUses(plan);
    return replaceCopies(plan);
  }

  /** A window directly above a scan or join would store all columns of its tables. */
  private static boolean isCandidate(PlanNode node) {
    PlanNode input = node;
    while (node instanceof Window
        && input.getInputs().size() == 1
        && !(input instanceof Aggregate)) {
      input = input.getInputs().getFirst();
    }
    return input instanceof Aggregate;
  }

  /**
   * Each evaluation of a volatile function has its own value. A limit may yet become a top-N. A
   * shared window would break ties also by the columns that nothing reads.
   */
  private static boolean isShareable(PlanNode node) {
    return !node.getOutputColumns().isEmpty()
        && node.findNodes(PlanNode.class).stream()
            .noneMatch(child ->
                child instanceof Limit
                    || (child instanceof Window window
                        && !window.calls().stream().allMatch(Repeatability::ignoresTies))
                    || child instanceof PlanNode.ExchangeRead
                    || Determinism.hasVolatileCall(child));
  }

  /** The nodes within a further copy of a subplan are never computed, so they do not count. */
  private void countUses(PlanNode node) {
    PlanNode normalForm = normalForms.get(node);
    if (normalForm == null || useCounts.merge(normalForm, 1, Integer::sum) == 1) {
      node.getInputs().forEach(this::countUses);
    }
  }

  private PlanNode replaceCopies(PlanNode node) {
    PlanNode normalForm = normalForms.get(node);
    if (normalForm == null || useCounts.getOrDefault(normalForm, 0) < 2) {
      return node.mapInputs(this::replaceCopies);
    }
    SharedStage stage = stages.get(normalForm);
    if (stage == null) {
      stage = stagePlanner.apply(node.mapInputs(this::replaceCopies));
      stages.put(normalForm, stage);
    }
    return stage.createRead(node.getOutputColumns());
  }
}
