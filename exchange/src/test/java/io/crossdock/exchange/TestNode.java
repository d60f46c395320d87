package io.crossdock.exchange;

import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A segment store with its own transport, memory pool and directory. */
final class TestNode implements AutoCloseable {
  final Path directory;
  final MemoryPool memoryPool = new MemoryPool(32 << 20);
  final NettyTransport transport;
  final SegmentStore store;
  private final IoScheduler ioScheduler = new IoScheduler(4);

  TestNode(Path directory, long diskLimitBytes) throws IOException {
    this(directory, diskLimitBytes, "127.0.0.1");
  }

  TestNode(Path directory, long diskLimitBytes, String host) throws IOException {
    this.directory = directory;
    transport = NettyTransport.bind(new TransportConfig(new NodeAddress(host, 0), "secret", 1));
    store =
        new SegmentStore(
            directory, diskLimitBytes, memoryPool, ioScheduler, BlobStores.create(null), transport);
    transport.startAccepting();
  }

  NodeAddress getAddress() {
    return transport.getLocalAddress();
  }

  void evictCache() {
    try (MemoryReservation reservation = memoryPool.createReservation(MemoryClass.INTERACTIVE)) {
      reservation.forceResize(memoryPool.getCapacityBytes());
    }
  }

  List<Path> listFiles() {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    transport.close();
    store.close();
    ioScheduler.close();
  }
}
