package io.crossdock.master.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.SnapshotPins;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.protocol.stream.CheckpointInterval;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the joined tables that have changed since the previous interval, and pins their files while
 * workers load them. Not thread-safe.
 */
final class JoinedTableTracker implements AutoCloseable {
  /**
   * The tables of an interval are loaded before its checkpoint completes, which precedes the
   * planning of the interval after the next.
   */
  private static final int PINNED_INTERVAL_COUNT = 2;

  private final Deque<SnapshotPins.Pin> pins = new ArrayDeque<>();
  private final MetadataLog log;
  private final StreamTables tables;
  private final List<StreamOutput> joiningOutputs;
  private final Map<String, List<Optional<String>>> metadataLocations = new HashMap<>();

  JoinedTableTracker(MetadataLog log, StreamTables tables, List<StreamOutput> outputs) {
    this.log = log;
    this.tables = tables;
    joiningOutputs =
        outputs.stream().filter(output -> !output.spec().plan().getTableScans().isEmpty()).toList();
  }

  /** Returns all scans of each output that is new or has a changed table. Blocks. */
  List<CheckpointInterval.JoinedTable> findChangedTables() {
    List<CheckpointInterval.JoinedTable> changedTables = new ArrayList<>();
    if (joiningOutputs.isEmpty()) {
      return changedTables;
    }
    if (pins.size() == PINNED_INTERVAL_COUNT) {
      pins.remove().close();
    }
    pins.add(tables.acquirePin());
    MetadataSnapshot snapshot = log.readSnapshot();
    // The error of a join can quote a row, and can precede the check of the next commit.
    DependencyChecks.checkOutputs(snapshot, joiningOutputs);
    RelationIndex index = new RelationIndex(snapshot);
    List<String> loadedLocations = new ArrayList<>();
    for (StreamOutput output : joiningOutputs) {
      List<PlanNode.TableScan> scans = output.spec().plan().getTableScans();
      List<Optional<Relation>> relations =
          scans.stream().map(scan -> findTable(index, output, scan)).toList();
      List<Optional<String>> locations =
          relations.stream().map(relation -> relation.map(Relation::metadataLocation)).toList();
      if (!locations.equals(metadataLocations.put(output.getId(), locations))) {
        locations.forEach(location -> location.ifPresent(loadedLocations::add));
        for (int i = 0; i < scans.size(); i++) {
          changedTables.add(
              tables.bindScan(output.getId(), scans.get(i), relations.get(i).orElse(null)));
        }
      }
    }
    pins.getLast().narrowTo(loadedLocations);
    return changedTables;
  }

  @Override
  public void close() {
    pins.forEach(SnapshotPins.Pin::close);
  }

  private static Optional<Relation> findTable(
      RelationIndex index, StreamOutput output, PlanNode.TableScan scan) {
    if (!(scan.source() instanceof ScanSource.IcebergTable table)) {
      return Optional.empty();
    }
    return index.findByNameOrId(
        table.name(), requireNonNull(output.joinedTableIds().get(table.name())));
  }
}
