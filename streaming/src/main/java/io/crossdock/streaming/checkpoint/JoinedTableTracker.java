package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.stream.JoinedVersions;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the joined tables that have changed since the previous interval, and pins their files while
 * workers load them. Not thread-safe.
 */
final class JoinedTableTracker implements AutoCloseable {
  /** The table versions that one interval has bound, by output id. */
  private record Load(SnapshotPins.Pin pin, Map<String, JoinedVersions> versions) {}

  /** By checkpoint id. */
  private final NavigableMap<Long, Load> loads = new TreeMap<>();

  private final MetadataLog log;
  private final StreamTables tables;
  private final List<StreamOutput> joiningOutputs;
  private final Map<String, JoinedVersions> metadataLocations = new HashMap<>();

  JoinedTableTracker(MetadataLog log, StreamTables tables, List<StreamOutput> outputs) {
    this.log = log;
    this.tables = tables;
    joiningOutputs =
        outputs.stream().filter(output -> !output.spec().plan().getTableScans().isEmpty()).toList();
  }

  boolean hasTables() {
    return !joiningOutputs.isEmpty();
  }

  /**
   * Returns all scans of each output that is new or has a changed table in the local log. Blocks.
   */
  List<CheckpointInterval.JoinedTable> findChangedTables(long checkpointId) {
    List<CheckpointInterval.JoinedTable> changedTables = new ArrayList<>();
    if (joiningOutputs.isEmpty()) {
      return changedTables;
    }
    Load load = new Load(tables.acquirePin(), new HashMap<>());
    loads.put(checkpointId, load);
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    // The error of a join can quote a row, and can precede the check of the next commit.
    DependencyChecks.checkOutputs(snapshot, joiningOutputs);
    RelationIndex index = new RelationIndex(snapshot);
    List<String> loadedLocations = new ArrayList<>();
    for (StreamOutput output : joiningOutputs) {
      List<PlanNode.TableScan> scans = output.spec().plan().getTableScans();
      List<Optional<Relation>> relations =
          scans.stream().map(scan -> findTable(index, output, scan)).toList();
      JoinedVersions versions = findVersions(index, output);
      if (!versions.equals(metadataLocations.put(output.getId(), versions))) {
        load.versions().put(output.getId(), versions);
        loadedLocations.addAll(versions.metadataLocations());
        for (int i = 0; i < scans.size(); i++) {
          try {
            changedTables.add(
                tables.bindScan(output.getId(), scans.get(i), relations.get(i).orElse(null)));
          } catch (QueryException e) {
            throw new TableCommitException(output.getId(), e);
          }
        }
      }
    }
    load.pin().narrowTo(loadedLocations);
    if (changedTables.isEmpty()) {
      loads.remove(checkpointId);
      load.pin().close();
    }
    return changedTables;
  }

  /** Releases the tables of the intervals before {@code checkpointId}. */
  void releaseLoadsBefore(long checkpointId) {
    Map<Long, Load> finished = loads.headMap(checkpointId);
    finished.values().forEach(load -> load.pin().close());
    finished.clear();
  }

  /** Returns the versions that an interval has bound, by output id, until they are released. */
  Map<String, JoinedVersions> getVersions(long checkpointId) {
    Load load = loads.get(checkpointId);
    return load == null ? Map.of() : load.versions();
  }

  static JoinedVersions findVersions(RelationIndex index, StreamOutput output) {
    return new JoinedVersions(
        output.spec().plan().getTableScans().stream()
            .flatMap(
                scan -> findTable(index, output, scan).map(Relation::metadataLocation).stream())
            .toList());
  }

  @Override
  public void close() {
    releaseLoadsBefore(Long.MAX_VALUE);
  }

  private static Optional<Relation> findTable(
      RelationIndex index, StreamOutput output, PlanNode.TableScan scan) {
    if (!(scan.source() instanceof ScanSource.IcebergTable table)) {
      return Optional.empty();
    }
    return index.findInput(table.name(), requireNonNull(output.joinedTableIds().get(table.name())));
  }
}
