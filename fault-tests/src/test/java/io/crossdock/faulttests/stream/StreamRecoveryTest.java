package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Injects faults while events arrive. Every state that a reader observes must equal the view's
 * query over a prefix of each partition, the sink must hold exactly that prefix, and no prefix may
 * shrink.
 */
class StreamRecoveryTest {
  private static final int PARTITION_COUNT = 4;
  private static final int EVENTS_PER_SEND = 40;
  private static final long SLIDE_SECONDS = 60;
  private static final int WINDOWS_PER_EVENT = 3;

  /** One statement reads both tables, and so sees one checkpoint. */
  private static final String STATE_QUERY =
      """
      SELECT 'sink', p, count(*), count(DISTINCT seq), max(seq) + 1, 0 FROM history GROUP BY p
      UNION ALL
      SELECT 'view', CAST(extract(epoch FROM window_start) AS BIGINT), k, n, total, residues FROM totals\
      """;

  private StreamFixture fixture;
  private TestCluster cluster;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong verifiedEventCount = new AtomicLong();
  private final AtomicLong sentCountPerPartition = new AtomicLong();
  private volatile boolean isStopping;
  private Future<?> producer;
  private Future<?> checker;

  /** The expected aggregates of one group. */
  private static final class Group {
    long count;
    long total;
    final BitSet residues = new BitSet();
  }

  private record GroupKey(long windowStart, long key) {}

  @BeforeEach
  void startStream() throws Exception {
    fixture = new StreamFixture("stream-recovery", "--workers=3", "--worker-memory=256MB");
    cluster = fixture.getCluster();
    fixture.createSource("events", PARTITION_COUNT, "p BIGINT, seq BIGINT, k BIGINT");
    fixture.executeSql(
        "CREATE TABLE history (p BIGINT, seq BIGINT)",
        "CREATE SINK ingest INTO history AS SELECT p, seq FROM events",
        """
        CREATE MATERIALIZED VIEW totals AS
        SELECT window_start, k, count(*) AS n, CAST(sum(seq) AS BIGINT) AS total, count(DISTINCT seq % 11) AS residues
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '3' MINUTE)) GROUP BY window_start, k\
        """);
    // A new output is at the offsets of the others only after it has joined them.
    fixture.waitForCheckpoints("totals", 3);
    producer = executor.submit(this::produceEvents);
    checker = executor.submit(this::checkStates);
    waitForProgress();
  }

  @AfterEach
  void stopCluster() {
    isStopping = true;
    executor.shutdownNow();
    fixture.close();
  }

  @Test
  void survivesWorkerFaults() throws Exception {
    cluster.destroyNode("worker-1");
    waitForProgress();
    cluster.startNodes("worker-1");
    waitForProgress();
    pauseAndResumeWorker("worker-2");
    fixture.executeSql(
        "ALTER MATERIALIZED VIEW totals SET (parallelism = 5)",
        "ALTER SOURCE events SET (parallelism = 2)");
    pauseAndResumeWorker("worker-2");
    // The second loss falls in the recovery from the first.
    cluster.destroyNode("worker-3");
    cluster.killNode("worker-1");
    waitForProgress();
    cluster.startNodes("worker-1", "worker-3");
    cluster.signalNode("worker-2", "TERM");
    waitForProgress();
    verifyFinalState();
  }

  private void pauseAndResumeWorker(String name) throws Exception {
    cluster.signalNode(name, "STOP");
    waitForProgress();
    cluster.signalNode(name, "CONT");
    waitForProgress();
  }

  @Test
  void survivesMasterBrokerAndClusterRestarts() throws Exception {
    for (String master : List.of("master-1", "master-2", "master-3")) {
      cluster.killNode(master);
      waitForProgress();
      cluster.startNodes(master);
    }
    cluster.killNode("broker-1");
    cluster.startNodes("broker-1");
    waitForProgress();
    cluster.restartCluster();
    waitForProgress();
    verifyFinalState();
  }

  /** Waits until a verified state includes events that are sent after this call. */
  private void waitForProgress() throws Exception {
    long requiredCount = (sentCountPerPartition.get() + 2 * EVENTS_PER_SEND) * PARTITION_COUNT;
    TestCluster.waitUntil(
        "a checkpoint covers " + requiredCount + " events",
        () -> {
          for (Future<?> task : List.of(producer, checker)) {
            if (task.isDone()) {
              task.get();
            }
          }
          return verifiedEventCount.get() >= requiredCount;
        });
  }

  private void verifyFinalState() throws Exception {
    isStopping = true;
    producer.get();
    checker.get();
    fixture.waitUntilCommitted("totals", "ingest");
    assertThat(verifyState(fixture.queryRows(STATE_QUERY)))
        .containsOnly(sentCountPerPartition.get());
    assertThat(
            fixture.queryRows("SELECT * FROM totals_errors UNION ALL SELECT * FROM ingest_errors"))
        .isEmpty();
  }

  private @Nullable Void produceEvents() throws Exception {
    while (!isStopping) {
      long first = sentCountPerPartition.get();
      for (int p = 0; p < PARTITION_COUNT; p++) {
        int partition = p;
        fixture.sendEvents(
            "events",
            p,
            LongStream.range(first, first + EVENTS_PER_SEND)
                .mapToObj(seq ->
                    "{'ts': '%s', 'p': %d, 'seq': %d, 'k': %d}"
                        .formatted(
                            Instant.ofEpochSecond(computeSeconds(seq)),
                            partition,
                            seq,
                            computeKey(partition, seq)))
                .toArray(String[]::new));
      }
      sentCountPerPartition.addAndGet(EVENTS_PER_SEND);
      Thread.sleep(50);
    }
    return null;
  }

  private @Nullable Void checkStates() throws InterruptedException {
    long[] previousPrefixes = new long[PARTITION_COUNT];
    while (!isStopping) {
      try {
        long[] prefixes = verifyState(fixture.queryRows(STATE_QUERY));
        for (int p = 0; p < PARTITION_COUNT; p++) {
          assertThat(prefixes[p])
              .as("the prefix of partition %d", p)
              .isGreaterThanOrEqualTo(previousPrefixes[p]);
        }
        previousPrefixes = prefixes;
        verifiedEventCount.set(Arrays.stream(prefixes).sum());
      } catch (SQLException e) {
        // A query may fail while nodes do, but not because a file of its snapshot is missing or
        // damaged.
        assertThat(e.getSQLState()).as(e.getMessage()).isNotIn("58P01", "XX001");
      }
      Thread.sleep(100);
    }
    return null;
  }

  /** Returns the number of events of each partition that the state includes. */
  private static long[] verifyState(List<String> rows) {
    long[] prefixes = new long[PARTITION_COUNT];
    for (String row : rows) {
      String[] values = row.split("\\|", -1);
      if (values[0].equals("sink")) {
        assertThat(List.of(values[2], values[3]))
            .as("the row count and distinct count in %s", row)
            .containsOnly(values[4]);
        prefixes[Integer.parseInt(values[1])] = Long.parseLong(values[4]);
      }
    }
    List<String> viewRows = rows.stream().filter(row -> row.startsWith("view")).sorted().toList();
    assertThat(viewRows.equals(computeExpectedRows(prefixes)))
        .as("the view equals its query over the prefixes %s", Arrays.toString(prefixes))
        .isTrue();
    return prefixes;
  }

  private static List<String> computeExpectedRows(long[] prefixes) {
    Map<GroupKey, Group> groups = new HashMap<>();
    for (int p = 0; p < PARTITION_COUNT; p++) {
      for (long seq = 0; seq < prefixes[p]; seq++) {
        for (int i = 0; i < WINDOWS_PER_EVENT; i++) {
          Group group =
              groups.computeIfAbsent(
                  new GroupKey(
                      (computeSeconds(seq) / SLIDE_SECONDS - i) * SLIDE_SECONDS,
                      computeKey(p, seq)),
                  _ -> new Group());
          group.count++;
          group.total += seq;
          group.residues.set((int) (seq % 11));
        }
      }
    }
    return groups.entrySet().stream()
        .map(entry ->
            "view|%d|%d|%d|%d|%d"
                .formatted(
                    entry.getKey().windowStart(),
                    entry.getKey().key(),
                    entry.getValue().count,
                    entry.getValue().total,
                    entry.getValue().residues.cardinality()))
        .sorted()
        .toList();
  }

  /** Every twentieth event belongs to an arbitrary earlier window. */
  private static long computeSeconds(long seq) {
    return 1_767_225_600L + (seq % 20 == 0 ? seq * 7919 % (seq / 10 + 1) : seq / 10);
  }

  /** A third of the events have key 0. */
  private static long computeKey(int partition, long seq) {
    return seq % 3 == 0 ? 0 : (seq * 31 + partition) % 200;
  }
}
