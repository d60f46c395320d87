package io.crossdock.scheduler.membership;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import io.crossdock.protocol.EvictFiles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Tells the workers which files this master has deleted, and repeats that for a worker process that
 * registers again. A new process has no derived data, and checks its disk cache. Thread-safe.
 */
public final class DeletionBroadcaster implements Membership.Listener {
  static final int MAX_LOCATION_COUNT = 1 << 17;
  private static final int LOCATIONS_PER_MESSAGE = 4096;

  /** Exceeds the time between a worker's last received message and the detection of its loss. */
  private static final Duration DETECTION_MARGIN = Duration.ofMinutes(5);

  private record Deletion(long timeNanos, String location) {}

  /** The deletions from {@code startNanos} on may not have reached one worker process. */
  private record Gap(long incarnation, long startNanos) {}

  private final Ticker ticker;
  private final BiConsumer<LiveWorker, EvictFiles> sender;
  private final Map<LiveWorker, Long> joinNanosByWorker = new HashMap<>();
  private final Map<String, Gap> gapsByWorkerName = new HashMap<>();
  private final Deque<Deletion> deletions = new ArrayDeque<>();

  /** {@code sender} must not block. */
  public DeletionBroadcaster(Ticker ticker, BiConsumer<LiveWorker, EvictFiles> sender) {
    this.ticker = ticker;
    this.sender = sender;
  }

  /** Announces the deletion of the files at or below {@code locations}. */
  public synchronized void publishDeletion(List<String> locations) {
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
          .forEach(worker -> sender.accept(worker, new EvictFiles(locations, false)));
    }
  }

  @Override
  public synchronized void onWorkerJoined(LiveWorker worker) {
    joinNanosByWorker.put(worker, ticker.read());
    Gap gap = gapsByWorkerName.get(worker.name());
    if (gap == null || gap.incarnation() != worker.incarnation()) {
      return;
    }
    List<String> missed =
        deletions.stream()
            .filter(deletion -> deletion.timeNanos() - gap.startNanos() >= 0)
            .map(Deletion::location)
            .toList();
    for (List<String> locations : Lists.partition(missed, LOCATIONS_PER_MESSAGE)) {
      sender.accept(
          worker, new EvictFiles(List.copyOf(locations), missed.size() == MAX_LOCATION_COUNT));
    }
  }

  @Override
  public synchronized void onWorkerLost(LiveWorker worker) {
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
