package io.crossdock.metastore.stream;

import org.jspecify.annotations.Nullable;

/** The outcome of one checkpoint. {@code error} is null if it completed. */
public record CheckpointSummary(
    long checkpointId,
    long endMillis,
    long durationMs,
    long alignmentMs,
    long maxBufferedBytes,
    long snapshotBytes,
    @Nullable String error) {}
