package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.Stage;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.placement.Placements;
import io.crossdock.scheduler.stage.SimulatedWorker.InputKey;
import io.crossdock.scheduler.stage.SimulatedWorker.Lineage;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Runs the real scheduler against simulated workers. One seed determines the plans, the order of
 * all messages and the faults: crashes with late detection, task errors, corrupt segments, hung
 * workers, cancellations and master failovers.
 */
final class Simulation {
  private static final int MAX_STEPS = 200_000;
  private static final int STEPS_PER_TICK = 20;
  private static final int TICKS_PER_HEARTBEAT = 5;
  private static final int MAX_WORKERS_FOR_MAP_UPDATES = 8;
  private static final long NANOS_PER_STEP = 5_000_000;

  /** Fewer than a stall needs to time out, so that one hang must be resolved by speculation. */
  private static final int MAX_IDLE_HEARTBEATS_AFTER_ONE_HANG = 3;

  private static final int MAX_IDLE_HEARTBEATS = 200;

  /** Which faults a run injects. */
  enum Faults {
    /** One worker crash, which fails no job and repeats no task whose replica was reported. */
    ONE_CRASH,
    /** Several worker crashes, which fail no job that can repeat its stages. */
    CRASHES,
    /** Every task of one job exhausts its worker's heap. That job fails; the others see crashes. */
    HEAP_EXHAUSTION,
    /** Master failovers only, in which no reported task of a deterministic plan may run again. */
    FAILOVERS,
    /** One worker hangs, and may resume. No job fails, and only its attempts are repeated. */
    ONE_HANG,
    /** One worker freezes, and is never declared lost. Every query finishes by hedging. */
    ONE_FREEZE,
    /** No fault, but batch jobs are throttled throughout. They finish within their task limit. */
    THROTTLE,
    /** Anything; a job may then fail, but only explicitly. */
    ALL
  }

  /** What a run can exercise. The tests check that their seeds do. */
  enum Mechanism {
    SPLIT_PARTITION,
    SEVERAL_DRIVERS,
    EARLY_START,
    REPLACED_INPUT,
    EARLY_LIMIT,
    DIVIDED_TASK,
    CLAIM,
    HEDGE
  }

  final Random random;
  final Map<SegmentId, Lineage> lineages = new HashMap<>();
  final Map<SegmentId, List<InputKey>> inputKeys = new HashMap<>();

  /** By job and stage of a join, the number of producers of its probe side. */
  final Map<String, Integer> producerCounts = new HashMap<>();

  /** The row counts of the outputs of the stages below a LIMIT. */
  final Map<SegmentId, Long> limitedRowCounts = new HashMap<>();

  boolean hasLimits;
  final Multiset<Mechanism> mechanismCounts = HashMultiset.create();
  int succeededJobCount;
  int rerunCount;

  private final Faults faults;
  private final List<SimulatedWorker> registeredWorkers = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final Queue<Runnable> layoutSaves = new ArrayDeque<>();
  private final Set<AttemptId> startedAttempts = new HashSet<>();

  private final Set<String> tasksReportedStalled = new HashSet<>();
  private final Set<SegmentId> unreadableSegments = new HashSet<>();

  /** By task, an attempt whose output the master knows to survive this run's faults. */
  private final Map<String, AttemptId> safeOutputs = new HashMap<>();

  private final List<Runnable> mailboxRuns = new ArrayList<>();
  private long nowNanos = 1;
  private QueryScheduler scheduler = createScheduler();
  private int workerNumber;
  private int remainingFaults;
  private int idleHeartbeatCount;
  private SimulatedWorker hungWorker;

  Simulation(long seed, Faults faults) {
    this.faults = faults;
    random = new Random(new SplittableRandom(seed).nextLong());
    remainingFaults =
        faults == Faults.THROTTLE
            ? 0
            : faults == Faults.ONE_CRASH || faults == Faults.ONE_FREEZE ? 1 : 1 + random.nextInt(6);
  }

  private QueryScheduler createScheduler() {
    return new QueryScheduler(mailboxRuns::add, () -> nowNanos);
  }

  void run(int workerCount) {
    IntStream.range(0, workerCount).forEach(_ -> addWorker());
    if (workerCount >= MAX_WORKERS_FOR_MAP_UPDATES) {
      updatePlacement();
    }
    scheduler.setBatchThrottled(
        faults == Faults.THROTTLE || (faults != Faults.FAILOVERS && random.nextInt(4) == 0));
    for (int i = 1 + random.nextInt(3); i > 0; i--) {
      clients.add(
          new Client(
              "job-" + i,
              faults == Faults.FAILOVERS || (faults != Faults.ONE_FREEZE && random.nextBoolean())));
      clients.getLast().submitJob();
    }
    int meanFaultGap = 5 + random.nextInt(100);
    for (int stepCount = 0; ; stepCount++) {
      assertThat(stepCount).as("step count").isLessThan(MAX_STEPS);
      nowNanos += NANOS_PER_STEP;
      // Only queries whose work takes less than a few ticks are hedged.
      if (stepCount % STEPS_PER_TICK == 0 && faults != Faults.ONE_FREEZE) {
        advanceTime();
      }
      List<Runnable> steps = collectSteps();
      if (steps.isEmpty()) {
        IntStream.range(0, TICKS_PER_HEARTBEAT).forEach(_ -> advanceTime());
        steps = collectSteps();
      }
      if (steps.isEmpty()) {
        if (clients.stream().allMatch(client -> client.isDone)) {
          break;
        }
        assertThat(++idleHeartbeatCount)
            .as("heartbeats without a new attempt")
            .isLessThan(
                faults == Faults.ONE_HANG || faults == Faults.ONE_FREEZE
                    ? MAX_IDLE_HEARTBEATS_AFTER_ONE_HANG
                    : MAX_IDLE_HEARTBEATS);
        getAliveWorkers().forEach(worker -> worker.sendHeartbeat(true));
      } else if (!registeredWorkers.isEmpty() && random.nextInt(20) == 0) {
        registeredWorkers.get(random.nextInt(registeredWorkers.size())).sendHeartbeat(false);
      } else if (remainingFaults > 0 && random.nextInt(meanFaultGap) == 0) {
        remainingFaults--;
        injectFault();
      } else {
        steps.get(random.nextInt(steps.size())).run();
      }
    }
    clients.forEach(client -> assertThat(client.isDone).as("%s has ended", client.jobId).isTrue());
    if (faults == Faults.FAILOVERS || faults == Faults.ONE_HANG) {
      registeredWorkers.forEach(worker ->
          assertThat(worker.isClean()).as("%s is clean", worker.identity.name()).isTrue());
    }
  }

  /** Only a frozen worker misses a probe, unless all faults are allowed. */
  private void advanceTime() {
    for (SimulatedWorker worker : registeredWorkers) {
      if (worker.hasUnansweredProbe
          && !worker.isFrozen
          && (faults != Faults.ALL || random.nextBoolean())) {
        worker.hasUnansweredProbe = false;
        scheduler.handleReport(worker.identity, new WorkerMessage.ProbeReply());
      }
    }
    scheduler.handleTick();
    while (!mailboxRuns.isEmpty()) {
      mailboxRuns.removeFirst().run();
    }
  }

  /** Returns whether an input that has become complete stays so while it is read. */
  boolean keepsAllOutputs() {
    return faults == Faults.ONE_HANG || faults == Faults.THROTTLE || faults == Faults.FAILOVERS;
  }

  boolean isOnFrozenWorker(SegmentRef segment) {
    return faults == Faults.ONE_FREEZE
        && registeredWorkers.stream()
            .anyMatch(worker ->
                worker.isFrozen && segment.holders().indexOf(worker.identity.address()) == 0);
  }

  List<SimulatedWorker> getAliveWorkers() {
    return registeredWorkers.stream().filter(worker -> worker.isAlive).toList();
  }

  boolean exhaustsHeap(String jobId) {
    return faults == Faults.HEAP_EXHAUSTION && jobId.equals("job-1");
  }

  boolean drawWorkerError() {
    return faults == Faults.ALL && random.nextInt(40) == 0;
  }

  boolean isReadable(SegmentRef segment) {
    return segment.isInline()
        || getAliveWorkers().stream()
            .anyMatch(worker ->
                segment.holders().contains(worker.identity.address())
                    && worker.segments.contains(segment.id()));
  }

  void recordAttemptStart(AttemptId attempt) {
    assertThat(startedAttempts.add(attempt)).as("%s is new", attempt).isTrue();
    rerunCount += attempt.attemptNumber() > 0 ? 1 : 0;
    mechanismCounts.add(
        Mechanism.HEDGE, faults == Faults.ONE_FREEZE && attempt.attemptNumber() > 0 ? 1 : 0);
    idleHeartbeatCount = 0;
    if (faults == Faults.THROTTLE && findClient(attempt.jobId()).isDurable) {
      int coreCount =
          registeredWorkers.stream().mapToInt(worker -> worker.identity.coreCount()).sum();
      assertThat(
              registeredWorkers.stream()
                  .mapToLong(worker -> worker.countRunningAttempts(attempt.jobId()))
                  .sum())
          .as("attempts that run beside %s", attempt)
          .isLessThan(Math.max(1, coreCount / 4));
    }
    if (faults == Faults.ONE_HANG && attempt.attemptNumber() > 0) {
      assertThat(tasksReportedStalled).as("stalled tasks").contains(getTaskKey(attempt));
      assertThat(attempt.attemptNumber()).isOne();
    }
    AttemptId safe = safeOutputs.get(getTaskKey(attempt));
    if (safe != null && findClient(attempt.jobId()).isDeterministic()) {
      throw new AssertionError("%s repeats %s, which was reported".formatted(attempt, safe));
    }
  }

  /** Checks that {@code outputs} are of one stage, and cover each of its inputs exactly once. */
  static void checkEachInputOnce(List<SegmentId> outputs, Simulation simulation) {
    List<InputKey> keys =
        outputs.stream().flatMap(id -> simulation.inputKeys.get(id).stream()).toList();
    String jobId = outputs.getFirst().jobId();
    int stageId = keys.getFirst().stageId();
    int inputCount =
        RandomPlans.countInputs(simulation.findClient(jobId).plan, stageId)
            * simulation.producerCounts.getOrDefault(jobId + "/" + stageId, 1);
    long limitedRowCount =
        outputs.stream().mapToLong(id -> simulation.limitedRowCounts.getOrDefault(id, 0L)).sum();
    if (limitedRowCount >= RandomPlans.ROW_LIMIT && keys.size() < inputCount) {
      simulation.mechanismCounts.add(Mechanism.EARLY_LIMIT);
      inputCount = keys.size();
    }
    if (keys.size() != inputCount || new HashSet<>(keys).size() != inputCount) {
      throw new AssertionError(
          "%s cover %s, not each of %d inputs once".formatted(outputs, keys, inputCount));
    }
  }

  private List<Runnable> collectSteps() {
    List<Runnable> steps = new ArrayList<>();
    for (SimulatedWorker worker : registeredWorkers) {
      if (worker.isFrozen) {
        continue;
      }
      if (!worker.outbox.isEmpty()) {
        steps.add(() -> deliverReport(worker));
      }
      if (worker.isAlive) {
        worker.collectSteps(steps);
      } else {
        steps.add(() -> {
          registeredWorkers.remove(worker);
          scheduler.onWorkerLost(worker.identity);
        });
      }
    }
    if (getAliveWorkers().size() < 2) {
      steps.add(this::addWorker);
    }
    IntStream.range(0, mailboxRuns.size())
        .forEach(index -> steps.add(() -> mailboxRuns.remove(index).run()));
    if (!layoutSaves.isEmpty()) {
      steps.add(() -> layoutSaves.remove().run());
    }
    clients.stream()
        .filter(client -> !client.isDone && client.awaited.isDone())
        .forEach(client -> steps.add(client::advance));
    return steps;
  }

  private void deliverReport(SimulatedWorker worker) {
    WorkerMessage report = worker.outbox.remove();
    if (report instanceof WorkerMessage.Heartbeat heartbeat) {
      heartbeat
          .stalledAttempts()
          .forEach(stalled -> tasksReportedStalled.add(getTaskKey(stalled.attempt())));
    } else if (report instanceof WorkerMessage.InputLost lost) {
      unreadableSegments.add(lost.segment().id());
    } else if (report instanceof WorkerMessage.TaskFinished finished
        && faults == Faults.FAILOVERS) {
      safeOutputs.put(getTaskKey(finished.attempt()), finished.attempt());
    } else if (report instanceof WorkerMessage.SegmentReplicated replicated
        && faults == Faults.ONE_CRASH
        && !unreadableSegments.contains(replicated.attempt().getOutputSegmentId())) {
      safeOutputs.put(getTaskKey(replicated.attempt()), replicated.attempt());
    }
    scheduler.handleReport(worker.identity, report);
  }

  private static String getTaskKey(AttemptId attempt) {
    return attempt.jobId() + "/" + attempt.stageId() + "/" + attempt.taskIndex();
  }

  private void addWorker() {
    registeredWorkers.add(new SimulatedWorker(this, ++workerNumber, 1 + random.nextInt(3)));
    registeredWorkers.getLast().isDiskShort = workerNumber % 4 == 0;
    scheduler.onWorkerJoined(registeredWorkers.getLast().identity);
    // A small cluster's map follows its workers late, so some shards have no live replica.
    if (registeredWorkers.size() < MAX_WORKERS_FOR_MAP_UPDATES && workerNumber % 3 != 1) {
      updatePlacement();
    }
  }

  private void updatePlacement() {
    scheduler.setPlacementMap(
        Placements.createMap(registeredWorkers.stream().map(worker -> worker.identity).toList()));
  }

  private void injectFault() {
    List<SimulatedWorker> alive = getAliveWorkers();
    if (alive.isEmpty()) {
      return;
    }
    SimulatedWorker victim = alive.get(random.nextInt(alive.size()));
    if (faults == Faults.ONE_FREEZE) {
      victim.isFrozen = true;
      return;
    }
    if (faults == Faults.ONE_HANG) {
      hungWorker = hungWorker == null ? victim : hungWorker;
      hungWorker.isHung = !hungWorker.isHung;
      return;
    }
    boolean isCrash =
        faults == Faults.ONE_CRASH || faults == Faults.CRASHES || faults == Faults.HEAP_EXHAUSTION;
    switch (isCrash ? 0 : faults == Faults.FAILOVERS ? 2 : random.nextInt(10)) {
      case 0, 1 -> victim.close();
      case 2 -> failOverMaster();
      case 3 -> victim.segments.removeIf(_ -> random.nextBoolean());
      case 4 -> addWorker();
      case 9 -> victim.failWaitingAttempts();
      case 7 -> scheduler.setBatchThrottled(random.nextBoolean());
      case 5, 6 -> victim.isHung = !victim.isHung;
      default -> {
        Client client = clients.get(random.nextInt(clients.size()));
        client.job.cancel(new QueryException(SqlState.QUERY_CANCELED, "cancelled"));
      }
    }
  }

  private void failOverMaster() {
    scheduler = createScheduler();
    mailboxRuns.clear();
    layoutSaves.clear();
    registeredWorkers.removeIf(worker -> !worker.isAlive);
    for (SimulatedWorker worker : registeredWorkers) {
      worker.inbox.clear();
      worker.outbox.clear();
      clients.stream()
          .filter(client -> client.isDone || !client.isDurable)
          .forEach(client -> worker.releaseJob(client.jobId));
      scheduler.onWorkerJoined(worker.identity);
    }
    for (Client client : clients) {
      client.isDone |= !client.isDurable;
      if (!client.isDone) {
        client.submitJob();
      }
    }
  }

  private Client findClient(String jobId) {
    return clients.stream().filter(client -> client.jobId.equals(jobId)).findFirst().orElseThrow();
  }

  /** The reader of a query's result, or the owner of a durable write. */
  private final class Client {
    final String jobId;
    final boolean isDurable;
    final JobPlan plan;
    final Map<Integer, StageLayout> savedLayouts = new HashMap<>();
    final List<SegmentId> outputs = new ArrayList<>();
    RunningJob job;
    CompletableFuture<?> awaited;
    long epoch;
    boolean isDone;

    Client(String jobId, boolean isDurable) {
      this.jobId = jobId;
      this.isDurable = isDurable;
      plan = RandomPlans.generatePlan(random, isDurable, hasLimits);
    }

    boolean isDeterministic() {
      return plan.plan().stages().stream().noneMatch(Stage::isIndeterminate);
    }

    void submitJob() {
      if (isDurable) {
        Map<NodeAddress, MasterMessage.JobInventory> inventories = new LinkedHashMap<>();
        getAliveWorkers()
            .forEach(worker -> inventories.put(worker.identity.address(), worker.adoptJob(jobId)));
        job =
            scheduler.submitJob(
                new JobSpec(
                    jobId,
                    WorkloadClass.BATCH,
                    plan,
                    new JobSpec.Durability(
                        ++epoch, this::saveLayout, Map.copyOf(savedLayouts), inventories)));
        awaited = job.getCompletion();
      } else {
        job = scheduler.submitJob(new JobSpec(jobId, WorkloadClass.INTERACTIVE, plan, null));
        awaited = job.requestNextOutput(false);
      }
    }

    private CompletableFuture<?> saveLayout(int stageId, StageLayout layout) {
      CompletableFuture<Boolean> saved = new CompletableFuture<>();
      layoutSaves.add(() -> {
        assertThat(savedLayouts.put(stageId, layout))
            .as("earlier layout of stage %d", stageId)
            .isNull();
        saved.complete(true);
      });
      return saved;
    }

    private boolean isExpectedError(SqlState state) {
      return switch (faults) {
        case ALL -> state != SqlState.INTERNAL_ERROR;
        case HEAP_EXHAUSTION, CRASHES ->
            exhaustsHeap(jobId)
                ? state == SqlState.OUT_OF_MEMORY
                : state == SqlState.IO_ERROR && !isDurable && !isDeterministic();
        default -> false;
      };
    }

    void advance() {
      if (awaited.isCompletedExceptionally()) {
        QueryException error = (QueryException) awaited.exceptionNow();
        if (!isExpectedError(error.getSqlState())) {
          throw new AssertionError(jobId + " failed", error);
        }
        isDone = true;
      } else if (awaited.resultNow() instanceof Optional<?> next
          && next.orElse(null) instanceof SegmentRef segment) {
        boolean isRead = isReadable(segment);
        if (isRead) {
          outputs.add(segment.id());
        } else {
          unreadableSegments.add(segment.id());
          job.reportOutputLost(segment.id());
        }
        awaited = job.requestNextOutput(isRead);
      } else {
        job.getCompletion()
            .resultNow()
            .files()
            .forEach(file -> outputs.add(new SegmentId(jobId, file.path())));
        checkEachInputOnce(outputs, Simulation.this);
        Lineage result = new Lineage(new HashMap<>());
        outputs.forEach(id -> result.merge(lineages.get(id)));
        job.release();
        isDone = true;
        succeededJobCount++;
      }
    }
  }
}
