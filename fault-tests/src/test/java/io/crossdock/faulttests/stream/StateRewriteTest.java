package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The worker has 4 I/O threads per core, which must exceed the number of reads that the test
 * blocks.
 */
class StateRewriteTest {
  private static StreamFixture fixture;
  private static @Nullable List<String> eventCountsDuringRescale;

  @TempDir Path backupDirectory;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture =
        new StreamFixture(
            "state-rewrite",
            "--masters=1",
            "--workers=1",
            "--worker-cores=16",
            "--worker-memory=512MB");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void commitsOtherOutputsDuringTheRescaleOfALargeView() throws Exception {
    rescaleViewOnce();
    assertThat(eventCountsDuringRescale).containsExactlyInAnyOrder("90", "93");
  }

  /** The new events belong to a window that has no stored state. */
  @Test
  @ExpectedFailure("event counts during the rescale.*\"90\"")
  void showsNewEventsOfALargeViewDuringItsRescale() throws Exception {
    rescaleViewOnce();
    assertThat(eventCountsDuringRescale)
        .as("event counts during the rescale")
        .containsExactly("93", "93");
  }

  private void rescaleViewOnce() throws Exception {
    if (eventCountsDuringRescale == null) {
      eventCountsDuringRescale = rescaleView();
    }
  }

  /** Returns the event counts of the view and of another output while the rewrite is blocked. */
  private List<String> rescaleView() throws Exception {
    fixture.createSource("wide", 1, "v INTEGER, payload TEXT");
    Random random = new Random(1);
    byte[] payload = new byte[600_000];
    for (int i = 0; i < 90; i++) {
      random.nextBytes(payload);
      fixture.sendEvents(
          "wide",
          0,
          "{'ts': '2026-03-15 10:%02d:00', 'v': %d, 'payload': '%s'}"
              .formatted(i % 18, i % 5, Base64.getEncoder().encodeToString(payload)));
    }
    List<Path> directories =
        fixture.createTables(
            """
            CREATE MATERIALIZED VIEW rescaled WITH (parallelism = 1) AS SELECT count(*) AS n, length(max(payload)) AS size
            FROM TABLE(TUMBLE(TABLE wide, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, v\
            """);
    fixture.waitUntilCommitted("rescaled");
    fixture.executeSql(
        "PAUSE JOB rescaled; ALTER MATERIALIZED VIEW rescaled SET (parallelism = 3)");
    String jobId =
        fixture.queryRows("SELECT job_id FROM system.streams WHERE name = 'rescaled'").getFirst();
    Path localSegments = fixture.getCluster().getDataDirectory("worker-1").resolve("segments");
    TestCluster.waitUntil(
        "the worker has no copy of the state",
        () -> {
          try (Stream<Path> paths = Files.list(localSegments)) {
            return paths.noneMatch(path -> path.getFileName().toString().startsWith(jobId + "~"));
          }
        });
    List<String> eventCounts;
    try (BlockedFiles blockedFiles = new BlockedFiles(backupDirectory)) {
      // The master would delete obsolete segments during the listing.
      fixture.getCluster().signalNode("master-1", "STOP");
      try {
        for (Path directory : directories) {
          for (Path segment : StreamFixture.listFiles(directory, ".segment")) {
            blockedFiles.blockFile(segment);
          }
        }
      } finally {
        fixture.getCluster().signalNode("master-1", "CONT");
      }
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW wide_count AS SELECT count(*) FROM wide",
          "RESUME JOB rescaled");
      for (int i = 0; i < 3; i++) {
        fixture.sendValues("wide", 0);
        fixture.waitUntilCommitted("wide_count");
      }
      eventCounts = fixture.queryRows("SELECT sum(n) FROM rescaled UNION ALL TABLE wide_count");
    }
    fixture.waitUntilCommitted("rescaled");
    fixture.assertRows("SELECT count(*), sum(n), min(size) FROM rescaled", "91|93|800000");
    return eventCounts;
  }
}
