package io.crossdock.faulttests.promises;

import java.time.Instant;

/** The event at offset {@code sequence} of a partition. Its content depends only on these two. */
record Event(int partition, long sequence) {
  static final int PARTITION_COUNT = 4;
  static final int HUB_COUNT = 4;
  static final long FIRST_WINDOW_MINUTE = 29_453_760;
  private static final int EVENTS_PER_WINDOW = 4_000;
  private static final int PARCEL_COUNT = 20_000;

  /** The step of {@code send_time}, which is in order, unlike {@code event_time}. */
  private static final int MILLIS_PER_EVENT = 20;

  /** An invalid event becomes a row of the error table. */
  boolean isValid() {
    return sequence % 97 != 96;
  }

  /** Every twentieth event is late, and belongs to an arbitrary earlier window. */
  long computeWindowIndex() {
    long latestIndex = sequence / EVENTS_PER_WINDOW;
    return sequence % 20 == 0 ? sequence / 20 % (latestIndex + 1) : latestIndex;
  }

  /** A third of the events have parcel 0. */
  long computeParcelId() {
    return sequence % 3 == 0 ? 0 : (sequence * 7_919 + partition) % PARCEL_COUNT;
  }

  long computeHubId() {
    return computeParcelId() % HUB_COUNT;
  }

  String formatJson() {
    if (!isValid()) {
      return "{\"event_time\": ";
    }
    return "{\"event_time\": \"%s\", \"partition_index\": %d, \"sequence_number\": %d, \"parcel_id\": %d, \"hub_id\": %d, \"send_time\": \"%s\"}"
        .formatted(
            Instant.ofEpochSecond((FIRST_WINDOW_MINUTE + computeWindowIndex()) * 60),
            partition,
            sequence,
            computeParcelId(),
            computeHubId(),
            Instant.ofEpochSecond(FIRST_WINDOW_MINUTE * 60)
                .plusMillis(sequence * MILLIS_PER_EVENT));
  }
}
