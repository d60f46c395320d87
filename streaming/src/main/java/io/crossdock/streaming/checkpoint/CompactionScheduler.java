package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges the small files that checkpoints append, one table of a deployment at a time. Not
 * thread-safe.
 */
final class CompactionScheduler {
  private static final int CHECK_INTERVAL_FILES = 16;

  private record Target(String tableId, OutputSpec spec, WriteTarget table) {}

  private final MetadataLog log;
  private final StreamTables tables;
  private final DeploymentId deployment;
  private final Map<String, StreamOutput> outputs = new HashMap<>();
  // The files appended since each table was last examined, least recently examined first.
  private final Map<Target, Integer> appendedFileCounts = new LinkedHashMap<>();
  private long nextCompactionId;
  private @Nullable Target runningTarget;
  private StreamCommand.@Nullable CompactFiles runningCommand;
  private CheckpointTables.@Nullable Compaction finished;

  CompactionScheduler(
      MetadataLog log, StreamTables tables, DeploymentId deployment, DeploymentStart start) {
    this.log = log;
    this.tables = tables;
    this.deployment = deployment;
    start.outputs().forEach(output -> outputs.put(output.getId(), output));
    nextCompactionId = start.firstCompactionId();
  }

  /** Returns the compaction that the next checkpoint must include. */
  CheckpointTables.@Nullable Compaction getFinishedCompaction() {
    return finished;
  }

  boolean isRunning() {
    return runningCommand != null && finished == null;
  }

  /** Returns the id that follows a commit with {@link #getFinishedCompaction}. */
  long getNextCompactionId() {
    return nextCompactionId + (finished == null ? 0 : 1);
  }

  void recordResult(StreamReport.FilesCompacted result) {
    if (runningTarget != null
        && runningCommand != null
        && result.compactionId() == nextCompactionId) {
      List<String> inputPaths =
          runningCommand.fileGroups().stream().flatMap(List::stream).map(FileSplit::path).toList();
      finished =
          new CheckpointTables.Compaction(
              runningTarget.spec().outputId(),
              runningTarget.tableId(),
              runningCommand.target().directory(),
              result.error() == null
                  ? new FileChanges(result.files(), inputPaths, List.of())
                  : null);
    }
  }

  /**
   * Notes a commit, which included {@link #getFinishedCompaction}, and returns a compaction to
   * start. Blocks.
   */
  StreamCommand.@Nullable CompactFiles planAfterCommit(
      PendingCheckpoint checkpoint, boolean mayStart) {
    countAppendedFiles(checkpoint);
    if (finished != null) {
      nextCompactionId++;
      finished = null;
      runningCommand = null;
    }
    if (runningCommand != null || !mayStart) {
      return null;
    }
    runningTarget =
        appendedFileCounts.entrySet().stream()
            .filter(entry -> entry.getValue() >= CHECK_INTERVAL_FILES)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    if (runningTarget != null) {
      Target target = runningTarget;
      appendedFileCounts.remove(target);
      List<List<FileSplit>> fileGroups =
          StreamCatalog.findRelationById(log.getLocalSnapshot(), target.tableId())
              .map(Relation::metadataLocation)
              .map(location -> tables.findSmallFiles(location, target.spec().outputId()))
              .orElse(List.of());
      if (!fileGroups.isEmpty()) {
        String directory =
            target.spec().getCompactionDirectory(target.table().directory(), nextCompactionId);
        runningCommand =
            new StreamCommand.CompactFiles(
                deployment.job(),
                deployment.number(),
                nextCompactionId,
                target.table().withDirectory(directory),
                fileGroups);
      }
    }
    return runningCommand;
  }

  private void countAppendedFiles(PendingCheckpoint checkpoint) {
    for (StreamReport.AppendedFiles files : checkpoint.getAppends()) {
      StreamOutput output = requireNonNull(outputs.get(files.outputId()));
      if (output.spec().topic() == null) {
        appendedFileCounts.merge(
            new Target(output.tableId(), output.spec(), output.spec().table()),
            files.dataFiles().size(),
            Integer::sum);
      }
      appendedFileCounts.merge(
          new Target(output.errorTableId(), output.spec(), output.spec().errorTable()),
          files.errorFiles().size(),
          Integer::sum);
    }
  }
}
