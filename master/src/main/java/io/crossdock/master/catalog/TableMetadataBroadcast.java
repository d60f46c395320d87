package io.crossdock.master.catalog;

import io.crossdock.catalog.TableStore;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends new metadata files in S3 to the caches of the other masters, which then plan queries on a
 * new table version without a request to the blob store. The files are immutable and their
 * locations unique, so a lost message costs only that request.
 */
public final class TableMetadataBroadcast {
  /** A larger version would evict much of the receivers' caches. */
  private static final long MAX_VERSION_BYTES = 4 << 20;

  /** Precedes the bytes of the file. One-way. */
  record CacheMetadataFile(String location) {}

  private TableMetadataBroadcast() {}

  /** Returns a store that sends its files to {@code peers} and caches those that they send. */
  public static TableStore createTableStore(
      BlobStore blobStore,
      Transport transport,
      Supplier<List<Connection>> peers,
      InstantSource confirmedClock,
      Function<Instant, Duration> clockOffset) {
    TableStore store =
        new TableStore(
            blobStore, files -> sendFiles(files, peers.get()), confirmedClock, clockOffset);
    transport.registerHandler(
        CacheMetadataFile.class,
        (message, context) -> store.cacheMetadataFile(message.location(), context.getPayload()));
    return store;
  }

  private static void sendFiles(Map<String, byte[]> files, List<Connection> peers) {
    if (files.values().stream().mapToLong(bytes -> bytes.length).sum() > MAX_VERSION_BYTES) {
      return;
    }
    files.forEach((location, bytes) -> {
      if (BlobStores.isRemote(location)) {
        peers.forEach(peer ->
            peer.send(Lane.SHORT_QUERY, new CacheMetadataFile(location), ByteBuffer.wrap(bytes)));
      }
    });
  }
}
