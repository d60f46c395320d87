package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.JobState;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The rows of {@code system.finished_stages} and {@code system.stage_workers}. The end of a job
 * only enqueues its coordinator; a timer builds the rows, outside the scheduler's lock and the
 * query's thread. Thread-safe.
 */
public final class StageHistory {
  private static final int JOB_CAPACITY = 1000;
  private static final long MIN_RETAINED_ELAPSED_MS = 10_000;

  private final Queue<JobCoordinator> endedJobs = new ConcurrentLinkedQueue<>();
  private final BoundedHistory<List<StageSummary>> history =
      new BoundedHistory<>(
          JOB_CAPACITY, stages -> stages.stream().anyMatch(StageHistory::isFailedOrSlow));
  private final StageWorkerHistory workerHistory = new StageWorkerHistory();

  private static boolean isFailedOrSlow(StageSummary stage) {
    return stage.state() == JobState.FAILED || stage.elapsedMs() >= MIN_RETAINED_ELAPSED_MS;
  }

  /** Ignores an internal job, which has no user, and a job that another epoch continues. */
  void addEndedJob(JobCoordinator job) {
    if (job.getSpec().userName() != null && !job.isAbandoned()) {
      endedJobs.add(job);
    }
  }

  /** Replaces the enqueued coordinators with their rows, which frees their plans and tasks. */
  public synchronized void summarizeEndedJobs() {
    while (!endedJobs.isEmpty()) {
      JobCoordinator job = endedJobs.remove();
      List<StageSummary> stages = job.summarizeStages();
      history.addEntry(stages);
      workerHistory.addJob(
          job.getStatistics().listWorkerRows(),
          stages.stream().anyMatch(StageHistory::isFailedOrSlow));
    }
  }

  public synchronized List<StageWorkerRow> listWorkerRows() {
    summarizeEndedJobs();
    return workerHistory.listRows();
  }

  public synchronized List<StageSummary> listStages() {
    summarizeEndedJobs();
    return history.listEntries().stream().flatMap(List::stream).toList();
  }
}
