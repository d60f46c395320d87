package io.crossdock.streaming.offset;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.time.Duration;
import java.time.ZoneId;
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
public final class StartupOffsets {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);
  private static final Duration CLOCK_POLL_INTERVAL = Duration.ofMillis(50);

  private StartupOffsets() {}

  /** Returns the options that store the offsets of the startup mode of {@code source}. Blocks. */
  public static Map<String, String> resolveOptions(SourceDefinition source, TopicInspector topics) {
    Map<String, String> options = source.options();
    String mode = options.getOrDefault(StartupOptions.MODE, "earliest").toLowerCase(Locale.ROOT);
    if (!Set.of("earliest", "latest", "timestamp", "group_offsets").contains(mode)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s '%s' is not 'earliest', 'latest', 'timestamp' or 'group_offsets'"
              .formatted(StartupOptions.MODE, mode));
    }
    Map.of("timestamp", StartupOptions.TIMESTAMP, "group_offsets", StartupOptions.GROUP_ID)
        .forEach((requiringMode, name) -> {
          if (mode.equals(requiringMode) && !options.containsKey(name)) {
            throw new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "%s '%s' requires the option %s"
                    .formatted(StartupOptions.MODE, requiringMode, name));
          }
        });
    if (options.containsKey(StartupOptions.TIMESTAMP) && !mode.equals("timestamp")) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the option %s requires %s 'timestamp'"
              .formatted(StartupOptions.TIMESTAMP, StartupOptions.MODE));
    }
    if (mode.equals("earliest")) {
      probeTopicId(source, topics);
      return Map.of();
    }
    TopicInspector.TopicState topic = topics.inspectTopic(source, TIMEOUT);
    requireTopicId(source, topic.topicId());
    Map<Integer, SourceOffsets.Position> positions =
        switch (mode) {
          case "group_offsets" -> readGroupPositions(source, topic, topics);
          case "timestamp" -> readTimestampPositions(source, topic, topics);
          default -> readLatestPositions(source, topic, topics);
        };
    Joiner.MapJoiner joiner = Joiner.on(',').withKeyValueSeparator(':');
    return Map.of(
        StartupOptions.RESOLVED_TOPIC_ID,
        topic.topicId(),
        StartupOptions.RESOLVED_OFFSETS,
        joiner.join(Maps.transformValues(positions, SourceOffsets.Position::nextOffset)),
        StartupOptions.RESOLVED_EPOCHS,
        joiner.join(Maps.transformValues(positions, SourceOffsets.Position::leaderEpoch)));
  }

  /** A source can precede its topic and its broker, so each new output repeats this check. */
  private static void probeTopicId(SourceDefinition source, TopicInspector topics) {
    try {
      requireTopicId(source, topics.readTopicId(source, PROBE_TIMEOUT));
    } catch (QueryException e) {
      if (!TopicInspector.isTopicUnavailable(e)) {
        throw e;
      }
    }
  }

  private static void requireTopicId(SourceDefinition source, String topicId) {
    if (topicId.equals(SourceOffsets.ZERO_TOPIC_ID)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a broker without topic ids is not supported: %s reports no id for topic \"%s\", so events would be lost undetected if the topic were created again; upgrade the broker (Kafka 2.8 or later, also in inter.broker.protocol.version)"
              .formatted(
                  StreamOptions.getBootstrapServers(source), KafkaSettings.getTopic(source)));
    }
  }

  /**
   * Returns the positions of {@code offsets}, or none if they belong to an earlier topic of that
   * name. Throws 0A000 if the broker does not report the id that decides it.
   */
  private static Map<Integer, SourceOffsets.Position> findValidPositions(
      SourceDefinition source, SourceOffsets offsets, TopicInspector.TopicState topic) {
    requireTopicId(source, topic.topicId());
    if (offsets.topicId() == null
        || offsets.hasZeroTopicId()
        || topic.topicId().equals(offsets.topicId())) {
      return new TreeMap<>(offsets.positions());
    }
    return new TreeMap<>();
  }

  /** Applies {@link SourceOffsets#assignTopicId} to the startup offsets of {@code source}. */
  static SourceDefinition assignTopicId(SourceDefinition source, String topicId) {
    Map<String, String> options = new TreeMap<>(source.options());
    options.replace(StartupOptions.RESOLVED_TOPIC_ID, SourceOffsets.ZERO_TOPIC_ID, topicId);
    return source.withOptions(options);
  }

  /** Starts before any open transaction, because its records become visible later. */
  private static Map<Integer, SourceOffsets.Position> readLatestPositions(
      SourceDefinition source, TopicInspector.TopicState topic, TopicInspector topics) {
    Map<Integer, SourceOffsets.Position> positions =
        topics.readHighWatermarks(source, topic, TIMEOUT);
    for (Split.Kafka partition : topic.partitions()) {
      positions.computeIfPresent(
          partition.partitionId(),
          (_, end) ->
              new SourceOffsets.Position(
                  partition.endOffset(), end.leaderEpoch(), end.timeMillis()));
    }
    return positions;
  }

  private static Map<Integer, SourceOffsets.Position> readTimestampPositions(
      SourceDefinition source, TopicInspector.TopicState topic, TopicInspector topics) {
    String text = requireNonNull(source.options().get(StartupOptions.TIMESTAMP));
    ZoneId zone = EventFormat.parseOptions(source.options()).zone();
    long millis =
        Math.ceilDiv(
            ((ScalarValue.LongValue) ValueText.parse(DataType.TIMESTAMPTZ, text, zone)).value(),
            1000);
    if (millis > System.currentTimeMillis() + MAX_CLOCK_SKEW.toMillis()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s '%s' is in the future, so it has no offsets yet; a time without a zone is in %s"
              .formatted(
                  StartupOptions.TIMESTAMP, text, zone.equals(ZoneOffset.UTC) ? "UTC" : zone));
    }
    // Until then, the end of a partition precedes events that the source must not read.
    while (System.currentTimeMillis() < millis) {
      CancellationCheck.throwIfCancelled();
      Uninterruptibles.sleepUninterruptibly(CLOCK_POLL_INTERVAL);
    }
    Map<Integer, SourceOffsets.Position> positions =
        topics.readHighWatermarks(source, topic, TIMEOUT);
    positions.putAll(
        topics.findOffsetsAtTime(source, positions.keySet(), Math.max(0, millis), TIMEOUT));
    return positions;
  }

  /** Kafka accepts any committed offset, so each is compared with the log. */
  private static Map<Integer, SourceOffsets.Position> readGroupPositions(
      SourceDefinition source, TopicInspector.TopicState topic, TopicInspector topics) {
    String groupId = requireNonNull(source.options().get(StartupOptions.GROUP_ID));
    Map<Integer, SourceOffsets.Position> positions =
        topics.readGroupOffsets(source, groupId, TIMEOUT);
    Map<Integer, SourceOffsets.Position> ends = topics.readHighWatermarks(source, topic, TIMEOUT);
    positions.keySet().retainAll(ends.keySet());
    // A later epoch than the leader's belongs to another cluster, from which the group was copied.
    positions.replaceAll((partitionId, position) ->
        position.leaderEpoch() > requireNonNull(ends.get(partitionId)).leaderEpoch()
            ? position.withLeaderEpoch(-1)
            : position);
    Map<Integer, SourceOffsets.Position> rewound =
        topics.rewindTruncatedPositions(source, positions, TIMEOUT);
    positions.replaceAll((partitionId, position) -> {
      SourceOffsets.Position end = requireNonNull(ends.get(partitionId));
      long validOffset =
          Math.min(end.nextOffset(), requireNonNull(rewound.get(partitionId)).nextOffset());
      if (validOffset < position.nextOffset()) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "consumer group \"%s\" has offset %d in partition %d, but the log ends or was truncated at offset %d"
                .formatted(groupId, position.nextOffset(), partitionId, validOffset));
      }
      return new SourceOffsets.Position(validOffset, end.leaderEpoch(), end.timeMillis());
    });
    return positions;
  }

  public static boolean continuesConsumerGroup(SourceDefinition source) {
    return "group_offsets".equalsIgnoreCase(source.options().get(StartupOptions.MODE));
  }

  /** Returns the offsets of a new view or sink, which are those at which a query starts. Blocks. */
  public static SourceOffsets readStartOffsets(SourceDefinition source, TopicInspector topics) {
    TopicInspector.TopicState topic = topics.inspectTopic(source, TIMEOUT);
    Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
    Map<Integer, SourceOffsets.Position> startup =
        findValidPositions(source, StartupOptions.getOffsets(source), topic);
    for (Split.Kafka range : findReadableRanges(startup, topic)) {
      SourceOffsets.Position position = startup.get(range.partitionId());
      SourceOffsets.Position start =
          position == null || range.startOffset() == 0
              ? new SourceOffsets.Position(range.startOffset(), -1, System.currentTimeMillis())
              : position.withNextOffset(range.startOffset());
      positions.put(
          range.partitionId(),
          addLeaderEpoch(start, range).withBacklogEndOffset(range.endOffset()));
    }
    return new SourceOffsets(topic.topicId(), positions);
  }

  /**
   * Gives a {@code position} without a leader epoch the current one of {@code partition}, so that a
   * reader detects a later truncation. No truncation affects offset 0.
   */
  private static SourceOffsets.Position addLeaderEpoch(
      SourceOffsets.Position position, Split.Kafka partition) {
    Integer leaderEpoch = partition.leaderEpoch();
    return position.leaderEpoch() >= 0 || position.nextOffset() == 0 || leaderEpoch == null
        ? position
        : position.withLeaderEpoch(leaderEpoch);
  }

  /**
   * Moves each of {@code offsets} to the first unread record that the log has. A topic that was
   * created again starts at its beginning. Blocks.
   */
  public static SourceOffsets skipMissingOffsets(
      SourceDefinition source, SourceOffsets offsets, TopicInspector topics) {
    TopicInspector.TopicState topic = topics.inspectTopic(source, TIMEOUT);
    Map<Integer, SourceOffsets.Position> positions = findValidPositions(source, offsets, topic);
    Map<Integer, SourceOffsets.Position> ends = topics.readHighWatermarks(source, topic, TIMEOUT);
    // After a restore of Kafka, the records of the current epoch are new. They count as truncated
    // for a position of the epoch before it.
    ends.forEach((partitionId, end) ->
        positions.computeIfPresent(
            partitionId,
            (_, position) ->
                end.leaderEpoch() >= 0 && position.leaderEpoch() > end.leaderEpoch()
                    ? position.withLeaderEpoch(end.leaderEpoch() - 1)
                    : position));
    if (!positions.isEmpty()) {
      positions.putAll(topics.rewindTruncatedPositions(source, positions, TIMEOUT));
    }
    for (Split.Kafka partition : topic.partitions()) {
      long endOffset = requireNonNull(ends.get(partition.partitionId())).nextOffset();
      SourceOffsets.Position position =
          positions.getOrDefault(
              partition.partitionId(),
              new SourceOffsets.Position(0, -1, System.currentTimeMillis()));
      long offset = Math.clamp(position.nextOffset(), partition.startOffset(), endOffset);
      positions.put(
          partition.partitionId(),
          addLeaderEpoch(position.withNextOffset(offset), partition)
              .withBacklogEndOffset(endOffset));
    }
    return new SourceOffsets(topic.topicId(), positions);
  }

  /**
   * Returns the offset ranges that a query reads. A partition that was truncated below its startup
   * offset starts at the truncation, because all records from there on are newer. Blocks.
   */
  public static List<Split.Kafka> readQueryRanges(SourceDefinition source, TopicInspector topics) {
    TopicInspector.TopicState topic = topics.inspectTopic(source, TIMEOUT);
    Map<Integer, SourceOffsets.Position> start =
        findValidPositions(source, StartupOptions.getOffsets(source), topic);
    // Only a later leader can have truncated the log.
    Map<Integer, SourceOffsets.Position> unverified = new TreeMap<>();
    for (Split.Kafka partition : topic.partitions()) {
      SourceOffsets.Position position = start.get(partition.partitionId());
      if (position != null
          && position.leaderEpoch() >= 0
          && partition.leaderEpoch() != null
          && partition.leaderEpoch() > position.leaderEpoch()) {
        unverified.put(partition.partitionId(), position);
      }
    }
    if (!unverified.isEmpty()) {
      start.putAll(topics.rewindTruncatedPositions(source, unverified, TIMEOUT));
    }
    return findReadableRanges(start, topic);
  }

  /** Returns the offset ranges that {@code topic} still has, from {@code start} on. */
  private static List<Split.Kafka> findReadableRanges(
      Map<Integer, SourceOffsets.Position> start, TopicInspector.TopicState topic) {
    return topic.partitions().stream()
        .map(partition -> {
          SourceOffsets.Position position = start.get(partition.partitionId());
          return position == null
              ? partition
              : partition.withRange(
                  Math.max(partition.startOffset(), position.nextOffset()), partition.endOffset());
        })
        .toList();
  }
}
