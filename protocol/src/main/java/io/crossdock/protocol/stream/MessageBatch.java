package io.crossdock.protocol.stream;

import io.crossdock.plan.table.FileSplit;
import java.util.List;

/**
 * The files that one completed checkpoint has committed for a Kafka sink; at least one.
 *
 * @param startsWithTombstones whether the net changes of keys are published with the tombstones
 *     first; since version 5
 */
public record MessageBatch(
    long checkpointId, List<FileSplit> files, boolean startsWithTombstones) {}
