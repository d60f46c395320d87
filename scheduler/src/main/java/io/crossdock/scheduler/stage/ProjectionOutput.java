package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.table.FileId;
import io.crossdock.protocol.derived.ProjectionExchange;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The buckets that a stage with a {@link StageProjection} must shuffle. See {@link
 * ProjectionExchange}. The files of a part get their tasks only when one of its buckets is needed.
 */
final class ProjectionOutput {
  /** One part that the job reads or builds. */
  static final class Part {
    final HeldPart held;
    private final BitSet shuffledBuckets;

    /** The indexes of the scan's splits whose files are in the part. */
    private final BitSet splitIndexes = new BitSet();

    private boolean hasLayout;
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
  private final JobSpec job;
  private final JobWorkers workers;
  private final BitSet uncoveredSplitIndexes = new BitSet();

  ProjectionOutput(StageRun run, JobSpec job, JobWorkers workers, ProjectionInventory inventory) {
    this.run = run;
    this.job = job;
    this.workers = workers;
    StageProjection projection = requireNonNull(run.stage.copy());
    StageProjection.Build build = projection.build();
    List<FileId> splitFiles = FileIds.listIds(job.plan().getInput(run.dividedScanIds.getFirst()));
    Map<Long, FileId> scannedIds = HashMap.newHashMap(splitFiles.size());
    splitFiles.forEach(id -> scannedIds.put(id.pathHash(), id));
    parts =
        build != null
            ? List.of(
                new Part(
                    new HeldPart(build.part(), new BitSet(), new BitSet(), 0),
                    BitSet.valueOf(build.buckets().words())))
            : projection.partIds().stream()
                .map(inventory::findPart)
                .filter(Objects::nonNull)
                // An adopted file can be overwritten after the optimizer has selected its part.
                .filter(held ->
                    held.part().files().stream()
                        .allMatch(id -> id.equals(scannedIds.getOrDefault(id.pathHash(), id))))
                .map(held -> new Part(held, held.findMissingBuckets()))
                .toList();
    if (build != null) {
      // It is laid out like any scan, so claims can add tasks later.
      parts.getFirst().hasLayout = true;
      parts.getFirst().endTask = Integer.MAX_VALUE;
    }
    Map<Long, BitSet> splitIndexesByPathHash = HashMap.newHashMap(splitFiles.size());
    for (Part part : parts) {
      part.held
          .part()
          .files()
          .forEach(id -> splitIndexesByPathHash.put(id.pathHash(), part.splitIndexes));
    }
    for (int index = 0; index < splitFiles.size(); index++) {
      splitIndexesByPathHash
          .getOrDefault(splitFiles.get(index).pathHash(), uncoveredSplitIndexes)
          .set(index);
    }
  }

  /**
   * Returns tasks that each scan the files of at most one part. A durable job gets those of all
   * parts, because the next master knows only its saved layout, and shuffles all rows.
   */
  StageLayout createLayout() {
    List<TaskInput> tasks = new ArrayList<>();
    for (Part part : parts) {
      if (job.durability() != null || !part.shuffledBuckets.isEmpty()) {
        tasks.addAll(layOutPart(part, tasks.size()));
      }
    }
    tasks.addAll(divideSplits(uncoveredSplitIndexes));
    return new StageLayout(
        tasks.isEmpty() ? List.of(new TaskInput(List.of(), 0, 0, null, null)) : tasks);
  }

  private List<TaskInput> layOutPart(Part part, int firstTask) {
    List<TaskInput> tasks = divideSplits(part.splitIndexes);
    part.hasLayout = true;
    part.firstTask = firstTask;
    part.endTask = firstTask + tasks.size();
    return tasks;
  }

  private List<TaskInput> divideSplits(BitSet splitIndexes) {
    if (splitIndexes.isEmpty()) {
      return List.of();
    }
    List<WorkerSlots> active = WorkerSlots.selectLayoutWorkers(workers.getLiveWorkers());
    return new LayoutChooser(
            job, run, workers, active.isEmpty() ? List.copyOf(workers.getLiveWorkers()) : active)
        .divideSplits(splitIndexes)
        .tasks();
  }

  /**
   * Makes the tasks of {@code part} output {@code buckets} too, for which they run again. Requires
   * the stage's tasks and a live worker.
   */
  void shuffleBuckets(Part part, BitSet buckets) {
    int previousCount = part.shuffledBuckets.cardinality();
    part.shuffledBuckets.or(buckets);
    if (part.shuffledBuckets.cardinality() > previousCount) {
      addMissingTasks(part);
      run.restartTasks(part.firstTask, part.endTask);
    }
  }

  /** Requires a live worker, and a restart of the part's tasks. */
  void addMissingTasks(Part part) {
    if (!part.hasLayout) {
      layOutPart(part, run.tasks.size()).forEach(run::addPendingTask);
    }
  }

  /** Returns the indexes of the layout's tasks that have no bucket to output. */
  IntStream listSkippedTasks() {
    return run.tasks.getFirst().input.splits().isEmpty()
        ? IntStream.of(0)
        : parts.stream()
            .filter(part -> part.shuffledBuckets.isEmpty())
            .flatMapToInt(part -> IntStream.range(part.firstTask, part.endTask));
  }

  ProjectionExchange describeExchange() {
    return new ProjectionExchange(
        run.stage,
        parts.stream()
            .map(part ->
                new ProjectionExchange.PartTasks(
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
