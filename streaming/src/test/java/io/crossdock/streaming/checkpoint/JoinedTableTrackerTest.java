package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.Statement.Privilege;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JoinedTableTrackerTest {
  @Test
  void bindsNoTableThatTheOutputMayNotRead() {
    InMemoryMetadataLog log = new InMemoryMetadataLog();
    log.update(CheckpointSimulation::createJob);
    Relation table = Relations.getRelation(log.readSnapshot(), "public", "sink");
    OutputSpec spec = log.readSnapshot().get(StreamCatalog.OUTPUTS, "view").orElseThrow().spec();
    PlanNode scan =
        PlanNode.TableScan.of(
            1, new ScanSource.IcebergTable(table.getQualifiedName(), "metadata"), List.of());
    StreamPlan plan =
        StreamPlan.ofChain(
            PlanNode.Join.of(JoinType.INNER, spec.plan().getStage(0).transform(), scan, null, null),
            null,
            spec.plan().context());
    StreamOutput output =
        CheckpointSimulation.createOutput(
            "view",
            plan,
            Map.of(table.getQualifiedName(), table.id()),
            List.of(Dependency.of(table, "role_without_grants", Privilege.SELECT)));

    try (JoinedTableTracker tracker =
        new JoinedTableTracker(log, new SimulatedTables(() -> {}), List.of(output))) {
      assertThatThrownBy(() -> tracker.findChangedTables(1))
          .isInstanceOf(OutputFailedException.class)
          .hasMessageContaining("permission denied");
    }
  }
}
