package io.crossdock.master.session;

import com.google.common.base.Throwables;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/**
 * Recognizes a read that has lost its files because this master was fenced. The leader ignores the
 * pins of a fenced master after a timeout, or if it refuses connections.
 */
final class SnapshotLoss {
  private SnapshotLoss() {}

  /**
   * Returns a 40001 if {@code failure} reports a missing file, and this master has been fenced
   * since the log index {@code snapshotIndex}. Blocks for a quorum read.
   */
  static Optional<QueryException> findLoss(
      QueryException failure, long snapshotIndex, MasterContext context) {
    if (failure.getSqlState() != SqlState.UNDEFINED_FILE
        && !(Throwables.getRootCause(failure) instanceof NoSuchFileException)) {
      return Optional.empty();
    }
    String masterName = context.config().name();
    MetadataSnapshot latest = context.log().readSnapshot();
    if (latest.getVersion(MasterRegistration.KEYSPACE.name(), masterName) <= snapshotIndex
        && latest
            .get(MasterRegistration.KEYSPACE, masterName)
            .filter(MasterRegistration::isLive)
            .isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: the snapshot expired while master %s was unreachable (%s)"
                .formatted(masterName, failure.getMessage()),
            failure));
  }
}
