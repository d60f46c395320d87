package io.crossdock.streaming.placement;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The outputs of a job that run with one key group per stage, because they write little and the
 * cluster has many outputs. Each key group writes its own objects, however few rows it has. It
 * outlives an epoch. Thread-safe.
 */
public final class SmallOutputs {
  /** With fewer, the blob store's request rate is no limit; see journal/stream-object-count.md. */
  private static final int MIN_CLUSTER_OUTPUT_COUNT = 64;

  // An output gets its key groups back at HYSTERESIS times one of these limits.
  private static final long MAX_SNAPSHOT_BYTES = 128 << 10;
  private static final long MAX_STATE_BYTES = 2 << 20;
  private static final long MAX_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int HYSTERESIS = 8;

  private final Set<String> outputIds = new HashSet<>();

  static boolean hasManyOutputs(MetadataView view) {
    return view.list(StreamCatalog.OUTPUTS).values().stream()
            .filter(StreamOutput::isRunning)
            .count()
        >= MIN_CLUSTER_OUTPUT_COUNT;
  }

  /** Returns {@code output} as its next deployment runs it. */
  public synchronized StreamOutput resizeOutput(StreamOutput output) {
    return outputIds.contains(output.getId())
        ? output.withSpec(output.spec().withKeyGroupCount(1))
        : output;
  }

  /** Returns the ids of those of the deployed {@code outputs} that a restart would resize. */
  public synchronized Set<String> recordCheckpoint(
      MetadataView view,
      List<StreamOutput> outputs,
      List<StreamReport.KeyGroupCheckpointed> tasks) {
    boolean canMerge = hasManyOutputs(view);
    Map<String, List<StreamReport.KeyGroupCheckpointed>> tasksByOutput =
        tasks.stream().collect(Collectors.groupingBy(report -> report.task().outputId()));
    Set<String> resizedIds = new HashSet<>();
    for (StreamOutput output : outputs) {
      List<StreamReport.KeyGroupCheckpointed> own =
          tasksByOutput.getOrDefault(output.getId(), List.of());
      boolean isChanged = false;
      if (outputIds.contains(output.getId())) {
        isChanged =
            !isWithinLimits(view, output, own, HYSTERESIS) && outputIds.remove(output.getId());
      } else if (canMerge && output.spec().keyGroupCount() > 1 && !own.isEmpty()) {
        isChanged = isWithinLimits(view, output, own, 1) && outputIds.add(output.getId());
      }
      if (isChanged) {
        resizedIds.add(output.getId());
      }
    }
    return resizedIds;
  }

  private static boolean isWithinLimits(
      MetadataView view,
      StreamOutput output,
      List<StreamReport.KeyGroupCheckpointed> tasks,
      int factor) {
    return tasks.stream().mapToLong(task -> task.changes().snapshotBytes()).sum()
            <= factor * MAX_SNAPSHOT_BYTES
        && tasks.stream().mapToLong(StreamReport.KeyGroupCheckpointed::cpuNanos).sum()
            <= factor * MAX_CPU_NANOS
        && StreamCatalog.listState(view, StreamCatalog.STATE_FILES, output.getId())
                .values()
                .stream()
                .mapToLong(file -> file.segment().sizeBytes())
                .sum()
            <= factor * MAX_STATE_BYTES;
  }
}
