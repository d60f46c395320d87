package io.crossdock.streaming.checkpoint;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import java.util.List;
import java.util.Set;

/**
 * Finds the jobs whose checkpoints can be computed again from Kafka. Their rows must depend only on
 * the offsets, and not on the clock, the watermark, a table, the boundaries of the checkpoints or
 * the order in which partitions are read. Nothing outside the job may have consumed their changes.
 */
final class ReplayableJobs {
  private static final Set<String> ORDER_INDEPENDENT_AGGREGATES =
      Set.of("avg", "bool_and", "bool_or", "count", "max", "min", "sum");

  private ReplayableJobs() {}

  static boolean isReplayable(MetadataSnapshot snapshot, String jobId) {
    RelationIndex relations = new RelationIndex(snapshot);
    Multiset<String> userCounts = HashMultiset.create();
    for (StreamOutput output : snapshot.list(StreamCatalog.OUTPUTS).values()) {
      Set<String> tableIds = output.listUsedTableIds();
      // An input follows its name to another table.
      output
          .dependencies()
          .forEach(
              input -> relations.findRelation(input).ifPresent(table -> tableIds.add(table.id())));
      userCounts.addAll(tableIds);
    }
    return StreamCatalog.listOutputs(snapshot, jobId).stream()
        .allMatch(output ->
            isReplayable(output)
                && userCounts.count(output.tableId()) == 1
                && userCounts.count(output.errorTableId()) == 1);
  }

  private static boolean isReplayable(StreamOutput output) {
    StreamPlan plan = output.spec().plan();
    return output.spec().topic() == null
        && output.spec().retentionMicros() == 0
        && plan.getTableScans().isEmpty()
        && !plan.readsCheckpointId()
        && plan.listSources().stream().allMatch(source -> source.primaryKey().isEmpty())
        && plan.stages().stream().allMatch(ReplayableJobs::isReplayable);
  }

  private static boolean isReplayable(StreamStage stage) {
    return switch (stage.head()) {
      case StageHead.SourceEvents() -> true;
      case StageHead.Keyed(List<KeyedInput> inputs, KeyedFunction function) ->
          inputs.stream().allMatch(input -> input.bound() == null)
              && switch (function) {
                case KeyedFunction.Aggregation(AggregationPlan plan, _) ->
                    plan.calls().stream()
                        .allMatch(call -> ORDER_INDEPENDENT_AGGREGATES.contains(call.name()));
                case KeyedFunction.Materialization _ -> true;
                default -> false;
              };
      default -> false;
    };
  }
}
