package io.crossdock.scheduler.membership;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import io.crossdock.metastore.garbage.DeletionListener;
import io.crossdock.protocol.DeletionProgress;
import io.crossdock.protocol.EvictFiles;
import io.crossdock.rpc.Lane;
import io.crossdock.vector.memory.HeapSizes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells the workers which files this master has deleted, and repeats that for a worker process that
 * registers again. A {@link DeletionProgress} shows a worker whether it still lacks deletions. A
 * new process has no derived data or state, and checks its disk cache. Thread-safe.
 */
public final class DeletionBroadcaster implements Membership.Listener, DeletionListener {
  static final int MAX_LOCATION_COUNT = HeapSizes.limitEntryCount(1 << 17, /* entryBytes= */ 256);
  private static final int LOCATIONS_PER_MESSAGE = 4096;

  /** Exceeds the time between a worker's last received message and the detection of its loss. */
  private static final Duration DETECTION_MARGIN = Duration.ofMinutes(5);

  private record Deletion(long timeNanos, String location) {}

  private record Advance(long timeNanos, DeletionProgress progress) {}

  /** The deletions from {@code startNanos} on may not have reached one worker process. */
  private record Gap(long incarnation, long startNanos) {}

  private final Ticker ticker;

  private final Map<LiveWorker, Long> joinNanosByWorker = new HashMap<>();
  private final Map<String, Gap> gapsByWorkerName = new HashMap<>();
  private final Deque<Deletion> deletions = new ArrayDeque<>();

  /** Each starts at the index of its predecessor, so they cover no deletion of another master. */
  private final Deque<Advance> advances = new ArrayDeque<>();

  private final Map<LiveWorker, Long> sentIndexesByWorker = new HashMap<>();

  public DeletionBroadcaster(Ticker ticker) {
    this.ticker = ticker;
  }

  @Override
  public synchronized void onFilesDeleted(List<String> locations) {
    long nowNanos = ticker.read();
    for (String location : locations) {
      if (deletions.size() == MAX_LOCATION_COUNT) {
        deletions.removeFirst();
      }
      deletions.add(new Deletion(nowNanos, location));
    }
    if (!locations.isEmpty()) {
      joinNanosByWorker
          .keySet()
          .forEach(
              worker -> worker.connection().send(Lane.BATCH, new EvictFiles(locations, false)));
    }
  }

  @Override
  public synchronized void onProgress(long loggedIndex, long nextIndex) {
    DeletionProgress progress = new DeletionProgress(loggedIndex, nextIndex);
    if (nextIndex != loggedIndex) {
      if (!advances.isEmpty() && advances.getLast().progress().index() != loggedIndex) {
        advances.clear();
      } else if (advances.size() == MAX_LOCATION_COUNT) {
        advances.removeFirst();
      }
      advances.add(new Advance(ticker.read(), progress));
    }
    for (LiveWorker worker : joinNanosByWorker.keySet()) {
      if (!Objects.equals(sentIndexesByWorker.put(worker, nextIndex), nextIndex)) {
        sendProgress(worker, progress);
      }
    }
  }

  private static void sendProgress(LiveWorker worker, DeletionProgress progress) {
    worker.connection().send(Lane.BATCH, progress);
  }

  @Override
  public synchronized void onWorkerJoined(LiveWorker worker) {
    joinNanosByWorker.put(worker, ticker.read());
    Gap gap = gapsByWorkerName.get(worker.name());
    if (gap != null && gap.incarnation() == worker.incarnation()) {
      repeatDeletions(worker, gap.startNanos());
      repeatAdvances(worker, gap.startNanos());
    } else if (gap == null) {
      // The process can be older than this master. One that registers soon gets all deletions, so
      // that it keeps its caches, and a later one those that the next advance covers.
      long marginStartNanos = ticker.read() - DETECTION_MARGIN.toNanos();
      if (!advances.isEmpty() && advances.getFirst().timeNanos() - marginStartNanos < 0) {
        repeatDeletions(worker, advances.getLast().timeNanos());
      } else if (!deletions.isEmpty()) {
        repeatDeletions(worker, deletions.getFirst().timeNanos());
        repeatAdvances(worker, marginStartNanos);
      }
    }
  }

  private void repeatAdvances(LiveWorker worker, long startNanos) {
    advances.stream()
        .filter(advance -> advance.timeNanos() - startNanos >= 0)
        .map(Advance::progress)
        .reduce((first, last) -> new DeletionProgress(first.previousIndex(), last.index()))
        .ifPresent(progress -> sendProgress(worker, progress));
  }

  private void repeatDeletions(LiveWorker worker, long startNanos) {
    List<String> missed =
        deletions.stream()
            .filter(deletion -> deletion.timeNanos() - startNanos >= 0)
            .map(Deletion::location)
            .toList();
    for (List<String> locations : Lists.partition(missed, LOCATIONS_PER_MESSAGE)) {
      worker
          .connection()
          .send(
              Lane.BATCH,
              new EvictFiles(List.copyOf(locations), missed.size() == MAX_LOCATION_COUNT));
    }
  }

  @Override
  public synchronized void onWorkerLost(LiveWorker worker) {
    sentIndexesByWorker.remove(worker);
    Long joinNanos = joinNanosByWorker.remove(worker);
    long startNanos = ticker.read() - DETECTION_MARGIN.toNanos();
    // The repeated messages of a short registration may have been lost too.
    boolean keepsGap = joinNanos == null || joinNanos - startNanos >= 0;
    gapsByWorkerName.merge(
        worker.name(),
        new Gap(worker.incarnation(), startNanos),
        (earlier, later) ->
            keepsGap && earlier.incarnation() == later.incarnation() ? earlier : later);
  }
}
