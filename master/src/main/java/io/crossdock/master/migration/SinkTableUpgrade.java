package io.crossdock.master.migration;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Removes the job id that 5caccb41 gave to the target of a sink in a merge or split of jobs, and
 * which made that table an error table.
 */
final class SinkTableUpgrade {
  private SinkTableUpgrade() {}

  static void unlockTables(MetadataLog log) {
    MetadataSnapshot snapshot = log.readSnapshot();
    // An error table is created and dropped in the log entry of its output.
    Set<String> errorTableIds =
        snapshot.list(StreamCatalog.OUTPUTS).values().stream()
            .map(StreamOutput::errorTableId)
            .collect(Collectors.toSet());
    for (Relation table : snapshot.list(Relations.KEYSPACE).values()) {
      if (table.isErrorTable() && !errorTableIds.contains(table.id())) {
        log.update(transaction ->
            StreamCatalog.readRelationById(transaction, table.id())
                .ifPresent(current -> Relations.putRelation(transaction, current.withJobId(null))));
      }
    }
  }
}
