package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.StoreCluster.CAPACITY_BYTES;
import static io.crossdock.connectors.cache.StoreCluster.FILE_BYTES;
import static io.crossdock.connectors.cache.StoreCluster.SHARD_COUNT;
import static io.crossdock.connectors.cache.StoreCluster.createBlob;
import static io.crossdock.connectors.cache.StoreCluster.listSections;
import static io.crossdock.connectors.cache.StoreCluster.measureStore;
import static io.crossdock.connectors.cache.StoreCluster.waitUntil;
import static io.crossdock.plan.scan.PlacementMap.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.connectors.cache.StoreCluster.Node;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.storage.Counter;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.LocalFiles;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ShardStoreTest {
  private final Blob blob = createBlob("a");

  @TempDir Path directory;
  private StoreCluster cluster;
  private List<Node> nodes;

  @BeforeEach
  void createCluster() {
    cluster = new StoreCluster(directory);
    nodes = cluster.nodes;
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Adjacent sections share a page, and the last one fetches the probable footer. */
  private static void assertIsOneCopy(long byteCount) {
    assertThat(byteCount).isBetween((long) FILE_BYTES, FILE_BYTES * 102L / 100);
  }

  private void waitForCopies(int copyCount) throws InterruptedException {
    waitUntil(() -> cluster.measureStores() >= (long) copyCount * FILE_BYTES);
    // Every section of both replicas is then complete within a few pages.
    for (Section section : listSections(blob)) {
      for (Node node : cluster.listReplicas(section).subList(0, copyCount)) {
        int shard = cluster.map.findShard(section.placementHash());
        // A replica of the first split has the file's tail already, and does not copy it again.
        long endOffset = Math.min(section.endOffset(), Blob.computeTailRange(FILE_BYTES).offset());
        long sectionBytes = Pages.countBytes(Pages.coverRange(section.startOffset(), endOffset));
        waitUntil(() ->
            node.store().measureShards(SHARD_COUNT)[shard] >= sectionBytes - 2 * Pages.PAGE_BYTES);
      }
    }
  }

  private void waitForFileCount(String nodeName, int expectedCount) throws Exception {
    while (MoreFiles.listFiles(directory.resolve(nodeName)).size() > expectedCount) {
      Thread.sleep(10);
    }
  }

  private static long readCounter(String name) {
    return Counter.readValues().getOrDefault(name, 0L);
  }

  @Test
  void fetchesOnceForConcurrentReadersOfASlowStore() throws IOException {
    cluster.startNodes(4);
    cluster.beforeStoreRead =
        () -> Uninterruptibles.sleepUninterruptibly(PeerReader.QUERY_TIMEOUT.plusMillis(500));
    assertIsOneCopy(cluster.scanFile(Stream.concat(nodes.stream(), nodes.stream()).toList(), blob));
  }

  @Test
  void onlyReplicasStoreASectionUnlessItIsShared() throws IOException {
    cluster.startNodes(4);
    assertIsOneCopy(cluster.scanFile(nodes, blob));
    assertThat(cluster.scanFile(nodes, blob)).isZero();
    for (Node node : nodes) {
      long[] byteCounts = node.store().measureShards(SHARD_COUNT);
      assertThat(IntStream.range(0, SHARD_COUNT).filter(shard -> byteCounts[shard] > 0))
          .allMatch(shard -> cluster.map.listReplicas(shard).contains(node.name()));
    }

    Section shared = listSections(createBlob("small")).getFirst().asShared();
    nodes.forEach(node -> cluster.scanSection(node, shared).join());
    Node reader =
        nodes.stream()
            .filter(node -> !cluster.listReplicas(shared).contains(node))
            .findAny()
            .orElseThrow();
    cluster.listReplicas(shared).forEach(cluster::stopNode);
    long storeBytes = cluster.storeBytes.get();
    cluster.scanSection(reader, shared).join();
    assertThat(cluster.storeBytes).hasValue(storeBytes);
  }

  @Test
  void readsScatteredRangesWithFewExtraBytes() throws IOException {
    cluster.startNodes(1);
    Section section = Section.ofRowGroups(blob, 0, FILE_BYTES, 0);
    Random random = new Random(3);
    for (int round = 0; round < 20; round++) {
      List<RangeRead> reads = new ArrayList<>();
      for (int offset = random.nextInt(9000); offset < 4_000_000; ) {
        int length = 40_000 + random.nextInt(300_000);
        reads.add(new RangeRead(offset, length, new byte[length]));
        offset += length + random.nextInt(400_000);
      }
      ShardStore store = nodes.getFirst().store();
      store.readRanges(section, reads, IoClass.QUERY, "job").join();
      reads.forEach(read -> Arrays.fill(read.destination(), (byte) 0));
      long deviceBytes = readCounter("disk_cache_device_read_bytes");
      store.readRanges(section, reads, IoClass.QUERY, "job").join();
      assertThat(
              (readCounter("disk_cache_device_read_bytes") - deviceBytes)
                  / (double) reads.stream().mapToLong(RangeRead::length).sum())
          .isBetween(1.0, 1.15);
      for (RangeRead read : reads) {
        assertThat(read.destination())
            .isEqualTo(
                Arrays.copyOfRange(cluster.contents, (int) read.offset(), (int) read.getEnd()));
      }
    }
  }

  /** Each is the first replica of one section, and both sections have the page at the boundary. */
  @Test
  void replicasThatFetchForEachOtherDoNotWaitForEachOther() throws IOException {
    cluster.startNodes(2);
    for (int i = 0; i < 4; i++) {
      listSections(createBlob("table-" + i)).stream()
          .limit(6)
          .map(section -> cluster.scanSection(cluster.listReplicas(section).getLast(), section))
          .toList()
          .forEach(scan -> assertThat(scan).succeedsWithin(10, TimeUnit.SECONDS));
    }
  }

  @Test
  void keepsASectionWhoseReadPagesExceedItsHeader() throws IOException {
    cluster.startNodes(1);
    Section section = Section.ofRowGroups(blob, 0, FILE_BYTES, 0);
    List<RangeRead> reads =
        IntStream.range(0, 800).mapToObj(i -> new RangeRead(i * 10_000L, 1, new byte[1])).toList();
    nodes.getFirst().store().readRanges(section, reads, IoClass.QUERY, "job").join();
    cluster.readRange(nodes.getFirst(), section, 9_000_000, 1).join();
    cluster.close();

    cluster.startNodes(1);
    long storeBytes = cluster.storeBytes.get();
    nodes.getFirst().store().readRanges(section, reads, IoClass.QUERY, "job").join();
    assertThat(cluster.storeBytes).hasValue(storeBytes);
  }

  @Test
  void fetchesASmallFileWithOneRequest() throws IOException {
    cluster.startNodes(1);
    Blob small = new Blob(blob.location(), 300_000, 1);
    cluster.readRange(nodes.getFirst(), Section.ofMetadata(small), 299_000, 1000).join();
    cluster.scanFile(nodes, small);
    assertThat(cluster.storeRequestCount).hasValue(1);
  }

  @Test
  void evictsOnlyTheDeletedFiles() throws Exception {
    cluster.startNodes(1);
    List<Blob> files =
        Stream.of("a/1", "ab/1", "b/1", "b/10", "c/1")
            .map(name -> new Blob("s3://bucket/" + name, 300_000, 0))
            .toList();
    files.forEach(cluster::queryFile);
    nodes.getFirst().store().evictFiles(List.of("s3://bucket/a", "s3://bucket/b/1"));
    // A fetch can end after the eviction.
    cluster.queryFile(files.getFirst());
    waitForFileCount("worker-0", 3);

    cluster.close();
    cluster.deletedLocations.add("s3://bucket/c/1");
    cluster.startNodes(1);
    waitForFileCount("worker-0", 2);
    assertThat(files)
        .filteredOn(file -> cluster.queryFile(file) == 0)
        .containsExactly(files.get(1), files.get(3));
  }

  @Test
  void copyFromAWorkerThatMissedADeletionIsEvicted() throws Exception {
    cluster.startNodes(1);
    cluster.queryFile(blob);
    cluster.deletedLocations.add(blob.location());
    Node filler = cluster.startNode("worker-1");
    cluster.publishMap(cluster.createMap(2, _ -> 0, _ -> NONE, _ -> 1));
    waitUntil(() -> filler.store().getFilledShards().streamShards().count() == SHARD_COUNT);
    waitForFileCount("worker-1", 0);
    assertThat(measureStore(filler)).isZero();
  }

  @Test
  void keepsPagesAcrossARestartButNotForAnotherVersion() throws IOException {
    cluster.startNodes(2);
    cluster.queryFile(blob);
    cluster.close();
    cluster.startNodes(2);
    assertThat(cluster.scanFile(nodes, blob)).isZero();
    cluster.contents[0] ^= 1;
    assertIsOneCopy(cluster.scanFile(nodes, new Blob(blob.location(), FILE_BYTES, 7)));
  }

  /** What a power loss or a bad disk can leave in a file. */
  enum Damage {
    FLIPPED_BIT,
    TRUNCATED,
    EMPTY,
    UNWRITTEN_PAGES,
    UNWRITTEN_HEADER,
    SHIFTED_PAGES,
    CONTENTS_OF_ANOTHER_FILE,
    PAGES_OF_ANOTHER_FILE
  }

  @ParameterizedTest
  @EnumSource
  void replacesDamagedPagesAfterARestart(Damage damage) throws IOException {
    cluster.startNodes(1);
    List<Blob> blobs =
        Stream.of("a", "b").map(name -> new Blob("s3://bucket/" + name, 600_000, 0)).toList();
    blobs.forEach(cluster::queryFile);
    cluster.close();
    List<Path> files = MoreFiles.listFiles(directory.resolve("worker-0"));
    assertThat(files).hasSize(2);
    byte[] bytes = Files.readAllBytes(files.getFirst());
    byte[] otherBytes = Files.readAllBytes(files.getLast());
    switch (damage) {
      case FLIPPED_BIT -> bytes[300_000] ^= 1;
      case TRUNCATED -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
      case EMPTY -> bytes = new byte[0];
      case UNWRITTEN_PAGES -> Arrays.fill(bytes, 40_960, 81_920, (byte) 0);
      case UNWRITTEN_HEADER -> Arrays.fill(bytes, 0, 4096, (byte) 0);
      case SHIFTED_PAGES -> System.arraycopy(bytes, 4096, bytes, 8192, 4096);
      case CONTENTS_OF_ANOTHER_FILE -> bytes = otherBytes;
      case PAGES_OF_ANOTHER_FILE -> System.arraycopy(otherBytes, 4096, bytes, 4096, 4096);
    }
    Files.write(files.getFirst(), bytes);
    cluster.startNodes(1);
    assertThat(blobs.stream().mapToLong(cluster::queryFile).sum()).isEqualTo(600_000);
    assertThat(blobs.stream().mapToLong(cluster::queryFile).sum()).isZero();
  }

  @Test
  void readsFromTheOtherReplicaIfOneCannotWriteItsDisk() throws IOException {
    Files.createFile(directory.resolve("worker-0"));
    cluster.startNodes(2);
    cluster.scanFile(nodes, blob);
    cluster.scanFile(nodes, blob);
    assertThat(cluster.scanFile(nodes, blob)).isZero();
  }

  @Test
  void needsNoStoreAfterTheLossAndReplacementOfAReplica() throws Exception {
    cluster.startNodes(4);
    cluster.queryFile(blob);
    cluster.queryFile(blob);
    waitForCopies(2);
    Node lost = nodes.getFirst();
    cluster.stopNode(lost);
    assertThat(cluster.scanFile(nodes.subList(0, 1), blob)).isZero();
    cluster.publishMap(cluster.map);
    assertThat(cluster.scanFile(nodes.subList(1, 2), blob)).isZero();

    LocalFiles.deleteRecursively(directory.resolve(lost.name()));
    long storeBytes = cluster.storeBytes.get();
    cluster.startNode(lost.name());
    waitForCopies(2);
    assertThat(cluster.storeBytes).hasValue(storeBytes);
  }

  @Test
  void busyWorkerSuppliesOnlyThePagesThatQueriesRead() throws Exception {
    cluster.startNodes(1);
    Node source = nodes.getFirst();
    cluster.writeFile(source, blob, IoClass.BATCH);
    waitForCopies(1);
    List<Section> sections = listSections(blob);
    for (Section section : sections) {
      source.store().recordScan(section, IoClass.QUERY);
      cluster.readRange(source, section, section.startOffset() + 100_000, 100_000).join();
    }

    Node filler = cluster.startNode("worker-1");
    cluster.publishMap(cluster.createMap(2, _ -> 0, _ -> NONE, _ -> 1));
    waitUntil(() -> filler.store().getFilledShards().streamShards().count() == SHARD_COUNT);
    cluster.stopNode(source);
    cluster.publishMap(cluster.createMap(2, _ -> 1, _ -> NONE, _ -> NONE));
    assertThat(filler.store().getFilledShards().isEmpty()).isTrue();
    for (Section section : sections) {
      cluster.readRange(filler, section, section.startOffset() + 100_000, 100_000).join();
    }
    assertThat(cluster.storeBytes).hasValue(0);
  }

  @Test
  void drainCopiesPagesThatWereScannedOnceToTheOtherReplica() throws Exception {
    cluster.startNodes(1);
    Node source = nodes.getFirst();
    cluster.startNode("worker-1");
    cluster.publishMap(cluster.createMap(2, _ -> 0, _ -> 1, _ -> NONE));
    assertIsOneCopy(cluster.queryFile(blob));

    source.store().startDrain();
    waitUntil(() -> source.store().tryHandOffShards(Set.of("worker-1")));
    cluster.stopNode(source);
    cluster.publishMap(cluster.map);
    assertThat(cluster.queryFile(blob)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFromTheStoreIfAReplicaDoesNotReply(boolean isSuspected) throws IOException {
    try (NettyTransport frozen = StoreCluster.bindTransport()) {
      AtomicLong requestCount = new AtomicLong();
      frozen.registerHandler(
          CacheMessage.class,
          (message, _) ->
              requestCount.addAndGet(message instanceof CacheMessage.ReadPages ? 1 : 0));
      frozen.startAccepting();
      ShardStore store = cluster.startNode("worker-0").store();
      store.setPlacement(
          cluster.createMap(2, shard -> shard % 2, shard -> (shard + 1) % 2, _ -> NONE),
          Map.of("worker-1", frozen.getLocalAddress()));
      if (isSuspected) {
        store.suspectPeer(frozen.getLocalAddress());
      }
      assertIsOneCopy(cluster.scanFile(nodes, blob));
      assertThat(requestCount.get() == 0).isEqualTo(isSuspected);
    }
  }

  @Test
  void reportsAFailureOfTheStoreAndThenRecovers() throws IOException {
    cluster.startNodes(3);
    cluster.beforeStoreRead =
        () -> {
          throw new NoSuchFileException(blob.location());
        };
    for (Node node : nodes) {
      assertThatThrownBy(cluster.scanSection(node, listSections(blob).getFirst())::join)
          .hasCauseInstanceOf(NoSuchFileException.class);
    }
    cluster.beforeStoreRead = () -> {};
    assertIsOneCopy(cluster.scanFile(nodes, blob));
  }

  @Test
  void reportsAShortObjectAndStoresNoPartialPage() throws IOException {
    cluster.startNodes(3);
    Section last = listSections(blob).getLast();
    cluster.missingStreamBytes = 1;
    for (Node node : nodes) {
      assertThatThrownBy(cluster.scanSection(node, last)::join)
          .hasCauseInstanceOf(EOFException.class);
    }
    cluster.missingStreamBytes = 0;
    cluster.scanFile(nodes, blob);
    assertThatThrownBy(cluster.readRange(nodes.getFirst(), last, FILE_BYTES - 1, 2)::join)
        .hasCauseInstanceOf(EOFException.class);
  }

  @Test
  void servesConcurrentReadsWhileItEvicts() throws IOException {
    cluster.startNodes(2);
    int fileCount = 12;
    List<Section> sections =
        IntStream.range(0, fileCount)
            .mapToObj(i -> listSections(createBlob("table-" + i)))
            .flatMap(List::stream)
            .toList();
    Random random = new Random(1);
    CompletableFuture<?>[] readers = new CompletableFuture<?>[8];
    Arrays.fill(readers, CompletableFuture.allOf());
    for (int i = 0; i < 800; i++) {
      Node node = nodes.get(random.nextInt(nodes.size()));
      Section section = sections.get(random.nextInt(sections.size()));
      readers[i % readers.length] =
          readers[i % readers.length].thenCompose(_ -> cluster.scanSection(node, section));
    }
    CompletableFuture.allOf(readers).join();
    assertThat(cluster.storeBytes)
        .as("evicted pages are fetched again")
        .hasValueGreaterThan(FILE_BYTES * (fileCount + 1L));
    assertThat(nodes).allMatch(node -> measureStore(node) <= CAPACITY_BYTES);
  }

  @Test
  void writesBothReplicasUnlessQueriesReadOnlyOtherTables() throws Exception {
    cluster.startNodes(3);
    cluster.writeFile(nodes.getFirst(), blob, IoClass.BATCH);
    waitForCopies(2);
    assertThat(cluster.measureStores()).isLessThan(FILE_BYTES * 204L / 100);
    assertThat(cluster.scanFile(nodes, blob)).isZero();
    ShardStore store = nodes.getFirst().store();
    Blob next = new Blob(blob.location() + "-2", Blob.UNKNOWN_SIZE, 0);
    assertThat(store.startWriteThrough(next, 1, IoClass.QUERY)).isNotNull();
    assertThat(store.startWriteThrough(createBlob("b"), 1, IoClass.QUERY)).isNull();
    assertThat(store.startWriteThrough(createBlob("b"), 1, IoClass.BATCH)).isNull();
    assertThat(store.startWriteThrough(createBlob("b"), 1, IoClass.CHECKPOINT)).isNotNull();
  }

  /** The footer of the smaller file starts in the message before the last one. */
  @ParameterizedTest
  @ValueSource(ints = {FILE_BYTES, 3 * Pages.TRANSFER_PAGE_COUNT * Pages.PAGE_BYTES + 100})
  void writerSendsTheFooterToTheReplicaOfTheFirstSplit(int fileBytes) throws Exception {
    cluster.startNodes(4);
    cluster.publishMap(cluster.createMap(4, shard -> shard % 4, _ -> NONE, _ -> NONE));
    Blob file = new Blob(blob.location(), fileBytes, 0);
    cluster.writeFile(nodes.getFirst(), file, IoClass.BATCH);
    Section metadata = Section.ofMetadata(file);
    Node replica = cluster.listReplicas(metadata).getFirst();
    int shard = cluster.map.findShard(metadata.placementHash());
    long expectedBytes =
        Pages.countBytes(Pages.coverRange(0, StoreCluster.SECTION_BYTES))
            + Pages.countBytes(
                Pages.coverRange(Blob.computeTailRange(fileBytes).offset(), fileBytes));
    waitUntil(() -> replica.store().measureShards(SHARD_COUNT)[shard] >= expectedBytes);

    for (Node node : nodes) {
      cluster.readRange(node, metadata, fileBytes - 5000, 5000).join();
    }
    assertThat(cluster.storeBytes).hasValue(0);
  }

  @Test
  void rangesOfOneObjectAreSeparateBlobs() throws Exception {
    cluster.startNodes(4);
    Blob written = new Blob(blob.location(), 40, 0, 4);
    cluster.writeFile(nodes.getFirst(), written, IoClass.CHECKPOINT);
    waitUntil(() -> measureStore(cluster.listReplicas(Section.ofMetadata(written)).getFirst()) > 0);
    nodes.forEach(node -> cluster.readRange(node, Section.ofMetadata(written), 0, 40).join());
    assertThat(cluster.storeRequestCount).hasValue(0);

    Section fetched = Section.ofMetadata(new Blob(blob.location(), 50, 0, 44));
    nodes.forEach(node -> cluster.readRange(node, fetched, 0, 50).join());
    assertThat(cluster.storeBytes).hasValue(50);
  }

  @Test
  void derivedObjectHasTwoReplicasAndNoOrigin() throws Exception {
    cluster.startNodes(3);
    String location = Blob.DERIVED_PREFIX + "part/5";
    Section object = Section.ofObject(location, 1_300_000, 4);
    Section unsized = Section.ofObject(location, Blob.UNKNOWN_SIZE, 4);
    nodes
        .getFirst()
        .store()
        .storeObject(object, Arrays.copyOf(cluster.contents, 1_300_000), IoClass.BATCH)
        .join();
    assertThat(nodes.getLast().store().listObjects()).containsExactly(object);
    cluster.close();

    cluster.startNodes(3);
    assertThat(nodes)
        .extracting(node -> node.store().listObjects())
        .containsExactly(List.of(), List.of(object), List.of(object));
    cluster.stopNode(nodes.get(1));
    // A replica that has missed a timeout is still the only source.
    nodes.getFirst().store().suspectPeer(nodes.getLast().transport().getLocalAddress());
    nodes.forEach(node -> cluster.readRange(node, unsized, 12_345, 1_287_655).join());
    assertThat(measureStore(nodes.getFirst())).isZero();

    long version = nodes.getLast().store().getObjectVersion();
    nodes.getLast().store().evictFiles(List.of(Blob.DERIVED_PREFIX + "part"));
    assertThat(nodes.getLast().store().getObjectVersion()).isNotEqualTo(version);
    assertThatThrownBy(cluster.readRange(nodes.getFirst(), unsized, 0, 1)::join)
        .hasCauseInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(
            nodes.getFirst().store().storeObject(object, new byte[1], IoClass.BATCH)::join)
        .hasCauseInstanceOf(IOException.class);
    assertThat(cluster.storeRequestCount).hasValue(0);
  }

  @Test
  void repairsObjectFromReplicaThatStartsLater() throws Exception {
    cluster.startNodes(2);
    cluster.stopNode(nodes.getFirst());
    Section object = Section.ofObject(Blob.DERIVED_PREFIX + "part/5", 10_000, 4);
    nodes.getFirst().store().storeObject(object, new byte[10_000], IoClass.BATCH).join();
    cluster.close();

    ShardStore store = cluster.startNode("worker-0").store();
    // The first repair finds no live source.
    Thread.sleep(200);
    cluster.startNode("worker-1");
    waitUntil(() -> store.listObjects().contains(object));
  }

  @Test
  void yieldsSpaceOnAFullDiskAndGrowsAgain() throws IOException {
    cluster.startNodes(1);
    ShardStore store = nodes.getFirst().store();
    List<Blob> files = List.of(createBlob("b"), createBlob("c"), blob);
    files.forEach(cluster::queryFile);
    assertIsOneCopy(ShardStore.measureDirectory(directory.resolve("worker-0")) / 3 + 1);

    while (store.getReclaimableBytes() > 0) {
      store.adaptCapacity(0);
    }
    assertThat(cluster.queryFile(blob)).isZero();
    assertThat(cluster.queryFile(files.getFirst())).isPositive();

    store.adaptCapacity(CAPACITY_BYTES);
    files.forEach(cluster::queryFile);
    assertThat(files).allMatch(file -> cluster.queryFile(file) == 0);
  }

  @Test
  void evictsSecondReplicasBeforeFirstOnes() throws IOException {
    cluster.map = cluster.createMap(2, shard -> shard % 2, shard -> (shard + 1) % 2, _ -> NONE);
    Node node = cluster.startNode("worker-0");
    List<Blob> files = IntStream.range(0, 7).mapToObj(i -> createBlob("table-" + i)).toList();
    files.forEach(cluster::queryFile);
    long storeBytes = cluster.storeBytes.get();
    for (Blob file : files) {
      for (Section section : listSections(file)) {
        if (cluster.map.findShard(section.placementHash()) % 2 == 0) {
          // The page at a boundary can be in the file of the neighbor.
          cluster.readRange(node, section, section.startOffset() + 5000, 400_000).join();
        }
      }
    }
    assertThat(cluster.storeBytes).hasValue(storeBytes);
  }

  @Test
  void dataThatIsWrittenOrReadOnceDoesNotEvictReusedData() throws IOException {
    cluster.startNodes(1);
    cluster.queryFile(blob);
    cluster.queryFile(blob);
    for (int i = 0; i < 5; i++) {
      Blob other = createBlob("other-" + i);
      cluster.queryFile(other);
      cluster.writeFile(
          nodes.getFirst(), new Blob(other.location() + "-2", FILE_BYTES, 0), IoClass.BATCH);
    }
    assertThat(cluster.queryFile(blob)).isZero();
    assertIsOneCopy(cluster.queryFile(createBlob("other-0")));
  }

  @Test
  void featureFlagsEndWriteThroughAndReplication() throws Exception {
    try (Closeable _ = FeatureFlag.WRITE_THROUGH.disableTemporarily();
        Closeable _ = FeatureFlag.CACHE_REPLICATION.disableTemporarily()) {
      cluster.startNodes(4);
      assertThat(nodes.getFirst().store().startWriteThrough(blob, 1, IoClass.BATCH)).isNull();
      cluster.queryFile(blob);
      cluster.queryFile(blob);
      waitForCopies(1);
      // The reconciler would copy the sections within its next round of one second.
      Thread.sleep(3000);
      assertThat(cluster.measureStores()).isLessThan(FILE_BYTES * 3L / 2);
    }
  }
}
