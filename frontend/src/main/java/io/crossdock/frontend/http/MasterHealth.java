package io.crossdock.frontend.http;

import java.util.List;

/**
 * The state that {@code /health} reports.
 *
 * @param workerIncarnations those of the workers on which this master can run tasks
 */
public record MasterHealth(boolean isReady, List<Long> workerIncarnations) {}
