package io.crossdock.master.statement.stream;

import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.transaction.TransactionReads;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The tables whose rows a transaction may have copied: it has scanned them, and then written
 * another table. A view or sink runs until the commit that stops it, so its final offsets can
 * include events that such a copy of its table lacks. Not thread-safe.
 */
public final class CopiedTables {
  private final MasterContext context;
  private final TransactionReads reads;

  /** The committed entry of each table at its first scan, by id. */
  private final Map<String, Relation> scannedVersions = new HashMap<>();

  private final Map<String, Relation> copiedVersions = new HashMap<>();
  private final Set<String> sinkTableIds = new HashSet<>();

  public CopiedTables(MasterContext context, TransactionReads reads) {
    this.reads = reads;
    this.context = context;
  }

  /**
   * Throws 40001, now or at a later write, if the transaction copies a version of an output's table
   * that is not the latest.
   */
  public void requireCurrentCopy(String tableId) {
    sinkTableIds.add(tableId);
    checkCopy(tableId);
  }

  public void addScans(DistributedPlan plan) {
    plan.listScannedVersions().stream()
        .flatMap(location -> reads.findCommittedBase(location).stream())
        .forEach(table -> scannedVersions.putIfAbsent(table.id(), table));
  }

  public void addWrite(DistributedPlan plan, String targetTableId) {
    addScans(plan);
    scannedVersions.forEach((tableId, version) -> {
      if (!tableId.equals(targetTableId)) {
        copiedVersions.putIfAbsent(tableId, version);
      }
    });
    sinkTableIds.forEach(this::checkCopy);
  }

  private void checkCopy(String tableId) {
    Relation copied = copiedVersions.get(tableId);
    if (copied != null
        && context.log().getLocalSnapshot().list(Relations.KEYSPACE).values().stream()
            .noneMatch(current ->
                current.id().equals(tableId)
                    && context
                        .tableStore()
                        .hasSameContent(copied.metadataLocation(), current.metadataLocation()))) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: table \"%s\" has changed since this transaction read it; run PAUSE JOB for its view or sinks before the transaction"
              .formatted(copied.name()));
    }
  }
}
