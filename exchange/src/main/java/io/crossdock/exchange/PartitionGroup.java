package io.crossdock.exchange;

import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches adjacent partitions into memory together, for readers that take them separately. It
 * returns no block before it has all, so a reader can start over if the group is too large, fails
 * or is closed. Thread-safe, and never blocks.
 */
public final class PartitionGroup implements AutoCloseable {
  public enum State {
    FETCHING,
    COMPLETE,
    CLOSED
  }

  private final Supplier<BlockFetcher> fetcherFactory;
  private final ReadOptions options;
  private final TreeMap<Integer, List<Block>> blocksByPartition = new TreeMap<>();
  private State state = State.FETCHING;
  private @Nullable BlockFetcher fetcher;
  private long fetchedBytes;

  PartitionGroup(Supplier<BlockFetcher> fetcherFactory, ReadOptions options) {
    this.fetcherFactory = fetcherFactory;
    this.options = options;
  }

  /**
   * Starts the requests, collects the blocks that have arrived, and returns the resulting state.
   */
  public synchronized State updateState() {
    if (state != State.FETCHING) {
      return state;
    }
    BlockFetcher started = fetcher == null ? fetcherFactory.get() : fetcher;
    fetcher = started;
    try {
      for (Block block; state == State.FETCHING && (block = started.pollBlock()) != null; ) {
        blocksByPartition.computeIfAbsent(block.partition(), _ -> new ArrayList<>()).add(block);
        fetchedBytes += block.length();
        if (fetchedBytes > options.prefetchBytes()) {
          close();
        }
      }
    } catch (SegmentLostException _) {
      // A new reader either finds the segment's replacement or reports the loss.
      close();
    }
    if (state == State.FETCHING && started.isFinished()) {
      state = State.COMPLETE;
    }
    return state;
  }

  /** Returns null if {@link #updateState} can make progress. */
  public synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    return fetcher == null ? null : fetcher.getBlockingFuture();
  }

  public synchronized long getFetchedBytes() {
    return fetchedBytes;
  }

  /**
   * Removes the partitions from {@code firstPartition} to before {@code endPartition}, which no
   * earlier call has taken. Returns null unless the group is complete.
   */
  public synchronized @Nullable SegmentReader takePartitions(
      int firstPartition, int endPartition, List<DataType> types) {
    if (state != State.COMPLETE) {
      return null;
    }
    Map<Integer, List<Block>> taken = blocksByPartition.subMap(firstPartition, endPartition);
    BlockFetcher blocks = new BlockFetcher(SegmentFeed.of(List.of()), _ -> List.of(), options);
    taken.values().forEach(partition -> partition.forEach(blocks::addReadyBlock));
    taken.clear();
    return new SegmentReader(blocks, types);
  }

  @Override
  public synchronized void close() {
    state = State.CLOSED;
    blocksByPartition.clear();
    if (fetcher != null) {
      fetcher.close();
    }
  }
}
