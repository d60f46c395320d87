package io.crossdock.metastore.catalog;

import io.crossdock.metadata.BackgroundUpdates;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataView;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.List;

/**
 * Table versions that a master has dated from {@code start} to {@code end}, before the clocks of
 * further workers showed that the time was {@code correctionMillis} later.
 */
public record MisdatedPeriod(Instant start, Instant end, long correctionMillis) {
  private static final Keyspace<MisdatedPeriod> KEYSPACE =
      new Keyspace<>("misdated_periods", MisdatedPeriod.class);

  /** Logs this period on another thread. */
  public void startLogging(MetadataLog log) {
    BackgroundUpdates.startUpdates(
        log, List.of(transaction -> transaction.put(KEYSPACE, start + "/" + end, this)));
  }

  /** Throws 55000 if a correction can move the start of a version across {@code time}. */
  public static void checkTime(MetadataView view, List<Instant> versionStarts, Instant time) {
    for (MisdatedPeriod period : view.list(KEYSPACE).values()) {
      for (Instant date : versionStarts) {
        Instant corrected = date.plusMillis(period.correctionMillis);
        if (!date.isBefore(period.start)
            && !date.isAfter(period.end)
            && time.isBefore(date) != time.isBefore(corrected)) {
          throw new QueryException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the snapshot at %s is unknown, because a wrong clock may have dated a commit %s instead of %s; use FOR VERSION AS OF"
                  .formatted(time, date, corrected));
        }
      }
    }
  }
}
