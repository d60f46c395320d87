package io.crossdock.master.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The offsets at which a source begins. They are resolved once, by {@code CREATE SOURCE}, and
 * stored among its options, so that every view and query of the source reads the same events.
 */
final class StartupOffsets {
  static final String MODE = "startup_mode";
  static final String TIMESTAMP = "startup_timestamp";
  static final String GROUP_ID = "group_id";
  private static final String RESOLVED_TOPIC_ID = "startup_topic_id";
  private static final String RESOLVED_OFFSETS = "startup_offsets";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private StartupOffsets() {}

  /**
   * Returns {@code source} with the offsets of its startup mode. Blocks unless that is {@code
   * earliest}.
   */
  static SourceDefinition resolveOffsets(SourceDefinition source, TopicInspector topics) {
    Map<String, String> options = new TreeMap<>(source.options());
    String mode = options.getOrDefault(MODE, "earliest").toLowerCase(Locale.ROOT);
    if (!Set.of("earliest", "latest", "timestamp", "group_offsets").contains(mode)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s '%s' is not 'earliest', 'latest', 'timestamp' or 'group_offsets'"
              .formatted(MODE, mode));
    }
    Map.of("timestamp", TIMESTAMP, "group_offsets", GROUP_ID)
        .forEach((requiringMode, name) -> {
          if (mode.equals(requiringMode) && !options.containsKey(name)) {
            throw new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "%s '%s' requires the option %s".formatted(MODE, requiringMode, name));
          }
        });
    if (options.containsKey(TIMESTAMP) && !mode.equals("timestamp")) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the option %s requires %s 'timestamp'".formatted(TIMESTAMP, MODE));
    }
    if (mode.equals("earliest")) {
      return source;
    }
    TopicInspector.TopicState topic = topics.inspectTopic(source, TIMEOUT);
    Map<Integer, Long> offsets = new TreeMap<>();
    if (mode.equals("group_offsets")) {
      offsets.putAll(
          topics.readGroupOffsets(source, requireNonNull(options.get(GROUP_ID)), TIMEOUT));
    } else {
      topic
          .partitions()
          .forEach(partition -> offsets.put(partition.partitionId(), partition.endOffset()));
    }
    if (mode.equals("timestamp")) {
      long micros =
          ((ScalarValue.LongValue)
                  ValueText.parse(
                      DataType.TIMESTAMPTZ, requireNonNull(options.get(TIMESTAMP)), ZoneOffset.UTC))
              .value();
      offsets.putAll(
          topics.findOffsetsAtTime(
              source, offsets.keySet(), Math.max(0, Math.ceilDiv(micros, 1000)), TIMEOUT));
    }
    options.put(RESOLVED_TOPIC_ID, topic.topicId());
    options.put(RESOLVED_OFFSETS, Joiner.on(',').withKeyValueSeparator(':').join(offsets));
    return new SourceDefinition(
        source.name(),
        source.columns(),
        source.eventTimeColumn(),
        source.watermarkDelayMicros(),
        options);
  }

  /** Returns the offsets of a new view or sink, which are those at which a query starts. Blocks. */
  static SourceOffsets readStartOffsets(SourceDefinition source, TopicInspector topics) {
    TopicInspector.TopicState topic = topics.inspectTopic(source, TIMEOUT);
    Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
    for (Split.Kafka range : findReadableRanges(source, topic)) {
      positions.put(
          range.partitionId(),
          new SourceOffsets.Position(range.startOffset(), -1, System.currentTimeMillis()));
    }
    return new SourceOffsets(topic.topicId(), positions);
  }

  /**
   * Moves each of {@code offsets} to the first unread record that the log has. A topic that was
   * created again starts at its beginning. Blocks.
   */
  static SourceOffsets skipMissingOffsets(
      SourceDefinition source, SourceOffsets offsets, TopicInspector topics) {
    TopicInspector.TopicState topic = topics.inspectTopic(source, TIMEOUT);
    Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
    if (topic.topicId().equals(offsets.topicId())) {
      positions.putAll(topics.rewindTruncatedPositions(source, offsets.positions(), TIMEOUT));
    }
    for (Split.Kafka partition : topic.partitions()) {
      SourceOffsets.Position position =
          positions.getOrDefault(
              partition.partitionId(),
              new SourceOffsets.Position(0, -1, System.currentTimeMillis()));
      long offset =
          Math.clamp(position.nextOffset(), partition.startOffset(), partition.endOffset());
      positions.put(partition.partitionId(), position.withNextOffset(offset));
    }
    return new SourceOffsets(topic.topicId(), positions);
  }

  /** Returns the offsets that {@code CREATE SOURCE} resolved. */
  static SourceOffsets getOffsets(SourceDefinition source) {
    Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
    Splitter.on(',')
        .omitEmptyStrings()
        .withKeyValueSeparator(':')
        .split(source.options().getOrDefault(RESOLVED_OFFSETS, ""))
        .forEach((partitionId, offset) ->
            positions.put(
                Integer.valueOf(partitionId),
                new SourceOffsets.Position(
                    Long.parseLong(offset), -1, System.currentTimeMillis())));
    return new SourceOffsets(source.options().get(RESOLVED_TOPIC_ID), positions);
  }

  /**
   * Returns the offset ranges that {@code topic} still has, from the source's startup offsets on.
   */
  static List<Split.Kafka> findReadableRanges(
      SourceDefinition source, TopicInspector.TopicState topic) {
    SourceOffsets start = getOffsets(source);
    return topic.partitions().stream()
        .map(partition -> {
          SourceOffsets.Position position =
              topic.topicId().equals(start.topicId())
                  ? start.positions().get(partition.partitionId())
                  : null;
          return position == null
              ? partition
              : new Split.Kafka(
                  partition.partitionId(),
                  Math.max(partition.startOffset(), position.nextOffset()),
                  partition.endOffset());
        })
        .toList();
  }
}
