package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metastore.stream.CheckpointUndo;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One batch of the job is on no live worker. */
class UploadRecoveryTest {
  private static final String JOB_ID = CheckpointSimulation.JOB_ID;
  private static final List<NodeAddress> WORKERS = List.of(new NodeAddress("worker", 0));

  private final InMemoryMetadataLog log = new InMemoryMetadataLog();
  private final SimulatedHolders holders =
      new SimulatedHolders(new SimulatedTables(() -> {}), () -> true);

  @Test
  void replaysOnlyAfterAWorkerHasBeenAliveForSomeSeconds() {
    UploadRecovery recovery = startRecovery();
    long hourMillis = Duration.ofHours(1).toMillis();
    assertThat(recovery.pollResult(List.of(), 0, 0)).isEqualTo(UploadRecovery.Result.WAITING);
    assertThat(recovery.pollResult(List.of(), 2 * hourMillis, 0))
        .isEqualTo(UploadRecovery.Result.WAITING);
    assertThat(recovery.pollResult(WORKERS, 2 * hourMillis, 0))
        .isEqualTo(UploadRecovery.Result.WAITING);
    assertThat(recovery.pollResult(WORKERS, 2 * hourMillis + 10_000, 0))
        .isEqualTo(UploadRecovery.Result.LOST);
  }

  @Test
  void waitsLongForTheHoldersAfterADowntimeBeyondTheRetention() {
    UploadRecovery recovery = startRecovery();
    long epochMillis = SimulatedHolders.RETENTION.toMillis();
    for (int minutes : List.of(0, 59)) {
      assertThat(recovery.pollResult(WORKERS, Duration.ofMinutes(minutes).toMillis(), epochMillis))
          .isEqualTo(UploadRecovery.Result.WAITING);
    }
    assertThat(recovery.pollResult(WORKERS, Duration.ofHours(1).toMillis(), epochMillis))
        .isEqualTo(UploadRecovery.Result.LOST);
  }

  private UploadRecovery startRecovery() {
    log.update(CheckpointSimulation::createJob);
    StreamOutput sink = log.readSnapshot().get(StreamCatalog.OUTPUTS, "sink").orElseThrow();
    log.update(transaction ->
        transaction.put(
            StreamCatalog.OFFSETS,
            "sink",
            new SourceOffsets("topic", Map.of(0, new SourceOffsets.Position(1, 0, 0)))));
    log.update(transaction -> {
      CheckpointUndo.stageUndo(transaction, JOB_ID, 1, List.of(sink), List.of());
      transaction.put(
          PendingUploads.KEYSPACE, JOB_ID, new PendingUploads(1, List.of(new BatchId.Range(0, 1))));
    });
    return new UploadRecovery(holders, JOB_ID, log.readSnapshot());
  }
}
