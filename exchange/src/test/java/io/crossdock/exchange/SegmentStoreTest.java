package io.crossdock.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.LocalFiles;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.MemoryClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SegmentStoreTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final int PARTITION_COUNT = 5;
  private static final int BLOCK_ROW_COUNT = 3_000;
  private static final SegmentOptions AWAITED =
      SegmentOptions.forShuffle(IoClass.QUERY, Replication.AWAITED, 0);

  @TempDir Path directory;
  private final List<TestNode> nodes = new ArrayList<>();

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  private TestNode startNode(long diskLimitBytes) throws IOException {
    nodes.add(new TestNode(directory.resolve("node-" + nodes.size()), diskLimitBytes));
    return nodes.getLast();
  }

  private TestNode startNode() throws IOException {
    return startNode(1L << 30);
  }

  /** Returns values that need all 8 bytes, so that a block has a known size. */
  private static LongStream generateBlock(int blockIndex) {
    return new Random(blockIndex).longs(BLOCK_ROW_COUNT);
  }

  private static long[] getExpectedValues(int blockCount, int firstPartition, int endPartition) {
    return IntStream.range(firstPartition, endPartition)
        .boxed()
        .flatMapToLong(partition ->
            IntStream.range(0, blockCount)
                .filter(block -> block % PARTITION_COUNT == partition)
                .boxed()
                .flatMapToLong(SegmentStoreTest::generateBlock))
        .toArray();
  }

  private static SegmentRef writeSegment(
      TestNode node, String name, int blockCount, SegmentOptions options) {
    try (SegmentWriter writer =
        node.store.createWriter(new SegmentId("job", name), TYPES, PARTITION_COUNT, options)) {
      for (int block = 0; block < blockCount; block++) {
        LongVector values = new LongVector(DataType.BIGINT);
        generateBlock(block).forEach(values::appendLong);
        writer.appendBatch(block % PARTITION_COUNT, RowBatch.of(BLOCK_ROW_COUNT, values));
        Optional.ofNullable(writer.getBlockingFuture()).ifPresent(CompletableFuture::join);
      }
      return writer.seal().completion().join();
    }
  }

  private static SegmentReader openReader(
      TestNode node,
      List<SegmentRef> segments,
      int firstPartition,
      int endPartition,
      boolean isOrdered) {
    return node.store
        .getClient()
        .openReader(
            segments,
            TYPES,
            new ReadOptions(firstPartition, endPartition, IoClass.QUERY, isOrdered, 256 * 1024));
  }

  private static long[] readValues(SegmentReader reader, int maxBlockCount) {
    LongStream.Builder values = LongStream.builder();
    for (int blockCount = 0; blockCount < maxBlockCount && !reader.isFinished(); ) {
      Optional.ofNullable(reader.getBlockingFuture()).ifPresent(CompletableFuture::join);
      RowBatch batch = reader.pollBatch();
      if (batch != null) {
        IntStream.range(0, batch.rowCount())
            .forEach(row -> values.add(batch.getColumn(0).getLong(row)));
        blockCount++;
      }
    }
    return values.build().toArray();
  }

  private static long[] readAll(TestNode node, SegmentRef segment) {
    return readValues(
        openReader(node, List.of(segment), 0, PARTITION_COUNT, true), Integer.MAX_VALUE);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private static void flipByte(Path file, long position) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[Math.floorMod(position, bytes.length)] ^= 1;
    Files.write(file, bytes);
  }

  @Test
  void readsPartitionRangeFromMemoryAndDiskLocallyAndRemotely() throws IOException {
    TestNode writer = startNode();
    TestNode reader = startNode();
    // 48 MB: more than the memory pool, and than the store writes through the page cache.
    SegmentRef segment =
        writeSegment(
            writer, "a", 2_000, SegmentOptions.forShuffle(IoClass.BATCH, Replication.AWAITED, 0));
    assertThat(writer.memoryPool.getUsedBytes())
        .isLessThan(writer.memoryPool.getCapacityBytes() / 2);
    long[] expected = getExpectedValues(2_000, 1, 3);
    for (TestNode node : List.of(writer, reader)) {
      assertThat(readValues(openReader(node, List.of(segment), 1, 3, true), Integer.MAX_VALUE))
          .isEqualTo(expected);
    }
  }

  /** Supplies one segment, and its replacement once the test has completed that future. */
  private record ReplacingFeed(
      SegmentFeed original, CompletableFuture<SegmentRef> replacement, boolean supersedes)
      implements SegmentFeed {
    @Override
    public List<SegmentRef> pollSegments() {
      return original.pollSegments();
    }

    @Override
    public boolean isExhausted() {
      return original.isExhausted();
    }

    @Override
    public SegmentRef findReplacement(SegmentRef segment, SegmentLostException cause) {
      return replacement.getNow(null);
    }

    @Override
    public boolean isSuperseded(SegmentRef segment) {
      return supersedes && !replacement.getNow(segment).equals(segment);
    }

    @Override
    public CompletableFuture<?> getChangeFuture() {
      return replacement.isDone() ? new CompletableFuture<>() : replacement;
    }
  }

  /**
   * Returns a transport whose connections stay in the listen queue, like those of a frozen worker.
   */
  private static NettyTransport bindFrozenNode() throws IOException {
    return NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
  }

  @Test
  void aQueryLeavesAFrozenHolderWhenItsSegmentIsSuperseded() throws IOException {
    TestNode node = startNode();
    try (NettyTransport frozen = bindFrozenNode()) {
      SegmentRef original =
          SegmentRef.of(new SegmentId("job", "a"), List.of(frozen.getLocalAddress()));
      CompletableFuture<SegmentRef> rerun = new CompletableFuture<>();
      SegmentReader reader =
          node.store
              .getClient()
              .openReader(
                  new ReplacingFeed(SegmentFeed.of(List.of(original)), rerun, true),
                  TYPES,
                  new ReadOptions(0, PARTITION_COUNT, IoClass.QUERY, false, 256 * 1024));
      CompletableFuture<?> blocked = reader.getBlockingFuture();

      rerun.complete(writeSegment(node, "b", 10, AWAITED));

      assertThat(blocked).isDone();
      assertThat(readValues(reader, Integer.MAX_VALUE))
          .isEqualTo(getExpectedValues(10, 0, PARTITION_COUNT));
      assertThat(reader.hasFailedCopy()).isFalse();
    }
  }

  private static void assertRelayedPartition(
      TestNode node, List<SegmentRef> segments, int blockCount, int partition, RelayRoute route) {
    SegmentReader reader =
        node.store
            .getClient()
            .openReader(
                segments,
                TYPES,
                new ReadOptions(partition, partition + 1, IoClass.QUERY, false, 4 << 20)
                    .withRoute(route));
    assertThat(LongStream.of(readValues(reader, Integer.MAX_VALUE)).sorted().toArray())
        .isEqualTo(
            segments.stream()
                .flatMapToLong(
                    _ -> LongStream.of(getExpectedValues(blockCount, partition, partition + 1)))
                .sorted()
                .toArray());
  }

  @Test
  void aRelayAsksEachHolderOnceForAllItsReaders() throws IOException {
    List<SegmentRef> segments = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      segments.add(writeSegment(startNode(), "a" + index, 10, AWAITED));
    }
    TestNode relay = startNode();
    TestNode reader = startNode();
    RelayRoute route = new RelayRoute(List.of(relay.getAddress()), 1, PARTITION_COUNT, 60_000);
    long previousCount = Counter.readValues().getOrDefault("query_shuffle_requests", 0L);

    // All readers open before the first one is read, as the tasks of a stage do.
    List<SegmentReader> readers =
        IntStream.range(1, PARTITION_COUNT)
            .mapToObj(partition ->
                (partition == 1 ? relay : reader)
                    .store
                    .getClient()
                    .openReader(
                        segments,
                        TYPES,
                        new ReadOptions(partition, partition + 1, IoClass.QUERY, true, 4 << 20)
                            .withRoute(route)))
            .toList();

    for (int partition = 1; partition < PARTITION_COUNT; partition++) {
      long[] expected = getExpectedValues(10, partition, partition + 1);
      assertThat(readValues(readers.get(partition - 1), Integer.MAX_VALUE))
          .isEqualTo(segments.stream().flatMapToLong(_ -> LongStream.of(expected)).toArray());
    }
    assertThat(readers).noneMatch(SegmentReader::hasFailedCopy);
    // 9 requests, or 6 more each time that the slices expire; direct reads need 24.
    assertThat(Counter.readValues().get("query_shuffle_requests") - previousCount)
        .isIn(9L, 15L, 21L);
  }

  @Test
  void aReaderAsksTheHoldersIfItsRelayFails() throws IOException {
    TestNode writer = startNode();
    TestNode reader = startNode();
    TestNode relay = startNode();
    List<SegmentRef> segments =
        List.of(
            writeSegment(writer, "a", 10, AWAITED), writeSegment(startNode(), "b", 10, AWAITED));
    RelayRoute route = new RelayRoute(List.of(relay.getAddress()), 0, PARTITION_COUNT, 60_000);

    // 4.8 MB exceed the size of a slice.
    assertRelayedPartition(
        reader, List.of(writeSegment(writer, "large", 200, AWAITED)), 200, 2, route);
    try (NettyTransport frozen = bindFrozenNode()) {
      assertRelayedPartition(
          reader,
          segments,
          10,
          2,
          new RelayRoute(List.of(frozen.getLocalAddress()), 0, PARTITION_COUNT, 50));
    }
    relay.transport.close();
    assertRelayedPartition(reader, segments, 10, 2, route);
  }

  @Test
  void aReaderContinuesAtTheHolderIfItsRelayIsLostBetweenPages() throws IOException {
    SegmentRef segment = writeSegment(startNode(), "a", 80, AWAITED);
    TestNode relay = startNode();
    SegmentReader reader =
        startNode()
            .store
            .getClient()
            .openReader(
                List.of(segment),
                TYPES,
                new ReadOptions(1, 4, IoClass.QUERY, false, 256 * 1024)
                    .withRoute(
                        new RelayRoute(List.of(relay.getAddress()), 0, PARTITION_COUNT, 60_000)));
    long[] firstValues = readValues(reader, 3);

    relay.transport.close();

    assertThat(
            LongStream.concat(
                    LongStream.of(firstValues),
                    LongStream.of(readValues(reader, Integer.MAX_VALUE)))
                .toArray())
        .isEqualTo(getExpectedValues(80, 1, 4));
    assertThat(reader.hasFailedCopy()).isTrue();
  }

  private static SegmentReader openWaitingReader(
      TestNode node, SegmentRef segment, CompletableFuture<SegmentRef> replacement) {
    return node.store
        .getClient()
        .openReader(
            new ReplacingFeed(SegmentFeed.of(List.of(segment)), replacement, false),
            TYPES,
            new ReadOptions(0, PARTITION_COUNT, IoClass.QUERY, false, 256 * 1024));
  }

  @Test
  void continuesAPartlyReadSegmentOnANewHolderButNotInARerun() throws IOException {
    TestNode writer = startNode();
    TestNode peer = startNode();
    writer.store.setPeers(Set.of(peer.getAddress()));
    SegmentRef segment =
        writeSegment(writer, "a", 100, AWAITED).withHolders(List.of(writer.getAddress()));
    CompletableFuture<SegmentRef> rerun = new CompletableFuture<>();
    SegmentReader copyReader =
        openWaitingReader(
            peer,
            segment,
            CompletableFuture.completedFuture(segment.withHolders(List.of(peer.getAddress()))));
    SegmentReader rerunReader = openWaitingReader(peer, segment, rerun);
    long[] firstValues = readValues(copyReader, 3);
    readValues(rerunReader, 3);
    writer.transport.close();
    SegmentReader lateReader = openWaitingReader(peer, segment.withHolders(List.of()), rerun);
    assertThat(lateReader.isFinished()).isFalse();
    assertThat(lateReader.getBlockingFuture()).isNotDone();

    rerun.complete(writeSegment(peer, "b", 100, AWAITED));
    long[] expected = getExpectedValues(100, 0, PARTITION_COUNT);
    assertThat(Longs.concat(firstValues, readValues(copyReader, Integer.MAX_VALUE)))
        .isEqualTo(expected);
    assertThat(readValues(lateReader, Integer.MAX_VALUE)).isEqualTo(expected);
    assertThatThrownBy(() -> readValues(rerunReader, Integer.MAX_VALUE))
        .isInstanceOf(SegmentLostException.class);
  }

  @Test
  void siblingsTogetherReturnEachBlockOnce() throws IOException {
    SegmentRef segment = writeSegment(startNode(), "a", 200, AWAITED);
    try (SegmentReader shared =
        openReader(startNode(), List.of(segment), 0, PARTITION_COUNT, false)) {
      LongStream values =
          IntStream.range(0, 4)
              .parallel()
              .mapToObj(_ -> readValues(shared.createSibling(), Integer.MAX_VALUE))
              .flatMapToLong(LongStream::of);
      assertThat(values.sorted().toArray())
          .isEqualTo(LongStream.of(getExpectedValues(200, 0, PARTITION_COUNT)).sorted().toArray());
    }
  }

  @Test
  void compressesTheRemainingStringsOfASegmentThatExceedsMemory() throws IOException {
    TestNode node = startNode();
    int rowCount = 600_000;
    BytesVector values = new BytesVector(DataType.TEXT);
    IntStream.range(0, rowCount)
        .forEach(row -> values.appendString("consignee with number " + (10_000_000 + row)));
    List<DataType> types = List.of(DataType.TEXT);
    SegmentWriter writer = node.store.createWriter(new SegmentId("job", "a"), types, 2, AWAITED);
    writer.appendBatch(0, RowBatch.of(rowCount, values));
    SegmentRef segment = writer.seal().completion().join();
    assertThat(node.store.getDiskUsedBytes()).isBetween(7L * rowCount, 15L * rowCount);

    SegmentReader reader =
        node.store
            .getClient()
            .openReader(
                List.of(segment), types, new ReadOptions(0, 1, IoClass.QUERY, true, 256 * 1024));
    int readCount = 0;
    while (!reader.isFinished()) {
      Optional.ofNullable(reader.getBlockingFuture()).ifPresent(CompletableFuture::join);
      RowBatch batch = reader.pollBatch();
      for (int row = 0; batch != null && row < batch.rowCount(); row++) {
        assertThat(batch.getColumn(0).getString(row)).isEqualTo(values.getString(readCount++));
      }
    }
    assertThat(readCount).isEqualTo(rowCount);
  }

  @Test
  void compressesIntegersOnlyWithPeerOnAnotherHost() throws IOException {
    TestNode writer = startNode();
    TestNode sameHostPeer = startNode();
    TestNode remotePeer = new TestNode(directory.resolve("remote"), 1L << 30, "localhost");
    nodes.add(remotePeer);
    long[] expected = new Random(1).longs(400_000, 0, 100).map(value -> value << 40).toArray();
    LongVector values = new LongVector(DataType.BIGINT);
    Arrays.stream(expected).forEach(values::appendLong);
    List<Long> replicaBytes = new ArrayList<>();
    for (TestNode peer : List.of(sameHostPeer, remotePeer)) {
      writer.store.setPeers(List.of(peer.getAddress()));
      SegmentId id = new SegmentId("job", peer.getAddress().host());
      SegmentWriter segmentWriter = writer.store.createWriter(id, TYPES, 1, AWAITED);
      segmentWriter.appendBatch(0, RowBatch.of(expected.length, values));
      SealedSegment sealed = segmentWriter.seal();
      sealed.completion().join();
      assertThat(sealed.getSizeBytes()).isGreaterThan(6L * expected.length);
      assertThat(readAll(writer, SegmentRef.of(id, List.of(peer.getAddress()))))
          .isEqualTo(expected);
      replicaBytes.add(peer.store.getDiskUsedBytes());
      writer.store.deleteSegment(id);
    }
    assertThat(replicaBytes.getFirst()).isGreaterThan(6L * expected.length);
    assertThat(replicaBytes.getLast()).isLessThan(expected.length);
  }

  @Test
  void readsIndexFromDiskWhenIndexesExceedTheirLimit() throws IOException {
    TestNode node = startNode();
    int blockCount = 300_000;
    SegmentWriter writer =
        node.store.createWriter(new SegmentId("job", "a"), TYPES, blockCount, AWAITED);
    for (int block = 0; block < blockCount; block++) {
      writer.appendBatch(
          block,
          RowBatch.of(1, ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(block), 1)));
    }
    SegmentRef segment = writer.seal().completion().join();
    assertThat(node.memoryPool.getUsedBytes(MemoryClass.BATCH)).isZero();
    assertThat(readValues(openReader(node, List.of(segment), 7, 9, true), Integer.MAX_VALUE))
        .containsExactly(7, 8);
  }

  @Test
  void readsEachBlockOfManySegmentsOnce() throws IOException {
    List<TestNode> writers = List.of(startNode(), startNode(), startNode());
    List<SegmentRef> segments =
        IntStream.range(0, 60)
            .mapToObj(index ->
                writeSegment(
                    writers.get(index % 3),
                    "s" + index,
                    index % 13,
                    SegmentOptions.forShuffle(IoClass.BATCH, Replication.NONE, 80_000)))
            .toList();
    assertThat(segments).anyMatch(SegmentRef::isInline).anyMatch(segment -> !segment.isInline());
    long[] expected =
        IntStream.range(0, 60)
            .boxed()
            .flatMapToLong(index -> Arrays.stream(getExpectedValues(index % 13, 2, 4)))
            .toArray();
    assertThat(readValues(openReader(writers.getFirst(), segments, 2, 4, true), Integer.MAX_VALUE))
        .isEqualTo(expected);
    long[] unordered =
        readValues(openReader(writers.getFirst(), segments, 2, 4, false), Integer.MAX_VALUE);
    assertThat(Arrays.stream(unordered).sorted().toArray())
        .isEqualTo(Arrays.stream(expected).sorted().toArray());
  }

  @Test
  void continuesFromReplicaWhenWriterDiesDuringRead() throws IOException {
    TestNode writer = startNode();
    writer.store.setPeers(List.of(startNode().getAddress()));
    SegmentReader reader =
        openReader(
            startNode(),
            List.of(writeSegment(writer, "a", 200, AWAITED)),
            0,
            PARTITION_COUNT,
            true);
    long[] head = readValues(reader, 37);
    writer.close();
    long[] tail = readValues(reader, Integer.MAX_VALUE);
    assertThat(LongStream.concat(Arrays.stream(head), Arrays.stream(tail)).toArray())
        .isEqualTo(getExpectedValues(200, 0, PARTITION_COUNT));
  }

  @Test
  void skipsCorruptCopyAndReportsLossOfBoth() throws IOException {
    TestNode writer = startNode();
    TestNode peer = startNode();
    writer.store.setPeers(List.of(peer.getAddress()));
    SegmentRef segment = writeSegment(writer, "a", 50, AWAITED);
    writer.evictCache();
    flipByte(writer.listFiles().getFirst(), 500_000);
    assertThat(readAll(writer, segment)).isEqualTo(getExpectedValues(50, 0, PARTITION_COUNT));
    flipByte(peer.listFiles().getFirst(), 500_000);
    assertThatThrownBy(() -> readAll(writer, segment))
        .isInstanceOf(SegmentLostException.class)
        .hasMessageContaining("checksum");
  }

  @Test
  void reportsCorruptIndexOfReplicaAsLoss() throws IOException {
    TestNode writer = startNode();
    TestNode peer = startNode();
    writer.store.setPeers(List.of(peer.getAddress()));
    SegmentRef segment = writeSegment(writer, "a", 5, AWAITED);
    writer.close();
    flipByte(peer.listFiles().getFirst(), -20);
    assertThatThrownBy(() -> readAll(peer, segment))
        .isInstanceOf(SegmentLostException.class)
        .hasMessageContaining("segment index");
  }

  @Test
  void rebuildsReplicaAfterPeerLossAndDeletesIt() throws Exception {
    TestNode writer = startNode();
    TestNode firstPeer = startNode();
    TestNode secondPeer = startNode();
    BlockingQueue<NodeAddress> holders = new LinkedBlockingQueue<>();
    writer.store.setReplicaListener((_, holder) -> holders.add(holder));
    writer.store.setPeers(List.of(firstPeer.getAddress()));
    SegmentRef segment =
        writeSegment(
            writer, "a", 100, SegmentOptions.forShuffle(IoClass.BATCH, Replication.BACKGROUND, 0));
    assertThat(segment.holders()).containsExactly(writer.getAddress(), firstPeer.getAddress());
    assertThat(holders.take()).isEqualTo(firstPeer.getAddress());

    firstPeer.close();
    writer.store.setPeers(List.of(secondPeer.getAddress()));
    assertThat(holders.take()).isEqualTo(secondPeer.getAddress());
    assertThat(readAll(secondPeer, segment.withHolders(List.of(secondPeer.getAddress()))))
        .isEqualTo(getExpectedValues(100, 0, PARTITION_COUNT));

    writer.store.deleteSegments("job", "");
    waitUntil(() -> writer.listFiles().isEmpty() && secondPeer.listFiles().isEmpty());
    // The peer deletes the file and updates its reservation on two threads, in either order.
    waitUntil(() -> secondPeer.memoryPool.getUsedBytes() == 0);
    assertThat(List.of(writer, secondPeer))
        .allSatisfy(node -> {
          assertThat(node.store.listJobs()).isEmpty();
          assertThat(node.store.getDiskUsedBytes()).isZero();
          assertThat(node.memoryPool.getUsedBytes()).isZero();
        });
  }

  @Test
  void copiesReplicaAgainAfterLossOfItsWriter() throws Exception {
    TestNode writer = startNode();
    TestNode firstPeer = startNode();
    TestNode secondPeer = startNode();
    writer.store.setPeers(List.of(firstPeer.getAddress()));
    SegmentRef segment = writeSegment(writer, "a", 100, AWAITED);
    writer.close();

    BlockingQueue<NodeAddress> holders = new LinkedBlockingQueue<>();
    firstPeer.store.setOrphanListener((_, holder) -> holders.add(holder));
    firstPeer.store.setPeers(List.of(secondPeer.getAddress()));
    firstPeer.store.replicateOrphans(writer.getAddress(), _ -> true, Duration.ZERO);
    assertThat(holders.take()).isEqualTo(secondPeer.getAddress());
    firstPeer.close();
    assertThat(readAll(secondPeer, segment.withHolders(List.of(secondPeer.getAddress()))))
        .isEqualTo(getExpectedValues(100, 0, PARTITION_COUNT));
  }

  @Test
  void flushCopiesReplicaOfLostWriterBeforeItsDelay() throws Exception {
    TestNode writer = startNode();
    TestNode drainingPeer = startNode();
    TestNode remainingPeer = startNode();
    writer.store.setPeers(List.of(drainingPeer.getAddress()));
    drainingPeer.store.setPeers(List.of(remainingPeer.getAddress()));
    SegmentRef segment = writeSegment(writer, "a", 100, AWAITED);
    writer.close();

    drainingPeer.store.replicateOrphans(writer.getAddress(), _ -> true, Duration.ofHours(1));
    drainingPeer.store.flushReplicas().join();
    drainingPeer.close();
    assertThat(readAll(remainingPeer, segment.withHolders(List.of(remainingPeer.getAddress()))))
        .isEqualTo(getExpectedValues(100, 0, PARTITION_COUNT));
  }

  @Test
  void flushDoesNotResendCompleteReplica() throws IOException {
    TestNode writer = startNode();
    TestNode peer = startNode();
    writer.store.setPeers(List.of(peer.getAddress()));
    writeSegment(writer, "a", 20, AWAITED);
    List<Path> replicaFiles = peer.listFiles();
    writer.store.flushReplicas().join();
    assertThat(peer.listFiles()).isEqualTo(replicaFiles);
  }

  @Test
  void leavesUnresponsiveHolderWhenItIsSuspected() throws IOException {
    TestNode writer = startNode();
    TestNode reader = startNode();
    SegmentRef segment = writeSegment(writer, "a", 20, AWAITED);
    // A transport that never accepts connections behaves like a frozen process.
    try (NettyTransport frozen =
        NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1))) {
      SegmentReader rows =
          openReader(
              reader,
              List.of(segment.withHolders(List.of(frozen.getLocalAddress(), writer.getAddress()))),
              0,
              PARTITION_COUNT,
              true);
      reader.store.getClient().suspectWorker(frozen.getLocalAddress());
      assertThat(readValues(rows, Integer.MAX_VALUE))
          .isEqualTo(getExpectedValues(20, 0, PARTITION_COUNT));
    }
  }

  @Test
  void movesReplicaToAnotherPeerWhenOneIsFull() throws IOException {
    TestNode writer = startNode();
    TestNode fullPeer = startNode(100_000);
    TestNode emptyPeer = startNode();
    writer.store.setPeers(List.of(fullPeer.getAddress(), emptyPeer.getAddress()));
    for (String name : List.of("a", "b")) {
      assertThat(writeSegment(writer, name, 20, AWAITED).holders())
          .containsExactly(writer.getAddress(), emptyPeer.getAddress());
    }
  }

  @Test
  void evictsBackgroundReplicaForOutputOfQuery() throws IOException {
    TestNode writer = startNode();
    TestNode peer = startNode(4_000_000);
    writer.store.setPeers(List.of(peer.getAddress()));
    SegmentRef replicated =
        writeSegment(
            writer, "a", 100, SegmentOptions.forShuffle(IoClass.BATCH, Replication.BACKGROUND, 0));
    writer.store.flushReplicas().join();
    assertThat(peer.store.hasSegment(replicated.id())).isTrue();

    assertThat(readAll(peer, writeSegment(peer, "b", 60, AWAITED))).hasSize(60 * BLOCK_ROW_COUNT);
    assertThat(peer.store.hasSegment(replicated.id())).isFalse();
    assertThat(readAll(peer, replicated)).isEqualTo(getExpectedValues(100, 0, PARTITION_COUNT));
  }

  @Test
  void fullDiskFailsWriterAndLeavesRoomForSnapshot() throws Exception {
    TestNode node = startNode(2_000_000);
    assertThatThrownBy(() ->
            writeSegment(
                node, "a", 78, SegmentOptions.forShuffle(IoClass.BATCH, Replication.BACKGROUND, 0)))
        .satisfies(failure ->
            assertThat(QueryException.from(failure).getSqlState()).isEqualTo(SqlState.DISK_FULL));
    waitUntil(() -> node.store.getDiskUsedBytes() == 0);
    SegmentRef snapshot =
        writeSegment(
            node, "b", 78, SegmentOptions.forSnapshot(directory.resolve("blobs/b").toString()));
    assertThat(readAll(node, snapshot)).hasSize(78 * BLOCK_ROW_COUNT);
  }

  @Test
  void readsOwnSnapshotWithoutBlobStore() throws IOException {
    TestNode writer = startNode();
    SegmentRef snapshot =
        writeSegment(
            writer, "a", 5, SegmentOptions.forSnapshot(directory.resolve("blobs/a").toString()));
    Files.delete(directory.resolve("blobs/a"));
    assertThat(readAll(writer, snapshot.withHolders(List.of())))
        .isEqualTo(getExpectedValues(5, 0, PARTITION_COUNT));
  }

  @Test
  void readsSnapshotFromBlobStoreAfterLossOfWriter() throws IOException {
    TestNode writer = startNode();
    SegmentRef snapshot =
        writeSegment(
            writer, "a", 60, SegmentOptions.forSnapshot(directory.resolve("blobs/a").toString()));
    writer.close();
    LocalFiles.deleteRecursively(writer.directory);
    SegmentRef storedRef = RecordCodec.decode(RecordCodec.encode(snapshot), SegmentRef.class);
    assertThat(readAll(startNode(), storedRef))
        .isEqualTo(getExpectedValues(60, 0, PARTITION_COUNT));
  }
}
