package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.Resources;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.OutputCounters;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deployments of one epoch. Starts and stops them as the job's outputs change in the log, while
 * the others continue. Not thread-safe.
 */
final class Deployments {
  private static final Logger LOGGER = LoggerFactory.getLogger(Deployments.class);
  private static final String STALL_ERROR =
      "a worker has not committed a Kafka transaction in time";

  private final JobEpoch job;
  private final MetadataLog log;
  private final StreamTables tables;
  private final JobHistory history;
  private final BiConsumer<NodeAddress, StreamCommand> sender;
  private final Consumer<RunningDeployment> stopListener;

  /** By number. */
  private final Map<Integer, RunningDeployment> running = new TreeMap<>();

  /** The started groups that have nothing to run. */
  private final List<OutputGroup> stoppedGroups = new ArrayList<>();

  /** By output id, the monotonic time before which a failed output does not start again. */
  private final Map<String, Long> restartMillis = new HashMap<>();

  private final Map<String, Integer> firstReaderIndexes = new HashMap<>();

  /** The outputs whose deployments have stopped since the last start. */
  private final Set<String> interruptedIds = new HashSet<>();

  private List<NodeAddress> workers = List.of();
  private int nextNumber;
  private long examinedVersion = -1;
  private long startMillis = Long.MIN_VALUE;

  Deployments(
      JobEpoch job,
      MetadataLog log,
      StreamTables tables,
      JobHistory history,
      BiConsumer<NodeAddress, StreamCommand> sender,
      Consumer<RunningDeployment> stopListener) {
    this.stopListener = stopListener;
    this.job = job;
    this.log = log;
    this.tables = tables;
    this.history = history;
    this.sender = sender;
  }

  List<NodeAddress> getWorkers() {
    return workers;
  }

  void setWorkers(List<NodeAddress> selected) {
    workers = selected;
  }

  Collection<RunningDeployment> getAll() {
    return running.values();
  }

  List<RunningDeployment> list(Predicate<RunningDeployment> isSelected) {
    return running.values().stream().filter(isSelected).toList();
  }

  @Nullable RunningDeployment find(DeploymentId id) {
    return id.job().equals(job) ? running.get(id.number()) : null;
  }

  /** Returns the monotonic time at which a group can be waiting to start. */
  long getStartMillis() {
    return startMillis;
  }

  /** Returns true if the log has other outputs than at the last {@link #applyChanges}. */
  boolean hasChanges() {
    return log.getLocalSnapshot().getVersion(StreamCatalog.OUTPUTS.name(), null) != examinedVersion;
  }

  /**
   * Compares the deployments with the log. One whose group has changed stops at once if none of its
   * work can commit, and otherwise after its next checkpoint.
   */
  void applyChanges(long nowMillis) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    examinedVersion = snapshot.getVersion(StreamCatalog.OUTPUTS.name(), null);
    Set<Map<String, Long>> currentVersions =
        OutputGroup.listGroups(snapshot, job.jobId()).stream()
            .map(OutputGroup::versions)
            .collect(Collectors.toCollection(HashSet::new));
    stoppedGroups.removeIf(group -> !currentVersions.remove(group.versions()));
    for (RunningDeployment deployment : List.copyOf(running.values())) {
      Deployment plan = deployment.getPlan();
      if (currentVersions.remove(plan.group().versions())) {
        continue;
      }
      Set<String> staleIds = plan.group().findStaleIds(snapshot);
      if (plan.outputs().stream().allMatch(output -> staleIds.contains(output.getId()))) {
        stopDeployment(deployment);
      } else if (deployment.isLagging()
          && plan.group().hasOtherVersions(snapshot)
          && staleIds.isEmpty()) {
        // A rescale can be the remedy for a long checkpoint.
        stopDeployment(deployment);
      } else if (plan.group().hasOtherVersions(snapshot)
          || !plan.hasRewrites()) { // A new reader waits for the restart that follows a rewrite.
        deployment.markOutdated(staleIds, nowMillis);
      }
    }
    if (!currentVersions.isEmpty()) {
      startMillis = Long.MIN_VALUE;
    }
  }

  /** Returns the groups of {@code snapshot} that should start now. */
  List<OutputGroup> listWaitingGroups(MetadataSnapshot snapshot, long nowMillis) {
    Set<String> unavailableIds = new HashSet<>();
    running
        .values()
        .forEach(deployment -> unavailableIds.addAll(deployment.getPlan().group().getIds()));
    stoppedGroups.forEach(group -> unavailableIds.addAll(group.getIds()));
    restartMillis.values().removeIf(millis -> millis <= nowMillis);
    unavailableIds.addAll(restartMillis.keySet());
    return OutputGroup.listGroups(snapshot, job.jobId()).stream()
        .filter(group -> Collections.disjoint(unavailableIds, group.getIds()))
        .toList();
  }

  /**
   * Sends the tasks of {@code starts} to the workers. {@code failureHandler} gets the failure of
   * each that cannot start, after the others have started.
   */
  void startDeployments(
      List<DeploymentStart> starts,
      Deployment.IntervalSettings settings,
      @Nullable String packPrefix,
      boolean stagesFiles,
      long nowMillis,
      long dueMillis,
      Consumer<RuntimeException> failureHandler) {
    startMillis = restartMillis.values().stream().reduce(Long.MAX_VALUE, Math::min);
    Map<String, Map<KeyGroupId, Integer>> assignments = assignKeyGroups(starts);
    List<List<StreamCommand.Deploy>> commands = new ArrayList<>();
    List<RuntimeException> failures = new ArrayList<>();
    boolean hasAttachedStart = false;

    for (DeploymentStart start : starts) {
      if (!start.needsTasks()) {
        stoppedGroups.add(start.group());
        continue;
      }
      Map<KeyGroupId, Integer> keyedWorkers = new LinkedHashMap<>();
      start
          .outputs()
          .forEach(
              output -> keyedWorkers.putAll(assignments.getOrDefault(output.getId(), Map.of())));
      Deployment plan = null;
      try {
        plan =
            Deployment.create(
                new DeploymentId(job, nextNumber++),
                start,
                workers,
                keyedWorkers,
                log,
                tables,
                nowMillis);
        CheckpointInterval interval = plan.buildInterval(log, start.firstCheckpointId(), settings);
        boolean isAttached = startsAttached(start);
        commands.add(
            plan.buildCommands(
                start, isAttached, firstReaderIndexes, interval, packPrefix, stagesFiles));
        hasAttachedStart |= isAttached;
        running.put(
            plan.id().number(),
            new RunningDeployment(
                plan, interval, dueMillis, new Attachment(isAttached, nowMillis)));
        LOGGER.info(
            "Stream deployment {} runs {} outputs on {} from checkpoint {}",
            plan.id(),
            plan.outputs().size(),
            workers,
            interval.checkpointId());
      } catch (RuntimeException | StackOverflowError e) {
        Resources.closeAll(plan);
        startMillis = Long.MIN_VALUE;
        failures.add(e instanceof RuntimeException failure ? failure : QueryException.from(e));
      }
    }
    if (hasAttachedStart) {
      // It first joins the readers of the others.
      running.values().forEach(deployment -> deployment.postponeCheckpoint(dueMillis));
    }
    for (int index = 0; index < workers.size() && !commands.isEmpty(); index++) {
      int workerIndex = index;
      sender.accept(
          workers.get(index),
          new StreamCommand.StartDeployments(
              job, commands.stream().map(parts -> parts.get(workerIndex)).toList()));
    }
    for (List<StreamCommand.Deploy> parts : commands) {
      startPublications(requireNonNull(find(parts.getFirst().id())), nowMillis);
    }
    history.recordDeployment(
        workers.size()
            + running.values().stream()
                .mapToInt(deployment -> deployment.getPlan().keyGroupWorkers().size())
                .sum());
    // The start can have read a later version than the last comparison.
    examinedVersion = starts.isEmpty() ? examinedVersion : -1;
    failures.forEach(failureHandler);
  }

  /** An output that has never committed can have a long first checkpoint. */
  private boolean startsAttached(DeploymentStart start) {
    return !start.hasLongFirstCheckpoint()
        && start.outputs().stream()
            .allMatch(output ->
                !history.isDetached(output.getId())
                    && start
                        .snapshot()
                        .get(OutputCounters.KEYSPACE, output.getId())
                        .map(OutputCounters::lastCommitId)
                        .isPresent());
  }

  void startPublications(RunningDeployment deployment, long nowMillis) {
    Deployment plan = deployment.getPlan();
    for (String outputId : plan.publications().endStalledAttempts(nowMillis)) {
      LOGGER.warn("Stream job {} will publish output {} again: {}", job, outputId, STALL_ERROR);
      history.setPublicationError(outputId, STALL_ERROR);
    }
    plan.publications()
        .startPublications(plan.id(), log.getLocalSnapshot(), workers, sender, nowMillis);
  }

  /**
   * Stops the deployments of {@code outputIds}, which start again no earlier than {@code millis}.
   */
  void restartOutputs(Collection<String> outputIds, long millis) {
    outputIds.forEach(outputId -> restartMillis.put(outputId, millis));
    outputIds.forEach(history::detachOutput);
    list(deployment -> !Collections.disjoint(deployment.getPlan().group().getIds(), outputIds))
        .forEach(this::stopDeployment);
    startMillis = Long.MIN_VALUE;
  }

  void stopDeployment(RunningDeployment deployment) {
    Deployment plan = deployment.getPlan();
    if (running.remove(plan.id().number()) == null) {
      return;
    }
    plan.close();
    startMillis = Long.MIN_VALUE;
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    List<String> stoppedIds = new ArrayList<>();
    for (StreamOutput output : plan.outputs()) {
      interruptedIds.add(output.getId());
      if (snapshot
          .get(StreamCatalog.OUTPUTS, output.getId())
          .filter(StreamOutput::isRunning)
          .isEmpty()) {
        stoppedIds.add(output.getId());
        history.detachOutput(output.getId());
      }
    }
    StreamCommand command = new StreamCommand.StopDeployment(job, plan.id().number(), stoppedIds);
    workers.forEach(worker -> sender.accept(worker, command));
    stopListener.accept(deployment);
  }

  /**
   * Stops the outdated deployments that belong to one group with an output that has stopped, which
   * would otherwise wait for their checkpoints.
   */
  void stopConnectedDeployments() {
    List<RunningDeployment> candidates =
        list(deployment -> deployment.isOutdated() || deployment.getPlan().hasRewrites());
    Set<String> waitingIds = Set.copyOf(interruptedIds);
    interruptedIds.clear();
    if (candidates.isEmpty() || waitingIds.isEmpty()) {
      return;
    }
    for (OutputGroup group : OutputGroup.listGroups(log.getLocalSnapshot(), job.jobId())) {
      if (!Collections.disjoint(waitingIds, group.getIds())) {
        candidates.stream()
            .filter(deployment ->
                !Collections.disjoint(deployment.getPlan().group().getIds(), group.getIds()))
            .forEach(this::stopDeployment);
      }
    }
  }

  void stopAll() {
    workers.forEach(worker -> sender.accept(worker, new StreamCommand.Stop(job, false)));
    workers = List.of();
    running.values().forEach(deployment -> deployment.getPlan().close());
    running.clear();
  }

  /** Returns the worker index of each key group of {@code starts}, by output id. */
  private Map<String, Map<KeyGroupId, Integer>> assignKeyGroups(List<DeploymentStart> starts) {
    List<OutputSpec> specs =
        starts.stream().flatMap(start -> start.outputs().stream()).map(StreamOutput::spec).toList();
    Map<String, Map<KeyGroupId, Integer>> assignments = new HashMap<>();
    if (specs.isEmpty()) {
      return assignments;
    }

    // Each source starts at another worker.
    specs.stream()
        .flatMap(spec -> spec.sourceIds().stream())
        .sorted()
        .forEach(sourceId -> firstReaderIndexes.putIfAbsent(sourceId, firstReaderIndexes.size()));
    Set<String> runningIds = new HashSet<>();
    running
        .values()
        .forEach(deployment ->
            deployment.getPlan().outputs().forEach(output -> runningIds.add(output.getId())));
    history
        .assignTasks(specs, workers, runningIds)
        .forEach((task, workerIndex) ->
            assignments
                .computeIfAbsent(task.outputId(), _ -> new LinkedHashMap<>())
                .put(task, workerIndex));
    return assignments;
  }
}
