package io.crossdock.connectors.cache;

import static io.crossdock.plan.scan.PlacementMap.NONE;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Stores with real transports and disks, over a blob store whose objects all have one content. */
final class StoreCluster implements AutoCloseable {
  static final int FILE_BYTES = 9_623_175;
  static final int SECTION_BYTES = 700_001;
  static final long CAPACITY_BYTES = 40 << 20;
  static final int SHARD_COUNT = 16;

  record Node(String name, Transport transport, IoScheduler ioScheduler, ShardStore store) {}

  final byte[] contents = new byte[FILE_BYTES];
  final List<Node> nodes = new ArrayList<>();
  final Set<String> deletedLocations = ConcurrentHashMap.newKeySet();
  final AtomicLong storeBytes = new AtomicLong();
  final AtomicLong storeRequestCount = new AtomicLong();
  volatile IoScheduler.IoAction beforeStoreRead = () -> {};
  volatile int missingStreamBytes;
  PlacementMap map = PlacementMap.EMPTY;

  private final Path directory;

  StoreCluster(Path directory) {
    this.directory = directory;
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

  static NettyTransport bindTransport() throws IOException {
    return NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
  }

  /** Starts a worker with the current map. */
  Node startNode(String name) throws IOException {
    NettyTransport transport = bindTransport();
    IoScheduler ioScheduler = new IoScheduler(32);
    BlobStore blobStore =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, arguments) ->
                    method.getName().equals("findInfo")
                        ? Optional.of(new BlobInfo((String) arguments[0], FILE_BYTES, 0))
                            .filter(info -> !deletedLocations.contains(info.location()))
                        : new StoreReader());
    ShardStore.Config config =
        new ShardStore.Config(
            name, directory.resolve(name), CAPACITY_BYTES / 2, CAPACITY_BYTES, 64);
    Node node =
        new Node(
            name,
            transport,
            ioScheduler,
            new ShardStore(config, blobStore, ioScheduler, transport));
    transport.startAccepting();
    nodes.add(node);
    publishMap(map);
    return node;
  }

  /** Starts workers that hold the shards in turn, each with the next as its second replica. */
  void startNodes(int count) throws IOException {
    map =
        createMap(
            count,
            shard -> shard % count,
            shard -> count == 1 ? NONE : (shard + 1) % count,
            _ -> NONE);
    for (String name : map.workerNames()) {
      startNode(name);
    }
  }

  PlacementMap createMap(
      int workerCount,
      IntUnaryOperator firsts,
      IntUnaryOperator seconds,
      IntUnaryOperator fillers) {
    return new PlacementMap(
        map.version() + 1,
        IntStream.range(0, workerCount).mapToObj(i -> "worker-" + i).toList(),
        IntStream.range(0, SHARD_COUNT).map(firsts).toArray(),
        IntStream.range(0, SHARD_COUNT).map(seconds).toArray(),
        IntStream.range(0, SHARD_COUNT).map(fillers).toArray());
  }

  void publishMap(PlacementMap newMap) {
    map = newMap;
    for (Node node : nodes) {
      Map<String, NodeAddress> peers =
          nodes.stream()
              .filter(peer -> !peer.equals(node))
              .collect(Collectors.toMap(Node::name, peer -> peer.transport().getLocalAddress()));
      node.store().setPlacement(map, peers);
    }
  }

  /** The other nodes still list {@code node} until {@link #publishMap}. */
  void stopNode(Node node) {
    nodes.remove(node);
    node.transport().close();
    node.store().close();
    node.ioScheduler().close();
  }

  @Override
  public void close() {
    List.copyOf(nodes).forEach(this::stopNode);
  }

  static Blob createBlob(String tableName) {
    return new Blob("s3://bucket/" + tableName + "/data/file", FILE_BYTES, 0);
  }

  static List<Section> listSections(Blob file) {
    return IntStream.range(0, (int) Math.ceilDiv(file.sizeBytes(), SECTION_BYTES))
        .mapToObj(i ->
            Section.ofRowGroups(
                file,
                (long) i * SECTION_BYTES,
                Math.min(file.sizeBytes(), (i + 1L) * SECTION_BYTES),
                i))
        .toList();
  }

  /** Returns the running replicas of {@code section}, the first replica first. */
  List<Node> listReplicas(Section section) {
    return map.listReplicas(map.findShard(section.placementHash())).stream()
        .flatMap(name -> nodes.stream().filter(node -> node.name().equals(name)))
        .toList();
  }

  /** Reads a range, and verifies its bytes. */
  CompletableFuture<Void> readRange(Node node, Section section, long offset, int length) {
    byte[] bytes = new byte[length];
    int start = (int) (section.blob().baseOffset() + offset);
    return node.store()
        .readRanges(section, List.of(new RangeRead(offset, length, bytes)), IoClass.QUERY, "job")
        .thenRun(() ->
            assertThat(Arrays.mismatch(bytes, 0, length, contents, start, start + length))
                .isEqualTo(-1));
  }

  CompletableFuture<Void> scanSection(Node node, Section section) {
    node.store().recordScan(section, IoClass.QUERY);
    return readRange(
        node, section, section.startOffset(), (int) (section.endOffset() - section.startOffset()));
  }

  /**
   * Scans all of {@code file} on each of {@code readers} at once; returns the blob store's bytes.
   */
  long scanFile(List<Node> readers, Blob file) {
    long previousBytes = storeBytes.get();
    readers.stream()
        .flatMap(node -> listSections(file).stream().map(section -> scanSection(node, section)))
        .toList()
        .forEach(CompletableFuture::join);
    return storeBytes.get() - previousBytes;
  }

  /** Scans each section on its first running replica; returns the blob store's bytes. */
  long queryFile(Blob file) {
    long previousBytes = storeBytes.get();
    listSections(file)
        .forEach(section -> scanSection(listReplicas(section).getFirst(), section).join());
    return storeBytes.get() - previousBytes;
  }

  void writeFile(Node node, Blob file, IoClass ioClass) {
    BlobCache.FileCopy copy =
        Objects.requireNonNull(node.store().startWriteThrough(file, 1, ioClass));
    List<Long> offsets = new ArrayList<>();
    for (Section section : listSections(file)) {
      offsets.add(section.startOffset());
      copy.appendBytes(
          contents,
          (int) (file.baseOffset() + section.startOffset()),
          (int) (section.endOffset() - section.startOffset()),
          List.copyOf(offsets));
    }
    copy.finishFile();
  }

  static long measureStore(Node node) {
    return Arrays.stream(node.store().measureShards(SHARD_COUNT)).sum();
  }

  long measureStores() {
    return nodes.stream().mapToLong(StoreCluster::measureStore).sum();
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
