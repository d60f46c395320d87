package io.crossdock.protocol.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages about staged files, which are on two workers until they are in the blob store. A
 * worker numbers its batches, and uploads them in that order. See journal/staged-checkpoints.md.
 */
public final class StagingMessages {
  private StagingMessages() {}

  /**
   * From a worker to its coordinator. It precedes the acknowledgements that name the files.
   *
   * @param holderKey see {@link StagedFileClient#formatHolderKey}
   * @param stagedCount the batches below this number are synced on two workers, or uploaded
   * @param error why the worker cannot upload a batch, which its peer then must
   */
  public record UploadProgress(
      JobEpoch job,
      int workerIndex,
      String holderKey,
      long stagedCount,
      long uploadedCount,
      @Nullable String error) {}

  /**
   * From a coordinator, with the table metadata of a commit as payload. The reply is the {@link
   * UploadProgress} that includes it.
   */
  public record StageFiles(JobEpoch job) {}

  /** From a worker to its peer, with the batch as payload. */
  public record StoreBatch(BatchId id) {}

  /** The reply to {@link StoreBatch}, once the batch is synced. */
  public record BatchStored() {}

  /** From a worker to its peer. No log entry needs its batches before {@code end}. */
  public record DeleteBatches(BatchId end) {}

  /** From the coordinator of a later epoch to every worker. {@code ranges} are by worker index. */
  public record UploadBatches(JobEpoch job, List<BatchId.Range> ranges) {}

  /** The reply to {@link UploadBatches}: those that the worker had, and has uploaded. */
  public record BatchesUploaded(List<BatchId> ids) {}

  /** From a worker to any master, about the epochs of which it has batches. */
  public record FindNeededEpochs(List<JobEpoch> jobs) {}

  /** The reply to {@link FindNeededEpochs}: those that the log names, or can still name. */
  public record NeededEpochs(List<JobEpoch> jobs) {}

  /** The reply has the content as payload, unless that exceeds {@code maxBytes}. */
  public record FindFile(String location, int maxBytes) {}

  /** {@code sizeBytes} is -1 if the worker lacks the file. */
  public record FileFound(int sizeBytes) {}
}
