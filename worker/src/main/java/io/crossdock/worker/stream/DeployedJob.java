package io.crossdock.worker.stream;

import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.execution.scheduler.TaskHandle;
import io.crossdock.plan.CpuShare;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.WorkerContext;
import io.crossdock.worker.staging.BatchHolder;
import io.crossdock.worker.staging.FileStager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The deployments of one epoch of a stream job on this worker, what they share, and their
 * connection to the coordinator. One thread at a time handles the commands; the other methods are
 * thread-safe.
 */
final class DeployedJob {
  /** The account of the CPU scheduler. */
  private record CpuAccount(String jobId, WorkloadClass workloadClass, CpuShare share) {}

  private final WorkerContext worker;
  private final JobEpoch epoch;
  private final Connection master;
  private final CheckpointPacks packs;
  private final @Nullable FileStager stager;
  private final SourceTasks sourceTasks = new SourceTasks(this);
  private final Map<Integer, LocalDeployment> deployments = new HashMap<>();

  /** {@code first} is any deployment of the epoch. */
  DeployedJob(
      WorkerContext worker, BatchHolder holder, StreamCommand.Deploy first, Connection master) {
    this.worker = worker;
    this.master = master;
    epoch = first.id().job();
    packs = new CheckpointPacks(worker, first.packPrefix(), first.workerIndex());
    stager =
        first.stagesFiles()
            ? new FileStager(holder, epoch, first.workers(), first.workerIndex(), master)
            : null;
  }

  WorkerContext getWorker() {
    return worker;
  }

  JobEpoch getEpoch() {
    return epoch;
  }

  @Nullable FileStager getStager() {
    return stager;
  }

  CheckpointPacks getPacks() {
    return packs;
  }

  boolean isCoordinatedBy(Connection connection) {
    return master.equals(connection);
  }

  Optional<LocalDeployment> findDeployment(int number) {
    return Optional.ofNullable(deployments.get(number));
  }

  void startDeployments(List<StreamCommand.Deploy> deploys, StateBudget budget) {
    deleteUnreferencedSegments(deploys);

    List<Subscription> subscriptions = new ArrayList<>();
    for (StreamCommand.Deploy deploy : deploys) {
      LocalDeployment deployment = new LocalDeployment(this, deploy, budget);
      deployments.put(deploy.id().number(), deployment);
      subscriptions.addAll(deployment.getSubscriptions());
      deployment.startKeyedTasks();
    }
    sourceTasks.addSubscriptions(subscriptions);
  }

  void stopDeployment(StreamCommand.StopDeployment command) {
    LocalDeployment deployment = deployments.remove(command.deploymentNumber());
    if (deployment != null) {
      deployment.stopTasks();
      sourceTasks.notifyTasks(() -> {});
    }
    for (String outputId : command.stoppedOutputIds()) {
      worker.segmentStore().deleteSegments(epoch.jobId(), getSegmentPrefix(outputId));
    }
  }

  void triggerCheckpoint(StreamCommand.TriggerCheckpoint trigger) {
    forEachBarrier(trigger, LocalDeployment::prepareCheckpoint);
    sourceTasks.notifyTasks(() -> forEachBarrier(trigger, LocalDeployment::triggerCheckpoint));
  }

  void stopTasks() {
    deployments.values().forEach(LocalDeployment::stopTasks);
    sourceTasks.close();
    Resources.closeAll(packs, stager);
  }

  /** See {@link LocalDeployment#reportHeapExhaustion}. */
  void reportHeapExhaustion() {
    List<StreamTask> tasks = sourceTasks.listTasks();
    deployments.values().forEach(deployment -> deployment.reportHeapExhaustion(tasks));
  }

  void sendReport(StreamReport report) {
    master.send(Lane.CONTROL, report);
  }

  TaskHandle submitTask(WorkloadClass workloadClass, CpuShare share, CooperativeTask task) {
    CpuAccount account = new CpuAccount(epoch.jobId(), workloadClass, share);
    worker.cpuScheduler().assignShare(account, workloadClass, share);
    return worker.cpuScheduler().submit(account, workloadClass, task);
  }

  private void forEachBarrier(
      StreamCommand.TriggerCheckpoint trigger,
      BiConsumer<LocalDeployment, StreamCommand.Barrier> action) {
    for (StreamCommand.Barrier barrier : trigger.barriers()) {
      findDeployment(barrier.deploymentNumber())
          .ifPresent(deployment -> action.accept(deployment, barrier));
    }
  }

  /** Local copies only speed up a restore: every referenced snapshot is also in the blob store. */
  private void deleteUnreferencedSegments(List<StreamCommand.Deploy> deploys) {
    List<StreamCommand.OutputState> outputs =
        deploys.stream().flatMap(deploy -> deploy.outputs().stream()).toList();
    Set<String> referenced =
        outputs.stream()
            .flatMap(output -> output.state().files().stream())
            .map(file -> file.segment().name())
            .collect(Collectors.toSet());
    List<String> prefixes =
        deployments.isEmpty()
            ? List.of("")
            : outputs.stream().map(output -> getSegmentPrefix(output.spec().outputId())).toList();
    worker.segmentStore().listSegments(epoch.jobId()).stream()
        .filter(id -> !referenced.contains(id.name()))
        .filter(id -> prefixes.stream().anyMatch(id.name()::startsWith))
        .forEach(worker.segmentStore()::deleteSegment);
  }

  private static String getSegmentPrefix(String outputId) {
    return outputId + "-";
  }
}
