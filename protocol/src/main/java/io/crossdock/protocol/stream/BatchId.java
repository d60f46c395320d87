package io.crossdock.protocol.stream;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a {@link io.crossdock.storage.FileBatch} of staged files.
 *
 * @param workerIndex that of the worker which uploads it, among the workers of the epoch
 * @param number counts the batches of that worker in the epoch
 */
public record BatchId(JobEpoch job, int workerIndex, long number) {
  private static final Pattern PATTERN = Pattern.compile("(.+)\\.(\\d+)\\.(\\d+)\\.(\\d+)");

  /** The numbers of some batches of one worker. {@code endNumber} is exclusive. */
  public record Range(long firstNumber, long endNumber) {}

  /** Throws an {@link IllegalArgumentException} unless {@code text} is from {@link #format}. */
  public static BatchId parse(String text) {
    Matcher parts = PATTERN.matcher(text);
    Preconditions.checkArgument(parts.matches(), "%s is not the name of a batch", text);
    return new BatchId(
        new JobEpoch(parts.group(1), Long.parseLong(parts.group(2))),
        Integer.parseInt(parts.group(3)),
        Long.parseLong(parts.group(4)));
  }

  /** {@code ranges} are by worker index. */
  public static List<BatchId> listIds(JobEpoch job, List<Range> ranges) {
    List<BatchId> ids = new ArrayList<>();
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      for (long number = range.firstNumber(); number < range.endNumber(); number++) {
        ids.add(new BatchId(job, index, number));
      }
    }
    return ids;
  }

  public String format() {
    return "%s.%d.%d.%d".formatted(job.jobId(), job.epoch(), workerIndex, number);
  }
}
