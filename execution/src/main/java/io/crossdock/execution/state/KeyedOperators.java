package io.crossdock.execution.state;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.stream.BoundedFormat;
import io.crossdock.execution.stream.ChannelFormat;
import io.crossdock.execution.stream.PartialAggregation;
import io.crossdock.execution.stream.RowFormat;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamStage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the receiving and the sending side of each {@link KeyedFunction}. */
public final class KeyedOperators {
  private KeyedOperators() {}

  /**
   * Restores a key group.
   *
   * @param manifests the stage's files that can have keys of the key group
   * @param checkpointId the next checkpoint; the ids of later ones are consecutive
   * @param firstUnreadMicros the record timestamp up to which all sources with a primary key are
   *     read
   * @param nodeSecret the key of the fingerprints of erased keys; null before cluster version 5
   */
  public static KeyedOperator createOperator(
      StateContext context,
      OperatorContext operatorContext,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros,
      long firstUnreadMicros,
      @Nullable String nodeSecret) {
    return switch (getFunction(context.stage())) {
      case KeyedFunction.Aggregation _ ->
          new KeyedAggregation(context, operatorContext, manifests, checkpointId, nowMicros);
      case KeyedFunction.Materialization function ->
          new KeyedMaterialization(context, function, manifests, checkpointId, nowMicros);
      case KeyedFunction.Recomputation function
          when LastChangeStore.storesLastChanges(context, function) ->
          new KeyedUpsert(
              context, function, manifests, checkpointId, nowMicros, firstUnreadMicros, nodeSecret);
      case KeyedFunction.Recomputation function ->
          new KeyedRecomputation(
              context, function, operatorContext, manifests, checkpointId, nowMicros);
      case KeyedFunction.Join function ->
          new KeyedJoin(context, function, operatorContext, manifests, checkpointId, nowMicros);
      case KeyedFunction.RetractionFilter function ->
          new KeyedRetractionFilter(context, function, manifests, checkpointId, nowMicros);
      case KeyedFunction.TimeFilter function ->
          new KeyedTimeFilter(
              context, function, operatorContext, manifests, checkpointId, nowMicros);
    };
  }

  /** Returns a format for one task. */
  public static ChannelFormat createChannelFormat(
      OutputSpec spec, StreamStage stage, int inputIndex) {
    KeyedInput input = stage.getInputs().get(inputIndex);
    List<Column> columns = spec.plan().getColumns(input);
    AggregationPlan aggregation = stage.findAggregation();
    PlanNode rankPlan =
        getFunction(stage) instanceof KeyedFunction.Recomputation function
                && function.storedRows() == KeyedFunction.StoredRows.RESULT
            ? function.plan()
            : null;
    ChannelFormat format =
        aggregation == null
            ? new RowFormat(columns, input.keyIndexes(), rankPlan)
            : new PartialAggregation(spec, aggregation, columns);
    return input.bound() == null ? format : new BoundedFormat(format, input.bound());
  }

  private static KeyedFunction getFunction(StreamStage stage) {
    return ((StageHead.Keyed) stage.head()).function();
  }
}
