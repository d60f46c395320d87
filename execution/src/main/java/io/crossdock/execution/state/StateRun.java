package io.crossdock.execution.state;

import io.crossdock.plan.stream.StateKey;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Files whose keys do not overlap. Not thread-safe. */
final class StateRun {
  private final long number;
  private final NavigableMap<StateKey, StateFile> filesByEndKey = new TreeMap<>();

  StateRun(long number) {
    this.number = number;
  }

  long getNumber() {
    return number;
  }

  void addFile(StateFile file) {
    file.setRunNumber(number);
    filesByEndKey.put(file.getEndKey(), file);
  }

  void removeFile(StateFile file) {
    filesByEndKey.remove(file.getEndKey());
  }

  Collection<StateFile> getFiles() {
    return filesByEndKey.values();
  }

  /** Returns the files that have keys from {@code start} on, in key order. */
  Collection<StateFile> getFilesFrom(StateKey start) {
    return filesByEndKey.tailMap(start, false).values();
  }

  /** Returns the first file that overlaps the keys from {@code start} to before {@code end}. */
  Optional<StateFile> findFirstFile(StateKey start, StateKey end) {
    return Optional.ofNullable(filesByEndKey.higherEntry(start))
        .map(Map.Entry::getValue)
        .filter(file -> file.getFirstKey().isBefore(end));
  }

  boolean overlapsFile(StateFile file) {
    return findFirstFile(file.getFirstKey(), file.getEndKey()).isPresent();
  }

  long estimateLiveBytes() {
    return getFiles().stream().mapToLong(StateFile::estimateLiveBytes).sum();
  }
}
