package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * The versions that statements replaced, as the properties of a table record them. Each keeps its
 * metadata file and its snapshot. Stream commits add none. See journal/table-history.md.
 */
public final class TableHistory {
  static final String PROPERTY_PREFIX = "crossdock.history.v1.";
  static final int MAX_POINT_COUNT = 100;
  private static final int ALWAYS_KEPT_POINT_COUNT = 20;
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(3);
  private static final String POINTS_PROPERTY = PROPERTY_PREFIX + "restore-points";

  /** The number of the last version in which a stream added rows. */
  private static final String STREAM_VERSION_PROPERTY = PROPERTY_PREFIX + "last-stream-version";

  /** The first and the last number of consecutive versions that have the same rows and columns. */
  private static final String FIRST_EQUAL_PROPERTY = PROPERTY_PREFIX + "first-equal-version";

  private static final String LAST_EQUAL_PROPERTY = PROPERTY_PREFIX + "last-equal-version";

  private final TableMetadata metadata;

  TableHistory(TableMetadata metadata) {
    this.metadata = metadata;
  }

  /** Returns how long a version is kept after a statement has replaced it. */
  public Duration getRetention() {
    return Duration.ofMillis(
        metadata.propertyAsLong(TableProperties.MAX_SNAPSHOT_AGE_MS, DEFAULT_RETENTION.toMillis()));
  }

  /**
   * Returns the replaced versions, the oldest first, and then the current one if it has a snapshot.
   */
  public List<RestorePoint> listVersions() {
    return Stream.concat(listReplacedVersions().stream(), findCurrentVersion().stream()).toList();
  }

  /** Returns when the retention of the oldest replaced version ends. */
  public Optional<Instant> findNextExpiry() {
    return listReplacedVersions().stream()
        .map(point -> getEnd(point).plus(getRetention()))
        .min(Comparator.naturalOrder());
  }

  /**
   * Returns whether only expiries and changes of options lie between {@code location} and this
   * version.
   */
  boolean hasSameContentAs(String location) {
    long version = StagedTable.parseVersion(location);
    return location.startsWith(getMetadataDirectory())
        && version >= getFirstEqualVersion()
        && version < getVersion();
  }

  boolean hasStreamCommitAfter(RestorePoint point) {
    return metadata.propertyAsLong(STREAM_VERSION_PROPERTY, -1)
        > StagedTable.parseVersion(point.metadataLocation());
  }

  /** Returns the properties of a next version in which a stream adds rows. */
  Map<String, String> recordStreamCommit() {
    return Map.of(STREAM_VERSION_PROPERTY, Long.toString(getVersion() + 1));
  }

  /** Returns the properties of a next version that has the same rows and columns. */
  Map<String, String> recordEqualVersion() {
    return Map.of(
        FIRST_EQUAL_PROPERTY,
        Long.toString(getFirstEqualVersion()),
        LAST_EQUAL_PROPERTY,
        Long.toString(getVersion() + 1));
  }

  List<RestorePoint> listReplacedVersions() {
    return Splitter.on(';')
        .omitEmptyStrings()
        .splitToStream(metadata.property(POINTS_PROPERTY, ""))
        .map(Splitter.on(',')::splitToList)
        .map(parts ->
            new RestorePoint(
                getMetadataDirectory() + parts.get(0),
                Long.parseLong(parts.get(1)),
                Instant.parse(parts.get(2)),
                Instant.parse(parts.get(3)),
                TableEdit.Operation.valueOf(parts.get(4))))
        .toList();
  }

  Map<String, String> formatReplacedVersions(List<RestorePoint> points) {
    return Map.of(
        POINTS_PROPERTY,
        points.stream()
            .map(point ->
                "%s,%s,%s,%s,%s"
                    .formatted(
                        point.metadataLocation().substring(getMetadataDirectory().length()),
                        point.snapshotId(),
                        point.validFrom(),
                        point.validUntil(),
                        point.replacedBy()))
            .collect(Collectors.joining(";")));
  }

  /**
   * Returns the replaced versions once {@code operation} has replaced the current one.
   *
   * @param isCommitted false if an earlier statement of the transaction wrote the current version,
   *     which no other transaction ever sees
   */
  List<RestorePoint> addCurrentVersion(
      TableEdit.Operation operation, Instant now, boolean isCommitted) {
    List<RestorePoint> points = new ArrayList<>(listReplacedVersions());
    if (isCommitted) {
      findCurrentVersion().ifPresent(current -> points.add(current.withEnd(now, operation)));
    } else if (!points.isEmpty() && points.getLast().replacedBy() == TableEdit.Operation.APPEND) {
      RestorePoint last = points.removeLast();
      points.add(last.withEnd(getEnd(last), operation));
    }
    if (points.size() > MAX_POINT_COUNT) {
      points.remove(findLeastUsefulIndex(points));
    }
    return points;
  }

  /**
   * An append loses no rows, so the version before it goes first. Otherwise the one closest to its
   * predecessor goes, which keeps the version before a burst of writes.
   */
  private static int findLeastUsefulIndex(List<RestorePoint> points) {
    return IntStream.range(1, points.size() - ALWAYS_KEPT_POINT_COUNT)
        .boxed()
        .min(
            Comparator.comparing(
                    (Integer index) -> points.get(index).replacedBy() != TableEdit.Operation.APPEND)
                .thenComparing(index ->
                    Duration.between(getEnd(points.get(index - 1)), getEnd(points.get(index)))))
        .orElseThrow();
  }

  private Optional<RestorePoint> findCurrentVersion() {
    Snapshot snapshot = metadata.currentSnapshot();
    if (snapshot == null) {
      return Optional.empty();
    }
    // After a rollback, the log has the time at which the snapshot became current again.
    Instant start =
        Instant.ofEpochMilli(
            metadata.snapshotLog().isEmpty()
                ? snapshot.timestampMillis()
                : metadata.snapshotLog().getLast().timestampMillis());
    return Optional.of(
        new RestorePoint(
            metadata.metadataFileLocation(),
            snapshot.snapshotId(),
            listReplacedVersions().stream()
                .map(TableHistory::getEnd)
                .reduce(start, Comparators::max),
            null,
            null));
  }

  static Instant getEnd(RestorePoint point) {
    return requireNonNull(point.validUntil());
  }

  private long getFirstEqualVersion() {
    return metadata.propertyAsLong(LAST_EQUAL_PROPERTY, -1) == getVersion()
        ? metadata.propertyAsLong(FIRST_EQUAL_PROPERTY, -1)
        : getVersion();
  }

  private long getVersion() {
    return StagedTable.parseVersion(metadata.metadataFileLocation());
  }

  private String getMetadataDirectory() {
    return metadata.location() + "/metadata/";
  }
}
