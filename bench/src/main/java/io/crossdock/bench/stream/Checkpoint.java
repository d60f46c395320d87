package io.crossdock.bench.stream;

import java.util.Arrays;

/**
 * The committed offsets of one view, as {@code system.source_offsets} showed them.
 *
 * @param absentSeconds the start of the last poll that still showed earlier offsets
 * @param seenSeconds the end of the first poll that showed these
 */
record Checkpoint(long checkpointId, long[] offsets, double absentSeconds, double seenSeconds) {
  long getEventCount() {
    return Arrays.stream(offsets).sum();
  }
}
