package io.crossdock.execution.state;

import io.crossdock.plan.stream.StateKey;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides which runs of a store merge, and when. A run merges with all newer ones once they are as
 * large together, so that there are logarithmically many, and a row is copied logarithmically
 * often. A large merge advances in proportion to the flushes, while smaller ones of newer runs
 * start and end. Merges are not stored: after a restore, their inputs are ordinary runs. Not
 * thread-safe.
 */
final class MergeScheduler {
  private static final int MIN_INPUT_COUNT = 5;
  private static final int MAX_INPUT_COUNT = 16;
  private static final int MERGED_BYTES_PER_FLUSHED_BYTE = 4;

  /** Without input, a merge still writes one file in this many checkpoints. */
  private static final int IDLE_CHECKPOINTS_PER_FILE = 8;

  /**
   * A store whose run count is unchanged for this many checkpoints is idle. No new run would start
   * a merge, so its runs merge whatever their proportions, and larger ones after a longer wait.
   */
  private static final int MIN_IDLE_CHECKPOINT_COUNT = 16;

  private static final int MIN_IDLE_INPUT_COUNT = 3;
  private static final int WAITED_CHECKPOINTS_PER_FILE = 64;

  private static final class Merge {
    /** Newest first. */
    final List<StateRun> inputs;

    /** Only the last input has keys before it. */
    StateKey position = StateKey.MIN;

    long creditBytes;

    Merge(List<StateRun> inputs) {
      this.inputs = inputs;
    }

    boolean hasKeysBefore(StateKey end) {
      return inputs.stream().anyMatch(run -> run.findFirstFile(position, end).isPresent());
    }
  }

  private final StateContext context;
  private final RunSet runs;
  private final RunRewriter rewriter;

  /** Those of newer runs first. */
  private final Deque<Merge> merges = new ArrayDeque<>();

  private int previousCandidateCount;
  private long unchangedCheckpointCount;

  MergeScheduler(StateContext context, RunSet runs, RunRewriter rewriter) {
    this.context = context;
    this.runs = runs;
    this.rewriter = rewriter;
  }

  /** Adds the steps of the merging that is due after a flush of {@code flushedBytes}. */
  void addMergeSteps(long flushedBytes) {
    merges.removeIf(merge -> !merge.hasKeysBefore(StateKey.MAX));
    startMerge();
    for (Merge merge : merges) {
      merge.creditBytes +=
          MERGED_BYTES_PER_FLUSHED_BYTE * flushedBytes
              + context.getTargetFileBytes() / IDLE_CHECKPOINTS_PER_FILE;
      context.steps().addStep(() -> !advanceMerge(merge));
    }
  }

  private void startMerge() {
    long mergingNumber = merges.isEmpty() ? -1 : merges.getFirst().inputs.getFirst().getNumber();
    List<StateRun> idleRuns =
        runs.listRuns().stream().takeWhile(run -> run.getNumber() > mergingNumber).toList();
    idleRuns.forEach(runs::removeRunIfEmpty);
    // The newest run stays as it is, because the next flush supersedes its frequent keys.
    List<StateRun> candidates =
        idleRuns.stream().filter(run -> !run.getFiles().isEmpty()).skip(1).toList();
    unchangedCheckpointCount =
        candidates.size() == previousCandidateCount ? unchangedCheckpointCount + 1 : 0;
    previousCandidateCount = candidates.size();
    boolean isIdle = unchangedCheckpointCount >= MIN_IDLE_CHECKPOINT_COUNT;
    long idleBytes =
        isIdle
            ? unchangedCheckpointCount * context.getTargetFileBytes() / WAITED_CHECKPOINTS_PER_FILE
            : 0;
    int inputEnd = 0;
    long newerBytes = 0;
    for (int i = 0; i < candidates.size(); i++) {
      long runBytes = candidates.get(i).estimateLiveBytes();
      inputEnd = runBytes <= newerBytes + idleBytes ? i + 1 : inputEnd;
      newerBytes += runBytes;
    }
    if (inputEnd >= (isIdle ? MIN_IDLE_INPUT_COUNT : MIN_INPUT_COUNT)) {
      merges.addFirst(new Merge(candidates.subList(0, Math.min(inputEnd, MAX_INPUT_COUNT))));
    }
  }

  /** Moves one file or adds the steps that write one. Returns false if neither is due. */
  private boolean advanceMerge(Merge merge) {
    if (merge.creditBytes <= 0 || !merge.hasKeysBefore(StateKey.MAX)) {
      return false;
    }
    Optional<StateFile> reusable = findReusableFile(merge);
    StateKey end = reusable.map(StateFile::getFirstKey).orElse(StateKey.MAX);
    if (merge.hasKeysBefore(end)) {
      rewriter.addMergeSteps(
          merge.inputs,
          merge.position,
          end,
          context.getTargetFileBytes(),
          file -> {
            merge.position = file.getEndKey();
            merge.creditBytes -= file.getSegment().sizeBytes();
          });
    } else {
      merge.position = reusable.orElseThrow().getEndKey();
      runs.moveFile(reusable.orElseThrow(), merge.inputs.getLast());
    }
    return true;
  }

  /**
   * Returns the next file that is large, mostly current and overlaps no other input. Windows that
   * no longer change end in such files, and are not copied again.
   */
  private Optional<StateFile> findReusableFile(Merge merge) {
    Predicate<StateFile> isReusable =
        file ->
            file.estimateLiveBytes()
                    >= Math.max(
                        context.getTargetFileBytes() / 2, file.getSegment().sizeBytes() * 3 / 4)
                && merge.inputs.stream().filter(run -> run.overlapsFile(file)).count() == 1;
    return merge.inputs.stream()
        .flatMap(run ->
            run.getFilesFrom(merge.position).stream().filter(isReusable).findFirst().stream())
        .min(Comparator.comparing(StateFile::getFirstKey));
  }
}
