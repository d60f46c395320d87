package io.crossdock.streaming.offset;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.job.RestoreHold;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the committed offsets of each source that has a {@code group_id} to that Kafka consumer
 * group, for lag monitors. Recovery never reads them. One thread calls it.
 */
public final class GroupOffsetPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupOffsetPublisher.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final TopicInspector topics;
  private final Set<String> failingSourceIds = new HashSet<>();

  public GroupOffsetPublisher(TopicInspector topics) {
    this.topics = topics;
  }

  /**
   * Publishes unchanged offsets too, because Kafka expires those of a group without members.
   * Blocks.
   */
  public void publishOffsets(MetadataView view, Set<String> sourceIds) {
    failingSourceIds.retainAll(sourceIds);
    view.list(StreamCatalog.SOURCES)
        .forEach((sourceId, source) -> {
          String groupId = source.options().get(StartupOptions.GROUP_ID);
          Map<Integer, Long> offsets =
              groupId != null && sourceIds.contains(sourceId) && !RestoreHold.isHeld(view, sourceId)
                  ? findLowestOffsets(view, sourceId)
                  : Map.of();
          if (groupId != null && !offsets.isEmpty()) {
            try {
              topics.writeGroupOffsets(source, groupId, offsets, TIMEOUT);
              failingSourceIds.remove(sourceId);
            } catch (QueryException e) {
              if (failingSourceIds.add(sourceId)) {
                LOGGER.warn(
                    "Source {} cannot commit offsets to consumer group {}: {}",
                    sourceId,
                    groupId,
                    e.getMessage());
              }
            }
          }
        });
  }

  /** Returns the offsets that every output has passed, paused and failed ones included. */
  private static Map<Integer, Long> findLowestOffsets(MetadataView view, String sourceId) {
    List<SourceOffsets> outputs =
        StreamCatalog.listReaders(view, sourceId).stream()
            .map(input -> StreamCatalog.getOffsets(view, input))
            .toList();
    Map<Integer, Long> lowest = new TreeMap<>();
    outputs.forEach(offsets ->
        offsets
            .positions()
            .forEach((partitionId, position) ->
                lowest.merge(partitionId, position.nextOffset(), Math::min)));
    outputs.forEach(offsets -> lowest.keySet().retainAll(offsets.positions().keySet()));
    return lowest;
  }
}
