package io.crossdock.protocol.claim;

import io.crossdock.protocol.AttemptId;
import java.util.List;

/**
 * Divides a stage between the running attempts of its workers. One-way, on the CONTROL lane.
 *
 * <p>An attempt merges the results of its batches into one segment, which covers exactly its
 * exclusive and awarded batches. The coordinator commits segments with disjoint batches, and
 * replaces a lost one by an attempt with the same batches.
 */
public sealed interface ClaimMessage {
  /** From a worker, before the attempt runs out of input. A {@link GrantBatches} follows. */
  record ClaimBatches(AttemptId attempt, int maxBatchCount) implements ClaimMessage {}

  /**
   * From the coordinator: more input for the attempt.
   *
   * @param isExclusive if false, another attempt may get the same batches. The worker then keeps
   *     each batch's result apart, and reports it with {@link BatchComputed}
   * @param isLast whether the attempt gets no further batch
   */
  record GrantBatches(AttemptId attempt, List<Batch> batches, boolean isExclusive, boolean isLast)
      implements ClaimMessage {}

  /** From a worker: the result of a batch that is not exclusive awaits its {@link AwardBatch}. */
  record BatchComputed(AttemptId attempt, int batchId) implements ClaimMessage {}

  /**
   * From the coordinator, to each attempt that has the batch. The one with {@code isAwarded} merges
   * the result into its output; the others stop the batch and discard its result.
   */
  record AwardBatch(AttemptId attempt, int batchId, boolean isAwarded) implements ClaimMessage {}
}
