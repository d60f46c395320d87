package io.crossdock.scheduler.stage;

import io.crossdock.plan.Split;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.scheduler.stage.RecentQueries.Sample;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the workers to the scheduler. A new process that joins a busy cluster first replays this
 * master's recent queries on the splits that it will own, and their results are discarded. That
 * compiles the code and fills the column cache that the real queries need; otherwise every query
 * would wait for its tasks on that worker. Thread-safe.
 */
public final class WorkerWarmer implements Membership.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmer.class);
  private static final Duration MAX_DURATION = Duration.ofSeconds(60);

  /** A replay mostly waits for the caches of other workers and for its own stages. */
  private static final int CONCURRENT_REPLAY_COUNT = 4;

  /** Bounds the cache fills that many new workers request from the others and the blob store. */
  private static final int MAX_TOTAL_REPLAY_COUNT = 64;

  /** A replay has a scheduler of its own, whose only worker is the new one. */
  private record Replay(QueryScheduler scheduler, Thread thread) {}

  private final QueryScheduler scheduler;
  private final RecentQueries recentQueries;
  private final Supplier<String> jobIdGenerator;
  private final Duration maxDuration;
  private final Semaphore replayPermits = new Semaphore(MAX_TOTAL_REPLAY_COUNT, true);
  private final List<LiveWorker> workers = new ArrayList<>();
  private final Map<String, Long> lastIncarnations = new HashMap<>();
  private final Map<LiveWorker, Replay> replays = new ConcurrentHashMap<>();

  public WorkerWarmer(
      QueryScheduler scheduler, RecentQueries recentQueries, Supplier<String> jobIdGenerator) {
    this(scheduler, recentQueries, jobIdGenerator, MAX_DURATION);
  }

  WorkerWarmer(
      QueryScheduler scheduler,
      RecentQueries recentQueries,
      Supplier<String> jobIdGenerator,
      Duration maxDuration) {
    this.maxDuration = maxDuration;
    this.scheduler = scheduler;
    this.recentQueries = recentQueries;
    this.jobIdGenerator = jobIdGenerator;
  }

  /** At least half of the workers always take tasks. */
  @Override
  public synchronized void onWorkerJoined(LiveWorker worker) {
    workers.add(worker);
    Long lastIncarnation = lastIncarnations.put(worker.name(), worker.incarnation());
    boolean isNewProcess = lastIncarnation == null || lastIncarnation != worker.incarnation();
    List<Sample> plans =
        recentQueries.listSamples(workers.stream().mapToLong(LiveWorker::coreCount).sum());
    if (!isNewProcess
        || plans.isEmpty()
        || scheduler.isStarved()
        || 2 * (replays.size() + 1) > workers.size()) {
      scheduler.onWorkerJoined(worker);
      return;
    }
    scheduler.addWarmingWorker(worker);
    QueryScheduler replayScheduler = new QueryScheduler();
    replayScheduler.onWorkerJoined(worker);
    Thread thread =
        Thread.ofVirtual()
            .name("warm-up-" + worker.name())
            .unstarted(() -> replayPlans(worker, plans, replayScheduler));
    replays.put(worker, new Replay(replayScheduler, thread));
    thread.start();
  }

  @Override
  public synchronized void onWorkerDraining(LiveWorker worker) {
    scheduler.onWorkerDraining(worker);
    endWarmUps();
  }

  @Override
  public synchronized void onWorkerLost(LiveWorker worker) {
    workers.remove(worker);
    scheduler.onWorkerLost(worker);
    endWarmUps();
  }

  @Override
  public void onStarvationChanged(int factor) {
    scheduler.onStarvationChanged(factor);
  }

  /** Passes a report or heartbeat to the schedulers that may have started its task. */
  public void handleReport(LiveWorker sender, WorkerMessage message) {
    scheduler.handleReport(sender, message);
    Replay replay = replays.isEmpty() ? null : replays.get(sender);
    if (replay != null) {
      replay.scheduler().handleReport(sender, message);
    }
  }

  /** A cluster that shrinks needs the capacity more than it needs warm workers. */
  private void endWarmUps() {
    replays.values().forEach(replay -> replay.thread().interrupt());
    List.copyOf(replays.keySet()).forEach(this::endWarmUp);
  }

  private synchronized void endWarmUp(LiveWorker worker) {
    if (replays.remove(worker) != null && workers.contains(worker)) {
      scheduler.endWarmUp(worker);
    }
  }

  private void replayPlans(LiveWorker worker, List<Sample> plans, QueryScheduler replayScheduler) {
    long startNanos = System.nanoTime();
    AtomicInteger replayedCount = new AtomicInteger();
    List<Callable<Integer>> queries = new ArrayList<>();
    for (Sample sample : plans) {
      queries.add(() -> {
        replayPermits.acquire();
        try {
          ShardSet shards = waitForShards(worker);
          JobPlan share =
              removeDeletionVectors(
                  sample
                      .plan()
                      .selectSplits(splits -> {
                        List<Split> owned =
                            splits.stream()
                                .filter(split -> shards.containsHash(split.getPlacementHash()))
                                .toList();
                        // The last splits of two tables are the most likely to have equal join
                        // keys.
                        return owned.subList(
                            (int) (owned.size() * (1 - sample.splitFraction())), owned.size());
                      }));
          discardResult(
              replayScheduler.submitJob(
                  new JobSpec(jobIdGenerator.get(), WorkloadClass.INTERACTIVE, share, null)));
        } finally {
          replayPermits.release();
        }
        return replayedCount.incrementAndGet();
      });
    }
    try (ExecutorService threads =
        Executors.newFixedThreadPool(CONCURRENT_REPLAY_COUNT, Thread.ofVirtual().factory())) {
      threads.invokeAll(queries, maxDuration.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      LOGGER.debug("The warm-up of worker {} ends early", worker.name(), e);
    } finally {
      endWarmUp(worker);
    }
    LOGGER.info(
        "Worker {} replayed {} of {} recent queries in {} ms",
        worker.name(),
        replayedCount.get(),
        plans.size(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  /** Returns the shards that {@code worker} scans first or is filling, once the map has it. */
  private ShardSet waitForShards(LiveWorker worker) throws InterruptedException {
    while (true) {
      PlacementMap map = scheduler.getPlacementMap();
      int index = map.workerNames().indexOf(worker.name());
      if (index >= 0) {
        return ShardSet.of(
            map.getShardCount(),
            IntStream.range(0, map.getShardCount())
                .filter(shard ->
                    map.firstReplicas()[shard] == index || map.fillingReplicas()[shard] == index));
      }
      Thread.sleep(QueryScheduler.TICK_INTERVAL);
    }
  }

  /** A view replaces its vectors at each checkpoint, so those of an earlier query are deleted. */
  private static JobPlan removeDeletionVectors(JobPlan plan) {
    return plan.mapSplits((_, splits) ->
        splits.stream()
            .<Split>map(
                split -> new Split.File(((Split.File) split).file().withoutDeletionVector()))
            .toList());
  }

  private static void discardResult(RunningJob job) throws InterruptedException {
    try {
      boolean hasOutput = false;
      do {
        hasOutput = job.requestNextOutput(hasOutput).get().isPresent();
      } while (hasOutput);
    } catch (ExecutionException e) {
      // The plan's snapshot is no longer pinned, so its files may have been deleted.
      LOGGER.debug("A replayed query failed", e);
    } finally {
      job.release();
    }
  }
}
