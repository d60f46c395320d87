package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.JobInventory;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.stage.Simulation.Mechanism;
import io.crossdock.vector.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A worker that follows the protocol, and computes the lineage of each output instead of rows. */
final class SimulatedWorker extends StubWorker {
  private static final TaskMetrics METRICS = new TaskMetrics(1, 1, 1, 0, 1000, 0, 1000);

  /**
   * A unit of a stage's input: a split, a partition, or a join's partition from one producer.
   *
   * @param producerIndex the task of the probe side's stage, or -1 if the stage is not a join
   */
  record InputKey(int stageId, int index, int producerIndex) {}

  /**
   * The inputs that contributed to an output, each with a value that an indeterminate rerun
   * changes.
   */
  record Lineage(Map<InputKey, Long> values) {
    void merge(Lineage other) {
      other.values.forEach((key, value) -> {
        Long previous = values.put(key, value);
        if (previous != null && !previous.equals(value)) {
          throw new AssertionError("two indeterminate attempts of " + key + " are mixed");
        }
      });
    }
  }

  /** A task of an input stage. */
  private record Producer(int stageId, int taskIndex) {}

  private record Deployment(
      StartStage message, Map<Producer, TaskCommit> commits, Map<Integer, Integer> taskCounts) {
    void addCommits(int stageId, int taskCount, List<TaskCommit> added) {
      taskCounts.put(stageId, taskCount);
      added.forEach(commit -> commits.put(new Producer(stageId, commit.taskIndex()), commit));
    }

    boolean isComplete() {
      return commits.size() == countProducers();
    }

    int countProducers() {
      return taskCounts.values().stream().mapToInt(count -> count).sum();
    }
  }

  private static final class RunningAttempt {
    final TaskAssignment assignment;
    final Deployment deployment;
    final boolean hasStartedEarly;
    final Map<Producer, TaskCommit> readCommits = new LinkedHashMap<>();
    Producer lostProducer;
    TaskCommit lostCommit;
    final List<Split> splits = new ArrayList<>();
    boolean hasLastGrant = true;
    boolean awaitsGrant;

    void addGrant(ShardGrant grant) {
      assertThat(grant.shards()).isEmpty();
      splits.addAll(grant.splits());
      hasLastGrant = grant.isLast();
      awaitsGrant = false;
    }

    RunningAttempt(TaskAssignment assignment, Deployment deployment) {
      this.assignment = assignment;
      this.deployment = deployment;
      hasStartedEarly = !deployment.isComplete();
      assignment.splits().values().forEach(splits::addAll);
      if (assignment.firstGrant() != null) {
        addGrant(assignment.firstGrant());
      }
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isWaiting() {
      if (awaitsGrant) {
        return true;
      }
      return lostProducer != null
          ? deployment.commits().get(lostProducer) == lostCommit
          : readCommits.size() == deployment.commits().size()
              && readCommits.size() < deployment.countProducers();
    }
  }

  final Queue<MasterMessage> inbox = new ConcurrentLinkedQueue<>();
  final Queue<WorkerMessage> outbox = new ArrayDeque<>();
  final Set<SegmentId> segments = new LinkedHashSet<>();

  /** Whether no attempt finishes here, although messages are handled and heartbeats sent. */
  boolean isHung;

  /** Whether the process does nothing. Reads from it neither end nor fail. */
  boolean isFrozen;

  boolean hasUnansweredProbe;
  boolean isDiskShort;

  /** Whether the worker has exhausted its heap, and exits when its reports have been delivered. */
  private boolean isExiting;

  private static final long MILLIS_PER_HEARTBEAT = 5000;

  private final Map<AttemptId, Long> stalledMillis = new HashMap<>();
  private final Simulation simulation;
  private final Map<String, Deployment> stages = new HashMap<>();
  private final Map<AttemptId, RunningAttempt> running = new LinkedHashMap<>();
  private final Map<AttemptId, TaskFinished> finished = new LinkedHashMap<>();
  private final Queue<AttemptId> unreplicated = new ArrayDeque<>();

  SimulatedWorker(Simulation simulation, int number, int coreCount) {
    super(number, coreCount, 1L << 30);
    this.simulation = simulation;
  }

  /** Adds the steps that this worker can take next. */
  void collectSteps(List<Runnable> steps) {
    if (isExiting) {
      if (outbox.isEmpty()) {
        steps.add(this::close);
      }
      return;
    }
    if (!inbox.isEmpty()) {
      steps.add(() -> handleMessage(inbox.remove()));
    }
    if (!isHung) {
      listActiveAttempts().forEach(attempt -> steps.add(() -> advanceAttempt(attempt)));
    }
    if (!unreplicated.isEmpty()) {
      steps.add(() -> {
        AttemptId attempt = unreplicated.remove();
        replicateOutput(attempt).ifPresent(holder -> reportReplica(attempt, holder));
      });
    }
  }

  private List<AttemptId> listActiveAttempts() {
    return running.keySet().stream().filter(id -> !running.get(id).isWaiting()).toList();
  }

  /** Fails the attempts that wait for a commit, as a worker does when its memory is short. */
  void failWaitingAttempts() {
    running.keySet().stream()
        .filter(id -> running.get(id).isWaiting())
        .toList()
        .forEach(id -> failAttempt(id, FailureKind.LOST_INPUT, null));
  }

  private void failAttempt(AttemptId attempt, FailureKind kind, SegmentId lostInput) {
    running.remove(attempt);
    outbox.add(
        new WorkerMessage.TaskFailed(
            attempt, kind, SqlState.IO_ERROR, "injected", lostInput, METRICS));
  }

  /** Queues a heartbeat. Stalls age only if {@code advancesTime}. */
  void sendHeartbeat(boolean advancesTime) {
    List<StalledAttempt> stalled = new ArrayList<>();
    if (isHung) {
      for (AttemptId attempt : listActiveAttempts()) {
        stalled.add(
            new StalledAttempt(
                attempt,
                stalledMillis.merge(attempt, advancesTime ? MILLIS_PER_HEARTBEAT : 0, Long::sum)));
      }
    }
    outbox.add(
        new WorkerMessage.Heartbeat(
            0,
            0,
            isDiskShort ? 1 : 0,
            1,
            ClassUsage.NONE,
            running.size(),
            false,
            stalled,
            List.of(),
            0));
  }

  long countRunningAttempts(String jobId) {
    return running.keySet().stream().filter(attempt -> attempt.jobId().equals(jobId)).count();
  }

  boolean isClean() {
    return running.isEmpty() && segments.isEmpty() && stages.isEmpty();
  }

  JobInventory adoptJob(String jobId) {
    running.keySet().removeIf(attempt -> attempt.jobId().equals(jobId));
    return new JobInventory(
        finished.values().stream()
            .filter(report -> report.attempt().jobId().equals(jobId))
            .toList(),
        List.copyOf(segments));
  }

  private void handleMessage(MasterMessage message) {
    switch (message) {
      case StartStage start -> {
        Deployment deployment = new Deployment(start, new LinkedHashMap<>(), new HashMap<>());
        start
            .inputs()
            .forEach((stageId, list) ->
                deployment.addCommits(stageId, list.taskCount(), list.commits()));
        stages.put(start.jobId() + "/" + start.stage().id(), deployment);
      }
      case MasterMessage.AddCommits added -> {
        Deployment deployment = stages.get(added.jobId() + "/" + added.stageId());
        simulation.mechanismCounts.add(
            Mechanism.DIVIDED_TASK,
            added.taskCount() - deployment.taskCounts().get(added.inputStageId()));
        deployment.addCommits(added.inputStageId(), added.taskCount(), added.commits());
      }
      case MasterMessage.StartTasks start -> start.tasks().forEach(this::startAttempt);
      case MasterMessage.GrantShards granted -> {
        if (running.containsKey(granted.attempt())) {
          running.get(granted.attempt()).addGrant(granted.grant());
          simulation.mechanismCounts.add(Mechanism.CLAIM, granted.grant().splits().size());
        }
      }
      case MasterMessage.CancelTask cancel -> {
        running.remove(cancel.attempt());
        deleteSegments(cancel.attempt().getOutputSegmentId()::equals);
        finished.remove(cancel.attempt());
      }
      case MasterMessage.FinishStage finish ->
          stages.remove(finish.jobId() + "/" + finish.stageId());
      case MasterMessage.ReleaseStage release ->
          releaseOutputs(release.jobId(), AttemptId.getStagePrefix(release.stageId()));
      case MasterMessage.SuspectPeers _, MasterMessage.SetRemainingWork _ -> {}
      case MasterMessage.ReleaseJob release -> releaseJob(release.jobId());
      default -> throw new AssertionError("unexpected message " + message);
    }
  }

  void releaseJob(String jobId) {
    releaseOutputs(jobId, "");
    stages.values().removeIf(stage -> stage.message().jobId().equals(jobId));
  }

  private void releaseOutputs(String jobId, String prefix) {
    Predicate<SegmentId> matches = id -> id.jobId().equals(jobId) && id.name().startsWith(prefix);
    running.keySet().removeIf(attempt -> matches.test(attempt.getOutputSegmentId()));
    deleteSegments(matches);
  }

  private void deleteSegments(Predicate<SegmentId> matches) {
    Set<SegmentId> own =
        finished.keySet().stream()
            .map(AttemptId::getOutputSegmentId)
            .filter(matches)
            .collect(Collectors.toSet());
    simulation.getAliveWorkers().forEach(peer -> peer.segments.removeAll(own));
    segments.removeIf(matches);
  }

  private void startAttempt(TaskAssignment assignment) {
    AttemptId attempt = assignment.attempt();
    Deployment stage = stages.get(attempt.jobId() + "/" + attempt.stageId());
    assertThat(stage).as("stage of %s", attempt).isNotNull();
    simulation.recordAttemptStart(attempt);
    running.put(attempt, new RunningAttempt(assignment, stage));
    assertThat(running.keySet())
        .filteredOn(
            other -> other.jobId().equals(attempt.jobId()) && other.stageId() == attempt.stageId())
        .hasSizeLessThanOrEqualTo(identity.coreCount());
    assertThat(assignment.driverCount()).isBetween(1, identity.coreCount());
    if (simulation.keepsAllOutputs()) {
      assertThat(running.values())
          .filteredOn(other ->
              other.assignment.attempt().jobId().equals(attempt.jobId()) && !other.hasStartedEarly)
          .hasSizeLessThanOrEqualTo(identity.coreCount());
    }
    simulation.mechanismCounts.add(Mechanism.SEVERAL_DRIVERS, assignment.driverCount() > 1 ? 1 : 0);
    simulation.mechanismCounts.add(Mechanism.EARLY_START, stage.isComplete() ? 0 : 1);
  }

  private void advanceAttempt(AttemptId attempt) {
    if (simulation.exhaustsHeap(attempt.jobId())) {
      boolean isIsolated = running.get(attempt).assignment.isIsolated();
      outbox.add(
          new WorkerMessage.HeapExhausted(
              isIsolated ? List.of(attempt) : List.copyOf(running.keySet()), isIsolated));
      isExiting = true;
      return;
    }
    RunningAttempt task = running.get(attempt);
    if (simulation.drawWorkerError()) {
      failAttempt(attempt, FailureKind.WORKER_ERROR, null);
    } else if (!task.hasLastGrant) {
      task.awaitsGrant = true;
      outbox.add(new WorkerMessage.ClaimShards(attempt, 0));
    } else if (readInputs(attempt, task)) {
      running.remove(attempt);
      finishAttempt(attempt, task);
    }
  }

  /** Reads the outputs that have been committed, and returns whether those were all. */
  private boolean readInputs(AttemptId attempt, RunningAttempt task) {
    if (task.lostProducer != null) {
      SegmentId lostId = task.lostCommit.output().id();
      SegmentRef replacement = task.deployment.commits().get(task.lostProducer).output();
      task.lostProducer = null;
      boolean isPartlyRead = simulation.random.nextInt(4) == 0;
      if (replacement == null || (isPartlyRead && !replacement.id().equals(lostId))) {
        failAttempt(attempt, FailureKind.LOST_INPUT, lostId);
        return false;
      }
      simulation.mechanismCounts.add(Mechanism.REPLACED_INPUT);
    }
    for (Map.Entry<Producer, TaskCommit> entry : task.deployment.commits().entrySet()) {
      SegmentRef input = entry.getValue().output();
      if (input != null
          && !task.readCommits.containsKey(entry.getKey())
          && simulation.isOnFrozenWorker(input)) {
        // The reader reports nothing, and waits until the commit is superseded.
        task.lostProducer = entry.getKey();
        task.lostCommit = entry.getValue();
        return false;
      }
      if (input != null
          && !task.readCommits.containsKey(entry.getKey())
          && !simulation.isReadable(input)) {
        task.lostProducer = entry.getKey();
        task.lostCommit = entry.getValue();
        outbox.add(new WorkerMessage.InputLost(attempt, input, "lost"));
        return false;
      }
      task.readCommits.putIfAbsent(entry.getKey(), entry.getValue());
    }
    return task.readCommits.size() == task.deployment.countProducers();
  }

  private void finishAttempt(AttemptId attempt, RunningAttempt task) {
    StartStage message = task.deployment.message();
    Lineage lineage = new Lineage(new HashMap<>());
    Map<Integer, List<SegmentId>> inputsByStageId = new TreeMap<>();
    task.readCommits.forEach((producer, commit) -> {
      if (commit.output() != null) {
        lineage.merge(simulation.lineages.get(commit.output().id()));
        inputsByStageId
            .computeIfAbsent(producer.stageId(), _ -> new ArrayList<>())
            .add(commit.output().id());
      }
    });
    assertThat(inputsByStageId).hasSameSizeAs(message.inputs());
    inputsByStageId.values().forEach(inputs -> Simulation.checkEachInputOnce(inputs, simulation));
    Stage stage = message.stage();
    List<InputKey> keys = listInputKeys(task);
    long value = stage.isIndeterminate() ? simulation.random.nextLong() : 0;
    keys.forEach(key -> lineage.values().put(key, value));
    SegmentId id = attempt.getOutputSegmentId();
    simulation.lineages.put(id, lineage);
    simulation.inputKeys.put(id, keys);

    boolean isInline = simulation.random.nextInt(5) == 0;
    long[] partitionBytes = simulation.random.longs(stage.partitionCount(), 1, 200_000).toArray();
    partitionBytes[partitionBytes.length / 2] *= stage.id() % 2 == 0 ? 30 : 1;
    if (stage.root() instanceof PlanNode.Limit) {
      partitionBytes[0] = 1 + simulation.random.nextLong(RandomPlans.ROW_LIMIT * 2 / 3);
      simulation.limitedRowCounts.put(id, partitionBytes[0]);
    }
    boolean isWrite = stage.root() instanceof PlanNode.TableWrite;
    List<NodeAddress> holders = new ArrayList<>(List.of(identity.address()));
    if (!isInline && !isWrite) {
      segments.add(id);
      if (message.replication() == Replication.AWAITED) {
        replicateOutput(attempt).ifPresent(holders::add);
      } else {
        unreplicated.add(attempt);
      }
    }
    SegmentRef output =
        isInline ? new SegmentRef(id, List.of(), null, new byte[0]) : SegmentRef.of(id, holders);
    WrittenFile file = new WrittenFile(id.name(), 1, 1, List.of(), List.of(), List.of());
    TaskFinished report =
        new TaskFinished(
            attempt,
            isWrite ? null : output,
            PartitionSizes.summarizeSizes(partitionBytes, partitionBytes),
            new WriteResult(isWrite ? List.of(file) : List.of(), List.of(), 0),
            METRICS);
    finished.put(attempt, report);
    outbox.add(report);
    holders.stream().skip(1).forEach(holder -> reportReplica(attempt, holder));
  }

  private List<InputKey> listInputKeys(RunningAttempt task) {
    TaskAssignment assignment = task.assignment;
    Deployment deployment = task.deployment;
    StartStage stage = deployment.message();
    int stageId = assignment.attempt().stageId();
    List<InputKey> keys = new ArrayList<>();
    task.splits.forEach(split ->
        keys.add(new InputKey(stageId, (int) ((Split.File) split).file().startOffset(), -1)));
    List<Integer> producerIndexes = List.of(-1);
    if (!stage.stage().root().findNodes(PlanNode.Join.class).isEmpty()) {
      int probeStageId = stage.stage().getExchangeReads().getFirst().stageId();
      int producerCount = deployment.taskCounts().get(probeStageId);
      simulation.producerCounts.put(stage.jobId() + "/" + stageId, producerCount);
      ProducerRange range =
          assignment
              .producerRanges()
              .getOrDefault(probeStageId, new ProducerRange(0, producerCount));
      producerIndexes = IntStream.range(range.first(), range.end()).boxed().toList();
    }
    simulation.mechanismCounts.add(Mechanism.SPLIT_PARTITION, assignment.producerRanges().size());
    for (int producerIndex : producerIndexes) {
      IntStream.range(
              assignment.firstPartition(),
              Math.max(assignment.endPartition(), stage.inputs().isEmpty() ? 0 : 1))
          .forEach(partition -> keys.add(new InputKey(stageId, partition, producerIndex)));
    }
    return keys;
  }

  /** Returns the holder of the new replica. */
  private Optional<NodeAddress> replicateOutput(AttemptId attempt) {
    List<SimulatedWorker> peers =
        simulation.getAliveWorkers().stream().filter(peer -> peer != this).toList();
    if (peers.isEmpty() || !segments.contains(attempt.getOutputSegmentId())) {
      return Optional.empty();
    }
    SimulatedWorker peer = peers.get(simulation.random.nextInt(peers.size()));
    peer.segments.add(attempt.getOutputSegmentId());
    return Optional.of(peer.identity.address());
  }

  private void reportReplica(AttemptId attempt, NodeAddress holder) {
    outbox.add(new WorkerMessage.SegmentReplicated(attempt, holder));
  }

  @Override
  public void send(Lane lane, Object message, ByteBuffer... payload) {
    if (message instanceof MasterMessage.Probe) {
      hasUnansweredProbe = true;
      return;
    }
    inbox.add(
        (MasterMessage) (message instanceof EncodedMessage encoded ? encoded.message() : message));
  }
}
