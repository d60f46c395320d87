package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.SplitReference;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Split;
import io.crossdock.scheduler.membership.LiveWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lays out the stages whose tasks are key ranges. */
final class RangeLayouts {
  private RangeLayouts() {}

  /**
   * Returns one task per range, with the splits of the files that overlap it. A worker gets
   * adjacent ranges, which share files, and gets about the same files in each query of a table.
   */
  static StageLayout divideRanges(
      JobPlan plan, RangePartitioning ranges, List<Integer> scanIds, List<LiveWorker> workers) {
    int rangeCount = ranges.getRangeCount();
    List<List<SplitReference>> splitsByRange =
        Stream.<List<SplitReference>>generate(ArrayList::new).limit(rangeCount).toList();
    for (int scanId : scanIds) {
      Map<String, KeyBounds> boundsByPath =
          plan.getKeyBounds(scanId).stream()
              .collect(
                  Collectors.toMap(KeyBounds::filePath, bounds -> bounds, (first, _) -> first));
      List<Split> splits = plan.getSplits(scanId);
      for (int i = 0; i < splits.size(); i++) {
        String path = ((Split.File) splits.get(i)).file().path();
        KeyBounds bounds = Objects.requireNonNull(boundsByPath.get(path), path);
        int lastIndex = ranges.findRangeIndex(bounds.maximum());
        for (int index = ranges.findRangeIndex(bounds.minimum()); index <= lastIndex; index++) {
          splitsByRange.get(index).add(new SplitReference(scanId, i));
        }
      }
    }
    List<String> slots =
        workers.stream()
            .flatMap(worker -> Stream.generate(worker::name).limit(worker.coreCount()))
            .sorted()
            .toList();
    return new StageLayout(
        IntStream.range(0, rangeCount)
            .mapToObj(index ->
                new TaskInput(
                    splitsByRange.get(index),
                    index,
                    index + 1,
                    slots.get((int) ((long) index * slots.size() / rangeCount)),
                    null))
            .toList());
  }
}
