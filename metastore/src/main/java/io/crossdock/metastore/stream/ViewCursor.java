package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.DurablePin;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version of a view or table that an output has read. There is none while the output receives a
 * view's changes within each checkpoint, and so has read the current version.
 *
 * @param metadataLocation null if the output has read nothing. The version's files are pinned
 * @param offsets those that the version includes, by source id
 * @param isRecent true if the output has just read the version beside the job's checkpoints
 * @param isReset true if an erasure has discarded the output's state and versions, so that its next
 *     commit replaces all its rows
 */
public record ViewCursor(
    @Nullable String metadataLocation,
    Map<String, SourceOffsets> offsets,
    boolean isRecent,
    boolean isReset) {
  private static final Keyspace<ViewCursor> KEYSPACE =
      new Keyspace<>("stream_view_cursors", ViewCursor.class);

  public ViewCursor(
      @Nullable String metadataLocation, Map<String, SourceOffsets> offsets, boolean isRecent) {
    this(metadataLocation, offsets, isRecent, false);
  }

  /** Returns the ids of the views and table stages for which {@code output} can have a cursor. */
  public static List<String> listInputIds(StreamOutput output) {
    StreamPlan plan = output.spec().plan();
    return Stream.concat(
            plan.listViewIds().stream(),
            plan.listStages(StageHead.TableChanges.class).stream().map(ViewCursor::getTableInputId))
        .toList();
  }

  public static Optional<ViewCursor> findCursor(MetadataView view, String outputId, String viewId) {
    return view.get(KEYSPACE, buildKey(outputId, viewId));
  }

  /** Returns what replaces the view id for a stage that reads the changes of a table. */
  public static String getTableInputId(StreamStage stage) {
    return "stage-" + stage.id();
  }

  /** Returns the cursor at the current version of the view with the output id {@code viewId}. */
  public static ViewCursor ofCurrentVersion(
      MetadataSnapshot snapshot, String viewId, boolean isRecent) {
    StreamOutput view = snapshot.get(StreamCatalog.OUTPUTS, viewId).orElseThrow();
    return new ViewCursor(
        StreamCatalog.findRelationById(snapshot, view.tableId()).orElseThrow().metadataLocation(),
        findOffsets(snapshot, view),
        isRecent);
  }

  /** Returns the cursor of a new output. */
  public static ViewCursor ofStart(MetadataView view, String viewId) {
    Map<String, SourceOffsets> offsets = new TreeMap<>();
    for (SourceInput input :
        StreamCatalog.listAllInputs(view, view.get(StreamCatalog.OUTPUTS, viewId).orElseThrow())) {
      offsets.merge(
          input.sourceId(), StreamCatalog.getStartOffsets(view, input), SourceOffsets::findLowest);
    }
    return new ViewCursor(null, offsets, false);
  }

  /**
   * Returns, by source id, the offsets that {@code output} includes on every path from the source.
   */
  public static Map<String, SourceOffsets> findOffsets(MetadataView view, StreamOutput output) {
    Map<String, SourceOffsets> offsets = new TreeMap<>();
    Deque<StreamOutput> readers = new ArrayDeque<>(List.of(output));
    Set<String> visitedIds = new HashSet<>();
    while (!readers.isEmpty()) {
      StreamOutput reader = readers.remove();
      for (SourceInput input : reader.listInputs()) {
        offsets.merge(
            input.sourceId(), StreamCatalog.getOffsets(view, input), SourceOffsets::findLowest);
      }
      for (String viewId : reader.spec().plan().listViewIds()) {
        Optional<ViewCursor> cursor = findCursor(view, reader.getId(), viewId);
        if (cursor.isPresent()) {
          cursor
              .get()
              .offsets
              .forEach(
                  (sourceId, read) -> offsets.merge(sourceId, read, SourceOffsets::findLowest));
        } else if (visitedIds.add(viewId)) {
          readers.add(view.get(StreamCatalog.OUTPUTS, viewId).orElseThrow());
        }
      }
    }
    return offsets;
  }

  public void storeCursor(MetadataTransaction transaction, String outputId, String viewId) {
    transaction.put(KEYSPACE, buildKey(outputId, viewId), this);
    if (metadataLocation != null) {
      transaction.put(
          DurablePin.KEYSPACE,
          buildKey(outputId, viewId),
          new DurablePin(List.of(metadataLocation)));
    }
  }

  public static void removeCursor(MetadataTransaction transaction, String outputId, String viewId) {
    transaction.remove(KEYSPACE, buildKey(outputId, viewId));
    transaction.remove(DurablePin.KEYSPACE, buildKey(outputId, viewId));
  }

  private static String buildKey(String outputId, String viewId) {
    return outputId + "/" + viewId;
  }
}
