package io.crossdock.execution.state;

import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.stream.ChannelFormat;
import io.crossdock.vector.RowBatch;
import java.util.concurrent.CompletableFuture;

/**
 * The keyed function of one key group. A step is the input between two barriers, which arrives in
 * any order, so a retraction can precede the insertion of its row. {@link #pollOutput} does the
 * pending work, and returns the changes of the result, with the columns of the stage's leaf, if
 * {@link StateContext#emitsChanges}. Each method that starts work requires {@link #needsInput}.
 */
public interface KeyedOperator extends SourceOperator {
  /** Returns true if there is no pending work or output, that of the restore included. */
  boolean needsInput();

  /** Lends rows of the {@link ChannelFormat} until the operator needs input again. */
  void addInput(int inputIndex, RowBatch changes);

  /**
   * Ends the step. Its output is complete when the operator needs input again. The future then
   * completes without further calls, on any thread, once the snapshot is durable. No other step
   * ends before that.
   */
  CompletableFuture<StateSnapshot> finishStep(long nowMicros, long watermarkMicros);

  /**
   * Starts the merges that belong to the next checkpoint. The step's barrier has been forwarded.
   */
  void startMerges();

  /** Starts to free memory. */
  void startSpill();

  long getRetainedBytes();

  @Override
  default boolean isFinished() {
    return false;
  }
}
