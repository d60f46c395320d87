package io.crossdock.execution.stream;

import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.shuffle.ChannelWriter;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines the rows of one task for one input of a keyed stage, and sends them to their key groups.
 * Not thread-safe.
 */
public final class KeyedSender implements AutoCloseable {
  private final @Nullable Combiner combiner;
  private final ChannelWriter writer;

  /** Takes ownership of {@code channels}, which has one for each key group. */
  public KeyedSender(
      ChannelFormat format,
      List<OutputChannel> channels,
      OperatorContext context,
      long maxTableBytes) {
    combiner = format.createCombiner(context, maxTableBytes);
    writer =
        new ChannelWriter(
            channels,
            format.types(),
            format.keyIndexes().stream().mapToInt(Integer::intValue).toArray(),
            maxTableBytes / 2,
            context.createReservation());
  }

  /** Copies {@code batch}. */
  public void addRows(RowBatch batch) {
    if (batch.rowCount() == 0) {
      return;
    }
    if (combiner == null) {
      writer.addRows(batch);
      return;
    }
    // One chunk of events can have several batches, with no step between them.
    while (!combiner.needsInput()) {
      sendOutput();
    }
    combiner.addInput(batch);
    // Output that bypasses the table refers to the vectors of the batch.
    sendOutput();
  }

  /**
   * Adds the step that must precede the next input: it sends what the combiner has flushed, and
   * waits for credits.
   */
  public void addSendStep(StepQueue steps) {
    steps.addStep(Step.ofLoop(this::sendOutput, writer::getBlockingFuture));
  }

  /** Adds the steps that send all rows and then the barrier. */
  public void addBarrierSteps(long checkpointId, StepQueue steps) {
    if (combiner != null) {
      combiner.flushOutput();
      addSendStep(steps);
    }
    steps.addAction(() -> writer.sendBarrier(checkpointId));
  }

  @Override
  public void close() {
    Resources.closeAll(combiner, writer);
  }

  /** Sends at most one batch, and returns true if the combiner has no further one. */
  private boolean sendOutput() {
    RowBatch rows = combiner == null ? null : combiner.pollOutput();
    if (rows != null) {
      writer.addRows(rows);
    }
    return combiner == null || combiner.needsInput();
  }
}
