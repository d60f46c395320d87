package io.crossdock.worker;

import io.crossdock.connectors.bucket.BucketLoader;
import io.crossdock.connectors.bucket.BucketScanner;
import io.crossdock.connectors.bucket.BucketStore;
import io.crossdock.connectors.bucket.BucketStore.BucketId;
import io.crossdock.connectors.bucket.BucketWriter;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentLostException;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.shuffle.PartitionFilter;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import io.crossdock.plan.StageProjection;
import io.crossdock.protocol.derived.ProjectionExchange;
import io.crossdock.storage.Counter;
import io.crossdock.worker.context.WorkerConfig;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens the input stages of one driver, with the rows that their projections supply. */
final class ExchangeInputs {
  private static final Counter MISS_COUNT = Counter.forName("bucketed_copy_miss_count");

  /**
   * A core's share of the memory pool, divided by this, bounds the rows of a bucket that is built.
   */
  private static final int BUILD_MEMORY_DIVISOR = 3;

  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;

  private final SharedTaskState task;
  private final BucketStore store;
  private final Map<Integer, BucketScanner> scannersByStageId = new HashMap<>();

  ExchangeInputs(SharedTaskState task) {
    this.task = task;
    store = task.worker.bucketStore();
  }

  /** With a projection, {@code partitions} is one partition. */
  SourceOperator openExchange(PlanNode.ExchangeRead read, PartitionRange partitions) {
    ProjectionExchange exchange = task.message.projectionExchanges().get(read.stageId());
    if (exchange == null) {
      return task.inputs.openRead(read, partitions);
    }
    StageProjection.Build build = exchange.getProjection().build();
    int bucket = partitions.first();
    if (build != null && build.buckets().containsHash(bucket)) {
      WorkerConfig config = task.worker.config();
      long maxMemoryBytes = config.memoryBytes() / config.coreCount() / BUILD_MEMORY_DIVISOR;
      return new Pipeline(
          task.inputs.openRead(read, partitions),
          new BucketWriter(build, bucket, maxMemoryBytes, store, task.context));
    } else if (build != null) {
      // No producer has rows of this bucket.
      return task.inputs.openRead(read, partitions);
    }
    // Both sources are opened at once, so that their reads overlap.
    Deque<SourceOperator> sources = new ArrayDeque<>();
    try {
      sources.add(openBuckets(exchange, bucket));
      if (exchange.hasShuffledRows()) {
        sources.add(task.inputs.openRead(read, partitions));
      }
    } catch (RuntimeException failure) {
      Resources.closeAll(sources);
      throw failure;
    }
    return new SequentialSource() {
      @Override
      protected @Nullable SourceOperator createNextSource() {
        return sources.poll();
      }

      @Override
      public void close() {
        Resources.closeAll(super::close, () -> Resources.closeAll(sources));
      }
    };
  }

  private SourceOperator openBuckets(ProjectionExchange exchange, int bucket) {
    BucketScanner scanner =
        scannersByStageId.computeIfAbsent(
            exchange.stage().id(),
            _ ->
                new BucketScanner(
                    exchange.getScan(),
                    new BucketLoader(
                        store, task.worker.connectors().getParquetConnector(), task.context),
                    task.context.getBufferBytes(MAX_READ_AHEAD_BYTES),
                    task.context));
    return scanner.openBuckets(
        exchange.parts().stream()
            .filter(part -> !part.shuffledBuckets().containsHash(bucket))
            .map(part ->
                new BucketScanner.Bucket(
                    new BucketId(part.partId(), bucket, exchange.getProjection().bucketCount()),
                    part.columns(),
                    part.runColumn()))
            .toList(),
        this::createMissException);
  }

  private SegmentLostException createMissException(BucketId id, Throwable cause) {
    MISS_COUNT.add(1);
    return new SegmentLostException(
        new SegmentId(
            task.message.jobId(),
            new ProjectionExchange.MissingBucket(id.partId(), id.bucket()).formatSegmentName()),
        "no replica has supplied %s: %s".formatted(id.getLocation(), cause.getMessage()));
  }

  /**
   * Returns the rows of the stage's own scan, without those that its consumer reads from a
   * projection.
   */
  SourceOperator removeProjectedRows(SourceOperator rows) {
    ProjectionExchange exchange = task.message.projectionExchanges().get(task.message.stage().id());
    if (exchange == null) {
      return rows;
    }
    int taskIndex = task.assignment.attempt().taskIndex();
    int bucketCount = exchange.getProjection().bucketCount();
    for (ProjectionExchange.PartTasks part : exchange.parts()) {
      if (taskIndex >= part.firstTask()
          && taskIndex < part.endTask()
          && part.shuffledBuckets().streamShards().count() < bucketCount) {
        Stage stage = exchange.stage();
        int[] keyIndexes =
            stage.partitionKeys().stream()
                .mapToInt(exchange.getScan().outputs()::indexOf)
                .toArray();
        return new Pipeline(
            rows,
            new PartitionFilter(
                stage.root().getOutputTypes(),
                new RowPartitioner(keyIndexes, bucketCount, stage.keepsPages()),
                part.shuffledBuckets().streamShards().boxed().toList()));
      }
    }
    return rows;
  }
}
