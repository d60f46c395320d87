package io.crossdock.master.job;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One row of {@code system.jobs}. */
public record JobSummary(
    String jobId,
    @Nullable String name,
    JobKind kind,
    JobState state,
    String userName,
    String sql,
    @Nullable String error,
    @Nullable String queueReason,
    Instant submittedAt,
    long queueMs,
    long elapsedMs,
    JobCounters counters) {}
