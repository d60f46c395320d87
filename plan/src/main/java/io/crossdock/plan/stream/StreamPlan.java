package io.crossdock.plan.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query of a materialized view or sink.
 *
 * @param stages each follows its inputs. The final stages, which no other reads, produce the
 *     output. A view's either all append, or it has one, whose keyed function maintains the table
 * @param retractsOnlyAtFalls whether the output would only append if no threshold of a {@link
 *     KeyedFunction.TimeFilter} fell, so that each retracted row returns; since cluster version 5
 */
public record StreamPlan(
    List<StreamStage> stages, EvaluationContext context, boolean retractsOnlyAtFalls) {
  /** Its id is outside every plan's ids. */
  private static final Column AGGREGATION_WEIGHT =
      new Column(Integer.MAX_VALUE - 2, "weight", DataType.BIGINT);

  public StreamPlan(List<StreamStage> stages, EvaluationContext context) {
    this(stages, context, false);
  }

  /**
   * Returns the plan that has {@code input} over one source as stage 0, and any aggregation as
   * stage 1.
   */
  public static StreamPlan ofChain(
      PlanNode input, @Nullable AggregationPlan aggregation, EvaluationContext context) {
    StreamStage events = new StreamStage(0, new StageHead.SourceEvents(), input, null);
    if (aggregation == null) {
      return new StreamPlan(List.of(events), context);
    }
    List<Integer> keyIndexes =
        aggregation.groupKeys().stream().map(input.getOutputColumns()::indexOf).toList();
    List<Column> columns = new ArrayList<>(aggregation.output().getOutputColumns());
    columns.add(AGGREGATION_WEIGHT);
    StageHead head =
        new StageHead.Keyed(
            List.of(new KeyedInput(List.of(0), keyIndexes)),
            new KeyedFunction.Aggregation(aggregation, false));
    return new StreamPlan(
        List.of(
            events,
            new StreamStage(1, head, new PlanNode.Values(columns, List.of()), AGGREGATION_WEIGHT)),
        context);
  }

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

  public StreamStage getStage(int stageId) {
    return stages.stream().filter(stage -> stage.id() == stageId).findFirst().orElseThrow();
  }

  public List<Column> getColumns(KeyedInput input) {
    return getStage(input.stageIds().getFirst()).transform().getOutputColumns();
  }

  /** Returns true if no other stage reads {@code stage}. */
  public boolean isFinal(StreamStage stage) {
    return stages.stream()
        .flatMap(other -> other.getInputs().stream())
        .noneMatch(input -> input.stageIds().contains(stage.id()));
  }

  public List<StreamStage> listFinalStages() {
    return stages.stream().filter(this::isFinal).toList();
  }

  public List<StreamStage> listStages(Class<? extends StageHead> headType) {
    return stages.stream().filter(stage -> headType.isInstance(stage.head())).toList();
  }

  /** Returns true if the output never retracts a row. */
  public boolean isAppendOnly() {
    return listFinalStages().stream().allMatch(stage -> stage.weight() == null);
  }

  /** Returns true if a row can leave the output and never return. */
  public boolean canRemoveRows() {
    return !isAppendOnly() && !retractsOnlyAtFalls;
  }

  /** Returns the aggregation of the last stage, if it has one. */
  public @Nullable AggregationPlan findFinalAggregation() {
    return stages.getLast().findAggregation();
  }

  /** Returns the source of a stage of events, as it was defined when the query was planned. */
  public static SourceDefinition getSource(StreamStage stage) {
    return ((ScanSource.Kafka) ((PlanNode.TableScan) findLeaf(stage.transform())).source())
        .definition();
  }

  /** Returns the distinct sources, in the order of their first stages. */
  public List<SourceDefinition> listSources() {
    return listStages(StageHead.SourceEvents.class).stream()
        .map(StreamPlan::getSource)
        .distinct()
        .toList();
  }

  /** Returns the distinct output ids of the views whose changes the plan reads. */
  public List<String> listViewIds() {
    return listStages(StageHead.ViewChanges.class).stream()
        .map(stage -> ((StageHead.ViewChanges) stage.head()).outputId())
        .distinct()
        .toList();
  }

  /** Returns the scans of the joined tables. */
  public List<PlanNode.TableScan> getTableScans() {
    return stages.stream()
        .flatMap(stage -> stage.transform().findNodes(PlanNode.TableScan.class).stream())
        .filter(scan -> !(scan.source() instanceof ScanSource.Kafka))
        .toList();
  }

  /** Returns the scans of the joined tables, and of the tables whose changes the plan reads. */
  public List<PlanNode.TableScan> listAllTableScans() {
    return Stream.concat(
            getTableScans().stream(),
            listStages(StageHead.TableChanges.class).stream()
                .map(stage -> ((StageHead.TableChanges) stage.head()).scan()))
        .toList();
  }

  public boolean readsCheckpointId() {
    return stages.stream().anyMatch(StreamStage::readsCheckpointId);
  }

  /** Returns true if the plan has no state and reads no changes, so that offsets continue it. */
  public boolean readsOnlyEvents() {
    return listStages(StageHead.SourceEvents.class).size() == stages.size();
  }

  public boolean readsOnlyTables() {
    return listStages(StageHead.SourceEvents.class).isEmpty() && listViewIds().isEmpty();
  }
}
