package io.crossdock.protocol;

/**
 * The counters of one attempt. {@code blockedNanos} is the time spent waiting for disk, network or
 * memory.
 */
public record TaskMetrics(
    long inputRowCount,
    long outputRowCount,
    long outputBytes,
    long spilledBytes,
    long cpuNanos,
    long blockedNanos,
    long elapsedNanos) {}
