package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Finds the times that were taken from clocks which have since been set back. A time filter has
 * discarded the rows that its threshold has passed, so it cannot follow them.
 *
 * @param latestMillis see {@link io.crossdock.streaming.placement.ClusterClock#getLatestMillis}
 */
record FutureClocks(OptionalLong latestMillis) {
  private static final long MAX_LEAD_MILLIS = Duration.ofMinutes(5).toMillis();

  boolean isInFuture(long millis) {
    return latestMillis.isPresent() && millis - latestMillis.getAsLong() > MAX_LEAD_MILLIS;
  }

  /** Returns the error of an output whose {@code now()} is in the future. */
  Optional<String> findError(MetadataView view, StreamOutput output) {
    return view.get(StreamCatalog.HIGHEST_CLOCKS, output.getId())
        .map(clock -> TimeUnit.MICROSECONDS.toMillis(clock.micros()))
        .filter(this::isInFuture)
        .map(millis ->
            "its now() reached %s before the clocks were set back, and it continues at that time; to continue earlier, %s"
                .formatted(Instant.ofEpochMilli(millis), output.describeRebuild()));
  }

  /** Returns false also while the time is unknown. */
  boolean canRun(MetadataView view, StreamOutput output) {
    return view.get(StreamCatalog.HIGHEST_CLOCKS, output.getId()).isEmpty()
        || (latestMillis.isPresent() && findError(view, output).isEmpty());
  }
}
