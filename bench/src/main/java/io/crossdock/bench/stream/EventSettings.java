package io.crossdock.bench.stream;

/**
 * Everything that determines a sequence of events.
 *
 * @param startMillis the event time of the first event, before disorder
 * @param hotKeyFraction the fraction of events whose hub, route and customer are all 1
 * @param lateFraction the fraction of events whose time is a further {@code lateMillis} earlier
 */
public record EventSettings(
    long seed,
    long eventsPerSecond,
    long startMillis,
    double hotKeyFraction,
    double lateFraction,
    long lateMillis,
    int partitionCount) {}
