package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.TaskPhases;
import io.crossdock.streaming.placement.SmallOutputs;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SmallOutputsTest {
  private final SmallOutputs smallOutputs = new SmallOutputs();
  private final StreamOutput view =
      CheckpointSimulation.createOutput(
          "view", new StreamPlan(List.of(), null), Map.of(), List.of());

  @Test
  void mergesKeyGroupsAmongManyOutputsUntilTheViewWritesMore() {
    assertThat(recordCheckpoint(100, 10)).isFalse();
    assertThat(recordCheckpoint(500_000, 300)).isFalse();
    assertThat(recordCheckpoint(100, 300)).isTrue();
    assertThat(smallOutputs.resizeOutput(view).spec().keyGroupCount()).isOne();

    assertThat(recordCheckpoint(500_000, 10)).isFalse();
    assertThat(recordCheckpoint(2_000_000, 10)).isTrue();
    assertThat(smallOutputs.resizeOutput(view)).isEqualTo(view);
  }

  private boolean recordCheckpoint(long snapshotBytes, int outputCount) {
    Map<String, StreamOutput> outputs =
        IntStream.range(0, outputCount)
            .boxed()
            .collect(Collectors.toMap(String::valueOf, _ -> view));
    StreamReport.StateChanges changes =
        new StreamReport.StateChanges(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            FileChanges.NONE,
            FileChanges.NONE,
            snapshotBytes);
    StreamReport.KeyGroupCheckpointed task =
        new StreamReport.KeyGroupCheckpointed(
            new DeploymentId(new JobEpoch("job", 1), 0),
            1,
            new KeyGroupId("view", 1, 0),
            changes,
            List.of(),
            0,
            0,
            0,
            TaskPhases.NONE);
    return smallOutputs
        .recordCheckpoint(
            MetadataSnapshot.EMPTY.withEntries(StreamCatalog.OUTPUTS, outputs),
            List.of(smallOutputs.resizeOutput(view)),
            List.of(task))
        .contains("view");
  }
}
