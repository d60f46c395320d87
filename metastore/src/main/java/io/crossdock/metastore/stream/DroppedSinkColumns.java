package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.plan.table.TableColumn;
import java.util.List;

/**
 * The columns that a sink's statement fills, but that its table has lost since, in the order of
 * their drops.
 */
public record DroppedSinkColumns(List<Entry> entries) {
  /** By output id. */
  public static final Keyspace<DroppedSinkColumns> KEYSPACE =
      new Keyspace<>("stream_dropped_sink_columns", DroppedSinkColumns.class);

  /** {@code index} is that among the sink's columns just before the drop. */
  public record Entry(int index, TableColumn column) {}
}
