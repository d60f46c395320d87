package io.crossdock.master.statement.stream;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** The rows that a sink holds until they are final, or until a condition on now() passes them. */
final class PendingRows {
  private PendingRows() {}

  /** Throws 55000 if the last checkpoint of {@code sink} has such rows. */
  static void checkAbsent(MetadataSnapshot snapshot, StreamOutput sink) {
    // The other stores of a time filter have rows that it has passed.
    boolean hasPendingRows =
        StreamCatalog.listState(snapshot, StreamCatalog.STATE_FILES, sink.getId()).values().stream()
            .map(StateFileManifest::segment)
            .anyMatch(segment ->
                segment.storeIndex() == 0
                    && sink.spec().plan().getStage(segment.stageId()).head()
                        instanceof StageHead.Keyed(_, KeyedFunction.TimeFilter filter)
                    && filter.keepsPastRows());
    if (hasPendingRows) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot drop sink %1$s because it has pending rows, which it writes once they are final, and which no other sink can resume; DROP SINK %1$s FORCE discards them and its error table"
              .formatted(sink.sinkName()));
    }
  }
}
