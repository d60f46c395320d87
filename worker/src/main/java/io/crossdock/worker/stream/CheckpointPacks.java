package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.storage.FilePack;
import io.crossdock.storage.IoClass;
import io.crossdock.worker.context.WorkerContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The {@link FilePack} of each checkpoint of one epoch on this worker. A checkpoint needs all
 * acknowledgements, so only the last one waits for the pack. Thread-safe.
 */
final class CheckpointPacks implements AutoCloseable {
  private final WorkerContext worker;
  private final StreamCommand.Deploy deploy;

  /** Their tasks acknowledge at any later time, and so do not pack. */
  private final Set<String> rewritingOutputIds;

  private final Map<Long, FilePack> packsByCheckpoint = new HashMap<>();
  private final Map<Long, Integer> acknowledgementCounts = new HashMap<>();
  private boolean isClosed;

  CheckpointPacks(WorkerContext worker, StreamCommand.Deploy deploy) {
    this.worker = worker;
    this.deploy = deploy;
    rewritingOutputIds =
        deploy.outputs().stream()
            .filter(StreamCommand.OutputState::isRewriting)
            .map(output -> output.spec().outputId())
            .collect(Collectors.toSet());
  }

  /** See {@link FilePack#resolveDirectory}. */
  synchronized String resolveDirectory(String outputId, long checkpointId, String parent) {
    if (deploy.packPrefix() == null || isClosed || rewritingOutputIds.contains(outputId)) {
      return parent;
    }
    return packsByCheckpoint
        .computeIfAbsent(
            checkpointId,
            _ ->
                worker
                    .blobStore()
                    .openPack(deploy.packPrefix() + checkpointId + "/" + deploy.workerIndex()))
        .resolveDirectory(parent);
  }

  /**
   * Returns the future after which {@code report} may be sent. {@code taskCount} excludes the
   * rewriting tasks.
   */
  synchronized CompletableFuture<?> recordAcknowledgement(
      StreamReport.Acknowledgement report, int taskCount) {
    boolean isRewrite =
        report instanceof StreamReport.KeyGroupCheckpointed keyed
            && rewritingOutputIds.contains(keyed.task().outputId());
    if (isRewrite
        || acknowledgementCounts.merge(report.checkpointId(), 1, Integer::sum) < taskCount) {
      return CompletableFuture.completedFuture(true);
    }
    acknowledgementCounts.remove(report.checkpointId());
    FilePack pack = packsByCheckpoint.remove(report.checkpointId());
    if (pack == null) {
      return CompletableFuture.completedFuture(true);
    }
    Callable<Boolean> upload =
        () -> {
          try (pack) {
            pack.commit();
            return true;
          }
        };
    return worker
        .ioScheduler()
        .submitForLocation(requireNonNull(deploy.packPrefix()), IoClass.CHECKPOINT, "", upload);
  }

  /** No report may be sent after this call. */
  @Override
  public synchronized void close() {
    isClosed = true;
    packsByCheckpoint.values().forEach(FilePack::close);
    packsByCheckpoint.clear();
  }
}
