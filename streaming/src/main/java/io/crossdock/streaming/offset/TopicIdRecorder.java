package io.crossdock.streaming.offset;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.SkippedOffsets;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.SourceOffsets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Stores the id that a broker's upgrade assigns to a topic in the offsets that lack one. Until then
 * nothing shows that the topic is still the same, so their outputs fail until RESUME JOB.
 */
public final class TopicIdRecorder {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final MetadataLog log;
  private final TopicInspector topics;

  public TopicIdRecorder(MetadataLog log, TopicInspector topics) {
    this.log = log;
    this.topics = topics;
  }

  /** Blocks if one of {@code sourceIds} has offsets without a topic id. */
  public void recordTopicIds(Set<String> sourceIds) {
    Map<String, SourceDefinition> sources = listSourcesWithoutTopicId(log.getLocalSnapshot());
    sources.keySet().retainAll(sourceIds);
    topics
        .readEndOffsets(sources, TIMEOUT)
        .forEach((sourceId, end) -> {
          String topicId = end.topicId();

          if (end.hasZeroTopicId()) {
            String topic = KafkaSettings.getTopic(requireNonNull(sources.get(sourceId)));
            log.update(transaction -> failPausedOutputs(transaction, sourceId, topic));
          } else if (topicId != null) {
            log.update(transaction -> recordTopicId(transaction, sourceId, topicId));
          }
        });
  }

  private static Map<String, SourceDefinition> listSourcesWithoutTopicId(MetadataView view) {
    Set<String> sourceIds =
        view.list(StreamCatalog.OUTPUTS).values().stream()
            .flatMap(output -> output.listInputs().stream())
            .filter(input ->
                StreamCatalog.getOffsets(view, input).hasZeroTopicId()
                    || StreamCatalog.getStartOffsets(view, input).hasZeroTopicId())
            .map(SourceInput::sourceId)
            .collect(Collectors.toSet());
    Map<String, SourceDefinition> sources = new TreeMap<>(view.list(StreamCatalog.SOURCES));
    sources
        .entrySet()
        .removeIf(entry ->
            !sourceIds.contains(entry.getKey())
                && !StartupOptions.getOffsets(entry.getValue()).hasZeroTopicId());
    return sources;
  }

  private static void failPausedOutputs(
      MetadataTransaction transaction, String sourceId, String topic) {
    for (SourceInput input : StreamCatalog.listReaders(transaction, sourceId)) {
      StreamOutput output = input.findOutput(transaction);

      // The reader of a running output reports the same error.
      if (output.status() == StreamOutput.Status.PAUSED) {
        transaction.put(
            StreamCatalog.OUTPUTS,
            output.getId(),
            output.withStatus(
                StreamOutput.Status.FAILED, SourceOffsets.describeMissingTopicId(topic)));
      }
    }
  }

  private static void recordTopicId(
      MetadataTransaction transaction, String sourceId, String topicId) {
    SourceDefinition source = transaction.get(StreamCatalog.SOURCES, sourceId).orElse(null);

    if (source == null) {
      return;
    }
    StreamJobs.updateSource(transaction, sourceId, StartupOffsets.assignTopicId(source, topicId));
    for (SourceInput input : StreamCatalog.listReaders(transaction, sourceId)) {
      SourceOffsets start = StreamCatalog.getStartOffsets(transaction, input);
      SourceOffsets committed = StreamCatalog.getOffsets(transaction, input);
      SkippedOffsets skipped = StreamCatalog.getSkippedOffsets(transaction, input);
      transaction.put(StreamCatalog.START_OFFSETS, input.key(), start.assignTopicId(topicId));
      transaction.put(StreamCatalog.OFFSETS, input.key(), committed.assignTopicId(topicId));
      transaction.put(StreamCatalog.SKIPPED_OFFSETS, input.key(), skipped.assignTopicId(topicId));
    }
  }
}
