package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The paused and failed outputs that pin a version of an erased table, to find its later changes.
 * The table's owner cannot resume another role's output. So an erasure resets such a view if it can
 * be computed again: it loses its state and versions, and keeps its rows until its next commit.
 */
public final class StoppedReaders {
  private StoppedReaders() {}

  /** Returns those of {@code table} that are not reset. */
  public static List<StreamOutput> listReaders(MetadataView view, Relation table) {
    List<StreamOutput> stopped =
        view.list(StreamCatalog.OUTPUTS).values().stream()
            .filter(output -> !output.isRunning() && !isReset(view, output))
            .toList();
    // The earlier versions of a view that only appends have no other rows.
    String viewId =
        StreamCatalog.findView(view, table.id())
            .filter(output -> output.spec().plan().canRemoveRows())
            .map(StreamOutput::getId)
            .orElse("");
    Set<String> directories =
        Stream.concat(
                Stream.of(table),
                ReplacedTables.listEntries(view, table).stream().map(ReplacedTables.Entry::table))
            .map(relation ->
                TableStore.getRootDirectory(requireNonNull(relation.metadataLocation())))
            .collect(Collectors.toSet());
    return stopped.stream()
        .filter(output ->
            output.spec().plan().listViewIds().contains(viewId)
                || output.spec().plan().listStages(StageHead.TableChanges.class).stream()
                    .flatMap(stage ->
                        ViewCursor.findCursor(
                            view, output.getId(), ViewCursor.getTableInputId(stage))
                            .stream())
                    .flatMap(cursor -> Stream.ofNullable(cursor.metadataLocation()))
                    .anyMatch(
                        location -> directories.contains(TableStore.getRootDirectory(location))))
        .toList();
  }

  /** Returns whether the next commit of {@code output} must replace all its rows and errors. */
  static boolean isReset(MetadataView view, StreamOutput output) {
    return ViewCursor.listInputIds(output).stream()
        .flatMap(inputId -> ViewCursor.findCursor(view, output.getId(), inputId).stream())
        .anyMatch(ViewCursor::isReset);
  }

  /** Events, lookups and a sink's writes cannot be repeated. */
  public static boolean canReset(MetadataView view, StreamOutput reader, Relation table) {
    StreamPlan plan = reader.spec().plan();
    return !new AccessControl(view, table.ownerName()).isMemberOf(reader.ownerName())
        && reader.sinkName() == null
        && plan.listSources().isEmpty()
        && plan.getTableScans().stream()
            .noneMatch(scan -> scan.source() instanceof ScanSource.IcebergTable)
        && plan.canRemoveRows();
  }

  /** Restarts the deployment of each reset reader. */
  public static void resetReaders(MetadataTransaction transaction, Relation table) {
    for (StreamOutput reader : listReaders(transaction, table)) {
      if (canReset(transaction, reader, table)) {
        resetReader(transaction, reader);
      }
    }
  }

  private static void resetReader(MetadataTransaction transaction, StreamOutput reader) {
    // The files of the rows belong to the tables.
    Map<String, StateFileManifest> files =
        StreamCatalog.listState(
            transaction.getSnapshot(), StreamCatalog.STATE_FILES, reader.getId());
    files.keySet().forEach(key -> transaction.remove(StreamCatalog.STATE_FILES, key));
    Garbage.addFiles(
        transaction, files.values().stream().map(file -> file.segment().blobLocation()).toList());
    // A read of the offsets in the transaction would conflict with every checkpoint.
    MetadataView view =
        transaction.getSnapshot().get(StreamCatalog.OUTPUTS, reader.getId()).isPresent()
            ? transaction.getSnapshot()
            : transaction;
    ViewCursor cursor = new ViewCursor(null, ViewCursor.findOffsets(view, reader), false, true);
    for (String inputId : ViewCursor.listInputIds(reader)) {
      ViewCursor.removeCursor(transaction, reader.getId(), inputId);
      cursor.storeCursor(transaction, reader.getId(), inputId);
    }
    // A deployment that is starting would give the reader a cursor at the current version.
    StreamJobs.restartOutput(transaction, reader.getId());
  }
}
