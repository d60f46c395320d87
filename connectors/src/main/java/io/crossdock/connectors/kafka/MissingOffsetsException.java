package io.crossdock.connectors.kafka;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Unread records were deleted, or the log was truncated below a position. */
public final class MissingOffsetsException extends QueryException {
  private final transient Set<Integer> partitionIds;

  /** {@code problems} has a description by partition id. */
  public MissingOffsetsException(
      String topic, Map<Integer, String> problems, @Nullable Throwable cause) {
    super(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "topic \"%s\" has lost records: %s"
            .formatted(
                topic,
                problems.entrySet().stream()
                    .map(entry -> "partition %d: %s".formatted(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining("; "))),
        cause);
    partitionIds = Set.copyOf(problems.keySet());
  }

  public Set<Integer> getPartitionIds() {
    return partitionIds;
  }
}
