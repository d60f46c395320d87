package io.crossdock.execution.aggregate.sum;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigitSplitterTest {
  private static List<List<Object>> readStates(
      Accumulator accumulator, List<DataType> types, int groupCount) {
    List<FlatVector> states = types.stream().map(FlatVector::create).toList();
    accumulator.readStates(IntStream.range(0, groupCount).toArray(), groupCount, states);
    return TestRows.readRows(new RowBatch(states, groupCount));
  }

  @Test
  void givesABatchTheStateOfItsSingleValues() {
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      int binCount = random.nextBoolean() ? 3 : 5;
      int groupCount = 1 + random.nextInt(1 << random.nextInt(13));
      BinnedSumAccumulator actual = new BinnedSumAccumulator(binCount);
      BinnedSumAccumulator expected = new BinnedSumAccumulator(binCount);
      actual.ensureGroupCount(groupCount);
      expected.ensureGroupCount(groupCount);
      int baseExponent = random.nextInt(-1100, 1030);
      int groupStep = random.nextInt(1 << random.nextInt(8));
      for (int batch = 0; batch < 3; batch++) {
        int[] groupIds =
            random.ints(random.nextInt(4097), 0, 1 + random.nextInt(groupCount)).toArray();
        int spread = 1 << random.nextInt(12);
        int batchExponent = baseExponent + random.nextInt(-60, 60);
        double[] values = new double[groupIds.length];
        for (int i = 0; i < values.length; i++) {
          int exponent = batchExponent - random.nextInt(spread) - groupIds[i] % 4 * groupStep;
          values[i] =
              groupIds[i] == 5 || i % 9 == 0 ? 0 : Math.scalb(random.nextGaussian(), exponent);
          expected.addValue(groupIds[i], values[i]);
        }
        actual.addValues(groupIds, values, values.length);
      }
      List<DataType> types = BinnedSumAccumulator.getStateTypes(binCount);
      assertThat(readStates(actual, types, groupCount))
          .as("seed %d", seed)
          .isEqualTo(readStates(expected, types, groupCount));
    }
  }

  @Test
  void computesTheDeviationWhenOnlyTheSumOfValuesHasCarries() {
    // The lowest digit of 63 is the largest possible one, and that of its square is 1.
    IntVector values = new IntVector(DataType.INTEGER);
    IntStream.range(0, 4096).forEach(row -> values.appendInt(row % 2 == 0 ? 63 : 191));
    Accumulator deviation =
        AggregateRegistry.createAccumulator(
            "stddev_pop", List.of(new Column(0, "x", DataType.INTEGER)));
    deviation.ensureGroupCount(1);
    for (int batch = 0; batch < 300; batch++) {
      deviation.addRows(new int[4096], List.of(values), 4096);
    }
    FlatVector result = FlatVector.create(DataType.NUMERIC);
    deviation.readResults(new int[1], 1, result);
    assertThat(Decimals.toBigDecimal(result, 0)).isEqualByComparingTo("64");
  }

  @Test
  void keepsTheHighWordOfAValueThatEqualsItsTopBits() {
    DataType type = DataType.ofNumeric(30, 0);
    FlatVector values = FlatVector.create(type);
    BigDecimal half =
        new BigDecimal(BigInteger.ONE.shiftLeft(63).add(BigInteger.ONE.shiftLeft(52)));
    Decimals.appendBigDecimal(values, BigDecimal.ZERO);
    Decimals.appendBigDecimal(values, half.add(half));
    Accumulator deviation =
        AggregateRegistry.createAccumulator("stddev_pop", List.of(new Column(0, "x", type)));
    deviation.ensureGroupCount(1);
    deviation.addRows(new int[2], List.of(values), 2);
    FlatVector result = FlatVector.create(DataType.NUMERIC);
    deviation.readResults(new int[1], 1, result);
    assertThat(Decimals.toBigDecimal(result, 0)).isEqualByComparingTo(half);
  }
}
