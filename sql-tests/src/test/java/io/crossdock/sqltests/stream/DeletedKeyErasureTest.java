package io.crossdock.sqltests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.sqltests.stream.SimulatedOutput.StepTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An erasure removes the deleted keys of an upsert source from the state, without changing the
 * result.
 */
class DeletedKeyErasureTest {
  private static final StepTime TIME = new StepTime(100, Long.MIN_VALUE);
  private static final String QUERY = "SELECT count(*), sum(v) FROM upserts";
  private static final String ORIGIN_QUERY = "SELECT count(*), sum(v) FROM origin_upserts";

  private record Origin(long position, long partitioning) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void retainsOnlyCurrentRowsAndRecentChanges(int seed, @TempDir Path directory)
      throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(seed))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 9000, 0, 10, false);
      commitChanges(job, 0, 6000, 1, 20, false);
      commitChanges(job, 0, 3000, 2, 30, true);
      commitChanges(job, 8000, 9000, 0, 200, true);

      view.restoreCheckpoint(1 + seed % 3, false, true, TIME);
      job.commitStep(Map.of(), TIME);
      // The current rows, the deletions after TIME, and the aggregate.
      assertThat(view.countStoredRows(0)).isEqualTo(5000 + 1000 + 1);

      commitChanges(job, 2000, 9000, 1, 150, false);
      assertThat(view.readRows()).isEqualTo(job.runQuery(QUERY));
      assertThat(view.readRows().getFirst().getFirst()).isEqualTo(6000L);
    }
  }

  @Test
  void olderChangeOfAnErasedKeyHasNoEffect(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 1, 0, 30, true);
      view.restoreCheckpoint(1, false, true, TIME);
      commitChanges(job, 0, 1, 1, 20, false);
      assertThat(view.readRows())
          .as("the view after an older change")
          .isEqualTo(job.runQuery(QUERY));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void erasedKeysStayDeletedThroughRescalesAndErasures(int seed, @TempDir Path directory)
      throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(seed))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 3000, 0, 30, true);
      for (int keyGroupCount : new int[] {seed, 7, 3, 5}) {
        view.restoreCheckpoint(keyGroupCount, false, keyGroupCount <= 3, TIME);
        job.commitStep(Map.of(), TIME);
      }
      commitChanges(job, 0, 3000, 1, 20, false);
      assertThat(view.readRows()).isEqualTo(job.runQuery(QUERY));
      assertThat(view.readErrors())
          .hasSize(3000)
          .allMatch(reason -> reason.contains("erased change"));

      commitChanges(job, 0, 3000, 1, 40, false);
      assertThat(view.readRows()).isEqualTo(job.runQuery(QUERY));
      assertThat(view.readErrors()).hasSize(3000);
    }
  }

  @Test
  void acceptsOlderChangesOfOtherBuckets(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 1, 0, 30, true);
      view.restoreCheckpoint(1, false, true, TIME);
      commitChanges(job, 1, 5001, 1, 20, false);
      assertThat(view.readErrors()).hasSizeLessThan(20);
      assertThat(view.readRows().getFirst().getFirst()).isEqualTo(5000L - view.readErrors().size());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0b110, 0b1001, 0})
  void acceptsOlderChangesOfNewKeysOnlyWithTheSamePartitioning(
      int partitioning, @TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", ORIGIN_QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 3000, 0, 30, true, new Origin(0, 0b101));
      view.setNodeSecret(null);
      for (int keyGroupCount : new int[] {1, 3}) {
        view.restoreCheckpoint(keyGroupCount, false, true, TIME);
        job.commitStep(Map.of(), TIME);
      }
      commitChanges(job, 3000, 4000, 1, 20, false, new Origin(0, 0b101));
      commitChanges(job, 4000, 5000, 1, 20, false, new Origin(0, 0b111));
      assertThat(view.readRows()).isEqualTo(job.runQuery(ORIGIN_QUERY));
      assertThat(view.readErrors()).isEmpty();

      // An erased key can move with another partitioner, another format, or an unknown one.
      assertUndecided(() -> commitChanges(job, 0, 1000, 1, 20, false, new Origin(0, partitioning)));
    }
  }

  @Test
  void logPositionOrdersTheChangesOfOneTimestamp(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", ORIGIN_QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 3, 0, 30, false, new Origin(2, 0));
      commitChanges(job, 0, 1, 1, 30, true, new Origin(3, 0));
      commitChanges(job, 1, 3, 1, 30, true, new Origin(1, 0));
      assertThat(view.readRows()).isEqualTo(job.runQuery(ORIGIN_QUERY)).hasToString("[[2, 60]]");
    }
  }

  @Test
  void acceptsOlderChangesOfNewKeys(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 3000, 0, 30, true);
      for (int keyGroupCount : new int[] {1, 3, 2}) {
        view.restoreCheckpoint(keyGroupCount, false, true, TIME);
        job.commitStep(Map.of(), TIME);
      }
      commitChanges(job, 2990, 4000, 1, 20, false);
      assertThat(view.readRows())
          .as("the view after older changes of new keys")
          .isEqualTo(job.runQuery(QUERY));
      assertThat(view.readErrors()).hasSize(10);
    }
  }

  @Test
  void erasedKeysStayDeletedWithoutTheirFingerprints(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      long endKey = 0;
      for (String secret : Arrays.asList(null, "first", "second")) {
        commitChanges(job, endKey, endKey + 100, 0, 30, true);
        endKey += 100;
        view.setNodeSecret(secret);
        view.restoreCheckpoint(1, false, true, TIME);
        job.commitStep(Map.of(), TIME);
      }
      commitChanges(job, 200, 300, 1, 20, false);
      assertThat(view.readRows()).isEqualTo(job.runQuery(QUERY));
      assertThat(view.readErrors()).hasSize(100);
      assertUndecided(() -> commitChanges(job, 100, 200, 1, 20, false));
    }
  }

  @Test
  void distinguishesNewKeysFromErasedKeysAfterALargeErasure(@TempDir Path directory)
      throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 2000, 0, 30, true);
      commitChanges(job, 2000, 270_000, 0, 40, true);
      for (int keyGroupCount : new int[] {1, 3}) {
        view.restoreCheckpoint(keyGroupCount, false, true, TIME);
        job.commitStep(Map.of(), TIME);
      }
      commitChanges(job, 0, 2000, 1, 20, false);
      commitChanges(job, 269_000, 272_000, 1, 20, false);
      assertThat(view.readRows()).hasToString("[[2000, 40000]]");
      assertThat(view.readErrors()).hasSize(3000);
    }
  }

  /** Each key group count divides other buckets, and the keys are erased under each of them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void findsTheFingerprintsOfBucketsThatRescalesHaveDivided(int seed, @TempDir Path directory)
      throws IOException {
    Random random = new Random(seed);
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      long endKey = 0;
      for (int round = 0; round < 4; round++) {
        commitChanges(job, endKey, endKey + 1000, 0, 30, true);
        endKey += 1000;
        for (boolean isErasure : new boolean[] {true, false}) {
          view.restoreCheckpoint(1 + random.nextInt(13), false, isErasure, TIME);
          job.commitStep(Map.of(), TIME);
        }
      }
      commitChanges(job, 0, endKey + 1000, 1, 20, false);
      assertThat(view.readRows()).isEqualTo(job.runQuery(QUERY));
      assertThat(view.readErrors()).hasSize(4000);
    }
  }

  @Test
  void fingerprintsApplyAgainWhenTheirNodeSecretReturns(@TempDir Path directory)
      throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 3000, 0, 30, true);
      for (String secret : List.of("first", "second", "first")) {
        view.setNodeSecret(secret);
        view.restoreCheckpoint(2, false, true, TIME);
        job.commitStep(Map.of(), TIME);
      }
      commitChanges(job, 2990, 4000, 1, 20, false);
      assertThat(view.readRows()).isEqualTo(job.runQuery(QUERY));
      assertThat(view.readErrors()).hasSize(10);
    }
  }

  /** The file has the erased keys 0 to 49 of partition 0, unsorted and by 40 bits of their hash. */
  @Test
  void readsTheFingerprintsOfAnEarlierBuild(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("fingerprints.segment");
    Files.write(
        file,
        Resources.toByteArray(Resources.getResource("state/short-hash-fingerprints.segment")));
    StateKey firstKey = new StateKey(0, 315251973915934720L);
    StateKey lastKey = new StateKey(0, 4611686018427387903L);
    StateFileManifest.Segment segment =
        new StateFileManifest.Segment(
            "earlier", file.toString(), 1, 2, 2270, 100, lastKey, firstKey.hash(), lastKey.hash());
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      view.addStateFile(new StateFileManifest(segment, 1, 0, firstKey, 0, 0, List.of()));
      for (int keyGroupCount : new int[] {3, 2}) {
        view.restoreCheckpoint(keyGroupCount, false, false, TIME);
        job.commitStep(Map.of(), TIME);
      }
      commitChanges(job, 0, 3000, 1, 20, false);
      assertThat(view.readRows()).hasToString("[[2950, 59000]]");
      assertThat(view.readErrors()).hasSize(50);
    }
  }

  @Test
  void failsAtOlderChangesOfNewKeysWithoutFingerprints(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 3000, 0, 30, true);
      view.setNodeSecret(null);
      view.restoreCheckpoint(1, false, true, TIME);
      assertUndecided(() -> commitChanges(job, 3000, 4000, 1, 20, false));
    }
  }

  private static void assertUndecided(ThrowingCallable commit) {
    assertThatThrownBy(commit)
        .hasMessageContainingAll("a backdated record can have a new key", "SWAP");
  }

  /** A topic that is created again, or a truncated log, repeats offsets. */
  @Test
  void laterChangeWinsWithALowerOffset(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", QUERY, SimulatedJob.VIEW);
      commitChanges(job, 0, 3, 0, 30, false);
      commitChanges(job, 0, 1, 0, 20, false);
      commitChanges(job, 1, 2, 0, 20, true);
      assertThat(view.readRows()).hasToString("[[2, 50]]");
    }
  }

  private static void commitChanges(
      SimulatedJob job,
      long firstKey,
      long endKey,
      long partitionId,
      long timestamp,
      boolean isDeleted)
      throws IOException {
    commitChanges(job, firstKey, endKey, partitionId, timestamp, isDeleted, null);
  }

  /** Changes with an {@code origin} are of the source that has such columns. */
  private static void commitChanges(
      SimulatedJob job,
      long firstKey,
      long endKey,
      long partitionId,
      long timestamp,
      boolean isDeleted,
      @Nullable Origin origin)
      throws IOException {
    List<List<Object>> changes = new ArrayList<>();
    for (long key = firstKey; key < endKey; key++) {
      long offset = timestamp * 10_000 + key;
      changes.add(
          new ArrayList<>(
              List.of(0L, key, "", timestamp, 0.0, partitionId, offset, timestamp, isDeleted)));
      if (origin != null) {
        changes.getLast().addAll(List.of(origin.position(), origin.partitioning()));
      }
    }
    job.commitStep(Map.of(origin == null ? "upserts" : "origin_upserts", changes), TIME);
  }
}
