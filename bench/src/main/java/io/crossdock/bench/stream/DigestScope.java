package io.crossdock.bench.stream;

import io.crossdock.bench.data.QueryRenderer;
import java.time.Duration;

/**
 * The windows that a digest summarizes.
 *
 * @param firstMillis the inclusive lower bound of the windows' start, or {@link Long#MIN_VALUE}
 * @param endMillis the exclusive upper bound; ignored without a lower bound
 * @param isDaily true for one row per day, false for one per window
 */
record DigestScope(long firstMillis, long endMillis, boolean isDaily) {
  static final DigestScope EACH_WINDOW = new DigestScope(Long.MIN_VALUE, Long.MAX_VALUE, false);
  static final DigestScope EACH_DAY = new DigestScope(Long.MIN_VALUE, Long.MAX_VALUE, true);

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Returns the value of {@link #formatRowKey} for a window. */
  long getRowMillis(long windowStartMillis) {
    return windowStartMillis - (isDaily ? Math.floorMod(windowStartMillis, DAY_MILLIS) : 0);
  }

  String formatRowKey() {
    return isDaily ? "date_trunc('day', window_start)" : "window_start";
  }

  String formatWhereClause() {
    return firstMillis == Long.MIN_VALUE
        ? ""
        : " WHERE window_start >= TIMESTAMP '%s' AND window_start < TIMESTAMP '%s'"
            .formatted(
                QueryRenderer.TIMESTAMP_FORMAT.format(Measure.convertMillis(firstMillis)),
                QueryRenderer.TIMESTAMP_FORMAT.format(Measure.convertMillis(endMillis)));
  }
}
