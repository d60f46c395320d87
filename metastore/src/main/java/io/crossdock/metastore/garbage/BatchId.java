package io.crossdock.metastore.garbage;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import java.util.List;

/**
 * Names a {@link io.crossdock.storage.FileBatch} on the masters.
 *
 * @param number unique within the job's epoch
 * @param logIndex one at which the log has that epoch
 */
public record BatchId(String jobId, long epoch, long logIndex, long number) {
  /** Throws an {@link IllegalArgumentException} unless {@code text} is from {@link #format}. */
  public static BatchId parse(String text) {
    List<String> parts = Splitter.on('.').splitToList(text);
    Preconditions.checkArgument(parts.size() == 4, "%s is not the name of a batch", text);
    return new BatchId(
        parts.get(0),
        Long.parseLong(parts.get(1)),
        Long.parseLong(parts.get(2)),
        Long.parseLong(parts.get(3)));
  }

  public String format() {
    return "%s.%d.%d.%d".formatted(jobId, epoch, logIndex, number);
  }
}
