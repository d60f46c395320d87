package io.crossdock.bench.cluster;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Accumulates the CPU time and retries that a cluster reports, and its processes' CPU time. */
public final class UsageMonitor {
  private static final double SAMPLE_INTERVAL_SECONDS = 5;
  private static final String JOBS_QUERY =
      "SELECT DISTINCT job_id, kind, retried_task_count, spilled_bytes, shuffled_bytes FROM system.jobs WHERE retried_task_count > 0 OR spilled_bytes > 0 OR shuffled_bytes > 1000000";
  private static final String WORKERS_QUERY = "SELECT * FROM system.nodes WHERE role = 'worker'";
  private static final List<String> WORKLOAD_CLASSES = List.of("stream", "interactive", "batch");

  /**
   * The usage of one interval.
   *
   * @param cpuSecondsByClass task CPU time of each workload class
   * @param cpuSecondsByRole process CPU time; empty for a remote cluster
   * @param workerCpuSecondsByThread by thread pool; empty for a remote cluster
   * @param shuffledBytes before compression, of the jobs that shuffled over 1 MB
   * @param workerCounters the increases of {@code system.worker_counters}, summed over the workers
   */
  public record Usage(
      Map<String, Double> cpuSecondsByClass,
      Map<String, Double> cpuSecondsByRole,
      Map<String, Double> workerCpuSecondsByThread,
      long rerunTaskCount,
      long shuffledBytes,
      long spilledBytes,
      Map<String, Double> workerCounters) {}

  private enum Metric {
    CLASS_CPU_SECONDS,
    PROCESS_CPU_SECONDS,
    THREAD_CPU_SECONDS,
    RERUN_TASKS,
    SHUFFLED_BYTES,
    SPILLED_BYTES,
    WORKER_COUNTER
  }

  /** A cumulative value of one job or process. {@code group} is a class, job kind or role. */
  private record Counter(Metric metric, String group, String ownerId) {}

  private final TargetCluster cluster;
  private final Map<Counter, Double> lastValues = new HashMap<>();
  private final Map<Counter, Double> increases = new HashMap<>();
  private List<ClusterNode> nodes = List.of();

  public UsageMonitor(TargetCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Samples periodically, because finished jobs and killed processes disappear with their values.
   */
  public Usage measureUsage(RunClock clock, double beginSeconds, BooleanSupplier isFinished)
      throws InterruptedException {
    try (SqlClient client = cluster.createClient()) {
      clock.sleepUntil(beginSeconds);
      sampleCounters(client);
      increases.clear();
      double sampleSeconds = beginSeconds;
      while (!isFinished.getAsBoolean()) {
        clock.sleepUntil(clock.getSeconds() + 0.1);
        if (clock.getSeconds() >= sampleSeconds + SAMPLE_INTERVAL_SECONDS) {
          sampleSeconds = clock.getSeconds();
          sampleCounters(client);
        }
      }
      sampleCounters(client);
    }
    return new Usage(
        sumByGroup(Metric.CLASS_CPU_SECONDS),
        sumByGroup(Metric.PROCESS_CPU_SECONDS),
        sumByGroup(Metric.THREAD_CPU_SECONDS),
        sumTotal(Metric.RERUN_TASKS),
        sumTotal(Metric.SHUFFLED_BYTES),
        sumTotal(Metric.SPILLED_BYTES),
        sumByGroup(Metric.WORKER_COUNTER));
  }

  private void sampleCounters(SqlClient client) {
    if (nodes.isEmpty()
        || nodes.stream()
            .anyMatch(node ->
                node.findProcess().flatMap(process -> process.info().command()).isEmpty())) {
      nodes = cluster.findLocalCluster().map(LocalCluster::listNodes).orElse(List.of());
    }
    for (ClusterNode node : nodes) {
      node.findProcess()
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(cpu ->
              recordValue(
                  new Counter(Metric.PROCESS_CPU_SECONDS, node.role(), String.valueOf(node.pid())),
                  cpu.toMillis() / 1e3));
      if (node.role().equals("worker")) {
        node.findProcess().ifPresent(this::sampleThreads);
      }
    }
    try {
      client.readRows(
          WORKERS_QUERY,
          row -> {
            String processId = row.getString("name") + "/" + row.getString("incarnation");
            for (String workloadClass : WORKLOAD_CLASSES) {
              recordValue(
                  new Counter(Metric.CLASS_CPU_SECONDS, workloadClass, processId),
                  row.getDouble(workloadClass + "_cpu_ms") / 1e3);
            }
          });
      client.readRows(
          JOBS_QUERY,
          row -> {
            String jobId = row.getString("job_id");
            String kind = row.getString("kind");
            recordValue(
                new Counter(Metric.RERUN_TASKS, kind, jobId), row.getDouble("retried_task_count"));
            recordValue(
                new Counter(Metric.SPILLED_BYTES, kind, jobId), row.getDouble("spilled_bytes"));
            recordValue(
                new Counter(Metric.SHUFFLED_BYTES, kind, jobId), row.getDouble("shuffled_bytes"));
          });
      client.readRows(
          "SELECT * FROM system.worker_counters",
          row ->
              recordValue(
                  new Counter(
                      Metric.WORKER_COUNTER,
                      row.getString("name"),
                      row.getString("worker_name") + "/" + row.getString("incarnation")),
                  row.getDouble("total")));
    } catch (SQLException exception) {
      Progress.printStep("Cannot read the system tables: %s", exception);
    }
  }

  private void sampleThreads(ProcessHandle process) {
    for (ThreadTimes.ThreadTime thread : ThreadTimes.readThreadTimes(process.pid())) {
      recordValue(
          new Counter(
              Metric.THREAD_CPU_SECONDS, thread.poolName(), String.valueOf(thread.threadId())),
          thread.cpuSeconds());
    }
  }

  private void recordValue(Counter counter, double value) {
    double previousValue = requireNonNullElse(lastValues.put(counter, value), 0.0);
    increases.merge(counter, Math.max(0, value - previousValue), Double::sum);
  }

  private Map<String, Double> sumByGroup(Metric metric) {
    Map<String, Double> sums = new TreeMap<>();
    increases.forEach((counter, increase) -> {
      if (counter.metric() == metric) {
        sums.merge(counter.group(), increase, Double::sum);
      }
    });
    return sums;
  }

  private long sumTotal(Metric metric) {
    return sumByGroup(metric).values().stream().mapToLong(Math::round).sum();
  }
}
