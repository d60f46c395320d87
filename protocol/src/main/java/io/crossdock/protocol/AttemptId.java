package io.crossdock.protocol;

import io.crossdock.exchange.SegmentId;

/** One execution of a task. {@code epoch} is 0 for a job that is not durable. */
public record AttemptId(String jobId, long epoch, int stageId, int taskIndex, int attemptNumber) {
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
