package io.crossdock.metastore.staging;

import io.crossdock.metastore.garbage.BatchId;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.StagingProgress;
import io.crossdock.rpc.Failures;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The batches of one epoch of a job, from their arrival until a commit logs them. Thread-safe. */
public final class BatchLedger {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchLedger.class);

  /** The batches that one commit logs, and the progress that it stores with them. */
  public record Unlogged(List<BatchId> ids, StagingProgress progress) {}

  private final JobLease lease;
  private final long logIndex;
  private final BiFunction<BatchId, byte[], CompletableFuture<?>> writer;
  private final NavigableSet<Long> pendingNumbers = new TreeSet<>();
  private final Set<BatchId> durableIds = new LinkedHashSet<>();
  private long nextNumber;
  private boolean hasFailed;

  /**
   * @param logIndex one at which the log has had {@code lease}
   * @param writer see {@link StagingService#storeBatch}
   */
  public BatchLedger(
      JobLease lease, long logIndex, BiFunction<BatchId, byte[], CompletableFuture<?>> writer) {
    this.lease = lease;
    this.logIndex = logIndex;
    this.writer = writer;
  }

  /** After the future has succeeded, {@link #listUnlogged} includes the batch. */
  public CompletableFuture<?> stageBatch(byte[] batch) {
    BatchId id = createId();
    return CompletableFuture.completedFuture(id)
        .thenCompose(_ -> writer.apply(id, batch))
        .whenComplete((_, failure) -> recordResult(id, failure));
  }

  public synchronized Unlogged listUnlogged() {
    return new Unlogged(
        List.copyOf(durableIds),
        new StagingProgress(
            lease.epoch(), pendingNumbers.isEmpty() ? nextNumber : pendingNumbers.first()));
  }

  public synchronized void markLogged(Unlogged logged) {
    logged.ids().forEach(durableIds::remove);
  }

  private synchronized BatchId createId() {
    pendingNumbers.add(nextNumber);
    return new BatchId(lease.jobId(), lease.epoch(), logIndex, nextNumber++);
  }

  private synchronized void recordResult(BatchId id, @Nullable Throwable failure) {
    pendingNumbers.remove(id.number());
    if (failure == null) {
      durableIds.add(id);
    } else if (!hasFailed) {
      LOGGER.warn(
          "The checkpoints of stream job {} wait for the blob store, because the masters cannot stage their files: {}",
          lease.jobId(),
          Failures.unwrap(failure).toString());
    }
    hasFailed = failure != null;
  }
}
