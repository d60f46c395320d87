package io.crossdock.worker;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentClient;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.shuffle.ShuffleReadOperator;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.rpc.Lane;
import io.crossdock.worker.context.TaskContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Opens the exchange reads of one attempt. A read is blocked while it waits for a producer's
 * commit. Thread-safe.
 */
final class ShuffleInputs implements AutoCloseable {
  private static final long MAX_PREFETCH_BYTES = 4 << 20;

  private final SegmentClient client;
  private final StageCommits commits;
  private final TaskAssignment assignment;
  private final TaskContext context;
  private final int prefetchBytes;

  /** By input stage id, the readers whose blocks the drivers divide. */
  private final Map<Integer, SegmentReader> sharedReaders = new HashMap<>();

  ShuffleInputs(
      SegmentClient client, StageCommits commits, TaskAssignment assignment, TaskContext context) {
    this.client = client;
    this.commits = commits;
    this.assignment = assignment;
    this.context = context;
    prefetchBytes = (int) context.getBufferBytes(MAX_PREFETCH_BYTES);
  }

  StartStage getDeployment() {
    return commits.getDeployment();
  }

  /**
   * Reads {@code partitions}, or everything if {@code read} is replicated. For the probe side of a
   * hot partition's piece, all calls together return each row once.
   */
  SourceOperator openRead(ExchangeRead read, PartitionRange partitions) {
    ProducerRange producers =
        read.isReplicated() ? null : assignment.producerRanges().get(read.stageId());
    if (producers == null) {
      return openRead(read, partitions, ProducerRange.ALL);
    }
    synchronized (this) {
      SegmentReader shared =
          sharedReaders.computeIfAbsent(
              read.stageId(), _ -> openReader(read, partitions, producers));
      return createOperator(read, shared.createSibling());
    }
  }

  /** Reads only the outputs of {@code producers}. */
  private SourceOperator openRead(
      ExchangeRead read, PartitionRange partitions, ProducerRange producers) {
    return createOperator(read, openReader(read, partitions, producers));
  }

  private SegmentReader openReader(
      ExchangeRead read, PartitionRange partitions, ProducerRange producers) {
    ReadOptions options =
        new ReadOptions(
            read.isReplicated() ? 0 : partitions.first(),
            read.isReplicated() ? Integer.MAX_VALUE : partitions.end(),
            context.getIoClass(),
            false,
            prefetchBytes);
    return client.openReader(
        commits.openFeed(assignment.attempt(), read.stageId(), producers),
        read.getOutputTypes(),
        getDeployment().hasSmallInputs() ? options.withLane(Lane.SHORT_QUERY) : options);
  }

  private SourceOperator createOperator(ExchangeRead read, SegmentReader reader) {
    return new ShuffleReadOperator(
        reader, read.getOutputTypes(), prefetchBytes, context.createReservation());
  }

  @Override
  public synchronized void close() {
    sharedReaders.values().forEach(SegmentReader::close);
  }
}
