package io.crossdock.scheduler.stage;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.exchange.SegmentId;
import io.crossdock.execution.scheduler.CpuScheduler;
import io.crossdock.execution.scheduler.RunQueue;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.WorkloadClass;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A worker whose attempts take simulated time. Its cores serve peers' requests, and run quanta in
 * the order of the real {@link RunQueue}.
 */
final class TimedWorker extends StubWorker {
  private static final double QUANTUM_SECONDS = 0.005;
  private static final double HEARTBEAT_SECONDS = 0.5;
  private static final double MIN_LINK_SECONDS = 0.0004;
  private static final double MEAN_JITTER_SECONDS = 0.001;
  private static final double REPLICATION_SECONDS = 0.1;

  /** The CPU time of a byte and of a request, on each of the two machines. */
  static final double SECONDS_PER_BYTE = 10e-9;

  static final double SECONDS_PER_REQUEST = 0.0003;

  /** The part of an attempt's core time that is its own CPU time, and not that of other threads. */
  private static final double TASK_CPU_FRACTION = 0.6;

  /** One thread of {@code attempt}, or of a stream's checkpoint if that is null. */
  private record Driver(RunQueue.Job job, @Nullable TimedAttempt attempt) {}

  /** The relative speed of a core that is not stolen. */
  double processorSpeed = 1;

  double stolenFraction;
  double streamFraction;

  /** The core time that attempts and requests have used, stolen time included. */
  double busySeconds;

  final TimedCluster cluster;
  private final Map<String, TimedAttempt.Deployment> stages = new HashMap<>();
  private final Map<AttemptId, TimedAttempt> attempts = new LinkedHashMap<>();
  private final Map<String, RunQueue.Job> jobs = new HashMap<>();
  private final RunQueue.Job streamJob = new RunQueue.Job(WorkloadClass.STREAM);
  private final RunQueue<Driver> runQueue;
  private final Set<SegmentId> segments = new HashSet<>();
  private final StubSplitCache splitCache = new StubSplitCache();
  private double requestSeconds;
  private double checkpointSeconds;
  private double queryCpuSeconds;
  private double streamCpuSeconds;
  private double quantumSeconds;
  private boolean isInQuantum;

  /** The arrival of the last message in each direction, which later ones do not overtake. */
  private final double[] arrivalTimes = new double[2];

  TimedWorker(TimedCluster cluster, int number, int coreCount) {
    super(number, coreCount, (long) coreCount << 31);
    this.cluster = cluster;
    runQueue =
        new RunQueue<>(coreCount, CpuScheduler.DEFAULT_BATCH_SHARE, cluster.events::getNanos);
    cluster.events.scheduleRepeatedly(
        cluster.random.nextDouble(HEARTBEAT_SECONDS), HEARTBEAT_SECONDS, this::sendHeartbeat);
  }

  @Override
  public void send(Lane lane, Object message, ByteBuffer... payload) {
    Object decoded = message instanceof EncodedMessage encoded ? encoded.message() : message;
    if (cluster.measuresMaster) {
      cluster.masterMessageBytes += EncodedMessage.of(message).bytes().length;
    }
    transmitMessage(0, () -> handleMessage((MasterMessage) decoded));
  }

  void sendReport(WorkerMessage report) {
    transmitMessage(1, () -> cluster.scheduler.handleReport(identity, report));
  }

  private void transmitMessage(int direction, Runnable delivery) {
    double now = cluster.events.getSeconds();
    double delay =
        MIN_LINK_SECONDS
            + MEAN_JITTER_SECONDS * cluster.random.nextExponential() / (1 - stolenFraction);
    arrivalTimes[direction] = Math.max(arrivalTimes[direction] + 1e-6, now + delay);
    cluster.events.scheduleAfter(
        arrivalTimes[direction] - now,
        () -> {
          if (isAlive) {
            delivery.run();
          }
        });
  }

  private void sendHeartbeat() {
    double streamSeconds = HEARTBEAT_SECONDS * identity.coreCount() * streamFraction;
    streamCpuSeconds += streamSeconds * (1 - stolenFraction);
    quantumSeconds += streamSeconds;
    ClassUsage usage =
        new ClassUsage(
            Map.of(
                WorkloadClass.INTERACTIVE,
                (long) (1e9 * queryCpuSeconds),
                WorkloadClass.STREAM,
                (long) (1e9 * streamCpuSeconds)),
            (long) (1e9 * quantumSeconds),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of());
    sendReport(
        new WorkerMessage.Heartbeat(
            0, 0, 0, 1, usage, attempts.size(), false, List.of(), List.of(), 0));
  }

  private void handleMessage(MasterMessage message) {
    switch (message) {
      case StartStage start ->
          stages.put(start.jobId() + "/" + start.stage().id(), new TimedAttempt.Deployment(start));
      case MasterMessage.AddCommits added ->
          stages
              .get(added.jobId() + "/" + added.stageId())
              .addCommits(added.taskCount(), added.commits());
      case MasterMessage.StartTasks start -> {
        for (TaskAssignment task : start.tasks()) {
          AttemptId id = task.attempt();
          attempts.put(
              id, new TimedAttempt(this, stages.get(id.jobId() + "/" + id.stageId()), task));
        }
      }
      case MasterMessage.UpdateSplitCache update -> splitCache.applyUpdate(update);
      case MasterMessage.AttachSplits splits ->
          stages.get(splits.jobId() + "/" + splits.stageId()).splits =
              splitCache.selectSplits(splits);
      case MasterMessage.GrantShards granted -> {
        if (attempts.containsKey(granted.attempt())) {
          attempts.get(granted.attempt()).addGrant(granted.grant());
        }
      }
      case MasterMessage.CancelTask cancel -> attempts.remove(cancel.attempt());
      case MasterMessage.ReleaseJob release -> {
        attempts.keySet().removeIf(id -> id.jobId().equals(release.jobId()));
        stages.keySet().removeIf(key -> key.startsWith(release.jobId() + "/"));
        jobs.remove(release.jobId());
      }
      case MasterMessage.SetRemainingWork work ->
          Optional.ofNullable(jobs.get(work.jobId()))
              .ifPresent(job -> runQueue.setRemainingWork(job, work.nanosPerCore()));
      case MasterMessage.Probe _ -> sendReport(new WorkerMessage.ProbeReply());
      default -> {}
    }
    startQuantum();
  }

  /** Adds {@code seconds} of work for one core in the class of streams. */
  void startCheckpoint(double seconds) {
    checkpointSeconds += seconds;
    startQuantum();
  }

  /** Returns the CPU time that a task is charged for {@code workSeconds}. */
  long toTaskNanos(double workSeconds) {
    return (long) (1e9 * workSeconds * TASK_CPU_FRACTION / processorSpeed);
  }

  boolean hasSegment(SegmentId id) {
    return isAlive && segments.contains(id);
  }

  /** Charges this worker for serving a peer. The time is taken from its next quanta. */
  void addRequestTime(double seconds) {
    requestSeconds += seconds;
  }

  /** Stores an output, and returns its planned holders. */
  List<NodeAddress> storeOutput(AttemptId attempt, double byteCount) {
    SegmentId id = attempt.getOutputSegmentId();
    segments.add(id);
    List<TimedWorker> workers = cluster.workers;
    TimedWorker peer = this;
    while (peer == this || !peer.isAlive) {
      peer = workers.get(cluster.random.nextInt(workers.size()));
    }
    TimedWorker holder = peer;
    addRequestTime(byteCount * SECONDS_PER_BYTE);
    holder.addRequestTime(byteCount * SECONDS_PER_BYTE);
    cluster.events.scheduleAfter(
        REPLICATION_SECONDS + 2 * byteCount * SECONDS_PER_BYTE,
        () -> {
          if (isAlive && holder.isAlive) {
            holder.segments.add(id);
            sendReport(new WorkerMessage.SegmentReplicated(attempt, holder.identity.address()));
          }
        });
    return List.of(identity.address(), holder.identity.address());
  }

  private void startQuantum() {
    if (isInQuantum || !isAlive) {
      return;
    }
    double speed = processorSpeed * (1 - stolenFraction) * (1 - streamFraction);
    List<Driver> runnable = listRunnableDrivers();
    if (runnable.isEmpty() && requestSeconds == 0) {
      return;
    }
    int coreCount = identity.coreCount();
    // The cores that each driver's attempt gets, and the time until the first has no input.
    Multiset<Driver> running = LinkedHashMultiset.create();
    runnable.forEach(driver -> runQueue.addTask(driver.job(), driver, false));
    while (running.size() < Math.min(coreCount, runnable.size())) {
      running.add(runQueue.pollTask(false));
    }
    double duration = QUANTUM_SECONDS;
    int freeCount = coreCount - running.size();
    for (Driver driver : running.elementSet()) {
      double seconds =
          driver.attempt() == null ? checkpointSeconds : driver.attempt().getSecondsToNextEvent();
      duration = Math.min(duration, seconds / running.count(driver) / speed);
    }
    // Requests take idle cores, and then at most as much time as the attempts.
    double idleSeconds = Math.min(requestSeconds, duration * freeCount * speed);
    double preemptedSeconds =
        Math.min(requestSeconds - idleSeconds, duration * (coreCount - freeCount) * speed);
    requestSeconds = Math.max(0, requestSeconds - idleSeconds - preemptedSeconds);
    busySeconds += (idleSeconds + preemptedSeconds) / speed + duration * (coreCount - freeCount);
    double workSeconds = duration * speed;
    isInQuantum = true;
    cluster.events.scheduleAfter(
        duration + preemptedSeconds / coreCount / speed,
        () -> finishQuantum(runnable, running, workSeconds));
  }

  private List<Driver> listRunnableDrivers() {
    List<Driver> drivers = new ArrayList<>();
    if (checkpointSeconds > TimedAttempt.EPSILON_SECONDS) {
      drivers.add(new Driver(streamJob, null));
    }
    for (TimedAttempt attempt : attempts.values()) {
      if (attempt.takeInput()) {
        RunQueue.Job job =
            jobs.computeIfAbsent(
                attempt.getId().jobId(), _ -> new RunQueue.Job(attempt.getWorkloadClass()));
        drivers.addAll(Collections.nCopies(attempt.getDriverCount(), new Driver(job, attempt)));
      }
    }
    return drivers;
  }

  private void finishQuantum(List<Driver> runnable, Multiset<Driver> running, double workSeconds) {
    isInQuantum = false;
    running.forEach(driver -> runQueue.addTask(driver.job(), driver, true));
    running.forEachEntry((driver, count) -> {
      double seconds = count * workSeconds;
      runQueue.chargeQuantum(driver.job(), toTaskNanos(seconds));
      quantumSeconds += seconds / processorSpeed / (1 - stolenFraction);
      TimedAttempt attempt = driver.attempt();
      if (attempt == null) {
        checkpointSeconds -= seconds;
        streamCpuSeconds += seconds / processorSpeed;
      } else {
        queryCpuSeconds += seconds / processorSpeed;
        if (isAlive && attempts.containsKey(attempt.getId()) && attempt.advanceWork(seconds)) {
          attempts.remove(attempt.getId());
        }
      }
    });
    runnable.forEach(driver -> runQueue.removeTask(driver.job(), driver));
    startQuantum();
  }
}
