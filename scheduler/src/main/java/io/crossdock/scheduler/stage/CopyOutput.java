package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.derived.CopyExchange;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The buckets that a stage with a {@link BucketedCopy} must shuffle. See {@link CopyExchange}. */
final class CopyOutput {
  /** One part that the job reads or builds. */
  static final class Part {
    final HeldPart held;
    private final BitSet shuffledBuckets;
    private int firstTask;
    private int endTask;

    private Part(HeldPart held, BitSet shuffledBuckets) {
      this.held = held;
      this.shuffledBuckets = shuffledBuckets;
    }

    boolean isShuffled(int bucket) {
      return shuffledBuckets.get(bucket);
    }
  }

  final List<Part> parts;
  private final StageRun run;
  private final List<Split> splits;

  CopyOutput(StageRun run, JobPlan plan, CopyInventory inventory) {
    this.run = run;
    splits = plan.getSplits(run.dividedScanIds.getFirst());
    BucketedCopy copy = requireNonNull(run.stage.copy());
    BucketedCopy.Build build = copy.build();
    Map<Long, FileId> scannedIds = identifyAdoptedFiles(splits);
    parts =
        build != null
            ? List.of(
                new Part(
                    new HeldPart(build.part(), new BitSet(), new BitSet(), 0),
                    BitSet.valueOf(build.buckets().words())))
            : copy.partIds().stream()
                .map(inventory::findPart)
                .filter(Objects::nonNull)
                // An adopted file can be overwritten after the optimizer has selected its part.
                .filter(held ->
                    held.part().files().stream()
                        .allMatch(id -> id.equals(scannedIds.getOrDefault(id.pathHash(), id))))
                .map(held -> new Part(held, held.findMissingBuckets()))
                .toList();
  }

  /** Returns the ids of the files that can be overwritten, by the hashes of their paths. */
  private static Map<Long, FileId> identifyAdoptedFiles(List<Split> splits) {
    Map<String, FileId> idsByPath = new HashMap<>();
    for (Split split : splits) {
      FileSplit file = ((Split.File) split).file();
      if (file.contentVersion() != 0) {
        idsByPath.computeIfAbsent(file.path(), _ -> FileIds.computeId(file));
      }
    }
    return Maps.uniqueIndex(idsByPath.values(), FileId::pathHash);
  }

  /** Makes the tasks of {@code part} output {@code buckets} too, for which they run again. */
  void shuffleBuckets(Part part, BitSet buckets) {
    int previousCount = part.shuffledBuckets.cardinality();
    part.shuffledBuckets.or(buckets);
    if (part.shuffledBuckets.cardinality() > previousCount && !run.tasks.isEmpty()) {
      run.restartTasks(part.firstTask, part.endTask);
    }
  }

  /** Returns the indexes of the tasks that have no bucket to output. */
  IntStream listSkippedTasks() {
    return parts.stream()
        .filter(part -> part.shuffledBuckets.isEmpty())
        .flatMapToInt(part -> IntStream.range(part.firstTask, Math.min(part.endTask, run.tasks.size())));
  }

  /** Divides the tasks of {@code layout}, so that each scans the files of at most one part. */
  StageLayout separateParts(StageLayout layout) {
    if (run.isScanOfBuild()) {
      // It scans only the files of its part, and claims add tasks later.
      parts.getFirst().endTask = Integer.MAX_VALUE;
      return layout;
    }
    Map<Long, Integer> partIndexesByPathHash = new HashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      for (FileId file : parts.get(index).held.part().files()) {
        partIndexesByPathHash.put(file.pathHash(), index);
      }
    }
    Map<String, Integer> partIndexesByPath = new HashMap<>();
    Function<StageLayout.SplitReference, Integer> partFinder =
        reference ->
            partIndexesByPath.computeIfAbsent(
                ((Split.File) splits.get(reference.splitIndex())).file().path(),
                path -> partIndexesByPathHash.getOrDefault(FileId.hashPath(path), parts.size()));
    List<List<TaskInput>> tasksByPart =
        Stream.<List<TaskInput>>generate(ArrayList::new).limit(parts.size() + 1L).toList();
    for (TaskInput task : layout.tasks()) {
      task.splits().stream()
          .collect(Collectors.groupingBy(partFinder))
          .forEach((index, references) ->
              tasksByPart
                  .get(index)
                  .add(
                      new TaskInput(
                          references, 0, 0, task.preferredWorker(), null, task.driverCount(), 0)));
    }
    List<TaskInput> tasks = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      parts.get(index).firstTask = tasks.size();
      tasks.addAll(tasksByPart.get(index));
      parts.get(index).endTask = tasks.size();
    }
    tasks.addAll(tasksByPart.getLast());
    return tasks.isEmpty() ? layout : new StageLayout(tasks);
  }

  CopyExchange describeExchange() {
    return new CopyExchange(
        run.stage,
        parts.stream()
            .map(part ->
                new CopyExchange.PartTasks(
                    part.held.part().id(),
                    part.held.part().columns(),
                    part.held.part().runColumn(),
                    part.firstTask,
                    part.endTask,
                    new ShardSet(
                        part.held.part().bucketCount(), part.shuffledBuckets.toLongArray())))
            .toList(),
        run.hasOutputs());
  }
}
