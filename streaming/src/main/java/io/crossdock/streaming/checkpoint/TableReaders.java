package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.Resources;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.ViewScan;
import io.crossdock.vector.QueryException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans, for each interval of a deployment, the scans that take each stage of table changes to the
 * table's current version. The checkpoint that ends the interval stores that version as the stage's
 * {@link ViewCursor}. Not thread-safe.
 */
final class TableReaders implements AutoCloseable {
  /**
   * A larger difference restarts the deployment, after which it does not delay the other outputs.
   */
  private static final long MAX_INTERVAL_BYTES = 64L << 20;

  /** A stage of table changes. */
  private static final class Reader {
    final StreamOutput output;
    final StreamStage stage;
    final PlanNode.TableScan scan;
    final ViewCursor startCursor;

    /** By checkpoint id, the metadata locations that are not committed yet. */
    final NavigableMap<Long, String> pendingLocations = new TreeMap<>();

    @Nullable String plannedLocation;

    Reader(MetadataSnapshot start, StreamOutput output, StreamStage stage) {
      this.output = output;
      this.stage = stage;
      scan = ((StageHead.TableChanges) stage.head()).scan();
      startCursor =
          ViewCursor.findCursor(start, output.getId(), ViewCursor.getTableInputId(stage))
              .orElseGet(() -> new ViewCursor(null, Map.of(), false));
      plannedLocation = startCursor.metadataLocation();
    }
  }

  private final MetadataSnapshot start;
  private final StreamTables tables;
  private final List<Reader> readers = new ArrayList<>();
  private final NavigableMap<Long, SnapshotPins.Pin> pinsByCheckpoint = new TreeMap<>();
  private final boolean hasSeveralOutputs;
  private boolean isFirstInterval = true;
  private boolean needsRestart;

  TableReaders(MetadataSnapshot start, StreamTables tables, List<StreamOutput> outputs) {
    this.start = start;
    this.tables = tables;
    hasSeveralOutputs = outputs.size() > 1;
    for (StreamOutput output : outputs) {
      for (StreamStage stage : output.spec().plan().listStages(StageHead.TableChanges.class)) {
        readers.add(new Reader(start, output, stage));
      }
    }
  }

  /** See {@link ViewReaders#countDeferrableBytes}. Blocks. */
  long countDeferrableBytes(StreamOutput output) {
    List<Reader> selected = listReaders(output);
    if (selected.stream().anyMatch(reader -> reader.startCursor.isRecent())) {
      return 0;
    }
    return selected.stream()
        .mapToLong(reader ->
            countBytes(planDifference(reader, findTable(new RelationIndex(start), reader))))
        .sum();
  }

  /** Returns the worker index of each task. Each stage has a task on each worker. */
  Map<KeyGroupId, Integer> assignTasks(int workerCount) {
    Map<KeyGroupId, Integer> tasks = new LinkedHashMap<>();
    for (Reader reader : readers) {
      for (int i = 0; i < workerCount; i++) {
        tasks.put(new KeyGroupId(reader.output.getId(), reader.stage.id(), i), i);
      }
    }
    return tasks;
  }

  /**
   * Returns the scans of an interval by output id, and pins their files. The outputs of {@code
   * rewritingIds} take part only in the first interval. Blocks.
   */
  Map<String, List<ViewScan>> planInterval(
      MetadataLog log, long checkpointId, Set<String> rewritingIds) {
    if (readers.isEmpty()) {
      return Map.of();
    }
    SnapshotPins.Pin pin = tables.acquirePin();
    pinsByCheckpoint.put(checkpointId, pin);
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    DependencyChecks.checkOutputs(snapshot, readers.stream().map(reader -> reader.output).toList());
    RelationIndex relations = new RelationIndex(snapshot);

    Map<String, List<ViewScan>> scans = new HashMap<>();
    Map<Reader, String> locations = new HashMap<>();
    for (Reader reader : readers) {
      Relation table = findTable(relations, reader);
      // Only a table that has taken the name of the planned one can close a cycle.
      if (!reader.output.joinedTableIds().containsValue(table.id())
          && listUpstreamIds(snapshot, relations, table).contains(reader.output.getId())) {
        throw new OutputFailedException(
            reader.output.getId(),
            "the table name %s now refers to a result of this query; rename that relation"
                .formatted(table.getQualifiedName()));
      }
      String location = requireNonNull(table.metadataLocation());
      if (isFirstInterval
          || !(location.equals(reader.plannedLocation)
              || rewritingIds.contains(reader.output.getId()))) {
        scans
            .computeIfAbsent(reader.output.getId(), _ -> new ArrayList<>())
            .addAll(planDifference(reader, table));
        locations.put(reader, location);
      }
    }
    // All tables advance together, or a checkpoint could have half of a transaction.
    if (!isFirstInterval
        && hasSeveralOutputs
        && scans.values().stream()
            .anyMatch(outputScans -> countBytes(outputScans) > MAX_INTERVAL_BYTES)) {
      // The deployment ends anyway after its rewrites, which an earlier end would repeat.
      needsRestart = rewritingIds.isEmpty();
      scans.clear();
      locations.clear();
    }
    locations.forEach((reader, location) -> {
      reader.plannedLocation = location;
      reader.pendingLocations.put(checkpointId, location);
    });
    pin.narrowTo(List.copyOf(locations.values()));
    isFirstInterval = false;
    return scans;
  }

  boolean hasTables() {
    return !readers.isEmpty();
  }

  boolean needsRestart() {
    return needsRestart;
  }

  /**
   * Moves the cursors of {@code outputs}, whose scans up to {@code checkpointId} the transaction
   * commits.
   */
  void advanceCursors(
      MetadataTransaction transaction,
      long checkpointId,
      List<StreamOutput> outputs,
      Set<String> rewritingIds) {
    for (StreamOutput output : outputs) {
      for (Reader reader : listReaders(output)) {
        Map.Entry<Long, String> version = reader.pendingLocations.floorEntry(checkpointId);
        if (version != null) {
          new ViewCursor(version.getValue(), Map.of(), rewritingIds.contains(output.getId()))
              .storeCursor(transaction, output.getId(), ViewCursor.getTableInputId(reader.stage));
        }
      }
    }
  }

  /**
   * Releases the versions up to the committed {@code checkpointId}, except those of the first
   * interval while the outputs of {@code rewritingIds} scan them.
   */
  void releaseVersions(long checkpointId, Set<String> rewritingIds) {
    if (readers.isEmpty()) {
      return;
    }
    for (Reader reader : readers) {
      if (!rewritingIds.contains(reader.output.getId())) {
        reader.pendingLocations.headMap(checkpointId, true).clear();
      }
    }
    Map<Long, SnapshotPins.Pin> released =
        pinsByCheckpoint.subMap(
            pinsByCheckpoint.firstKey(), rewritingIds.isEmpty(), checkpointId, true);
    Resources.closeAll(released.values());
    released.clear();
  }

  @Override
  public void close() {
    Resources.closeAll(pinsByCheckpoint.values());
  }

  private List<Reader> listReaders(StreamOutput output) {
    return readers.stream().filter(reader -> reader.output.getId().equals(output.getId())).toList();
  }

  private static Relation findTable(RelationIndex relations, Reader reader) {
    String name = ((ScanSource.IcebergTable) reader.scan.source()).name();
    return reader
        .output
        .findScannedTable(relations, reader.scan)
        .filter(table -> table.metadataLocation() != null)
        .orElseThrow(() ->
            new OutputFailedException(
                reader.output.getId(), "the table %s was dropped".formatted(name)));
  }

  /** Returns the ids of the outputs whose changes reach {@code table}. */
  private static Set<String> listUpstreamIds(
      MetadataSnapshot snapshot, RelationIndex relations, Relation table) {
    Map<String, StreamOutput> outputs = snapshot.list(StreamCatalog.OUTPUTS);
    Set<String> outputIds = new HashSet<>();
    Deque<String> pendingTableIds = new ArrayDeque<>(List.of(table.id()));
    while (!pendingTableIds.isEmpty()) {
      String tableId = pendingTableIds.remove();
      for (StreamOutput output : outputs.values()) {
        if ((tableId.equals(output.tableId()) || tableId.equals(output.errorTableId()))
            && outputIds.add(output.getId())) {
          output
              .spec()
              .plan()
              .listViewIds()
              .forEach(
                  viewId -> pendingTableIds.add(requireNonNull(outputs.get(viewId)).tableId()));
          for (StreamStage stage : output.spec().plan().listStages(StageHead.TableChanges.class)) {
            output
                .findScannedTable(relations, ((StageHead.TableChanges) stage.head()).scan())
                .ifPresent(input -> pendingTableIds.add(input.id()));
          }
        }
      }
    }
    return outputIds;
  }

  private List<ViewScan> planDifference(Reader reader, Relation table) {
    return TableDifference.planScans(
        reader.stage,
        reader.plannedLocation == null
            ? null
            : bindScan(reader, table.withMetadataLocation(reader.plannedLocation)),
        bindScan(reader, table));
  }

  private CheckpointInterval.JoinedTable bindScan(Reader reader, Relation table) {
    try {
      return tables.bindScan(reader.output.getId(), reader.scan, table);
    } catch (QueryException e) {
      throw new TableCommitException(reader.output.getId(), e);
    }
  }

  private static long countBytes(List<ViewScan> scans) {
    return scans.stream()
        .flatMap(scan -> scan.files().stream())
        .mapToLong(file -> file.endOffset() - file.startOffset())
        .sum();
  }
}
