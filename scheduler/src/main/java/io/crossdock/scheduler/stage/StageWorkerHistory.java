package io.crossdock.scheduler.stage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The rows of {@code system.stage_workers}: those of the latest jobs, and separately those of the
 * latest slow or failed ones, so that frequent jobs do not evict rare ones. Not thread-safe.
 */
final class StageWorkerHistory {
  /** Per queue. A row takes about 150 bytes. */
  private static final int ROW_CAPACITY = 10_000;

  /** Evicts whole jobs, and keeps the latest one whatever its size. */
  private static final class JobQueue {
    final Queue<List<StageWorkerRow>> jobs = new ArrayDeque<>();
    long rowCount;

    void addJob(List<StageWorkerRow> rows) {
      jobs.add(rows);
      rowCount += rows.size();
      while (rowCount > ROW_CAPACITY && jobs.size() > 1) {
        rowCount -= jobs.remove().size();
      }
    }
  }

  private final JobQueue slowJobs = new JobQueue();
  private final JobQueue otherJobs = new JobQueue();

  void addJob(List<StageWorkerRow> rows, boolean isFailedOrSlow) {
    if (!rows.isEmpty()) {
      (isFailedOrSlow ? slowJobs : otherJobs).addJob(rows);
    }
  }

  List<StageWorkerRow> listRows() {
    return Lists.newArrayList(Iterables.concat(Iterables.concat(slowJobs.jobs, otherJobs.jobs)));
  }
}
