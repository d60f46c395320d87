package io.crossdock.metastore.garbage;

import java.util.List;

/** Receives the deletions of a {@link GarbageCollector}. No method may block. */
public interface DeletionListener {
  /** The files at or below {@code locations} were deleted. */
  void onFilesDeleted(List<String> locations);

  /**
   * Called in each round of the leader, from cluster version 5.
   *
   * @param loggedIndex covers the deletions whose garbage has left the log, which no master repeats
   * @param nextIndex the value that the round is about to log, or {@code loggedIndex}
   */
  default void onProgress(long loggedIndex, long nextIndex) {}
}
