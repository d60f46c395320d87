package io.crossdock.streaming.offset;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.SkippedOffsets;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamCatalog;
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

  /** Blocks if one of {@code jobIds} has offsets without a topic id. */
  public void recordTopicIds(Set<String> jobIds) {
    Map<String, SourceDefinition> sources = listSourcesWithoutTopicId(log.getLocalSnapshot());
    sources.keySet().retainAll(jobIds);
    topics
        .readEndOffsets(sources, TIMEOUT)
        .forEach((jobId, end) -> {
          String topicId = end.topicId();
          if (end.hasZeroTopicId()) {
            String topic = KafkaSettings.getTopic(requireNonNull(sources.get(jobId)));
            log.update(transaction -> failPausedOutputs(transaction, jobId, topic));
          } else if (topicId != null) {
            log.update(transaction -> recordTopicId(transaction, jobId, topicId));
          }
        });
  }

  private static Map<String, SourceDefinition> listSourcesWithoutTopicId(MetadataView view) {
    Set<String> jobIds =
        view.list(StreamCatalog.OUTPUTS).values().stream()
            .filter(output ->
                StreamCatalog.getOffsets(view, output.getId()).hasZeroTopicId()
                    || StreamCatalog.getStartOffsets(view, output).hasZeroTopicId())
            .map(output -> output.spec().jobId())
            .collect(Collectors.toSet());
    Map<String, SourceDefinition> sources = new TreeMap<>(view.list(StreamCatalog.SOURCES));
    sources
        .entrySet()
        .removeIf(entry ->
            !jobIds.contains(entry.getKey())
                && !StartupOptions.getOffsets(entry.getValue()).hasZeroTopicId());
    return sources;
  }

  private static void failPausedOutputs(
      MetadataTransaction transaction, String jobId, String topic) {
    for (StreamOutput output : StreamCatalog.listOutputs(transaction, jobId)) {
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

  private static void recordTopicId(MetadataTransaction transaction, String jobId, String topicId) {
    SourceDefinition source = transaction.get(StreamCatalog.SOURCES, jobId).orElse(null);
    if (source == null) {
      return;
    }
    transaction.put(StreamCatalog.SOURCES, jobId, StartupOffsets.assignTopicId(source, topicId));
    for (StreamOutput output : StreamCatalog.listOutputs(transaction, jobId)) {
      String outputId = output.getId();
      SourceOffsets start = StreamCatalog.getStartOffsets(transaction, output);
      SourceOffsets committed = StreamCatalog.getOffsets(transaction, outputId);
      SkippedOffsets skipped = StreamCatalog.getSkippedOffsets(transaction, outputId);
      transaction.put(StreamCatalog.START_OFFSETS, outputId, start.assignTopicId(topicId));
      transaction.put(StreamCatalog.OFFSETS, outputId, committed.assignTopicId(topicId));
      transaction.put(StreamCatalog.SKIPPED_OFFSETS, outputId, skipped.assignTopicId(topicId));
    }
    transaction.get(JobLease.KEYSPACE, jobId).orElseThrow().advanceEpoch(transaction);
  }
}
