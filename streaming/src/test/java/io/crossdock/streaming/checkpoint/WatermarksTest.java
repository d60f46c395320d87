package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StreamReport.OutputProgress;
import io.crossdock.protocol.stream.StreamReport.SourceCheckpointed;
import io.crossdock.protocol.stream.TaskPhases;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WatermarksTest {
  private static final long RETENTION_MILLIS = 5000;

  @Test
  void storesTheMastersTimeForASyncTimeInTheFuture() {
    long startMillis = System.currentTimeMillis();
    long syncMillis = storeSyncTime(startMillis + 3_600_000);
    assertThat(syncMillis).isBetween(startMillis, System.currentTimeMillis());
  }

  @Test
  void keepsASyncTimeInThePast() {
    assertThat(storeSyncTime(1000)).isEqualTo(1000);
  }

  /** Returns the stored sync time, and asserts that the deadline keeps its distance from it. */
  private static long storeSyncTime(long reportedMillis) {
    PendingCheckpoint checkpoint =
        new PendingCheckpoint(1, CheckpointInterval.EMPTY, 1, Map.of(), Set.of());
    OutputProgress progress =
        new OutputProgress(
            "view",
            "source",
            SourceOffsets.UNRESOLVED,
            Long.MAX_VALUE,
            null,
            reportedMillis,
            reportedMillis + RETENTION_MILLIS,
            1);
    checkpoint.addAcknowledgement(
        new SourceCheckpointed(
            new DeploymentId(new JobEpoch("job", 1), 0),
            1,
            0,
            List.of(progress),
            List.of(),
            Map.of(),
            0,
            0,
            0,
            0,
            TaskPhases.NONE));
    InMemoryMetadataLog log = new InMemoryMetadataLog();
    log.update(ClusterVersion::raiseVersion);
    log.update(transaction -> Watermarks.writeWatermarks(transaction, List.of(), checkpoint));
    MetadataSnapshot snapshot = log.readSnapshot();
    long syncMillis =
        requireNonNull(Watermarks.findMillis(snapshot, StreamCatalog.buildSyncTimeKey("view")));
    assertThat(Watermarks.findMillis(snapshot, StreamCatalog.buildTombstoneDeadlineKey("view")))
        .isEqualTo(syncMillis + RETENTION_MILLIS);
    return syncMillis;
  }
}
