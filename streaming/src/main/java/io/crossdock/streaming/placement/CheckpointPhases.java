package io.crossdock.streaming.placement;

import io.crossdock.protocol.stream.TaskPhases;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one checkpoint went. For an aborted one, it covers the tasks that have
 * acknowledged.
 *
 * @param triggerDelayMs from the end of the interval until the trigger, in which the previous
 *     checkpoint or the coordinator was still working
 * @param source the maximum of each phase over the source tasks
 * @param keyed likewise
 * @param acknowledgementMs from the trigger until the last acknowledgement
 * @param metadataMs the part of the remaining time that wrote table metadata
 * @param slowestWorker that of the last acknowledgement
 */
public record CheckpointPhases(
    long triggerDelayMs,
    TaskPhases source,
    TaskPhases keyed,
    long acknowledgementMs,
    long metadataMs,
    long eventCount,
    long fileCount,
    long cpuMs,
    @Nullable String slowestWorker) {}
