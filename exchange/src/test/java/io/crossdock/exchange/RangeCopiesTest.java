package io.crossdock.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Four nodes hold five partitions each. It is isolated because it reads the process's counters. */
@Isolated
final class RangeCopiesTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final int PARTITION_COUNT = 20;
  private static final int BLOCK_ROW_COUNT = 3_000;

  /** 9.6 MB. */
  private static final int BLOCK_COUNT = 400;

  private static final long LARGE_DISK_BYTES = 1L << 30;

  @TempDir private Path directory;
  private final List<TestNode> nodes = new ArrayList<>();
  private final BlockingQueue<NodeAddress> reportedHolders = new LinkedBlockingQueue<>();

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  private RangeHolders startNodes(long... diskLimitBytes) throws IOException {
    for (int index = 0; index < 4; index++) {
      nodes.add(
          new TestNode(
              directory.resolve("node-" + index),
              index < diskLimitBytes.length ? diskLimitBytes[index] : LARGE_DISK_BYTES));
      nodes.getLast().store.setReplicaListener((_, holder) -> reportedHolders.add(holder));
    }
    setPeers(nodes);
    return new RangeHolders(nodes.stream().map(TestNode::getAddress).toList(), PARTITION_COUNT);
  }

  private static void setPeers(List<TestNode> liveNodes) {
    for (TestNode node : liveNodes) {
      node.store.setPeers(
          liveNodes.stream().filter(peer -> !peer.equals(node)).map(TestNode::getAddress).toList());
    }
  }

  /** The values need all 8 bytes. Partition 7 is empty. */
  private static LongStream generateBlock(int block) {
    return new Random(block).longs(block % PARTITION_COUNT == 7 ? 0 : BLOCK_ROW_COUNT);
  }

  private SegmentRef writeSegment(
      int nodeIndex, String name, RangeHolders holders, int blockCount, Duration copyDelay) {
    SegmentOptions options =
        new SegmentOptions(
            IoClass.BATCH, Replication.BACKGROUND, Duration.ZERO, copyDelay, null, 0);
    try (SegmentWriter writer =
        nodes
            .get(nodeIndex)
            .store
            .createWriter(new SegmentId("job", name), TYPES, PARTITION_COUNT, options)) {
      writer.setRangeHolders(holders);
      for (int block = 0; block < blockCount; block++) {
        LongVector values = new LongVector(DataType.BIGINT);
        generateBlock(block).forEach(values::appendLong);
        writer.appendBatch(
            block % PARTITION_COUNT, RowBatch.of((int) generateBlock(block).count(), values));
        Optional.ofNullable(writer.getBlockingFuture()).ifPresent(CompletableFuture::join);
      }
      return writer.seal().ref();
    }
  }

  private SegmentRef writeCopiedSegment(RangeHolders holders) throws InterruptedException {
    SegmentRef segment = writeSegment(0, "a", holders, BLOCK_COUNT, Duration.ZERO);
    assertThat(reportedHolders.take()).isEqualTo(RangeHolders.ADDRESS);
    return segment;
  }

  /** Requires segments of {@link #BLOCK_COUNT} blocks. */
  private void assertPartitions(
      int nodeIndex, List<SegmentRef> segments, RangeHolders holders, int first, int end) {
    LongStream.Builder values = LongStream.builder();
    try (SegmentReader reader =
        nodes
            .get(nodeIndex)
            .store
            .getClient()
            .openReader(
                segments,
                TYPES,
                new ReadOptions(first, end, IoClass.BATCH, false, 256 << 10)
                    .withRangeHolders(holders))) {
      while (!reader.isFinished()) {
        Optional.ofNullable(reader.getBlockingFuture()).ifPresent(CompletableFuture::join);
        RowBatch batch = reader.pollBatch();
        for (int row = 0; batch != null && row < batch.rowCount(); row++) {
          values.add(batch.getColumn(0).getLong(row));
        }
      }
    }
    long[] expected =
        IntStream.range(0, BLOCK_COUNT * segments.size())
            .map(index -> index % BLOCK_COUNT)
            .filter(block -> block % PARTITION_COUNT >= first && block % PARTITION_COUNT < end)
            .boxed()
            .flatMapToLong(RangeCopiesTest::generateBlock)
            .sorted()
            .toArray();
    assertThat(values.build().sorted().toArray()).isEqualTo(expected);
  }

  private static long sumCounters(String namePattern) {
    return Counter.readValues().entrySet().stream()
        .filter(entry -> entry.getKey().matches(namePattern))
        .mapToLong(entry -> entry.getValue())
        .sum();
  }

  private static long countSentBytes() {
    return sumCounters(".*_shuffle_received_bytes|replica_sent_bytes");
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  @Test
  void rangesCoverThePartitionsForEveryCount() {
    for (int workerCount = 2; workerCount < 12; workerCount++) {
      List<NodeAddress> workers =
          IntStream.range(0, workerCount).mapToObj(port -> new NodeAddress("host", port)).toList();
      for (int partitionCount = workerCount; partitionCount < 70; partitionCount++) {
        RangeHolders holders = new RangeHolders(workers, partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
          RangeHolders.Range range = holders.getRangeOf(partition);
          assertThat(partition).isBetween(range.firstPartition(), range.endPartition() - 1);
          assertThat(holders.findRange(partition, range.endPartition() + 1)).isNull();
          assertThat(range.secondHolder()).isNotEqualTo(range.firstHolder());
        }
      }
    }
  }

  @Test
  void sendsEachByteOnceWhetherTheWriterOrAReaderStartsItsCopy() throws Exception {
    RangeHolders holders = startNodes();
    long sentBytes = countSentBytes();
    long sealedBytes = sumCounters("segment_sealed_bytes");
    List<SegmentRef> segments = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      Duration copyDelay = index < 4 ? Duration.ZERO : Duration.ofHours(1);
      segments.add(writeSegment(index % 4, "s" + index, holders, BLOCK_COUNT, copyDelay));
    }
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertPartitions(partition / 5, segments, holders, partition, partition + 1);
    }
    nodes.forEach(node -> node.store.flushReplicas().join());

    assertThat(reportedHolders).hasSize(8).containsOnly(RangeHolders.ADDRESS);
    assertThat((double) (countSentBytes() - sentBytes))
        .isBetween(
            0.95 * (double) (sumCounters("segment_sealed_bytes") - sealedBytes),
            (double) (sumCounters("segment_sealed_bytes") - sealedBytes));
  }

  @Test
  void everyNodeReadsEveryRangeAfterTheLossOfTheWriter() throws Exception {
    RangeHolders holders = startNodes();
    SegmentRef segment = writeCopiedSegment(holders);
    nodes.getFirst().close();

    for (SegmentRef ref : List.of(segment, segment.withHolders(List.of(RangeHolders.ADDRESS)))) {
      for (int nodeIndex = 1; nodeIndex < 4; nodeIndex++) {
        for (int first = 0; first < PARTITION_COUNT; first += 5) {
          assertPartitions(nodeIndex, List.of(ref), holders, first + 1, first + 5);
        }
      }
    }
    assertThatThrownBy(() -> assertPartitions(1, List.of(segment), holders, 4, 6))
        .isInstanceOf(SegmentLostException.class);
  }

  @Test
  void secondHolderCopiesTheRangeOfALostFirstOne() throws Exception {
    RangeHolders holders = startNodes();
    SegmentRef segment = writeCopiedSegment(holders);
    nodes.get(1).close();
    setPeers(List.of(nodes.get(0), nodes.get(2), nodes.get(3)));
    waitUntil(() -> nodes.get(3).store.hasSegment(holders.getRange(1).getCopyId(segment.id())));
    nodes.getFirst().close();

    assertPartitions(2, List.of(segment), holders, 5, 10);
  }

  @Test
  void holdersWithFullDisksReadFromTheWriterWhichMakesAWholeReplica() throws Exception {
    RangeHolders holders = startNodes(LARGE_DISK_BYTES, 1 << 20, LARGE_DISK_BYTES, 1 << 20);
    SegmentRef segment = writeSegment(0, "a", holders, BLOCK_COUNT, Duration.ZERO);
    assertPartitions(1, List.of(segment), holders, 5, 10);

    assertThat(reportedHolders.take()).isEqualTo(nodes.get(2).getAddress());
    assertThat(nodes.get(1).store.listJobs()).isEmpty();
  }

  @Test
  void readerOfADamagedCopyContinuesAtTheWriter() throws Exception {
    RangeHolders holders = startNodes();
    SegmentRef segment = writeCopiedSegment(holders);
    Path file = nodes.get(1).listFiles().getFirst();
    byte[] bytes = Files.readAllBytes(file);
    for (int offset = 0; offset < 8192; offset++) {
      bytes[bytes.length / 2 + offset] ^= 1;
    }
    Files.write(file, bytes);

    assertPartitions(1, List.of(segment), holders, 5, 10);
  }

  @Test
  void copiesYieldTheirSpaceAndAreNotMadeAgain() throws Exception {
    RangeHolders holders = startNodes(LARGE_DISK_BYTES, 12 << 20);
    SegmentRef segment = writeCopiedSegment(holders);
    writeSegment(1, "b", holders, BLOCK_COUNT, Duration.ofHours(1));

    assertPartitions(1, List.of(segment), holders, 5, 10);
    assertThat(nodes.get(1).store.listSegments("job")).containsExactly(new SegmentId("job", "b"));
  }

  @Test
  void deletingTheSegmentDeletesItsCopies() throws Exception {
    SegmentRef segment = writeCopiedSegment(startNodes());
    assertThat(nodes).allMatch(node -> !node.listFiles().isEmpty());
    nodes.getFirst().store.deleteSegment(segment.id());

    waitUntil(() -> nodes.stream().allMatch(node -> node.listFiles().isEmpty()));
    assertThat(nodes).allMatch(node -> node.store.getDiskUsedBytes() == 0);
  }

  @Test
  void smallSegmentHasOneWholeReplica() throws Exception {
    SegmentRef segment = writeSegment(0, "a", startNodes(), 10, Duration.ZERO);

    assertThat(segment.holders())
        .containsExactly(nodes.getFirst().getAddress(), reportedHolders.take());
    assertThat(segment.holders()).doesNotContain(RangeHolders.ADDRESS);
  }
}
