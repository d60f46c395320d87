package io.crossdock.worker;

import io.crossdock.exchange.PartitionGroup;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.vector.DataType;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one input of a task for several morsels at a time, and one such group ahead. Otherwise
 * each morsel would send its own request to every holder, and its driver would idle until the
 * replies arrive. Thread-safe. See journal/runtime-overhead.md.
 */
final class ShuffleReadAhead implements AutoCloseable {
  /** A driver has a current and a next group. Stolen and skipped morsels leave further ones. */
  private static final int MAX_GROUPS_PER_DRIVER = 3;

  /** The morsels from {@code firstMorsel} to before {@code endMorsel}. */
  private record Fetch(int firstMorsel, int endMorsel, PartitionGroup group) {}

  private final List<PartitionRange> morsels;
  private final Function<List<PartitionRange>, PartitionGroup> groupOpener;
  private final int maxGroupCount;
  private final long targetGroupBytes;
  private final MemoryReservation reservation;
  private final List<Fetch> fetches = new ArrayList<>();
  private final BitSet requestedMorsels = new BitSet();
  private final BitSet takenMorsels = new BitSet();
  private long morselBytes;

  /**
   * @param morsels can grow at its end
   * @param morselBytes an estimate, which the size of each fetched group replaces
   * @param groupOpener returns a group that can hold twice {@code targetGroupBytes}
   */
  ShuffleReadAhead(
      List<PartitionRange> morsels,
      int driverCount,
      long morselBytes,
      long targetGroupBytes,
      Function<List<PartitionRange>, PartitionGroup> groupOpener,
      MemoryReservation reservation) {
    this.morsels = morsels;
    this.maxGroupCount = MAX_GROUPS_PER_DRIVER * driverCount;
    this.morselBytes = morselBytes;
    this.targetGroupBytes = targetGroupBytes;
    this.groupOpener = groupOpener;
    this.reservation = reservation;
  }

  /** Returns the group that has the morsel, or null if the caller must read it alone. */
  @Nullable PartitionGroup requestMorsel(int morselIndex) {
    Fetch fetch;
    Fetch nextFetch;
    int fetchCount;
    synchronized (this) {
      addFetch(morselIndex);
      fetch = findFetch(morselIndex);
      nextFetch = fetch == null ? null : addFetch(fetch.endMorsel());
      fetchCount = fetches.size();
    }
    // Local blocks are read at once, and the pool calls other consumers, so no lock is held.
    Stream.of(fetch, nextFetch)
        .filter(Objects::nonNull)
        .forEach(started -> started.group().updateState());
    reservation.forceResize(fetchCount * targetGroupBytes);
    return fetch == null ? null : fetch.group();
  }

  /** Returns null if the morsel's group is incomplete, or if the morsel was taken before. */
  synchronized @Nullable SegmentReader takeMorsel(int morselIndex, List<DataType> types) {
    Fetch fetch = findFetch(morselIndex);
    if (fetch == null) {
      return null;
    }
    takenMorsels.set(morselIndex);
    long meanBytes = fetch.group().getFetchedBytes() / (fetch.endMorsel() - fetch.firstMorsel());
    morselBytes =
        fetch.group().updateState() == PartitionGroup.State.COMPLETE
            ? meanBytes
            : Math.max(morselBytes, meanBytes);
    PartitionRange range = morsels.get(morselIndex);
    SegmentReader reader = fetch.group().takePartitions(range.first(), range.end(), types);
    if (takenMorsels.nextClearBit(fetch.firstMorsel()) >= fetch.endMorsel()) {
      removeFetch(fetch);
    }
    return reader;
  }

  private @Nullable Fetch findFetch(int morselIndex) {
    for (Fetch fetch : fetches) {
      if (fetch.firstMorsel() <= morselIndex && morselIndex < fetch.endMorsel()) {
        return takenMorsels.get(morselIndex) ? null : fetch;
      }
    }
    return null;
  }

  private @Nullable Fetch addFetch(int firstMorsel) {
    // A single morsel of up to 1.5 times the target still fits.
    long morselCount = (targetGroupBytes + morselBytes / 3) / Math.max(1, morselBytes);
    int endMorsel = firstMorsel;
    while (endMorsel < morsels.size()
        && endMorsel - firstMorsel < morselCount
        && !requestedMorsels.get(endMorsel)) {
      requestedMorsels.set(endMorsel++);
    }
    if (endMorsel == firstMorsel) {
      return null;
    }
    if (fetches.size() == maxGroupCount) {
      removeFetch(fetches.getFirst());
    }
    List<PartitionRange> ranges =
        IntStream.range(firstMorsel, endMorsel).mapToObj(morsels::get).toList();
    fetches.add(new Fetch(firstMorsel, endMorsel, groupOpener.apply(ranges)));
    return fetches.getLast();
  }

  private void removeFetch(Fetch fetch) {
    fetches.remove(fetch);
    fetch.group().close();
  }

  @Override
  public void close() {
    synchronized (this) {
      List.copyOf(fetches).forEach(this::removeFetch);
    }
    reservation.close();
  }
}
