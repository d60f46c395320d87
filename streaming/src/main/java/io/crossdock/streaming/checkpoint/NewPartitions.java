package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;

/**
 * Workers discover a new partition after up to a second, in which the others can advance the
 * watermark past its events. So a topic's partitions are counted after the events have been read.
 */
final class NewPartitions {
  private NewPartitions() {}

  /**
   * Returns those of {@code outputs} that reject late events, and whose watermark {@code
   * checkpoint} would advance although a worker may lack a partition. Blocks.
   *
   * @param partitionCounter returns empty if Kafka does not answer
   */
  static Set<String> findAffectedOutputIds(
      MetadataView view,
      List<StreamOutput> outputs,
      PendingCheckpoint checkpoint,
      Function<SourceDefinition, OptionalInt> partitionCounter) {
    Map<String, Long> stored = Watermarks.readWatermarks(view, outputs);
    Map<String, Long> reported = checkpoint.getWatermarks();
    Set<String> advancingIds = new HashSet<>();
    for (StreamOutput output : outputs) {
      if (rejectsLateEvents(output)
          && reported.getOrDefault(output.getId(), Long.MIN_VALUE)
              > stored.getOrDefault(output.getId(), Long.MIN_VALUE)) {
        advancingIds.add(output.getId());
      }
    }
    Map<String, OptionalInt> countsBySourceId = new HashMap<>();
    Set<String> affectedIds = new HashSet<>();
    for (StreamReport.SourceCheckpointed task : checkpoint.getSources()) {
      for (StreamReport.OutputProgress progress : task.outputs()) {
        Integer knownCount = progress.partitionCount();
        if (knownCount != null && advancingIds.contains(progress.outputId())) {
          OptionalInt count =
              countsBySourceId.computeIfAbsent(
                  progress.sourceId(),
                  sourceId ->
                      view.get(StreamCatalog.SOURCES, sourceId)
                          .map(partitionCounter)
                          .orElse(OptionalInt.empty()));
          if (count.orElse(Integer.MAX_VALUE) > knownCount) {
            affectedIds.add(progress.outputId());
          }
        }
      }
    }
    return affectedIds;
  }

  private static boolean rejectsLateEvents(StreamOutput output) {
    return output.spec().plan().stages().stream()
        .flatMap(stage -> stage.getInputs().stream())
        .anyMatch(input -> input.bound() != null && !input.bound().followsClock());
  }
}
