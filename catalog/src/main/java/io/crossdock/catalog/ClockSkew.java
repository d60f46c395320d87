package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/** Lets a version follow one whose writer's clock was ahead of this process's. */
final class ClockSkew {
  /** Iceberg refuses a version that is dated more than a minute before an entry of its logs. */
  private static final Duration TOLERANCE = Duration.ofSeconds(30);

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
    // Iceberg's builder has no setter for a timestamp.
    return JsonUtil.parse(
        TableMetadataParser.toJson(metadata),
        json -> {
          limitField(json, "last-updated-ms", nowMillis);
          json.path("snapshot-log").forEach(entry -> limitField(entry, "timestamp-ms", nowMillis));
          json.path("metadata-log").forEach(entry -> limitField(entry, "timestamp-ms", nowMillis));
          return TableMetadataParser.fromJson(metadata.metadataFileLocation(), json);
        });
  }

  private static void limitField(JsonNode object, String name, long maximum) {
    ((ObjectNode) object).put(name, Math.min(object.path(name).asLong(), maximum));
  }
}
