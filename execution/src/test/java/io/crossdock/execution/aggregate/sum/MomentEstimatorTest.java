package io.crossdock.execution.aggregate.sum;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MomentEstimatorTest {
  private static final int GROUP_COUNT = 1_000;
  private static final int ROW_COUNT = 4_000;

  @Test
  void estimatesHaveTheBitsOfTheExactStatistics() {
    Moments.getUnaryStatistics().forEach((name, statistic) -> checkStatistic(name, statistic, 1));
    Moments.getBinaryStatistics().forEach((name, statistic) -> checkStatistic(name, statistic, 2));
  }

  /** The estimator declines an unknown name, so that accumulator always computes exactly. */
  private static void checkStatistic(String name, Moments.Statistic statistic, int argumentCount) {
    assertThat(computeResults(name, statistic, argumentCount))
        .as(name)
        .isEqualTo(computeResults("unknown", statistic, argumentCount));
  }

  private static List<List<Object>> computeResults(
      String name, Moments.Statistic statistic, int argumentCount) {
    Random random = new Random(1);
    int[] groupIds = random.ints(ROW_COUNT, 0, GROUP_COUNT).toArray();
    Accumulator accumulator =
        new MomentsAccumulator(
            name, Collections.nCopies(argumentCount, DataType.DOUBLE), statistic);
    accumulator.ensureGroupCount(GROUP_COUNT);
    accumulator.addRows(
        groupIds,
        Stream.generate(() -> generateValues(groupIds, random)).limit(argumentCount).toList(),
        ROW_COUNT);
    FlatVector results = FlatVector.create(DataType.DOUBLE);
    accumulator.readResults(IntStream.range(0, GROUP_COUNT).toArray(), GROUP_COUNT, results);
    return TestRows.readRows(RowBatch.of(GROUP_COUNT, results));
  }

  /** The groups differ in their magnitude and in the digits that cancel. */
  private static DoubleVector generateValues(int[] groupIds, Random random) {
    DoubleVector values = new DoubleVector(DataType.DOUBLE);
    for (int groupId : groupIds) {
      double offset = groupId % 3 == 0 ? 0 : Math.pow(10, groupId % 17);
      switch (random.nextInt(100)) {
        case 0 -> values.appendNull();
        case 1 -> values.appendDouble(Double.NaN);
        default ->
            values.appendDouble(
                Math.scalb(
                    offset + (groupId % 2 == 0 ? random.nextInt(-2, 3) : random.nextGaussian()),
                    (groupId % 41 - 20) * 11));
      }
    }
    return values;
  }
}
