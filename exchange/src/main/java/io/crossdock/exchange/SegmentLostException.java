package io.crossdock.exchange;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** No copy of a segment could be read: each is unreachable, missing or corrupt. */
public final class SegmentLostException extends QueryException {
  private final transient SegmentId segmentId;

  public SegmentLostException(SegmentId segmentId, String reason) {
    super(SqlState.IO_ERROR, "segment %s has no readable copy: %s".formatted(segmentId, reason));
    this.segmentId = segmentId;
  }

  public SegmentId getSegmentId() {
    return segmentId;
  }
}
