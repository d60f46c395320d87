package io.crossdock.master.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.protocol.stream.CheckpointInterval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the joined tables that have changed since the previous interval. Not thread-safe. */
final class JoinedTableTracker {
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
    MetadataSnapshot snapshot = log.readSnapshot();
    for (StreamOutput output : joiningOutputs) {
      List<PlanNode.TableScan> scans = output.spec().plan().getTableScans();
      List<Optional<Relation>> relations =
          scans.stream().map(scan -> findTable(snapshot, output, scan)).toList();
      List<Optional<String>> locations =
          relations.stream().map(relation -> relation.map(Relation::metadataLocation)).toList();
      if (!locations.equals(metadataLocations.put(output.getId(), locations))) {
        for (int i = 0; i < scans.size(); i++) {
          changedTables.add(
              tables.bindScan(output.getId(), scans.get(i), relations.get(i).orElse(null)));
        }
      }
    }
    return changedTables;
  }

  /** Follows a renamed table by its id, and a replaced table by its name. */
  private static Optional<Relation> findTable(
      MetadataSnapshot snapshot, StreamOutput output, PlanNode.TableScan scan) {
    if (!(scan.source() instanceof ScanSource.IcebergTable table)) {
      return Optional.empty();
    }
    return StreamCatalog.findRelationById(
            snapshot, requireNonNull(output.joinedTableIds().get(table.name())))
        .or(() -> StreamCatalog.findRelationByName(snapshot, table.name()));
  }
}
