package io.crossdock.scheduler.derived;

import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A row of {@code system.projections}: one part.
 *
 * @param rowCount an estimate
 * @param heldBucketCount the buckets that a live replica has
 * @param replicatedBucketCount those that both replicas have
 * @param sizeBytes on all workers
 * @param useCount the statements that have selected the part since this master became the leader
 * @param savedBytes the estimated shuffles that they have avoided; earlier ones count less
 */
public record ProjectionRow(
    String partId,
    String tableName,
    String keyNames,
    String columnNames,
    Instant createdAt,
    int fileCount,
    long rowCount,
    int bucketCount,
    int heldBucketCount,
    int replicatedBucketCount,
    long sizeBytes,
    long useCount,
    long savedBytes) {
  static ProjectionRow of(HeldPart held, String tableName, PartUsage usage) {
    ProjectionPart part = held.part();
    return new ProjectionRow(
        part.id(),
        tableName,
        formatNames(part.keys()),
        formatNames(part.columns()),
        Instant.ofEpochMilli(part.createdMillis()),
        part.files().size(),
        part.rowCount(),
        part.bucketCount(),
        part.bucketCount() - held.findMissingBuckets().cardinality(),
        (int) held.firstBuckets().stream().filter(held.secondBuckets()::get).count(),
        held.sizeBytes(),
        usage.getUsage(part.id()).count(),
        (long) usage.getSavedBytes(part.id()));
  }

  private static String formatNames(List<TableColumn> columns) {
    return columns.stream().map(TableColumn::name).collect(Collectors.joining(", "));
  }
}
