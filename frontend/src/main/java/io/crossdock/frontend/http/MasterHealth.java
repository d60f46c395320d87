package io.crossdock.frontend.http;

/**
 * The state that {@code /health} reports.
 *
 * @param workerCount the workers on which this master can run tasks
 */
public record MasterHealth(boolean isReady, int workerCount) {}
