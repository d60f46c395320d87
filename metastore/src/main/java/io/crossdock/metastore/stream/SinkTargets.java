package io.crossdock.metastore.stream;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** Protects the tables that sinks append to, since a sink cannot continue with another table. */
public final class SinkTargets {
  private SinkTargets() {}

  /** Throws 2BP01 if a sink, in any state, appends to {@code table}. */
  public static void checkNoSink(MetadataView view, Relation table) {
    for (StreamOutput output : view.list(StreamCatalog.OUTPUTS).values()) {
      if (output.sinkName() != null && output.tableId().equals(table.id())) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop or replace table \"%s\" because sink \"%s\" appends to it; drop the sink first, or use TRUNCATE or INSERT OVERWRITE"
                .formatted(table.name(), output.sinkName()));
      }
    }
  }
}
