package io.crossdock.metastore.stream;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.rpc.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the stored plans of 20858241 and earlier, which have one source and no stages. */
final class OutputMigration {
  private record ChainOutput(ChainSpec spec) {}

  private record ChainSpec(ChainPlan plan) {}

  private record ChainPlan(
      PlanNode input, @Nullable AggregationPlan aggregation, EvaluationContext context) {}

  private OutputMigration() {}

  static StreamOutput decodeOutput(byte[] bytes) {
    StreamOutput output = RecordCodec.decode(bytes, StreamOutput.class);
    OutputSpec spec = output.spec();
    if (spec.plan().stages() != null) {
      return output;
    }
    ChainPlan chain = RecordCodec.decode(bytes, ChainOutput.class).spec().plan();
    return output.withSpec(
        new OutputSpec(
            spec.outputId(),
            spec.jobId(),
            List.of(spec.jobId()),
            StreamPlan.ofChain(chain.input(), chain.aggregation(), chain.context()),
            spec.table(),
            spec.errorTable(),
            spec.stateDirectory(),
            spec.keyGroupCount(),
            spec.retentionMicros(),
            spec.isCopyOnWrite()));
  }
}
