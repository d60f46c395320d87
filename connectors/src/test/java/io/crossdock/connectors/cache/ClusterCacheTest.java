package io.crossdock.connectors.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.connectors.cache.CacheMembers.Member;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.LocalFiles;
import io.crossdock.storage.PageCacheFile;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Caches with real transports and disks, over a blob store whose objects all have one content. */
@Timeout(300)
class ClusterCacheTest {
  private static final int FILE_BYTES = ExtentFile.EXTENT_BYTES + 1_234_567;
  private static final int SECTION_BYTES = 700_001;
  private static final long CAPACITY_BYTES = 40 << 20;

  private final byte[] contents = new byte[FILE_BYTES];
  private final Blob blob = createBlob("a");
  private final List<Node> nodes = new ArrayList<>();
  private final Set<String> deletedLocations = ConcurrentHashMap.newKeySet();
  private final AtomicLong storeBytes = new AtomicLong();
  private final AtomicLong storeRequestCount = new AtomicLong();
  private volatile IoScheduler.IoAction beforeStoreRead = () -> {};
  private volatile int missingStreamBytes;
  private PlacementMap map = PlacementMap.EMPTY;

  @TempDir Path directory;

  ClusterCacheTest() {
    new Random(1).nextBytes(contents);
  }

  private final class StoreReader implements BlobReader {
    @Override
    public long getSizeBytes() {
      return FILE_BYTES;
    }

    @Override
    public void readFully(long position, byte[] destination, int offset, int length)
        throws IOException {
      beforeStoreRead.run();
      storeBytes.addAndGet(length);
      storeRequestCount.incrementAndGet();
      System.arraycopy(contents, (int) position, destination, offset, length);
    }

    @Override
    public void readStream(long position, int length, StreamConsumer consumer) throws IOException {
      byte[] bytes = new byte[length - missingStreamBytes];
      readFully(position, bytes, 0, bytes.length);
      consumer.consumeStream(new ByteArrayInputStream(bytes));
    }

    @Override
    public void close() {}
  }

  private record Node(
      Member member, Transport transport, IoScheduler ioScheduler, ClusterCache cache) {}

  private static NettyTransport bindTransport() throws IOException {
    return NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
  }

  private Node startNode(String name) throws IOException {
    NettyTransport transport = bindTransport();
    IoScheduler ioScheduler = new IoScheduler(32);
    Member member = new Member(name, System.nanoTime(), transport.getLocalAddress());
    BlobStore store =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, arguments) ->
                    method.getName().equals("findInfo")
                        ? Optional.of(new BlobInfo((String) arguments[0], FILE_BYTES, 0))
                            .filter(info -> !deletedLocations.contains(info.location()))
                        : new StoreReader());
    ClusterCache.Config config =
        new ClusterCache.Config(directory.resolve(name), CAPACITY_BYTES / 2, CAPACITY_BYTES, 64);
    Node node =
        new Node(
            member,
            transport,
            ioScheduler,
            new ClusterCache(config, member, store, ioScheduler, transport));
    transport.startAccepting();
    nodes.add(node);
    updateMembers();
    return node;
  }

  private void startNodes(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      startNode("worker-" + i);
    }
  }

  /** The other nodes still list {@code node} until {@link #updateMembers}. */
  private void stopNode(Node node) {
    nodes.remove(node);
    node.transport().close();
    node.cache().close();
    node.ioScheduler().close();
  }

  @AfterEach
  void stopNodes() {
    List.copyOf(nodes).forEach(this::stopNode);
  }

  private void updateMembers() {
    for (Node node : nodes) {
      List<Member> peers =
          nodes.stream().filter(peer -> !peer.equals(node)).map(Node::member).toList();
      node.cache().setMembers(new CacheMembers(node.member(), peers, createMap(listNames())));
    }
  }

  private List<String> listNames() {
    return nodes.stream().map(node -> node.member().name()).sorted().toList();
  }

  /** Keeps the map of the most workers, as the leader does after a loss. */
  private PlacementMap createMap(List<String> names) {
    int count = names.size();
    if (count > 0 && !map.workerNames().containsAll(names)) {
      map =
          new PlacementMap(
              map.version() + 1,
              names,
              IntStream.range(0, 64).map(shard -> shard % count).toArray(),
              IntStream.range(0, 64)
                  .map(shard -> count == 1 ? PlacementMap.NONE : (shard + 1) % count)
                  .toArray(),
              IntStream.range(0, 64).map(_ -> PlacementMap.NONE).toArray());
    }
    return map;
  }

  private static Blob createBlob(String tableName) {
    return new Blob("s3://bucket/" + tableName + "/data/file", FILE_BYTES, 0);
  }

  private static List<Section> listSections(Blob file) {
    return LongStream.iterate(0, start -> start < file.sizeBytes(), start -> start + SECTION_BYTES)
        .mapToObj(start ->
            Section.ofRowGroups(
                file,
                start,
                Math.min(file.sizeBytes(), start + SECTION_BYTES),
                (int) (start / SECTION_BYTES)))
        .toList();
  }

  /** Reads {@code section} as a scan does, and verifies its bytes. */
  private CompletableFuture<Void> scanSection(Node node, Section section, IoClass ioClass) {
    int start = (int) section.startOffset();
    int length = (int) section.endOffset() - start;
    node.cache().recordScan(section, ioClass);
    return node.cache()
        .loadRanges(section, List.of(new ByteRange(start, length, 0)), ioClass, "job")
        .thenCompose(_ ->
            node.ioScheduler()
                .run(
                    ioClass,
                    () -> {
                      byte[] bytes = new byte[length];
                      if (!node.cache().tryRead(section.blob(), start, bytes, 0, length)) {
                        new StoreReader().readFully(start, bytes, 0, length);
                      }
                      assertThat(Arrays.mismatch(bytes, 0, length, contents, start, start + length))
                          .isEqualTo(-1);
                    }));
  }

  /** Scans all of {@code file} on each of {@code readers} at once; returns the store's bytes. */
  private long scanFile(List<Node> readers, Blob file, IoClass ioClass) {
    long previousBytes = storeBytes.get();
    readers.stream()
        .flatMap(
            node -> listSections(file).stream().map(section -> scanSection(node, section, ioClass)))
        .toList()
        .forEach(CompletableFuture::join);
    return storeBytes.get() - previousBytes;
  }

  private long queryOnAllNodes() {
    return scanFile(nodes, blob, IoClass.QUERY);
  }

  private List<Node> listOwners(Section section) {
    return map.listReplicas(map.findShard(section.placementHash())).stream()
        .flatMap(name -> nodes.stream().filter(node -> node.member().name().equals(name)))
        .toList();
  }

  private static void waitUntilCached(Node node, Section section) throws InterruptedException {
    byte[] bytes = new byte[(int) (section.endOffset() - section.startOffset())];
    while (!node.cache().tryRead(section.blob(), section.startOffset(), bytes, 0, bytes.length)) {
      Thread.sleep(10);
    }
  }

  /** Adjacent sections share a page, which each of their owners fetches. */
  private static void assertIsOneCopy(long byteCount) {
    assertThat(byteCount).isBetween((long) FILE_BYTES, FILE_BYTES * 103L / 100);
  }

  @Test
  void fetchesOnceForConcurrentReadersOfASlowStore() throws IOException {
    startNodes(4);
    beforeStoreRead =
        () -> Uninterruptibles.sleepUninterruptibly(PeerReader.QUERY_TIMEOUT.plusMillis(500));
    assertIsOneCopy(
        scanFile(Stream.concat(nodes.stream(), nodes.stream()).toList(), blob, IoClass.QUERY));
  }

  @Test
  void fetchesASmallFileWithOneRequest() throws IOException {
    Node node = startNode("worker");
    Blob small = new Blob(blob.location(), 300_000, 1);
    node.cache()
        .loadRanges(Section.ofMetadata(small), List.of(small.getTailRange()), IoClass.QUERY, "job")
        .join();
    scanFile(nodes, small, IoClass.QUERY);
    assertThat(storeRequestCount).hasValue(1);
  }

  @Test
  void readsCachedPagesOnTheCallingThread() throws IOException {
    Node node = startNode("worker");
    byte[] bytes = new byte[300_000];
    assertThat(node.cache().tryReadInline(blob, 1234, bytes, 0, bytes.length)).isFalse();
    queryOnAllNodes();
    Path probe = Files.write(directory.resolve("probe"), bytes);
    PageCacheFile.probeDirectory(probe, 0);
    assumeTrue(PageCacheFile.isSupported(probe), "the file system has no non-blocking reads");

    assertThat(node.cache().tryReadInline(blob, 1234, bytes, 0, bytes.length)).isTrue();
    assertThat(bytes).isEqualTo(Arrays.copyOfRange(contents, 1234, 1234 + bytes.length));
  }

  @Test
  void evictsOnlyTheDeletedFiles() throws Exception {
    Node node = startNode("worker");
    List<Blob> files =
        Stream.of("a/1", "ab/1", "b/1", "b/10", "c/1")
            .map(name -> new Blob("s3://bucket/" + name, 300_000, 0))
            .toList();
    files.forEach(file -> scanFile(nodes, file, IoClass.QUERY));
    node.cache().evictFiles(List.of("s3://bucket/a", "s3://bucket/b/1"));
    // A fetch can end after the eviction.
    scanFile(nodes, files.getFirst(), IoClass.QUERY);
    waitForExtentCount("worker", 3);

    stopNode(node);
    deletedLocations.add("s3://bucket/c/1");
    Node restarted = startNode("worker");
    waitForExtentCount("worker", 2);
    assertThat(files)
        .filteredOn(file -> restarted.cache().tryRead(file, 0, new byte[1], 0, 1))
        .containsExactly(files.get(1), files.get(3));
  }

  private void waitForExtentCount(String nodeName, int expectedCount) throws Exception {
    while (MoreFiles.listFiles(directory.resolve(nodeName)).size() > expectedCount) {
      Thread.sleep(10);
    }
  }

  @Test
  void admitsBatchInputAtItsSecondScan() throws IOException {
    startNodes(1);
    assertThat(Stream.generate(() -> scanFile(nodes, blob, IoClass.BATCH)).limit(3))
        .containsExactly((long) FILE_BYTES, (long) FILE_BYTES, 0L);
  }

  @Test
  void keepsPagesAcrossARestartButNotForAnotherVersion() throws IOException {
    startNodes(2);
    queryOnAllNodes();
    stopNodes();
    startNodes(2);
    assertThat(queryOnAllNodes()).isZero();
    contents[0] ^= 1;
    assertIsOneCopy(scanFile(nodes, new Blob(blob.location(), FILE_BYTES, 7), IoClass.QUERY));
  }

  /** What a power loss or a bad disk can leave in an extent file. */
  enum Damage {
    FLIPPED_BIT,
    TRUNCATED,
    EMPTY,
    UNWRITTEN_PAGES,
    UNWRITTEN_HEADER,
    CONTENTS_OF_ANOTHER_FILE
  }

  @ParameterizedTest
  @EnumSource
  void replacesDamagedPagesAfterARestart(Damage damage) throws IOException {
    startNodes(1);
    queryOnAllNodes();
    stopNodes();
    List<Path> files = MoreFiles.listFiles(directory.resolve("worker-0"));
    assertThat(files).hasSize(2);
    byte[] bytes = Files.readAllBytes(files.getFirst());
    switch (damage) {
      case FLIPPED_BIT -> bytes[bytes.length - 1] ^= 1;
      case TRUNCATED -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
      case EMPTY -> bytes = new byte[0];
      case UNWRITTEN_PAGES -> Arrays.fill(bytes, 100_000, 200_000, (byte) 0);
      case UNWRITTEN_HEADER -> Arrays.fill(bytes, 0, 4096, (byte) 0);
      case CONTENTS_OF_ANOTHER_FILE -> bytes = Files.readAllBytes(files.getLast());
    }
    Files.write(files.getFirst(), bytes);
    startNodes(1);
    assertThat(queryOnAllNodes()).isPositive();
    queryOnAllNodes();
    assertThat(queryOnAllNodes()).isZero();
  }

  @Test
  void readsFromTheStoreIfAnOwnerCannotWriteItsDisk() throws IOException {
    Files.createFile(directory.resolve("worker-0"));
    startNodes(2);
    queryOnAllNodes();
    assertThat(queryOnAllNodes()).isEqualTo(FILE_BYTES);
  }

  @Test
  void needsNoStoreAfterTheLossAndReplacementOfAnOwner() throws Exception {
    startNodes(4);
    for (Section section : listSections(blob)) {
      List<Node> owners = listOwners(section);
      scanSection(owners.getFirst(), section, IoClass.QUERY).join();
      scanSection(owners.getFirst(), section, IoClass.QUERY).join();
      waitUntilCached(owners.getLast(), section);
    }
    Node lost = listOwners(listSections(blob).getFirst()).getFirst();
    stopNode(lost);
    assertThat(scanFile(nodes.subList(0, 1), blob, IoClass.QUERY)).isZero();
    updateMembers();
    assertThat(scanFile(nodes.subList(1, 2), blob, IoClass.QUERY)).isZero();
    LocalFiles.deleteRecursively(directory.resolve(lost.member().name()));
    assertThat(scanFile(List.of(startNode(lost.member().name())), blob, IoClass.QUERY)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFromTheStoreIfAnOwnerDoesNotReply(boolean isSuspected) throws IOException {
    try (NettyTransport frozen = bindTransport()) {
      AtomicLong requestCount = new AtomicLong();
      frozen.registerHandler(CacheMessage.class, (_, _) -> requestCount.incrementAndGet());
      frozen.startAccepting();
      Node node = startNode("worker");
      node.cache()
          .setMembers(
              new CacheMembers(
                  node.member(),
                  List.of(new Member("frozen", 1, frozen.getLocalAddress())),
                  createMap(List.of("frozen", "worker"))));
      if (isSuspected) {
        node.cache().suspectPeer(frozen.getLocalAddress());
      }
      assertIsOneCopy(queryOnAllNodes());
      assertThat(requestCount.get() == 0).isEqualTo(isSuspected);
    }
  }

  @Test
  void reportsAFailureOfTheStoreAndThenRecovers() throws IOException {
    startNodes(3);
    beforeStoreRead =
        () -> {
          throw new NoSuchFileException(blob.location());
        };
    for (Node node : nodes) {
      assertThatThrownBy(scanSection(node, listSections(blob).getFirst(), IoClass.QUERY)::join)
          .hasCauseInstanceOf(NoSuchFileException.class);
    }
    beforeStoreRead = () -> {};
    assertIsOneCopy(queryOnAllNodes());
  }

  @Test
  void reportsAShortObjectAndCachesNoPartialPage() throws IOException {
    startNodes(3);
    missingStreamBytes = 1;
    for (Node node : nodes) {
      assertThatThrownBy(scanSection(node, listSections(blob).getLast(), IoClass.QUERY)::join)
          .hasCauseInstanceOf(EOFException.class);
      assertThat(node.cache().tryRead(blob, FILE_BYTES - 2, new byte[1], 0, 1)).isFalse();
    }
    missingStreamBytes = 0;
    queryOnAllNodes();
    ClusterCache cache = nodes.getFirst().cache();
    assertThat(cache.tryRead(blob, FILE_BYTES - 1, new byte[1], 0, 1)).isTrue();
    assertThat(cache.tryRead(blob, FILE_BYTES - 1, new byte[2], 0, 2)).isFalse();
  }

  @Test
  void servesConcurrentReadsWhileItEvicts() throws IOException {
    startNodes(2);
    int fileCount = 8;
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
          readers[i % readers.length].thenCompose(_ -> scanSection(node, section, IoClass.QUERY));
    }
    CompletableFuture.allOf(readers).join();
    assertThat(storeBytes)
        .as("evicted pages are fetched again")
        .hasValueGreaterThan(FILE_BYTES * (fileCount + 1L));
  }

  private void writeFile(Node node, Blob file) {
    writeFile(node, file, IoClass.BATCH);
  }

  private void writeFile(Node node, Blob file, IoClass ioClass) {
    BlobCache.FileCopy copy =
        Objects.requireNonNull(node.cache().startWriteThrough(file.location(), 1, ioClass));
    copy.appendBytes(contents, 0, 4);
    copy.appendBytes(contents, 4, (int) file.sizeBytes() - 4);
    copy.finishFile(listSections(file).stream().map(Section::startOffset).toList());
  }

  @Test
  void writesThroughToTheOwnersUnlessQueriesReadOnlyOtherTables() throws Exception {
    startNodes(3);
    writeFile(nodes.getFirst(), blob);
    for (Section section : listSections(blob)) {
      waitUntilCached(listOwners(section).getFirst(), section);
    }
    assertThat(queryOnAllNodes()).isZero();
    ClusterCache cache = nodes.getFirst().cache();
    assertThat(cache.startWriteThrough(blob.location() + "-2", 1, IoClass.QUERY)).isNotNull();
    assertThat(cache.startWriteThrough(createBlob("b").location(), 1, IoClass.QUERY)).isNull();
    cache.recordScan(listSections(blob).getFirst(), IoClass.QUERY);
    assertThat(cache.startWriteThrough(createBlob("b").location(), 1, IoClass.BATCH)).isNull();
  }

  @Test
  void copiesASmallWrittenObjectFromItsOwnerAndNeverFetchesIt() throws Exception {
    startNodes(4);
    Blob small = new Blob(blob.location(), 40, 0);
    nodes.getLast().cache().copyFromOwners(small, IoClass.QUERY).join();
    writeFile(nodes.getFirst(), small);
    waitUntilCached(
        listOwners(Section.ofMetadata(small)).getFirst(), Section.ofRowGroups(small, 0, 40, 0));
    for (Node node : nodes) {
      byte[] bytes = new byte[40];
      node.cache().copyFromOwners(small, IoClass.QUERY).join();
      assertThat(node.cache().tryRead(small, 0, bytes, 0, 40)).isTrue();
      assertThat(bytes).isEqualTo(Arrays.copyOf(contents, 40));
    }
    assertThat(storeRequestCount).hasValue(0);
  }

  @Test
  void readsTheFilesOfAStreamFromTheirWriter() throws Exception {
    startNodes(4);
    Node writer = nodes.getFirst();
    writeFile(writer, blob, IoClass.CHECKPOINT);
    // Offers arrive in order, so an owner that supplies a later object has the offers of blob.
    for (int i = 0; i < 40; i++) {
      Blob small = new Blob(blob.location() + "#" + i, 40, 0);
      writeFile(writer, small, IoClass.CHECKPOINT);
      ClusterCache reader = nodes.getLast().cache();
      byte[] bytes = new byte[40];
      while (!reader.tryRead(small, 0, bytes, 0, 40)) {
        reader.copyFromOwners(small, IoClass.QUERY).join();
      }
      assertThat(bytes).isEqualTo(Arrays.copyOf(contents, 40));
    }
    assertThat(queryOnAllNodes()).isZero();
    assertThat(storeRequestCount).hasValue(0);
  }

  @Test
  void yieldsSpaceOnAFullDiskAndGrowsAgain() throws IOException {
    ClusterCache cache = startNode("worker").cache();
    List<Blob> files = List.of(createBlob("b"), createBlob("c"), blob);
    files.forEach(file -> scanFile(nodes, file, IoClass.QUERY));
    assertThat(ClusterCache.measureDirectory(directory.resolve("worker")))
        .isBetween(3L * FILE_BYTES, 3L * (FILE_BYTES + Pages.PAGE_BYTES));

    while (cache.getReclaimableBytes() > 0) {
      cache.adaptCapacity(0);
    }
    assertThat(isCached(cache, files.getFirst())).isFalse();
    assertThat(isCached(cache, blob)).isTrue();

    cache.adaptCapacity(CAPACITY_BYTES);
    files.forEach(file -> scanFile(nodes, file, IoClass.QUERY));
    assertThat(files).allMatch(file -> isCached(cache, file));
  }

  private static boolean isCached(ClusterCache cache, Blob file) {
    return cache.hasRanges(file, List.of(new ByteRange(0, (int) file.sizeBytes(), 0)));
  }

  @Test
  void keepsTheOnlyCopyOfRecentDataRatherThanASecondCopy() {
    try (IoScheduler ioScheduler = new IoScheduler(2)) {
      long capacityBytes = 3L * ExtentFile.EXTENT_BYTES;
      DiskCache disk = new DiskCache(directory, capacityBytes, capacityBytes, ioScheduler);
      List<Blob> files = Stream.of("a", "b", "c", "d").map(ClusterCacheTest::createBlob).toList();
      RoaringBitmap pages = Pages.coverRange(blob, 0, ExtentFile.EXTENT_BYTES);
      for (Blob file : files.subList(0, 3)) {
        assertThat(disk.isFullOfActiveData()).isFalse();
        disk.writePages(file, 0, contents, 0, ExtentFile.EXTENT_BYTES);
      }
      disk.recordCopy(files.get(2), pages.limit(1));
      assertThat(disk.isFullOfActiveData()).isTrue();

      disk.recordCopy(files.get(2), pages);
      assertThat(disk.isFullOfActiveData()).isFalse();
      disk.writePages(files.getLast(), 0, contents, 0, ExtentFile.EXTENT_BYTES);
      assertThat(files)
          .filteredOn(file -> disk.findCachedPages(file, pages).isEmpty())
          .containsExactly(files.get(2));
    }
  }

  @Test
  void dataThatIsWrittenOrReadOnceDoesNotEvictReusedData() throws Exception {
    Node node = startNode("worker");
    queryOnAllNodes();
    queryOnAllNodes();
    for (int i = 0; i < 5; i++) {
      Blob other = createBlob("other-" + i);
      scanFile(nodes, other, IoClass.QUERY);
      writeFile(node, new Blob(other.location() + "-2", FILE_BYTES, 0));
    }
    assertThat(queryOnAllNodes()).isZero();
    assertThat(scanFile(nodes, createBlob("other-0"), IoClass.QUERY)).isEqualTo(FILE_BYTES);
  }
}
