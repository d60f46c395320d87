package io.crossdock.frontend.http;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Renders the system tables in Prometheus's text format. Every master reports the whole cluster.
 */
final class PrometheusMetrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final List<String> NODE_LABELS = List.of("name", "role");
  private static final List<String> PARTITION_LABELS =
      List.of("view_name", "topic", "partition_id", "schema_name");
  private static final List<String> CLASS_LABELS = List.of("name", "class");
  private static final List<String> WORKLOAD_CLASSES = List.of("stream", "interactive", "batch");
  private static final List<String> IO_CLASSES = List.of("checkpoint", "query", "batch", "replica");
  private static final List<String> JOB_LABELS = List.of("job_id");

  private final StringBuilder text = new StringBuilder();

  private PrometheusMetrics() {}

  /** {@code tableReader} returns the rows of the system table with a given name. */
  static String renderMetrics(Function<String, List<Map<String, @Nullable Object>>> tableReader) {
    PrometheusMetrics metrics = new PrometheusMetrics();
    metrics.addNodes(tableReader.apply("nodes"));
    metrics.addJobs(tableReader.apply("jobs"));
    metrics.addOffsets(tableReader.apply("source_offsets"));
    metrics.addCheckpoints(tableReader.apply("checkpoints"));
    return metrics.text.toString();
  }

  private void addNodes(List<Map<String, @Nullable Object>> nodes) {
    addFamily(
        "node_up",
        "1 unless the node is lost.",
        nodes,
        NODE_LABELS,
        node -> !"lost".equals(node.get("state")));
    addFamily(
        "node_is_leader",
        "1 for the leader of the masters.",
        nodes,
        NODE_LABELS,
        node -> node.get("is_leader"));
    addFamily(
        "node_memory_used_bytes",
        "A worker's pool, or a master's heap.",
        nodes,
        NODE_LABELS,
        node -> node.get("memory_used_bytes"));
    addFamily(
        "node_memory_limit_bytes",
        "The capacity of that memory.",
        nodes,
        NODE_LABELS,
        node -> node.get("memory_limit_bytes"));
    List<Map<String, @Nullable Object>> workers =
        nodes.stream().filter(node -> "worker".equals(node.get("role"))).toList();
    addFamily(
        "worker_cache_bytes",
        "Cached columns.",
        workers,
        NODE_LABELS,
        node -> node.get("cache_bytes"));
    addFamily(
        "worker_disk_used_bytes",
        "Segments on the local disk.",
        workers,
        NODE_LABELS,
        node -> node.get("disk_used_bytes"));
    addFamily(
        "worker_tasks",
        "Running and queued tasks.",
        workers,
        NODE_LABELS,
        node -> node.get("task_count"));
    addFamily(
        "worker_cpu_seconds_total",
        "Task CPU time by workload class.",
        expandByClass(workers, WORKLOAD_CLASSES),
        CLASS_LABELS,
        row -> convertMillis(row.get(row.get("class") + "_cpu_ms")));
    addFamily(
        "worker_class_memory_bytes",
        "Pool memory by workload class.",
        expandByClass(workers, WORKLOAD_CLASSES),
        CLASS_LABELS,
        row -> row.get(row.get("class") + "_memory_bytes"));
    addFamily(
        "worker_class_disk_bytes",
        "Segments on the local disk by I/O class.",
        expandByClass(workers, IO_CLASSES),
        CLASS_LABELS,
        row -> row.get(row.get("class") + "_disk_bytes"));
    addFamily(
        "worker_written_bytes_total",
        "Writes to the local disk by I/O class.",
        expandByClass(workers, IO_CLASSES),
        CLASS_LABELS,
        row -> row.get(row.get("class") + "_written_bytes"));
  }

  /** Returns a copy of each worker's row for each class, with the additional column "class". */
  private static List<Map<String, @Nullable Object>> expandByClass(
      List<Map<String, @Nullable Object>> workers, List<String> classNames) {
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    for (Map<String, @Nullable Object> worker : workers) {
      for (String className : classNames) {
        Map<String, @Nullable Object> row = new HashMap<>(worker);
        row.put("class", className);
        rows.add(row);
      }
    }
    return rows;
  }

  private void addJobs(List<Map<String, @Nullable Object>> jobs) {
    List<Map<String, @Nullable Object>> groups = new ArrayList<>();
    for (String kind : List.of("query", "batch", "stream")) {
      for (String state : List.of("queued", "running", "succeeded", "failed", "cancelled")) {
        long jobCount =
            jobs.stream()
                .filter(job -> kind.equals(job.get("kind")) && state.equals(job.get("state")))
                .count();
        groups.add(new HashMap<>(Map.of("kind", kind, "state", state, "count", jobCount)));
      }
    }
    addFamily(
        "jobs",
        "Jobs in system.jobs, which holds only the recent finished ones.",
        groups,
        List.of("kind", "state"),
        group -> group.get("count"));
  }

  private void addOffsets(List<Map<String, @Nullable Object>> offsets) {
    addFamily(
        "source_committed_offset",
        "The next offset to read.",
        offsets,
        PARTITION_LABELS,
        row -> row.get("committed_offset"));
    addFamily(
        "source_end_offset",
        "The end of the partition.",
        offsets,
        PARTITION_LABELS,
        row -> row.get("end_offset"));
    addFamily(
        "source_lag_seconds",
        "The age of the uncommitted events.",
        offsets,
        PARTITION_LABELS,
        row -> row.get("lag_seconds"));
  }

  private void addCheckpoints(List<Map<String, @Nullable Object>> checkpoints) {
    Map<String, Map<String, @Nullable Object>> latestByJob = new TreeMap<>();
    checkpoints.stream()
        .filter(row -> "completed".equals(row.get("state")))
        .sorted(Comparator.comparingLong(row -> (Long) requireNonNull(row.get("checkpoint_id"))))
        .forEachOrdered(row -> latestByJob.put(String.valueOf(row.get("job_id")), row));
    List<Map<String, @Nullable Object>> latest = List.copyOf(latestByJob.values());
    addFamily(
        "checkpoint_completed_timestamp_seconds",
        "When the last checkpoint completed.",
        latest,
        JOB_LABELS,
        row -> row.get("completed_at"));
    addFamily(
        "checkpoint_duration_seconds",
        "Its duration.",
        latest,
        JOB_LABELS,
        row -> convertMillis(row.get("duration_ms")));
    addFamily(
        "checkpoint_alignment_seconds",
        "Its longest barrier alignment.",
        latest,
        JOB_LABELS,
        row -> convertMillis(row.get("alignment_ms")));
    addFamily(
        "checkpoint_snapshot_bytes",
        "The size of its snapshots.",
        latest,
        JOB_LABELS,
        row -> row.get("snapshot_bytes"));
  }

  /** Adds one sample per row whose value is not null. A name that ends in _total is a counter. */
  private void addFamily(
      String name,
      String help,
      List<Map<String, @Nullable Object>> rows,
      List<String> labelColumns,
      Function<Map<String, @Nullable Object>, @Nullable Object> valueReader) {
    text.append(
        "# HELP crossdock_%1$s %2$s\n# TYPE crossdock_%1$s %3$s\n"
            .formatted(name, help, name.endsWith("_total") ? "counter" : "gauge"));
    for (Map<String, @Nullable Object> row : rows) {
      Object value = valueReader.apply(row);
      if (value != null) {
        String labels =
            labelColumns.stream()
                .map(column -> column + "=" + quoteLabel(String.valueOf(row.get(column))))
                .collect(Collectors.joining(","));
        text.append("crossdock_%s{%s} %s\n".formatted(name, labels, convertValue(value)));
      }
    }
  }

  private static Object convertValue(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case Instant time -> time.getEpochSecond();
      default -> value;
    };
  }

  private static @Nullable Double convertMillis(@Nullable Object millis) {
    return millis instanceof Long value ? value / 1e3 : null;
  }

  private static String quoteLabel(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }
}
