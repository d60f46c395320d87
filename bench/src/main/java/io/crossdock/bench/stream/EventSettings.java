package io.crossdock.bench.stream;

/**
 * Everything that determines a sequence of events.
 *
 * @param startMillis the event time of the first event, before disorder
 * @param timeAcceleration the seconds of event time that pass in one second of the run
 * @param hotKeyFraction the fraction of events whose hub, route and customer are all 1
 * @param lateFraction the fraction of events whose time is a further {@code lateMillis} earlier
 */
public record EventSettings(
    long seed,
    long eventsPerSecond,
    long startMillis,
    long timeAcceleration,
    double hotKeyFraction,
    double lateFraction,
    long lateMillis,
    int partitionCount) {
  /** Returns the time of an event, before disorder and lateness. */
  long getScheduledMillis(long eventId) {
    return startMillis + eventId * 1000 * timeAcceleration / eventsPerSecond;
  }
}
