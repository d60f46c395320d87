package io.crossdock.execution.state;

import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The runs of one store. It reports each change to the next checkpoint. Not thread-safe. */
final class RunSet {
  private final CheckpointBuilder checkpoint;
  private final NavigableMap<Long, StateRun> runsByNumber = new TreeMap<>();

  RunSet(CheckpointBuilder checkpoint, List<StateFileManifest> manifests, int keyGroupCount) {
    this.checkpoint = checkpoint;
    List<StateFile> files =
        manifests.stream()
            .sorted(Comparator.comparingLong(StateFileManifest::runNumber))
            .map(StateFile::new)
            .toList();
    if (manifests.stream().allMatch(manifest -> manifest.keyGroupCount() == keyGroupCount)) {
      files.forEach(file -> getRun(file.getRunNumber()).addFile(file));
    } else {
      files.forEach(this::inheritFile);
    }
  }

  /** Returns the runs, newest first. */
  List<StateRun> listRuns() {
    return listRunsThrough(Long.MAX_VALUE);
  }

  /** Returns the runs whose number is at most {@code lastNumber}, newest first. */
  List<StateRun> listRunsThrough(long lastNumber) {
    return List.copyOf(runsByNumber.headMap(lastNumber, true).descendingMap().values());
  }

  List<StateFile> listFiles() {
    return runsByNumber.values().stream().flatMap(run -> run.getFiles().stream()).toList();
  }

  StateRun getRun(long number) {
    return runsByNumber.computeIfAbsent(number, StateRun::new);
  }

  StateRun createNewestRun() {
    return getRun(runsByNumber.isEmpty() ? 0 : runsByNumber.lastKey() + 1);
  }

  void removeRunIfEmpty(StateRun run) {
    if (run.getFiles().isEmpty()) {
      runsByNumber.remove(run.getNumber());
    }
  }

  void addFile(StateFile file, StateRun run) {
    run.addFile(file);
    checkpoint.markChanged(file);
  }

  void moveFile(StateFile file, StateRun target) {
    if (file.getRunNumber() != target.getNumber()) {
      getRun(file.getRunNumber()).removeFile(file);
      addFile(file, target);
    }
  }

  /** Removes the keys before {@code end} from {@code file}. Their rows must have been deleted. */
  void trimFile(StateFile file, StateKey end) {
    if (end.isBefore(file.getEndKey())) {
      file.setFirstKey(end);
      checkpoint.markChanged(file);
    } else {
      removeFile(file);
    }
  }

  void removeFile(StateFile file) {
    getRun(file.getRunNumber()).removeFile(file);
    checkpoint.markRemoved(file);
  }

  /**
   * Adds a file of an earlier key group, whose run numbers are unrelated to those of the others, to
   * the first run above the files that it overlaps.
   */
  private void inheritFile(StateFile file) {
    long number =
        runsByNumber.descendingMap().values().stream()
            .filter(run -> run.overlapsFile(file))
            .findFirst()
            .map(run -> run.getNumber() + 1)
            .orElse(0L);
    addFile(file, getRun(number));
  }
}
