package io.crossdock.execution.shuffle;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@link SpillFile} that is one segment of the exchange store. */
public final class SegmentSpillFile implements SpillFile {
  /** Small, because a merge reads many partitions at once. */
  private static final int PREFETCH_BYTES = 512 * 1024;

  private final SegmentStore store;
  private final SegmentId id;
  private final List<DataType> types;
  private final IoClass ioClass;
  private final OperatorContext context;
  private @Nullable SegmentWriter writer;
  private @Nullable SegmentRef segment;

  /** The name of the {@link OperatorContext} metric that sums the encoded sizes. */
  public static final String SPILLED_BYTES_METRIC = "spilled_segment_bytes";

  public SegmentSpillFile(
      SegmentStore store,
      SegmentId id,
      List<DataType> types,
      int partitionCount,
      IoClass ioClass,
      OperatorContext context) {
    this.store = store;
    this.id = id;
    this.types = types;
    this.ioClass = ioClass;
    this.context = context;
    writer = store.createWriter(id, types, partitionCount, SegmentOptions.forSpill(ioClass));
  }

  @Override
  public void append(int partition, RowBatch batch) {
    Objects.requireNonNull(writer, "the spill file is sealed").appendBatch(partition, batch);
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return writer == null ? null : writer.getBlockingFuture();
  }

  @Override
  public void seal() {
    if (writer != null) {
      SealedSegment sealed = writer.seal();
      writer = null;
      segment = sealed.ref();
      context.addMetric(SPILLED_BYTES_METRIC, sealed.getSizeBytes());
    }
  }

  @Override
  public SourceOperator openPartitions(int start, int end) {
    List<SegmentRef> segments =
        List.of(Objects.requireNonNull(segment, "the spill file is not sealed"));
    return new ShuffleReadOperator(
        store.getClient(),
        segments,
        types,
        new ReadOptions(start, end, ioClass, true, PREFETCH_BYTES),
        context.createReservation());
  }

  @Override
  public void close() {
    store.deleteSegment(id);
  }
}
