package io.crossdock.worker;

import io.crossdock.exchange.PartitionGroup;
import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentClient;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.shuffle.ShuffleReadOperator;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.rpc.Lane;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.context.TaskContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens the exchange reads of one attempt. A read is blocked while it waits for a producer's
 * commit. Thread-safe.
 */
final class ShuffleInputs implements AutoCloseable {
  private static final long MAX_PREFETCH_BYTES = 4 << 20;
  private static final long GROUP_BYTES_PER_HOLDER = 64 << 10;

  private final SegmentClient client;
  private final StageCommits commits;
  private final TaskAssignment assignment;
  private final TaskMorsels morsels;
  private final TaskContext context;
  private final int prefetchBytes;

  /** By input stage id, the readers whose blocks the drivers divide. */
  private final Map<Integer, SegmentReader> sharedReaders = new HashMap<>();

  private final Map<Integer, ShuffleReadAhead> readAheadsByStageId = new ConcurrentHashMap<>();

  ShuffleInputs(
      SegmentClient client,
      StageCommits commits,
      TaskAssignment assignment,
      TaskMorsels morsels,
      TaskContext context) {
    this.morsels = morsels;
    this.client = client;
    this.commits = commits;
    this.assignment = assignment;
    this.context = context;
    prefetchBytes = (int) context.getBufferBytes(MAX_PREFETCH_BYTES);
  }

  /**
   * Reads {@code partitions}, or everything if {@code read} is replicated. For the probe side of a
   * hot partition's piece, all calls together return each row once.
   */
  SourceOperator openRead(ExchangeRead read, PartitionRange partitions) {
    ProducerRange producers =
        read.isReplicated() ? null : assignment.producerRanges().get(read.stageId());
    if (producers == null) {
      int morselIndex = morsels.findMorselIndex(partitions);
      // A worker with smaller buffers has no memory for further ones.
      boolean readsAhead =
          prefetchBytes == MAX_PREFETCH_BYTES
              && !read.isReplicated()
              && morselIndex >= 0
              && morsels.getPartitions().size()
                  > (assignment.firstGrant() == null ? morsels.getDriverCount() : 1);
      return readsAhead ? openMorsel(read, morselIndex) : openAlone(read, partitions);
    }
    synchronized (this) {
      SegmentReader shared =
          sharedReaders.computeIfAbsent(
              read.stageId(), _ -> openReader(read, partitions, producers));
      return createOperator(read, shared.createSibling());
    }
  }

  private SourceOperator openAlone(ExchangeRead read, PartitionRange partitions) {
    return createOperator(read, openReader(read, partitions, ProducerRange.ALL));
  }

  private SourceOperator openMorsel(ExchangeRead read, int morselIndex) {
    ShuffleReadAhead readAhead =
        readAheadsByStageId.computeIfAbsent(read.stageId(), _ -> createReadAhead(read));
    PartitionRange partitions = morsels.getPartitions().get(morselIndex);
    PartitionGroup group = readAhead.requestMorsel(morselIndex);
    if (group == null) {
      return openAlone(read, partitions);
    }
    return new GroupSource(
        group,
        () -> {
          SegmentReader reader = readAhead.takeMorsel(morselIndex, read.getOutputTypes());
          return reader == null
              ? openAlone(read, partitions)
              : new ShuffleReadOperator(
                  reader,
                  read.getOutputTypes(),
                  (int) reader.estimateBufferBytes(),
                  context.createReservation());
        });
  }

  /** Each group costs a request to every holder, so it grows with their number. */
  static long chooseGroupBytes(int holderCount) {
    return Math.max(MAX_PREFETCH_BYTES, holderCount * GROUP_BYTES_PER_HOLDER);
  }

  private ShuffleReadAhead createReadAhead(ExchangeRead read) {
    List<PartitionRange> ranges = morsels.getPartitions();
    int groupBytes = (int) context.getBufferBytes(chooseGroupBytes(morsels.getHolderCount()));
    return new ShuffleReadAhead(
        ranges,
        morsels.getDriverCount(),
        assignment.inputBytes() == 0
            ? groupBytes
            : assignment.inputBytes()
                / (assignment.firstGrant() == null ? ranges.size() : assignment.endPartition()),
        groupBytes,
        group ->
            client.openGroup(
                commits.openFeed(assignment.attempt(), read.stageId(), ProducerRange.ALL),
                createGroupOptions(read, group, 2 * groupBytes)),
        context.createReservation());
  }

  /** Claimed partitions need not be adjacent. */
  private ReadOptions createGroupOptions(
      ExchangeRead read, List<PartitionRange> group, int maxBytes) {
    if (assignment.firstGrant() == null) {
      return createOptions(
          read, new PartitionRange(group.getFirst().first(), group.getLast().end()), maxBytes);
    }
    int[] partitions = group.stream().mapToInt(PartitionRange::first).sorted().toArray();
    return createOptions(
            read,
            new PartitionRange(partitions[0], partitions[partitions.length - 1] + 1),
            maxBytes)
        .withPartitions(partitions);
  }

  private SegmentReader openReader(
      ExchangeRead read, PartitionRange partitions, ProducerRange producers) {
    return client.openReader(
        commits.openFeed(assignment.attempt(), read.stageId(), producers),
        read.getOutputTypes(),
        createOptions(read, partitions, prefetchBytes));
  }

  private ReadOptions createOptions(ExchangeRead read, PartitionRange partitions, int maxBytes) {
    ReadOptions options =
        new ReadOptions(
                read.isReplicated() ? 0 : partitions.first(),
                read.isReplicated() ? Integer.MAX_VALUE : partitions.end(),
                context.getIoClass(),
                false,
                maxBytes)
            .withRoute(assignment.relayRoutes().get(read.stageId()))
            .withRangeHolders(commits.getDeployment().rangeHolders().get(read.stageId()));
    return commits.getDeployment().hasSmallInputs() ? options.withLane(Lane.SHORT_QUERY) : options;
  }

  private SourceOperator createOperator(ExchangeRead read, SegmentReader reader) {
    return new ShuffleReadOperator(
        reader, read.getOutputTypes(), prefetchBytes, context.createReservation());
  }

  @Override
  public synchronized void close() {
    sharedReaders.values().forEach(SegmentReader::close);
    readAheadsByStageId.values().forEach(ShuffleReadAhead::close);
  }

  /** Waits while a group is being fetched, and then opens the source of its rows. */
  private static final class GroupSource implements SourceOperator {
    private final PartitionGroup group;
    private final Supplier<SourceOperator> sourceOpener;
    private @Nullable SourceOperator source;

    GroupSource(PartitionGroup group, Supplier<SourceOperator> sourceOpener) {
      this.group = group;
      this.sourceOpener = sourceOpener;
    }

    @Override
    public @Nullable RowBatch pollOutput() {
      if (source != null) {
        return source.pollOutput();
      }
      if (group.updateState() != PartitionGroup.State.FETCHING) {
        source = sourceOpener.get();
      }
      return null;
    }

    @Override
    public boolean isFinished() {
      return source != null && source.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return source == null ? group.getBlockingFuture() : source.getBlockingFuture();
    }

    @Override
    public void close() {
      Resources.closeAll(source);
    }
  }
}
