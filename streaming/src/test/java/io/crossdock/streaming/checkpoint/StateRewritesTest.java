package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StateRewritesTest {
  private static final Keyspace<ViewCursor> CURSORS =
      new Keyspace<>("stream_view_cursors", ViewCursor.class);
  private static final StageHead TABLE =
      new StageHead.TableChanges(
          PlanNode.TableScan.of(0, new ScanSource.IcebergTable("documents", ""), List.of()));
  private static final StageHead TOTALS = new StageHead.ViewChanges("totals", List.of());

  @Test
  void defersALargeChangeOnlyIfNoOtherOutputMustCommitWithIt() {
    assertThat(planRewrites("earlier-version")).containsExactly("independent");
  }

  @Test
  void defersALargeFirstScanWithItsReaders() {
    assertThat(planRewrites(null))
        .containsExactlyInAnyOrder("totals", "report", "reconciliation", "independent");
  }

  /** Each output with a table has read it up to {@code metadataLocation}, and has a large scan. */
  private static Set<String> planRewrites(@Nullable String metadataLocation) {
    ViewCursor cursor = new ViewCursor(metadataLocation, Map.of(), false);
    return StateRewrites.planRewrites(
            MetadataSnapshot.EMPTY.withEntries(
                CURSORS,
                Map.of(
                    "totals/stage-0", cursor,
                    "reconciliation/stage-0", cursor,
                    "independent/stage-0", cursor)),
            List.of(
                createOutput("totals", TABLE),
                createOutput("report", TOTALS),
                createOutput("reconciliation", TABLE, TOTALS),
                createOutput("independent", TABLE),
                createOutput("events", new StageHead.SourceEvents())),
            output -> Set.of("report", "events").contains(output.getId()) ? 0 : 1L << 30,
            1)
        .keySet();
  }

  private static StreamOutput createOutput(String id, StageHead... heads) {
    PlanNode leaf = new PlanNode.Values(List.of(), List.of());
    List<StreamStage> stages =
        IntStream.range(0, heads.length)
            .mapToObj(index -> new StreamStage(index, heads[index], leaf, null))
            .toList();
    return CheckpointSimulation.createOutput(id, new StreamPlan(stages, null), Map.of(), List.of());
  }
}
