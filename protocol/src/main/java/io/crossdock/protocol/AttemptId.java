package io.crossdock.protocol;

import io.crossdock.exchange.SegmentId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One execution of a task. {@code epoch} is 0 for a job that is not durable. */
public record AttemptId(String jobId, long epoch, int stageId, int taskIndex, int attemptNumber) {
  private static final Pattern OUTPUT_NAME = Pattern.compile("s(\\d+)-e(\\d+)-t(\\d+)-a(\\d+)");

  /** Returns the attempt whose output is {@code segment}; none for a spill or a snapshot. */
  public static Optional<AttemptId> findProducer(SegmentId segment) {
    Matcher name = OUTPUT_NAME.matcher(segment.name());
    return name.matches()
        ? Optional.of(
            new AttemptId(
                segment.jobId(),
                Long.parseLong(name.group(2)),
                Integer.parseInt(name.group(1)),
                Integer.parseInt(name.group(3)),
                Integer.parseInt(name.group(4))))
        : Optional.empty();
  }

  /** Returns the id of the segment that the attempt writes. */
  public SegmentId getOutputSegmentId() {
    return new SegmentId(
        jobId, getStagePrefix(stageId) + "e" + epoch + "-t" + taskIndex + "-a" + attemptNumber);
  }

  /** Returns the prefix of the names of all segments that the tasks of a stage write. */
  public static String getStagePrefix(int stageId) {
    return "s" + stageId + "-";
  }
}
