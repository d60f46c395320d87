package io.crossdock.scheduler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Column;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DemandEstimatorTest {
  @Test
  void expectsNoMemoryForAScanWithoutAShuffle() {
    assertThat(DemandEstimator.estimateDemand(createPlan(1), WorkloadClass.INTERACTIVE))
        .isEqualTo(new JobDemand(WorkloadClass.INTERACTIVE, 0, 1000, 10_000));
  }

  @Test
  void boundsTheMemoryOfShuffledValuesByTheOptimizersEstimate() {
    assertThat(DemandEstimator.estimateDemand(createPlan(16), WorkloadClass.INTERACTIVE))
        .isEqualTo(new JobDemand(WorkloadClass.INTERACTIVE, 20_000, 1000, 10_000));
  }

  /** Returns a scan of three columns of a file with 1,000 rows. */
  private static JobPlan createPlan(int partitionCount) {
    String path = "/tables/file";
    IdAllocator ids = new IdAllocator();
    List<PlanNode.ScanColumn> columns =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id ->
                new PlanNode.ScanColumn(
                    ids.createColumn("c" + id, DataType.BIGINT),
                    new TableColumn(id, "c" + id, DataType.BIGINT, true, List.of())))
            .toList();
    List<Column> outputs = columns.stream().map(PlanNode.ScanColumn::column).toList();
    PlanNode scan =
        new PlanNode.TableScan(0, new ScanSource.ParquetFiles(path), columns, null, outputs, false);
    Stage stage =
        new Stage(0, scan, partitionCount > 1 ? outputs : List.of(), partitionCount, false);
    return new JobPlan(
        new DistributedPlan(List.of(stage), null, false, false, 20_000, 0),
        Map.of(0, List.of(new Split.File(FileSplit.ofFile(path, 1, 1000, null)))),
        Map.of(),
        1);
  }
}
