package io.crossdock.protocol;

import io.crossdock.exchange.SegmentRef;
import java.util.List;
import java.util.stream.IntStream;

/** The commits of a stage so far. It is complete when each of {@code taskCount} tasks has one. */
public record CommitList(int taskCount, List<TaskCommit> commits) {
  /** Returns the complete list of a stage that has one task for each of {@code outputs}. */
  public static CommitList of(List<SegmentRef> outputs) {
    return new CommitList(
        outputs.size(),
        IntStream.range(0, outputs.size())
            .mapToObj(index -> new TaskCommit(index, outputs.get(index)))
            .toList());
  }
}
