package io.crossdock.master.catalog;

import com.google.common.collect.Iterables;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers from the requests of one session which version of one table its query has read, because a
 * commit does not state that. A query of an older snapshot by its id is ignored. Thread-safe. See
 * journal/bugs/client-replacement-discards-concurrent-insert.md for the sequences of requests.
 */
final class ClientTableState {
  private static final int MAX_RECEIVED_VERSION_COUNT = 8;

  /**
   * @param snapshotId null if the table never had a row
   * @param lastRewriteId that of the last committed row change; null if there is none
   */
  record Version(
      String metadataLocation,
      @Nullable Long snapshotId,
      long sequenceNumber,
      @Nullable String lastRewriteId) {}

  /** One request of the session. */
  sealed interface Event {}

  /** Spark sends this before a replacement only if its catalog cache is off. */
  record TableExistenceChecked() implements Event {}

  /** Iceberg's Java library sends this immediately before it loads a table to replace it. */
  record ViewExistenceChecked() implements Event {}

  /** Precedes a load for a table such as {@code t.snapshots}, which Spark's cache discards. */
  record MetadataTableRequested() implements Event {}

  /** {@code isRefresh} holds if the client updates a table that it has loaded before. */
  record Loaded(Version version, boolean isRefresh) implements Event {}

  record Scanned(ExternalCatalog.ScanReport report) implements Event {}

  /** The retries of a commit have the same {@code snapshotId}. */
  record CommitRequested(long snapshotId, boolean isReplacement) implements Event {}

  /**
   * The reads of one statement.
   *
   * @param version null if no master has recorded the load
   * @param report null if the read is only possible: no report exists for a version without a
   *     snapshot
   * @param hasOneFileSet whether all reports state the same number and size of files
   * @param isRowLevel whether the last two reports select file paths, as those of Spark's UPDATE,
   *     DELETE and MERGE do
   */
  record Scan(
      @Nullable Version version,
      ExternalCatalog.@Nullable ScanReport report,
      boolean hasOneFileSet,
      boolean isRowLevel) {}

  /**
   * The result of an event.
   *
   * @param scan for {@link CommitRequested}: that of its statement
   * @param hasOutdatedCache for the load and the commit of a replacement: whether the session's
   *     cache could hold another version than the loaded one
   */
  record Outcome(@Nullable Scan scan, boolean hasOutdatedCache) {
    static final Outcome UNKNOWN = new Outcome(null, false);
  }

  /** The version that the session's queries read. */
  private @Nullable Version queriedVersion;

  /**
   * The latest versions of the replies since the last ordinary load, the newest first. Each can be
   * for the instance that queries read, or for another one.
   */
  private final SequencedSet<Version> receivedVersions = new LinkedHashSet<>();

  private @Nullable Event previousEvent;
  private boolean mayHaveCache;
  private boolean isReplacementNext;
  private boolean hasLoadedForReplacement;
  private boolean hasOutdatedCache;

  /** The first scan since the latest load for a replacement. */
  private @Nullable Scan replacementScan;

  /** The scans since the latest load or commit. */
  private @Nullable Scan scan;

  /** The snapshot of the commit to which {@code scan} belongs. */
  private @Nullable Long committedId;

  synchronized Outcome handleEvent(Event event) {
    Outcome outcome = Outcome.UNKNOWN;
    switch (event) {
      case TableExistenceChecked _, MetadataTableRequested _ -> {}
      case ViewExistenceChecked _ -> {
        isReplacementNext = true;
        mayHaveCache = !(previousEvent instanceof TableExistenceChecked);
      }
      case Loaded(Version version, boolean isRefresh) -> {
        if (!isRefresh && !(previousEvent instanceof MetadataTableRequested)) {
          scan = null;
          if (isReplacementNext) {
            outcome = startReplacement(version);
          } else {
            queriedVersion = version;
            receivedVersions.clear();
          }
        }
        receivedVersions.addFirst(version);
        if (receivedVersions.size() > MAX_RECEIVED_VERSION_COUNT) {
          receivedVersions.removeLast();
        }
      }
      case Scanned(ExternalCatalog.ScanReport report) -> recordScan(report);
      case CommitRequested(long snapshotId, boolean isReplacement) ->
          outcome =
              isReplacement
                  ? new Outcome(replacementScan, hasOutdatedCache)
                  : new Outcome(claimScan(snapshotId), false);
    }
    previousEvent = event;
    return outcome;
  }

  /** The client does not cache {@code loaded}. */
  private Outcome startReplacement(Version loaded) {
    isReplacementNext = false;
    hasLoadedForReplacement = true;
    hasOutdatedCache = mayHaveCache && !loaded.equals(queriedVersion);
    replacementScan =
        hasOutdatedCache && (queriedVersion == null || queriedVersion.snapshotId == null)
            ? new Scan(queriedVersion, null, true, false)
            : null;
    return new Outcome(null, hasOutdatedCache);
  }

  private void recordScan(ExternalCatalog.ScanReport report) {
    Version version =
        Stream.concat(Stream.ofNullable(queriedVersion), receivedVersions.stream())
            .filter(known -> Objects.equals(known.snapshotId, report.snapshotId()))
            .findFirst()
            .orElse(null);
    if (version == null) {
      return;
    }
    queriedVersion = version;
    Scan earlier = committedId == null ? scan : null;
    scan =
        earlier != null && earlier.report != null && version.equals(earlier.version)
            ? new Scan(
                version,
                report,
                earlier.hasOneFileSet
                    && report.hasFiles(earlier.report.fileCount(), earlier.report.sizeBytes()),
                earlier.report.selectsFilePath() && report.selectsFilePath())
            : new Scan(version, report, true, false);
    committedId = null;
    if (hasLoadedForReplacement && (replacementScan == null || replacementScan.report == null)) {
      replacementScan = scan;
    }
  }

  private @Nullable Scan claimScan(long snapshotId) {
    if (committedId != null && committedId != snapshotId) {
      scan = null;
    }
    committedId = snapshotId;
    // A commit refreshes the instance that queries read, even if it fails.
    queriedVersion = Iterables.getFirst(receivedVersions, null);
    return scan;
  }
}
