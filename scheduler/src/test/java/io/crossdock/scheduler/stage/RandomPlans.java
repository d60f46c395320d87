package io.crossdock.scheduler.stage;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates trees of stages, whose leaves scan files and whose other stages read partitions. */
final class RandomPlans {
  static final long ROW_LIMIT = 100_000;

  private final Random random;
  private final boolean hasIndeterminateStages;
  private final boolean hasLimits;
  private final List<Stage> stages = new ArrayList<>();
  private final Map<Integer, List<Split>> splits = new HashMap<>();

  private RandomPlans(Random random, boolean hasIndeterminateStages, boolean hasLimits) {
    this.hasLimits = hasLimits;
    this.random = random;
    this.hasIndeterminateStages = hasIndeterminateStages;
  }

  static JobPlan generatePlan(Random random, boolean isWrite, boolean hasLimits) {
    RandomPlans generator = new RandomPlans(random, random.nextInt(3) == 0, hasLimits);
    generator.addStage(random.nextInt(4), 1, isWrite);
    return new JobPlan(
        new DistributedPlan(generator.stages, new EvaluationContext(0, 0, "UTC", "user")),
        generator.splits,
        Map.of(),
        1);
  }

  /** Returns the number of splits or partitions that the tasks of a stage divide. */
  static int countInputs(JobPlan plan, int stageId) {
    List<PlanNode.ExchangeRead> reads = plan.plan().stages().get(stageId).getExchangeReads();
    return reads.isEmpty()
        ? plan.getSplits(stageId).size()
        : plan.plan().stages().get(reads.getFirst().stageId()).partitionCount();
  }

  private int addStage(int depth, int partitionCount, boolean isWrite) {
    List<PlanNode> inputs = new ArrayList<>();
    int inputPartitionCount = 1 + random.nextInt(8);
    for (int i = depth == 0 ? 0 : 1 + random.nextInt(2); i > 0; i--) {
      inputs.add(
          new PlanNode.ExchangeRead(
              addStage(random.nextInt(depth), inputPartitionCount, false), List.of(), false));
    }
    int id = stages.size();
    if (inputs.isEmpty()) {
      inputs.add(PlanNode.TableScan.of(id, new ScanSource.ParquetFiles("files"), List.of()));
      splits.put(
          id,
          IntStream.range(0, 1 + random.nextInt(20))
              .<Split>mapToObj(i ->
                  new Split.File(
                      new FileSplit(
                              (id % 2 == 0 ? "s3://bucket/file-" : "file-") + id,
                              100,
                              0,
                              i,
                              i + 1,
                              random.nextInt(300_000),
                              null,
                              null)
                          .withRowGroupIndex(i)))
              .toList());
    }
    if (hasLimits && depth == 0 && random.nextBoolean()) {
      stages.add(
          new Stage(id, new PlanNode.Limit(inputs.getFirst(), 0, ROW_LIMIT), List.of(), 1, true));
      inputs.set(
          0, new PlanNode.Limit(new PlanNode.ExchangeRead(id, List.of(), true), 1, ROW_LIMIT - 1));
    }
    PlanNode root =
        inputs.size() == 2 && random.nextBoolean()
            ? PlanNode.Join.of(JoinType.INNER, inputs.get(0), inputs.get(1), null, null)
            : new PlanNode.UnionAll(inputs, List.of());
    stages.add(
        new Stage(
            stages.size(),
            isWrite
                ? new PlanNode.TableWrite(root, WriteTarget.of("directory", List.of()), List.of())
                : root,
            List.of(),
            partitionCount,
            inputs.getFirst() instanceof PlanNode.Limit
                || (hasIndeterminateStages && random.nextInt(3) == 0)));
    return stages.size() - 1;
  }
}
