package io.crossdock.protocol.stream;

import io.crossdock.plan.table.FileSplit;
import java.util.List;

/** The files that one completed checkpoint has committed for a Kafka sink; at least one. */
public record MessageBatch(long checkpointId, List<FileSplit> files) {}
