package io.crossdock.plan.stream;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The query of a materialized view or sink, split at its aggregation.
 *
 * @param input the operators that source tasks run for each event. Following the first input of
 *     each node leads to the scan of the source, which has no filter; the right input of each join
 *     reads only tables
 * @param aggregation null if the rows of {@code input} are appended to the table
 */
public record StreamPlan(
    PlanNode input, @Nullable AggregationPlan aggregation, EvaluationContext context) {

  /** Returns the leaf that is reached by following the first input of each node. */
  public static PlanNode findLeaf(PlanNode root) {
    return root.getInputs().isEmpty() ? root : findLeaf(root.getInputs().getFirst());
  }

  /**
   * Returns the nodes between the leaf, exclusive, and {@code root}, in the order in which rows
   * pass them.
   */
  public static List<PlanNode> listSteps(PlanNode root) {
    List<PlanNode> steps = new ArrayList<>();
    for (PlanNode node = root; !node.getInputs().isEmpty(); node = node.getInputs().getFirst()) {
      steps.addFirst(node);
    }
    return steps;
  }

  public PlanNode.TableScan getSourceScan() {
    return (PlanNode.TableScan) findLeaf(input);
  }

  /** Returns the source as it was defined when the query was planned. */
  public SourceDefinition getSource() {
    return ((ScanSource.Kafka) getSourceScan().source()).definition();
  }

  /** Returns the scans of the joined tables. */
  public List<PlanNode.TableScan> getTableScans() {
    List<PlanNode.TableScan> scans = input.findNodes(PlanNode.TableScan.class);
    return scans.subList(1, scans.size());
  }
}
