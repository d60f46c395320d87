package io.crossdock.bench.profile;

/** A row of {@code system.jobs}. {@code submitSeconds} is on the run's clock. */
record FinishedJob(
    String sql,
    double submitSeconds,
    double elapsedSeconds,
    double queueSeconds,
    double cpuSeconds) {}
