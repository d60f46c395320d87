package io.crossdock.execution.operator;

import io.crossdock.plan.Split;

/**
 * The unit in which the drivers of a task divide a scan: one of {@code partCount} parts of a split.
 * The split stays whole, because it identifies the shard of its bytes.
 */
public record ScanMorsel(Split split, int partIndex, int partCount) {
  /** Returns where this part starts among {@code size} bytes or rows of the split. */
  public long getStart(long size) {
    return size / partCount * partIndex;
  }

  /** Returns where this part ends, exclusive. */
  public long getEnd(long size) {
    return partIndex == partCount - 1 ? size : size / partCount * (partIndex + 1);
  }
}
