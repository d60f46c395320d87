package io.crossdock.execution.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.DriverGroup;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ShuffleOperatorTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.INTEGER, DataType.TEXT, DataType.TEXT);
  private static final int ROW_COUNT = 300_000;

  @TempDir Path directory;

  /** Returns a skewed key: a third of the rows have key 0. */
  private static long getKey(int sequence) {
    return sequence % 3 == 0 ? 0 : sequence % 5_000;
  }

  private static RowBatch createBatch(int firstSequence, int rowCount) {
    LongVector keys = new LongVector(DataType.BIGINT);
    IntVector sequences = new IntVector(DataType.INTEGER);
    BytesVector labels = new BytesVector(DataType.TEXT);
    for (int sequence = firstSequence; sequence < firstSequence + rowCount; sequence++) {
      keys.appendLong(getKey(sequence));
      sequences.appendInt(sequence);
      labels.appendString("label-" + sequence % 7);
    }
    BytesVector entries = new BytesVector(DataType.TEXT);
    DictionaryVector tags = new DictionaryVector(DataType.TEXT);
    int[] indexes = tags.reset(entries, rowCount);
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = row;
      Optional.ofNullable(getTag(firstSequence + row))
          .ifPresentOrElse(entries::appendString, entries::appendNull);
    }
    return RowBatch.of(rowCount, keys, sequences, labels, tags);
  }

  /** Returns few distinct values in the first half of the rows, and then many. */
  private static @Nullable String getTag(int sequence) {
    return sequence % 13 == 0
        ? null
        : "tag-" + (sequence < ROW_COUNT / 2 ? sequence % 11 : sequence);
  }

  private static @Nullable RowBatch pollBlocking(SourceOperator operator) {
    Optional.ofNullable(operator.getBlockingFuture()).ifPresent(CompletableFuture::join);
    return operator.pollOutput();
  }

  private static void writeRows(ShuffleWriteOperator sink) {
    Random random = new Random(1);
    for (int sequence = 0; sequence < ROW_COUNT; ) {
      int rowCount = Math.min(ROW_COUNT - sequence, 1 + random.nextInt(RowBatch.MAX_ROW_COUNT));
      sink.addInput(createBatch(sequence, rowCount));
      sequence += rowCount;
      while (!sink.needsInput()) {
        pollBlocking(sink);
      }
    }
    sink.finishInput();
    while (!sink.isFinished()) {
      pollBlocking(sink);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 8000000", "7, 8000000", "128, 300000", "1000, 1000000", "1000, 80000000"})
  void eachRowReachesItsPartitionOnceAndInOrder(int partitionCount, long bufferLimitBytes)
      throws IOException {
    MemoryPool pool = new MemoryPool(32 << 20);
    try (NettyTransport transport =
            NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
        IoScheduler ioScheduler = new IoScheduler(2);
        SegmentStore store =
            new SegmentStore(
                directory, 1L << 30, pool, ioScheduler, BlobStores.create(null), transport)) {
      SegmentWriter writer =
          store.createWriter(
              new SegmentId("job", "output"),
              TYPES,
              partitionCount,
              SegmentOptions.forShuffle(IoClass.QUERY, Replication.AWAITED, 0));
      SealedSegment output;
      try (SharedSegment shared = new SharedSegment(writer, new DriverGroup(1, true));
          ShuffleWriteOperator sink =
              new ShuffleWriteOperator(
                  shared,
                  TYPES,
                  new RowPartitioner(new int[] {0}, partitionCount, false),
                  bufferLimitBytes,
                  pool.createReservation(MemoryClass.INTERACTIVE))) {
        writeRows(sink);
        output = shared.getOutput();
      }
      assertThat(output.getRowCount()).isEqualTo(ROW_COUNT);

      Map<Integer, List<Integer>> expected =
          IntStream.range(0, ROW_COUNT)
              .boxed()
              .collect(
                  Collectors.groupingBy(sequence ->
                      VectorHasher.getPartition(
                          VectorHasher.hashLong(getKey(sequence)), partitionCount)));
      for (int partition = 0; partition < partitionCount; partition++) {
        List<Integer> sequences = new ArrayList<>();
        try (SourceOperator source =
            new ShuffleReadOperator(
                store.getClient(),
                List.of(output.ref()),
                TYPES,
                new ReadOptions(partition, partition + 1, IoClass.QUERY, false, 1 << 20),
                pool.createReservation(MemoryClass.INTERACTIVE))) {
          while (!source.isFinished()) {
            RowBatch batch = pollBlocking(source);
            for (int row = 0; batch != null && row < batch.rowCount(); row++) {
              assertThat(batch.rowCount()).isLessThanOrEqualTo(RowBatch.MAX_ROW_COUNT);
              sequences.add(batch.getColumn(1).getInt(row));
              assertThat(batch.getColumn(2).getString(row))
                  .isEqualTo("label-" + sequences.getLast() % 7);
              assertThat(batch.getColumn(3).isNull(row) ? null : batch.getColumn(3).getString(row))
                  .isEqualTo(getTag(sequences.getLast()));
            }
          }
        }
        assertThat(sequences).isEqualTo(expected.getOrDefault(partition, List.of()));
      }
      assertThat(pool.getUsedBytes(MemoryClass.INTERACTIVE)).isZero();
    }
  }
}
