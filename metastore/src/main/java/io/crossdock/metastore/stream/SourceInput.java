package io.crossdock.metastore.stream;

import io.crossdock.metadata.MetadataView;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamPlan;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One source of an output.
 *
 * @param key that of the stored offsets. For the first source it is the output's id
 * @param definition the source as it was defined when the query was planned
 */
public record SourceInput(
    String outputId, String sourceId, String key, SourceDefinition definition) {
  /** See {@link OutputSpec#sourceIds}. */
  public static List<SourceInput> listInputs(
      String outputId, List<String> sourceIds, StreamPlan plan) {
    List<SourceDefinition> sources = plan.listSources();
    return IntStream.range(0, sources.size())
        .mapToObj(i ->
            new SourceInput(
                outputId,
                sourceIds.get(i),
                i == 0 ? outputId : outputId + "/" + sourceIds.get(i),
                sources.get(i)))
        .toList();
  }

  public StreamOutput findOutput(MetadataView view) {
    return view.get(StreamCatalog.OUTPUTS, outputId).orElseThrow();
  }
}
