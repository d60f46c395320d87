package io.crossdock.worker.derived;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.parquet.CopyOpener;
import io.crossdock.exchange.Lanes;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.protocol.derived.DerivedMessage.ReadEntry;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sorted and filtered copies of this worker and of others. Every failure is a plain
 * {@link IOException}, so that the task is retried. Thread-safe.
 */
public final class CopyReaders implements CopyOpener {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(30);

  /** Long enough for the retry of a task to read the table's own files instead. */
  private static final Duration SUSPICION_PERIOD = Duration.ofSeconds(15);

  private static final int MAX_REMEMBERED_COPY_COUNT = 50_000;
  private static final Counter OPEN_COUNT = Counter.forName("sorted_copy_open_count");
  private static final Counter READ_BYTES = Counter.forName("sorted_copy_read_bytes");
  private static final Counter FAILURE_COUNT = Counter.forName("sorted_copy_failure_count");

  private record HolderLane(NodeAddress holder, Lane lane) {}

  final EntryStore store;
  private final Transport transport;
  private final Map<String, String> sourcePathsByLocation =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_REMEMBERED_COPY_COUNT)
          .<String, String>build()
          .asMap();
  private final Map<HolderLane, Boolean> suspectedLanes =
      CacheBuilder.newBuilder()
          .expireAfterWrite(SUSPICION_PERIOD)
          .<HolderLane, Boolean>build()
          .asMap();

  private volatile @Nullable FilteredCopies filteredCopies;

  public CopyReaders(EntryStore store, Transport transport) {
    this.store = store;
    this.transport = transport;
  }

  /** Their builds need the scans that this object serves, so it is created first. */
  void setFilteredCopies(FilteredCopies copies) {
    filteredCopies = copies;
  }

  @Override
  public @Nullable SourceOperator tryScanFilteredCopies(
      PlanNode.TableScan scan,
      MorselSource morsels,
      BiFunction<PlanNode.TableScan, MorselSource, SourceOperator> scanFactory,
      OperatorContext context) {
    FilteredCopies copies = filteredCopies;
    return copies == null ? null : copies.tryCreateScan(scan, morsels, scanFactory, context);
  }

  @Override
  public BlobReader openCopy(Blob copy, IoClass ioClass) {
    String[] parts =
        copy.location().substring(SplitHint.SortedCopy.LOCATION_PREFIX.length()).split("/", 3);
    NodeAddress holder = NodeAddress.parse(parts[0]);
    String id = parts[1];
    sourcePathsByLocation.put(copy.location(), parts[2]);
    return new BlobReader() {
      @Override
      public long getSizeBytes() {
        return copy.sizeBytes();
      }

      @Override
      public void readFully(long position, byte[] destination, int offset, int length)
          throws IOException {
        readRange(holder, new ReadEntry(id, position, length), ioClass)
            .get(destination, offset, length);
        READ_BYTES.add(length);
        OPEN_COUNT.add(length == 0 ? 1 : 0);
      }

      @Override
      public void close() {}
    };
  }

  private ByteBuffer readRange(NodeAddress holder, ReadEntry request, IoClass ioClass)
      throws IOException {
    HolderLane lane = new HolderLane(holder, Lanes.getLane(ioClass));
    // A scan that has passed its probe cannot change to the source file, so it keeps trying.
    if (request.length() == 0 && suspectedLanes.containsKey(lane)) {
      throw new IOException("a recent read from %s failed".formatted(holder));
    }
    try {
      return holder.equals(transport.getLocalAddress())
          ? readLocalRange(request)
          : ByteBuffer.wrap(
              transport
                  .getConnection(holder)
                  .request(
                      lane.lane(),
                      request,
                      ReadEntry.class,
                      ioClass == IoClass.QUERY ? QUERY_TIMEOUT : BATCH_TIMEOUT)
                  .join()
                  .payload());
    } catch (IOException | CompletionException failure) {
      FAILURE_COUNT.add(1);
      suspectedLanes.put(lane, true);
      throw new IOException(
          "cannot read a sorted copy from %s: %s".formatted(holder, failure), failure);
    }
  }

  /** Returns the locations of the copies that this worker has read of the matching files. */
  List<String> listReadCopies(Predicate<String> pathFilter) {
    return List.copyOf(Maps.filterValues(sourcePathsByLocation, pathFilter::test).keySet());
  }

  /** Returns the entry and records its use. */
  StoredEntry.FileEntry useEntry(String id) throws IOException {
    if (store.useEntry(id) instanceof StoredEntry.FileEntry entry) {
      return entry;
    }
    throw new IOException("the derived entry %s does not exist".formatted(id));
  }

  /** Deletes the entry if it is damaged. */
  ByteBuffer readLocalRange(ReadEntry request) throws IOException {
    StoredEntry.FileEntry entry = useEntry(request.id());
    try {
      return entry.file().readRange(request.position(), request.length());
    } catch (IOException failure) {
      store.deleteEntries(entry::equals);
      throw failure;
    }
  }
}
