package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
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
import org.apache.iceberg.util.SnapshotUtil;

/**
 * The versions that statements replaced, as the properties of a table record them. Each keeps its
 * metadata file and its snapshot. Stream commits add none. See journal/table-history.md.
 */
public final class TableHistory {
  static final String PROPERTY_PREFIX = "crossdock.history.v1.";
  static final int MAX_POINT_COUNT = 100;

  /** Each adds about 700 bytes to the metadata file of every commit. */
  static final int MAX_ANCESTOR_COUNT = 1000;

  private static final int ALWAYS_KEPT_POINT_COUNT = 20;
  static final Duration DEFAULT_RETENTION = Duration.ofDays(3);
  static final String POINTS_PROPERTY = PROPERTY_PREFIX + "restore-points";

  /** The number of the last version in which a stream added rows that no rollback has undone. */
  static final String STREAM_VERSION_PROPERTY = PROPERTY_PREFIX + "last-stream-version";

  /** The first and the last number of consecutive versions that have the same rows and columns. */
  private static final String FIRST_EQUAL_PROPERTY = PROPERTY_PREFIX + "first-equal-version";

  private static final String LAST_EQUAL_PROPERTY = PROPERTY_PREFIX + "last-equal-version";

  /**
   * The stored snapshot id, the snapshot id and the start of the version that the last edit wrote.
   * It applies only while that stored snapshot is current.
   */
  private static final String CURRENT_VERSION_PROPERTY = PROPERTY_PREFIX + "current-version";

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

  /**
   * Returns the snapshots that incremental readers need, the newest first: every one within the
   * retention, if the table sets that option.
   */
  Stream<Snapshot> streamRecentAncestors(Instant now) {
    long cutoffMillis = now.minus(getRetention()).toEpochMilli();
    if (metadata.currentSnapshot() == null || !keepsAncestors()) {
      return Stream.empty();
    }
    List<Snapshot> ancestors =
        Streams.stream(
                SnapshotUtil.ancestorsOf(
                    metadata.currentSnapshot().snapshotId(), metadata::snapshot))
            .limit(MAX_ANCESTOR_COUNT)
            .toList();
    // A snapshot from a clock that was behind does not end the ancestors.
    long expiredCount =
        ancestors.reversed().stream()
            .takeWhile(snapshot -> snapshot.timestampMillis() <= cutoffMillis)
            .count();
    return ancestors.stream().limit(ancestors.size() - expiredCount);
  }

  boolean keepsAncestors() {
    return metadata.properties().containsKey(TableProperties.MAX_SNAPSHOT_AGE_MS)
        && !getRetention().isZero();
  }

  /** Returns when the oldest replaced version was replaced. */
  public Optional<Instant> findEarliestEnd() {
    return listReplacedVersions().stream()
        .map(TableHistory::getRetentionStart)
        .min(Comparator.naturalOrder());
  }

  /** Returns the oldest retained version that includes or follows the last commit of a stream. */
  public Optional<RestorePoint> findVersionAfterStreamCommits() {
    return metadata.properties().containsKey(STREAM_VERSION_PROPERTY)
        ? listVersions().stream().filter(point -> !hasStreamCommitAfter(point)).findFirst()
        : Optional.empty();
  }

  /**
   * Returns whether only expiries, compactions and changes of options lie between {@code location}
   * and this version.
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

  /** Returns the properties that give a next version these components of {@link RestorePoint}. */
  static Map<String, String> recordCurrentVersion(
      long snapshotId, long storedSnapshotId, Instant validFrom) {
    return Map.of(
        CURRENT_VERSION_PROPERTY, "%s,%s,%s".formatted(storedSnapshotId, snapshotId, validFrom));
  }

  List<RestorePoint> listReplacedVersions() {
    return Splitter.on(';')
        .omitEmptyStrings()
        .splitToStream(metadata.property(POINTS_PROPERTY, ""))
        .map(Splitter.on(',')::splitToList)
        .map(parts ->
            new RestorePoint(
                getMetadataDirectory() + parts.get(0),
                // Earlier releases stored five parts, with one id.
                Long.parseLong(parts.get(parts.size() > 5 ? 5 : 1)),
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
                "%s,%s,%s,%s,%s,%s"
                    .formatted(
                        point.metadataLocation().substring(getMetadataDirectory().length()),
                        point.storedSnapshotId(),
                        point.validFrom(),
                        point.validUntil(),
                        point.replacedBy(),
                        point.snapshotId()))
            .collect(Collectors.joining(";")));
  }

  /**
   * Returns the replaced versions once {@code operation} has replaced the current one at {@code
   * end}.
   *
   * @param isCommitted false if an earlier statement of the transaction wrote the current version,
   *     which no other transaction ever sees
   */
  public List<RestorePoint> listVersionsUntil(
      TableEdit.Operation operation, Instant end, boolean isCommitted) {
    List<RestorePoint> points = new ArrayList<>(listReplacedVersions());
    Optional<RestorePoint> current = findCurrentVersion();
    if (isCommitted) {
      current.ifPresent(point -> points.add(point.withEnd(end, operation)));
    } else if (!points.isEmpty()
        && current
            .filter(point -> point.validFrom().equals(getEnd(points.getLast())))
            .isPresent()) {
      // The last committed version stays current until the transaction's last write.
      RestorePoint last = points.removeLast();
      TableEdit.Operation firstOperation = requireNonNull(last.replacedBy());
      points.add(
          last.withEnd(
              end, firstOperation == TableEdit.Operation.APPEND ? operation : firstOperation));
    }
    return points;
  }

  /** Like {@link #listVersionsUntil}, but returns at most {@link #MAX_POINT_COUNT} versions. */
  List<RestorePoint> addCurrentVersion(
      TableEdit.Operation operation, Instant end, boolean isCommitted) {
    List<RestorePoint> points = listVersionsUntil(operation, end, isCommitted);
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

  /** Returns nothing for a table without a snapshot. */
  public Optional<RestorePoint> findCurrentVersion() {
    Snapshot snapshot = metadata.currentSnapshot();
    if (snapshot == null) {
      return Optional.empty();
    }
    List<String> parts =
        Splitter.on(',').splitToList(metadata.property(CURRENT_VERSION_PROPERTY, ""));
    boolean isRecorded = parts.getFirst().equals(Long.toString(snapshot.snapshotId()));
    return Optional.of(
        new RestorePoint(
            metadata.metadataFileLocation(),
            isRecorded ? Long.parseLong(parts.get(1)) : snapshot.snapshotId(),
            snapshot.snapshotId(),
            isRecorded ? Instant.parse(parts.get(2)) : computeSnapshotStart(snapshot),
            null,
            null));
  }

  private Instant computeSnapshotStart(Snapshot snapshot) {
    // After a rollback, the log has the time at which the snapshot became current again.
    Instant start =
        Instant.ofEpochMilli(
            metadata.snapshotLog().isEmpty()
                ? snapshot.timestampMillis()
                : metadata.snapshotLog().getLast().timestampMillis());
    List<RestorePoint> points = listReplacedVersions();
    return points.isEmpty() ? start : ClockSkew.orderAfter(getEnd(points.getLast()), start);
  }

  /** A version ends before its start if it was replaced while all clocks were behind. */
  static Instant getRetentionStart(RestorePoint point) {
    return Comparators.max(point.validFrom(), getEnd(point));
  }

  /** Returns false for a table without a snapshot, and for one as it was registered. */
  public boolean hasEditedVersion() {
    return metadata.currentSnapshot() != null && getVersion() > 0;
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
