package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.exchange.PartitionGroup;
import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentFeed;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A partition has one block of 8 KB, and the hot one has 50. A group should have four blocks. */
@Timeout(120)
class ShuffleReadAheadTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final int PARTITION_COUNT = 40;
  private static final int HOT_PARTITION = 33;
  private static final int ROW_COUNT = 1000;

  private final MemoryPool pool = new MemoryPool(32 << 20);
  private final IoScheduler ioScheduler = new IoScheduler(2);
  private final List<PartitionRange> fetchedRanges = new ArrayList<>();
  private NettyTransport transport;
  private SegmentStore store;
  private ShuffleReadAhead readAhead;

  private List<SegmentRef> segments;

  @BeforeEach
  void writeSegment(@TempDir Path directory) throws IOException {
    transport =
        NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
    store =
        new SegmentStore(directory, 1 << 30, pool, ioScheduler, BlobStores.create(null), transport);
    SegmentWriter writer =
        store.createWriter(
            new SegmentId("job", "output"),
            TYPES,
            PARTITION_COUNT,
            SegmentOptions.forShuffle(IoClass.QUERY, Replication.NONE, 0));
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      LongVector values = new LongVector(DataType.BIGINT);
      new Random(partition).longs(ROW_COUNT).forEach(values::appendLong);
      for (int block = 0; block < (partition == HOT_PARTITION ? 50 : 1); block++) {
        writer.appendBatch(partition, RowBatch.of(ROW_COUNT, values));
      }
    }
    segments = List.of(writer.seal().completion().join());
    readAhead =
        new ShuffleReadAhead(
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(i -> new PartitionRange(i, i + 1))
                .toList(),
            1,
            32_000,
            32_000,
            group -> {
              PartitionRange range =
                  new PartitionRange(group.getFirst().first(), group.getLast().end());
              fetchedRanges.add(range);
              return store
                  .getClient()
                  .openGroup(
                      SegmentFeed.of(segments),
                      new ReadOptions(range.first(), range.end(), IoClass.QUERY, false, 64_000));
            },
            pool.createReservation(MemoryClass.INTERACTIVE));
  }

  @AfterEach
  void closeStore() {
    readAhead.close();
    transport.close();
    store.close();
    ioScheduler.close();
    assertThat(pool.getUsedBytes(MemoryClass.INTERACTIVE)).isZero();
  }

  /** Returns whether a group had the morsel, after checking its rows. */
  private boolean tryReadMorsel(int index) {
    PartitionGroup group = readAhead.requestMorsel(index);
    while (group != null && group.updateState() == PartitionGroup.State.FETCHING) {
      Optional.ofNullable(group.getBlockingFuture()).ifPresent(CompletableFuture::join);
    }
    try (SegmentReader reader = readAhead.takeMorsel(index, TYPES)) {
      if (reader != null) {
        RowBatch batch = reader.pollBatch();
        assertThat(batch.rowCount()).isEqualTo(ROW_COUNT);
        assertThat(batch.getColumn(0).getLong(0)).isEqualTo(new Random(index).nextLong());
        assertThat(reader.isFinished()).isTrue();
      }
      return reader != null;
    }
  }

  @Test
  void adaptsGroupsToTheObservedSizeAndStaysOneAhead() {
    assertThat(IntStream.range(0, 8)).allMatch(this::tryReadMorsel);
    assertThat(fetchedRanges).extracting(PartitionRange::end).containsExactly(1, 2, 6, 10, 14);
  }

  @Test
  void declinesASecondReadAndTheMorselsOfAnOversizedGroup() {
    assertThat(IntStream.range(0, 29)).allMatch(this::tryReadMorsel);
    assertThat(tryReadMorsel(28)).isFalse();
    assertThat(IntStream.range(29, PARTITION_COUNT).filter(index -> !tryReadMorsel(index)))
        .containsExactly(30, 31, 32, HOT_PARTITION);
  }

  @Test
  void boundsTheGroupsOfSkippedMorsels() {
    assertThat(List.of(0, 10, 20)).allMatch(this::tryReadMorsel);
    assertThat(pool.getUsedBytes(MemoryClass.INTERACTIVE)).isEqualTo(3 * 32_000);
    assertThat(tryReadMorsel(11)).isFalse();
  }

  @Test
  void groupOfClaimedPartitionsFetchesOnlyThoseInSeveralPages() {
    int[] claimed = {1, 2, 9, 17, 25};
    ReadOptions options =
        new ReadOptions(1, 26, IoClass.QUERY, false, 64_000).withPartitions(claimed);
    try (PartitionGroup group = store.getClient().openGroup(SegmentFeed.of(segments), options)) {
      while (group.updateState() == PartitionGroup.State.FETCHING) {
        Optional.ofNullable(group.getBlockingFuture()).ifPresent(CompletableFuture::join);
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        try (SegmentReader reader = group.takePartitions(partition, partition + 1, TYPES)) {
          if (Arrays.binarySearch(claimed, partition) >= 0) {
            assertThat(reader.pollBatch().getColumn(0).getLong(0))
                .isEqualTo(new Random(partition).nextLong());
          }
          assertThat(reader.isFinished()).isTrue();
        }
      }
    }
  }
}
