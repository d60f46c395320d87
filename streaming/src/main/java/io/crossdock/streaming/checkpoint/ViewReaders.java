package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.Resources;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.ViewScan;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings the outputs that read views up to date in one deployment. An output that has missed
 * changes first scans the difference from its {@link ViewCursor}. A small difference is part of the
 * first checkpoint, and a large one is a {@linkplain StateRewrites rewrite}. Not thread-safe.
 */
final class ViewReaders implements AutoCloseable {
  private final MetadataSnapshot start;
  private final StreamTables tables;
  private final Map<String, List<ViewScan>> scansByOutput = new HashMap<>();
  private final List<String> scannedLocations = new ArrayList<>();
  private SnapshotPins.@Nullable Pin pin;

  /** Plans the scans of {@code outputs} as of the deployment's {@code start}. Blocks. */
  ViewReaders(MetadataSnapshot start, StreamTables tables, List<StreamOutput> outputs) {
    this.start = start;
    this.tables = tables;
    for (StreamOutput output : outputs) {
      try {
        scansByOutput.put(
            output.getId(),
            output.spec().plan().listStages(StageHead.ViewChanges.class).stream()
                .flatMap(stage -> planScans(output, stage).stream())
                .toList());
      } catch (QueryException e) {
        throw new TableCommitException(output.getId(), e);
      }
    }
  }

  private List<ViewScan> planScans(StreamOutput output, StreamStage stage) {
    String viewId = ((StageHead.ViewChanges) stage.head()).outputId();
    ViewCursor cursor = ViewCursor.findCursor(start, output.getId(), viewId).orElse(null);
    if (cursor == null) {
      return List.of();
    }
    String location =
        requireNonNull(ViewCursor.ofCurrentVersion(start, viewId, false).metadataLocation());
    scannedLocations.add(location);
    // A Kafka sink publishes appended rows in their order, also those of a view that it reads.
    boolean isOrdered =
        !output.isTableSink() && output.spec().plan().isFinal(stage) && stage.weight() == null;
    return tables.planViewScans(stage, cursor.metadataLocation(), location, isOrdered);
  }

  /** Must precede the deployment's first commit, which can expire the scanned versions. */
  void pinVersions() {
    if (!scannedLocations.isEmpty()) {
      pin = tables.acquirePin();
      pin.narrowTo(scannedLocations);
    }
  }

  /**
   * Returns the size of the scans that could be a rewrite. Only one is, or a reader of a view that
   * changes quickly would never receive its changes.
   */
  long countDeferrableBytes(StreamOutput output) {
    boolean isRecent =
        output.spec().plan().listViewIds().stream()
            .flatMap(viewId -> ViewCursor.findCursor(start, output.getId(), viewId).stream())
            .anyMatch(ViewCursor::isRecent);
    return isRecent
        ? 0
        : getScans(output.getId()).stream()
            .flatMap(scan -> scan.files().stream())
            .mapToLong(FileSplit::fileSizeBytes)
            .sum();
  }

  /**
   * Returns the worker index of each task that scans. Task {@code i} of a stage is on worker {@code
   * i}.
   */
  Map<KeyGroupId, Integer> assignTasks(int workerCount) {
    Map<KeyGroupId, Integer> tasks = new LinkedHashMap<>();
    scansByOutput.forEach((outputId, scans) -> {
      for (ViewScan scan : scans) {
        for (int i = 0; i < scan.countShares(workerCount); i++) {
          tasks.put(new KeyGroupId(outputId, scan.stageId(), i), i);
        }
      }
    });
    return tasks;
  }

  /** Returns one worker's share of the scans of an output. */
  List<ViewScan> selectScans(String outputId, int workerIndex, int workerCount) {
    return getScans(outputId).stream()
        .map(scan -> scan.selectShare(workerIndex, workerCount))
        .toList();
  }

  /**
   * Gives a cursor to each of {@code members} that will not receive a view's changes in this
   * deployment. No view has changed since the previous deployment.
   *
   * @param liveIds the outputs that take part in the checkpoints
   */
  void detachReaders(
      MetadataTransaction transaction,
      List<StreamOutput> members,
      Set<String> liveIds,
      Set<String> rewritingIds) {
    for (StreamOutput output : members) {
      for (String viewId : output.spec().plan().listViewIds()) {
        if ((!liveIds.contains(output.getId()) || rewritingIds.contains(viewId))
            && ViewCursor.findCursor(start, output.getId(), viewId).isEmpty()) {
          ViewCursor.ofCurrentVersion(start, viewId, false)
              .storeCursor(transaction, output.getId(), viewId);
        }
      }
    }
  }

  /**
   * Gives a cursor to each of the readers {@code readerIds}, which miss the changes that {@code
   * transaction} commits for {@code outputs}.
   */
  static void detachStaleReaders(
      MetadataTransaction transaction, Set<String> readerIds, List<StreamOutput> outputs) {
    for (String readerId : readerIds) {
      List<String> viewIds =
          transaction
              .get(StreamCatalog.OUTPUTS, readerId)
              .map(reader -> List.copyOf(reader.spec().plan().listViewIds()))
              .orElse(List.of());
      for (StreamOutput view : outputs) {
        if (viewIds.contains(view.getId())
            && ViewCursor.findCursor(transaction, readerId, view.getId()).isEmpty()) {
          ViewCursor.ofCurrentVersion(transaction.getSnapshot(), view.getId(), false)
              .storeCursor(transaction, readerId, view.getId());
        }
      }
    }
  }

  /** Moves the cursors of {@code outputs}, whose scans {@code transaction} commits. */
  void advanceCursors(
      MetadataTransaction transaction, List<StreamOutput> outputs, Set<String> rewritingIds) {
    for (StreamOutput output : outputs) {
      boolean isRewriting = rewritingIds.contains(output.getId());
      for (String viewId : output.spec().plan().listViewIds()) {
        boolean hasReceivedChanges = isRewriting == rewritingIds.contains(viewId);
        if (!hasReceivedChanges) {
          ViewCursor.ofCurrentVersion(start, viewId, isRewriting)
              .storeCursor(transaction, output.getId(), viewId);
        } else if (ViewCursor.findCursor(transaction, output.getId(), viewId).isPresent()) {
          ViewCursor.removeCursor(transaction, output.getId(), viewId);
        }
      }
    }
  }

  /** Releases the scanned versions. */
  @Override
  public void close() {
    Resources.closeAll(pin);
    pin = null;
  }

  private List<ViewScan> getScans(String outputId) {
    return requireNonNull(scansByOutput.get(outputId));
  }
}
