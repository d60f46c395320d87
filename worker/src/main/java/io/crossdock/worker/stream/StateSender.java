package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.PreAggregator;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.Column;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.WorkerContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Pre-aggregates the rows of one view in a source task, and sends their states to its keyed tasks.
 * Not thread-safe.
 */
final class StateSender implements AutoCloseable {
  private final PreAggregator aggregator;
  private final List<OutputChannel> channels = new ArrayList<>();
  private final MemoryReservation memory;
  private final long intervalLimitBytes;
  private long intervalBytes;

  StateSender(DeployedJob job, StreamCommand.OutputState output, List<Column> inputColumns) {
    WorkerContext worker = job.getWorker();
    long capacityBytes = worker.memoryPool().getCapacityBytes();
    long flushThresholdBytes = Math.clamp(capacityBytes / 64, 1L << 20, 32L << 20);
    // Keyed tasks hold an interval's input in memory, so a backlog is read in intervals of bounded
    // size.
    intervalLimitBytes = Math.min(capacityBytes / 16, 256L << 20);
    aggregator =
        new PreAggregator(
            requireNonNull(output.spec().plan().aggregation()), inputColumns, flushThresholdBytes);
    memory = worker.memoryPool().createReservation(MemoryClass.STREAM);
    for (int keyGroup = 0; keyGroup < output.keyGroupWorkers().size(); keyGroup++) {
      NodeAddress receiver = job.getDeploy().workers().get(output.keyGroupWorkers().get(keyGroup));
      channels.add(
          worker
              .channels()
              .openChannel(
                  job.getGateId(output.spec().outputId(), keyGroup),
                  job.getDeploy().workerIndex(),
                  receiver,
                  aggregator.getStateTypes()));
    }
  }

  /** See {@link PreAggregator#computeSlices}. */
  long[] computeSlices(RowBatch rows) {
    return aggregator.computeSlices(rows);
  }

  void addRows(RowBatch rows) {
    if (rows.rowCount() > 0) {
      aggregator.addRows(rows);
    }
  }

  boolean isIntervalFull() {
    return intervalBytes >= intervalLimitBytes;
  }

  void addFlushStepsIfFull(StepQueue steps) {
    long retainedBytes = aggregator.getRetainedBytes();
    if (retainedBytes != memory.getSizeBytes()) {
      memory.forceResize(retainedBytes);
    }
    if (aggregator.isFull()) {
      intervalBytes += retainedBytes;
      aggregator.addFlushSteps(steps, channels);
    }
  }

  void addBarrierSteps(long checkpointId, StepQueue steps) {
    intervalBytes = 0;
    aggregator.addFlushSteps(steps, channels);
    steps.addAction(() -> channels.forEach(channel -> channel.sendBarrier(checkpointId)));
  }

  @Override
  public void close() {
    Resources.closeAll(() -> Resources.closeAll(channels), memory);
  }
}
