package io.crossdock.scheduler.membership;

import com.google.common.base.Ticker;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the workers' clocks that may confirm a master's time. A clock that is far ahead of the
 * last known time counts only if the clocks of half of all workers are, including the workers that
 * have not registered since a start. Thread-safe.
 */
public final class WorkerClockQuorum implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerClockQuorum.class);

  private static final Keyspace<WorkerClocks> KEYSPACE =
      new Keyspace<>("worker_clocks", WorkerClocks.class);
  private static final String KEY = "clocks";

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final long RENEWAL_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();

  /** Exceeds the renewal interval, so that a restart without a long downtime needs no quorum. */
  private static final long MAX_ADVANCE_MILLIS = Duration.ofMinutes(3).toMillis();

  /** Absent workers count for this time. docs/guarantees.md allows streams 3 minutes to resume. */
  private static final long ABSENCE_TIMEOUT_MILLIS = Duration.ofMinutes(2).toMillis();

  /** The number of workers and the median of their selected clocks, as a leader last saw them. */
  record WorkerClocks(int workerCount, long epochMillis) {}

  private record Selection(List<Long> workerMillis, int expectedCount) {
    /** Returns 0 if no worker has reported a time. */
    long getMedianMillis() {
      return workerMillis.isEmpty() ? 0 : workerMillis.get(workerMillis.size() / 2);
    }
  }

  private final MetadataLog log;
  private final Ticker ticker;
  private final Supplier<List<Long>> reportedClocks;
  private final PeriodicTask task = new PeriodicTask();

  /** The median of the previous selection minus its monotonic time. */
  private OptionalLong originMillis = OptionalLong.empty();

  /** The monotonic time since which some of the logged workers, but not all, are absent. */
  private OptionalLong absenceStartMillis = OptionalLong.empty();

  private boolean wasUnconfirmed;

  public WorkerClockQuorum(MetadataLog log, Ticker ticker, Supplier<List<Long>> reportedClocks) {
    this.log = log;
    this.ticker = ticker;
    this.reportedClocks = reportedClocks;
  }

  public void start() {
    task.start("worker-clocks", CHECK_INTERVAL, this::renewRecord);
  }

  /** Returns the epoch milliseconds of the selected clocks. */
  public List<Long> listClocks() {
    return selectClocks().workerMillis();
  }

  /** Omits as many of the latest {@code estimatedMillis} as {@link #listClocks} omits reports. */
  public List<Long> selectEstimates(List<Long> estimatedMillis) {
    return estimatedMillis.stream().sorted().limit(listClocks().size()).toList();
  }

  private synchronized Selection selectClocks() {
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(ticker.read());
    List<Long> reported = reportedClocks.get().stream().sorted().toList();
    Optional<WorkerClocks> logged = log.getLocalSnapshot().get(KEYSPACE, KEY);
    if (logged.isEmpty()) {
      return new Selection(reported, reported.size());
    }
    int expectedCount =
        updateExpectedCount(logged.get().workerCount(), reported.size(), monotonicMillis);
    long knownMillis =
        originMillis.isEmpty()
            ? logged.get().epochMillis()
            : Math.max(logged.get().epochMillis(), originMillis.getAsLong() + monotonicMillis);
    List<Long> unstepped =
        reported.stream().filter(millis -> millis <= knownMillis + MAX_ADVANCE_MILLIS).toList();
    boolean hasQuorum = 2 * (reported.size() - unstepped.size()) >= expectedCount;
    Selection selection =
        new Selection(
            hasQuorum || reported.size() == expectedCount ? reported : unstepped, expectedCount);
    boolean isUnconfirmed = selection.workerMillis().isEmpty() && !reported.isEmpty();
    if (isUnconfirmed && !wasUnconfirmed) {
      LOGGER.info(
          "The clocks of {} of {} workers are far ahead of the last known time. Schedules, expiry and streams wait up to {} s for half of the workers",
          reported.size(),
          expectedCount,
          TimeUnit.MILLISECONDS.toSeconds(ABSENCE_TIMEOUT_MILLIS));
    }
    wasUnconfirmed = isUnconfirmed;
    if (selection.getMedianMillis() > 0) {
      originMillis = OptionalLong.of(selection.getMedianMillis() - monotonicMillis);
    }
    return selection;
  }

  private int updateExpectedCount(int loggedCount, int reportedCount, long monotonicMillis) {
    if (reportedCount == 0 || reportedCount >= loggedCount) {
      absenceStartMillis = OptionalLong.empty();
      return Math.max(loggedCount, reportedCount);
    }
    absenceStartMillis = OptionalLong.of(absenceStartMillis.orElse(monotonicMillis));
    return monotonicMillis - absenceStartMillis.getAsLong() < ABSENCE_TIMEOUT_MILLIS
        ? loggedCount
        : reportedCount;
  }

  void renewRecord() {
    Selection selection = selectClocks();
    WorkerClocks current = new WorkerClocks(selection.expectedCount(), selection.getMedianMillis());
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    WorkerClocks logged = snapshot.get(KEYSPACE, KEY).orElse(new WorkerClocks(0, 0));
    if (log.isLeader()
        && current.epochMillis() > 0
        && (current.workerCount() != logged.workerCount()
            || Math.abs(current.epochMillis() - logged.epochMillis()) >= RENEWAL_INTERVAL_MILLIS)) {
      log.update(transaction -> transaction.put(KEYSPACE, KEY, current));
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
