package io.crossdock.worker.stream;

import com.google.common.collect.Sets;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.StageFiles;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.rpc.Connection;
import io.crossdock.worker.context.WorkerContext;
import io.crossdock.worker.staging.BatchHolder;
import io.crossdock.worker.staging.FileStager;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the tasks that stream coordinators deploy on this worker, in the newest epoch of each job.
 * Thread-safe.
 */
public final class StreamWorker implements AutoCloseable {
  private final WorkerContext context;
  private final BatchHolder holder;
  private final StateBudget budget;
  private final Map<String, DeployedJob> jobs = new HashMap<>();
  private final Map<String, Long> minimumEpochs = new HashMap<>();
  private final Set<Connection> watchedConnections = new HashSet<>();

  /** Registers the handler of stream commands with the transport. */
  public StreamWorker(WorkerContext context, BatchHolder holder) {
    this.holder = holder;
    this.context = context;
    budget = new StateBudget(context.memoryPool());
    context
        .transport()
        .registerHandler(
            StreamCommand.class,
            (command, origin) -> handleCommand(command, origin.getConnection()));
    context
        .transport()
        .registerHandler(
            StageFiles.class,
            (request, origin) ->
                BatchHolder.sendReply(
                    origin,
                    findStager(request.job())
                        .map(stager -> stager.stageFiles(origin.getPayload()))
                        .orElseGet(() ->
                            CompletableFuture.failedFuture(
                                new IOException(
                                    "the epoch %s has ended".formatted(request.job()))))));
  }

  public synchronized boolean hasTasks() {
    return !jobs.isEmpty();
  }

  /**
   * Deletes the local state of the jobs without tasks here. A deployment deletes the unreferenced
   * state of its own job.
   */
  public synchronized void deleteIdleState() {
    Sets.difference(minimumEpochs.keySet(), jobs.keySet())
        .forEach(jobId -> context.segmentStore().deleteSegments(jobId, ""));
  }

  /** See {@link DeployedJob#reportHeapExhaustion}. */
  public synchronized void reportHeapExhaustion() {
    jobs.values().forEach(DeployedJob::reportHeapExhaustion);
  }

  @Override
  public synchronized void close() {
    List.copyOf(jobs.keySet()).forEach(this::stopJob);
  }

  private synchronized void handleCommand(StreamCommand command, Connection master) {
    JobEpoch job = command.job();
    long minimumEpoch = minimumEpochs.getOrDefault(job.jobId(), 0L);
    if (command instanceof StreamCommand.Stop stop
        && stop.deletesLocalSnapshots()
        && (!jobs.containsKey(job.jobId()) || job.epoch() >= minimumEpoch)) {
      context.segmentStore().deleteSegments(job.jobId(), "");
    }
    if (job.epoch() < minimumEpoch) {
      return;
    }
    DeployedJob current = jobs.get(job.jobId());
    DeployedJob deployed = current != null && current.getEpoch().equals(job) ? current : null;
    switch (command) {
      case StreamCommand.Stop _ -> {
        minimumEpochs.put(job.jobId(), job.epoch() + 1);
        stopJob(job.jobId());
      }
      case StreamCommand.StartDeployments start -> {
        if (deployed == null) {
          minimumEpochs.put(job.jobId(), job.epoch());
          stopJob(job.jobId());
        }
        jobs.computeIfAbsent(
                job.jobId(),
                _ -> new DeployedJob(context, holder, start.deployments().getFirst(), master))
            .startDeployments(start.deployments(), budget);
        if (watchedConnections.add(master)) {
          master.getCloseFuture().thenRun(() -> removeMaster(master));
        }
      }
      case StreamCommand.StopDeployment stop when deployed != null -> deployed.stopDeployment(stop);
      case StreamCommand.TriggerCheckpoint trigger when deployed != null ->
          deployed.triggerCheckpoint(trigger);
      case StreamCommand.PublishMessages publication when deployed != null ->
          deployed
              .findDeployment(publication.deploymentNumber())
              .ifPresent(deployment -> deployment.publishMessages(publication));
      case StreamCommand.CompactFiles compaction when deployed != null ->
          deployed
              .findDeployment(compaction.deploymentNumber())
              .ifPresent(deployment -> deployment.startCompaction(compaction));
      case StreamCommand.ReleaseBatches release ->
          findStager(job).ifPresent(stager -> stager.releaseBatches(release.count()));
      default -> {}
    }
  }

  private synchronized Optional<FileStager> findStager(JobEpoch epoch) {
    return Optional.ofNullable(jobs.get(epoch.jobId()))
        .filter(job -> job.getEpoch().equals(epoch))
        .map(DeployedJob::getStager);
  }

  private synchronized void removeMaster(Connection master) {
    watchedConnections.remove(master);
    jobs.values().stream()
        .filter(job -> job.isCoordinatedBy(master))
        .map(job -> job.getEpoch().jobId())
        .toList()
        .forEach(this::stopJob);
  }

  private void stopJob(String jobId) {
    DeployedJob job = jobs.remove(jobId);
    if (job != null) {
      job.stopTasks();
    }
  }
}
