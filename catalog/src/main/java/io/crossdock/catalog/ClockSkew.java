package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Corrects the timestamps of table metadata, which Iceberg takes from the wall clock. */
final class ClockSkew {
  /** Iceberg refuses a version that is dated more than a minute before an entry of its logs. */
  private static final Duration TOLERANCE = Duration.ofSeconds(30);

  private static final String TIMESTAMP_FIELD = "timestamp-ms";
  private static final String LAST_UPDATE_FIELD = "last-updated-ms";

  private ClockSkew() {}

  /**
   * Returns {@code time}, or {@code previous} if that is slightly later, so that versions stay in
   * order. A larger offset is not passed on, because it would date every later version wrongly.
   */
  static Instant orderAfter(Instant previous, Instant time) {
    return previous.isAfter(time) && previous.isBefore(time.plus(TOLERANCE)) ? previous : time;
  }

  /**
   * Returns {@code metadata} without the future timestamps that would fail Iceberg's next update.
   */
  static TableMetadata limitTimestamps(TableMetadata metadata) {
    long nowMillis = System.currentTimeMillis();
    long limitMillis = nowMillis + TOLERANCE.toMillis();
    if (metadata.lastUpdatedMillis() <= limitMillis
        && metadata.snapshotLog().stream().allMatch(entry -> entry.timestampMillis() <= limitMillis)
        && metadata.previousFiles().stream()
            .allMatch(entry -> entry.timestampMillis() <= limitMillis)) {
      return metadata;
    }
    return editJson(
        metadata, json -> editLogTimestamps(json, millis -> Math.min(millis, nowMillis)));
  }

  /**
   * Adds {@code offset} to the timestamps of the logs, and of the snapshots with a sequence number
   * above {@code sequenceNumber}.
   */
  static TableMetadata shiftTimestamps(
      TableMetadata metadata, Duration offset, long sequenceNumber) {
    LongUnaryOperator shift = millis -> millis + offset.toMillis();
    return offset.isZero()
        ? metadata
        : editJson(
            metadata,
            json -> {
              editLogTimestamps(json, shift);
              for (JsonNode snapshot : json.path("snapshots")) {
                if (snapshot.path("sequence-number").asLong() > sequenceNumber) {
                  editField(snapshot, TIMESTAMP_FIELD, shift);
                }
              }
            });
  }

  /**
   * Sets the time at which the snapshots after {@code committed} became current, by which other
   * engines select a snapshot.
   */
  static TableMetadata dateSnapshotLog(
      TableMetadata metadata, @Nullable Snapshot committed, Instant time) {
    // Iceberg refuses an entry that is over a minute before its predecessor.
    long timeMillis = Math.max(time.toEpochMilli(), metadata.lastUpdatedMillis());
    return editJson(
        metadata,
        json -> {
          editField(json, LAST_UPDATE_FIELD, _ -> timeMillis);
          ImmutableList.copyOf(json.path("snapshot-log")).reverse().stream()
              .takeWhile(entry ->
                  committed == null || entry.path("snapshot-id").asLong() != committed.snapshotId())
              .forEach(entry -> editField(entry, TIMESTAMP_FIELD, _ -> timeMillis));
        });
  }

  /** Iceberg's builder has no setter for a timestamp. */
  private static TableMetadata editJson(TableMetadata metadata, Consumer<JsonNode> edit) {
    return JsonUtil.parse(
        TableMetadataParser.toJson(metadata),
        json -> {
          edit.accept(json);
          return TableMetadataParser.fromJson(metadata.metadataFileLocation(), json);
        });
  }

  private static void editLogTimestamps(JsonNode json, LongUnaryOperator edit) {
    editField(json, LAST_UPDATE_FIELD, edit);
    json.path("snapshot-log").forEach(entry -> editField(entry, TIMESTAMP_FIELD, edit));
    json.path("metadata-log").forEach(entry -> editField(entry, TIMESTAMP_FIELD, edit));
  }

  private static void editField(JsonNode object, String name, LongUnaryOperator edit) {
    ((ObjectNode) object).put(name, edit.applyAsLong(object.path(name).asLong()));
  }
}
