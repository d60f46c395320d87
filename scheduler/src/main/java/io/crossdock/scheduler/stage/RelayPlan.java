package io.crossdock.scheduler.stage;

import com.google.common.math.IntMath;
import io.crossdock.exchange.RelayRoute;
import io.crossdock.plan.PlanNode;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.WorkloadClass;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Routes the small inputs of a wide stage through relays. The workers form a square grid. Tasks
 * with adjacent partitions run in one row, whose workers each fetch those partitions from a share
 * of the holders. A broadcast reaches each row once. See journal/shuffle-relays.md.
 */
final class RelayPlan {
  /** With fewer workers, a direct request to each costs less than sending the bytes twice. */
  static final int MIN_WORKER_COUNT = 64;

  /** A worker's memory, divided by this, bounds what it relays of one input. */
  private static final int MEMORY_DIVISOR = 64;

  private static final int MIN_TIMEOUT_MILLIS = 400;
  private static final int BYTES_PER_TIMEOUT_MILLI = 16 << 10;

  /** The partitions of the tasks that were placed in {@code row}. */
  private record Band(List<WorkerSlots> row, int firstPartition, int endPartition) {}

  private final JobWorkers workers;
  private final List<List<WorkerSlots>> rows = new ArrayList<>();
  private final Map<WorkerSlots, List<WorkerSlots>> rowsByWorker = new HashMap<>();
  private final Map<Task, Band> bandsByTask = new HashMap<>();

  /** The relayed reads, with the bytes that one task reads. */
  private final Map<PlanNode.ExchangeRead, Long> taskBytesByRead;

  /**
   * Returns the requests that a driver causes for a small input on {@code holderCount} workers: its
   * own to a row of relays, and as many of a relay.
   */
  static int countSources(JobSpec job, int workerCount, int holderCount) {
    return isEnabled(job, workerCount) && holderCount >= 2 * getRowSize(workerCount)
        ? 2 * getRowSize(workerCount)
        : holderCount;
  }

  private static boolean isEnabled(JobSpec job, int workerCount) {
    return workerCount >= MIN_WORKER_COUNT && job.workloadClass() == WorkloadClass.INTERACTIVE;
  }

  private static int getRowSize(int workerCount) {
    return IntMath.sqrt(workerCount, RoundingMode.HALF_UP);
  }

  /** Returns null if every read is direct. Otherwise it may set the tasks' preferred workers. */
  static @Nullable RelayPlan createPlan(JobSpec job, StageRun run, JobWorkers workers) {
    if (run.reads.isEmpty() || !isEnabled(job, workers.getLiveWorkers().size())) {
      return null;
    }
    List<WorkerSlots> grid =
        WorkerSlots.selectLayoutWorkers(workers.getLiveWorkers()).stream()
            .filter(worker -> !worker.getSuspicion().isSuspected())
            .toList();
    if (!isEnabled(job, grid.size())) {
      return null;
    }
    long maxTaskBytes =
        grid.stream().mapToLong(worker -> worker.getWorker().memoryBytes()).min().orElseThrow()
            / MEMORY_DIVISOR;
    long driverCount = run.estimateDriverCount();
    int taskCount = run.estimateTaskCount();
    Map<PlanNode.ExchangeRead, Long> taskBytesByRead = new HashMap<>();
    for (PlanNode.ExchangeRead read : run.reads) {
      if ((run.claims != null || run.projectionInputs != null) && !read.isReplicated()) {
        // A band needs tasks with fixed, adjacent partitions.
        continue;
      }
      StageRun input = run.getInput(read.stageId());
      long holderCount =
          Math.min(
              grid.size(),
              input.tasks.stream()
                  .filter(task -> task.committed == null || task.hasStoredOutput())
                  .count());
      long inputBytes = input.getOutputSizes().getMeanTaskBytes() * input.tasks.size();
      long taskBytes = read.isReplicated() ? inputBytes : inputBytes / taskCount;
      boolean isBroadcast = read.isReplicated() && taskCount > holderCount;
      long requestCount = holderCount * (read.isReplicated() ? 1 : driverCount);
      if (holderCount > 0
          && Math.max(holderCount, taskCount) >= 2L * getRowSize(grid.size())
          && taskBytes <= maxTaskBytes
          && (isBroadcast || inputBytes <= requestCount * TaskSizer.MIN_BYTES_PER_REQUEST)) {
        taskBytesByRead.put(read, taskBytes);
      }
    }
    if (taskBytesByRead.isEmpty()) {
      return null;
    }
    RelayPlan plan = new RelayPlan(workers, grid, taskBytesByRead);
    if (!taskBytesByRead.keySet().stream().allMatch(PlanNode.ExchangeRead::isReplicated)) {
      plan.placeTasks(run);
    }
    return plan;
  }

  private RelayPlan(
      JobWorkers workers,
      List<WorkerSlots> grid,
      Map<PlanNode.ExchangeRead, Long> taskBytesByRead) {
    this.workers = workers;
    this.taskBytesByRead = taskBytesByRead;
    // A worker's row, and so its peers, depend neither on the master nor on the others' health.
    Set<WorkerSlots> members = new HashSet<>(grid);
    List<WorkerSlots> sorted =
        workers.getLiveWorkers().stream()
            .sorted(Comparator.comparing(worker -> worker.getWorker().name()))
            .toList();
    int rowCount = getRowSize(sorted.size());
    for (int index = 0; index < rowCount; index++) {
      List<WorkerSlots> row =
          sorted
              .subList(sorted.size() * index / rowCount, sorted.size() * (index + 1) / rowCount)
              .stream()
              .filter(members::contains)
              .toList();
      if (!row.isEmpty()) {
        rows.add(row);
      }
      row.forEach(worker -> rowsByWorker.put(worker, row));
    }
  }

  /** Fills the least loaded rows first. The pieces of a hot partition are read directly. */
  private void placeTasks(StageRun run) {
    record RowLoad(List<WorkerSlots> row, double load, long startedTaskCount) {}
    List<List<WorkerSlots>> byLoad =
        rows.stream()
            .map(row ->
                new RowLoad(
                    row,
                    row.stream().mapToDouble(WorkerSlots::getLoad).sum() / row.size(),
                    row.stream().mapToLong(WorkerSlots::getStartedTaskCount).sum() / row.size()))
            .sorted(
                Comparator.comparingDouble(RowLoad::load)
                    .thenComparingLong(RowLoad::startedTaskCount))
            .map(RowLoad::row)
            .toList();
    List<Task> tasks =
        run.tasks.stream().filter(task -> task.input.producerSlice() == null).toList();
    for (int start = 0, bandIndex = 0; start < tasks.size(); bandIndex++) {
      List<WorkerSlots> row = byLoad.get(bandIndex % byLoad.size());
      int end = start + 1;
      while (end < Math.min(tasks.size(), start + row.size())
          && tasks.get(end).input.startPartition() == tasks.get(end - 1).input.endPartition()) {
        end++;
      }
      Band band =
          new Band(
              row,
              tasks.get(start).input.startPartition(),
              tasks.get(end - 1).input.endPartition());
      for (int index = start; index < end; index++) {
        bandsByTask.put(tasks.get(index), band);
        if (run.projectionInputs == null) {
          tasks.get(index).preferredWorker = row.get(index - start).getWorker().name();
        }
      }
      start = end;
    }
  }

  /** Returns the routes of a task's first attempt, by input stage id. */
  Map<Integer, RelayRoute> createRoutes(Task task, WorkerSlots worker) {
    Map<Integer, RelayRoute> routes = new HashMap<>();
    taskBytesByRead.forEach((read, taskBytes) -> {
      Band band =
          read.isReplicated()
              ? new Band(rowsByWorker.getOrDefault(worker, List.of()), 0, Integer.MAX_VALUE)
              : bandsByTask.get(task);
      List<NodeAddress> relays = band == null ? List.of() : listRelays(band.row());
      if (band != null && !relays.isEmpty()) {
        long timeoutMillis =
            (MIN_TIMEOUT_MILLIS + taskBytes / BYTES_PER_TIMEOUT_MILLI)
                * workers.getStarvationFactor();
        routes.put(
            read.stageId(),
            new RelayRoute(
                relays, band.firstPartition(), band.endPartition(), (int) timeoutMillis));
      }
    });
    return routes;
  }

  private List<NodeAddress> listRelays(List<WorkerSlots> row) {
    return row.stream()
        .filter(relay ->
            relay.isAvailable() && workers.findWorker(relay.getWorker().address()) == relay)
        .map(relay -> relay.getWorker().address())
        .toList();
  }
}
