package io.crossdock.metastore.stream;

import com.google.common.base.Splitter;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.SourceOffsets;
import java.util.Map;
import java.util.TreeMap;

/** The stored options of a source that select and record its startup offsets. */
public final class StartupOptions {
  public static final String MODE = "startup_mode";
  public static final String TIMESTAMP = "startup_timestamp";
  public static final String GROUP_ID = "group_id";
  public static final String RESOLVED_TOPIC_ID = "startup_topic_id";
  public static final String RESOLVED_OFFSETS = "startup_offsets";
  public static final String RESOLVED_EPOCHS = "startup_leader_epochs";

  private StartupOptions() {}

  /** Returns the offsets that {@code CREATE SOURCE} resolved. */
  public static SourceOffsets getOffsets(SourceDefinition source) {
    Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
    Map<String, String> epochs = parsePartitionValues(source, RESOLVED_EPOCHS);
    parsePartitionValues(source, RESOLVED_OFFSETS)
        .forEach((partitionId, offset) ->
            positions.put(
                Integer.valueOf(partitionId),
                new SourceOffsets.Position(
                    Long.parseLong(offset),
                    Integer.parseInt(epochs.getOrDefault(partitionId, "-1")),
                    System.currentTimeMillis())));
    return new SourceOffsets(source.options().get(RESOLVED_TOPIC_ID), positions);
  }

  private static Map<String, String> parsePartitionValues(
      SourceDefinition source, String optionName) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .withKeyValueSeparator(':')
        .split(source.options().getOrDefault(optionName, ""));
  }
}
