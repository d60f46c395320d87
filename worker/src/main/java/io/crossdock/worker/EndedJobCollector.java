package io.crossdock.worker;

import io.crossdock.protocol.WorkerMessage.FindLiveJobs;
import io.crossdock.protocol.WorkerMessage.LiveJobs;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Response;
import io.crossdock.worker.derived.DerivedDataService;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Frees the segments of jobs whose release message this worker missed, for example the replicas of
 * a lost peer. The masters decide that a job has ended; no segment is deleted because of its age.
 */
final class EndedJobCollector {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);

  private EndedJobCollector() {}

  /** Releases nothing unless every one of {@code masters} answers. */
  static CompletableFuture<Void> collectEndedJobs(TaskManager tasks, List<Connection> masters) {
    Set<String> jobIds = tasks.listUnconfirmedJobs();
    jobIds.removeIf(DerivedDataService::isBuildJob);
    if (jobIds.isEmpty() || masters.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    FindLiveJobs request = new FindLiveJobs(List.copyOf(jobIds));
    List<CompletableFuture<Response<LiveJobs>>> replies =
        masters.stream()
            .map(master -> master.request(Lane.CONTROL, request, LiveJobs.class, REPLY_TIMEOUT))
            .toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          replies.forEach(reply -> reply.resultNow().message().jobIds().forEach(jobIds::remove));
          jobIds.forEach(tasks::releaseEndedJob);
        });
  }
}
