package io.crossdock.master.stream;

import io.crossdock.master.catalog.Relation;
import io.crossdock.plan.stream.SourceOffsets;

/**
 * The prefix of a topic that a dropped sink has left in its table.
 *
 * @param tableName the qualified name, which also identifies a table that has replaced the target
 */
public record DroppedSink(
    String sinkName, String tableId, String tableName, SourceOffsets offsets) {
  boolean hasTarget(Relation table) {
    return tableId.equals(table.id()) || tableName.equals(table.getQualifiedName());
  }
}
