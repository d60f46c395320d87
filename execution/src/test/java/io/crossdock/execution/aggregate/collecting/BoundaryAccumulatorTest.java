package io.crossdock.execution.aggregate.collecting;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundaryAccumulatorTest {
  private static final int RANGE_COUNT = 64;
  private static final List<DataType> ROW_TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final List<Expression> ARGUMENTS =
      List.of(
          Expression.Literal.ofLong(DataType.INTEGER, RANGE_COUNT),
          Expression.Literal.ofText("asc"),
          new Column(0, "key", DataType.BIGINT),
          new Column(1, "id", DataType.BIGINT));

  /** Divides the same skewed rows between {@code partCount} partial steps, in a random order. */
  private static long[] computeBoundaries(int partCount) {
    Random random = new Random(partCount);
    List<List<Object>> rows = new ArrayList<>();
    LongStream.rangeClosed(1, 100_000)
        .forEach(id -> rows.add(TestRows.createRow(100_000 / id, id)));
    Collections.shuffle(rows, random);
    List<BoundaryAccumulator> parts =
        Stream.generate(() -> new BoundaryAccumulator(ARGUMENTS)).limit(partCount).toList();
    for (RowBatch batch : TestRows.createBatches(ROW_TYPES, rows, random)) {
      parts
          .get(random.nextInt(partCount))
          .addRows(
              new int[batch.rowCount()],
              batch.selectColumns(new int[] {0, 0, 0, 1}).columns(),
              batch.rowCount());
    }
    List<DataType> types = ARGUMENTS.stream().map(Expression::type).toList();
    List<FlatVector> states =
        BoundaryAccumulator.getStateTypes(types).stream().map(FlatVector::create).toList();
    BoundaryAccumulator total = new BoundaryAccumulator(ARGUMENTS);
    for (BoundaryAccumulator part : parts) {
      part.readStates(new int[1], 1, states);
      total.mergeStates(new int[1], states, 1);
    }
    ArrayVector result = new ArrayVector(BoundaryAccumulator.getResultType(types));
    total.readResults(new int[1], 1, result);
    FlatVector keys = ((RowVector) result.getElements()).getFields().getFirst();
    return IntStream.range(0, keys.getSize()).mapToLong(keys::getLong).toArray();
  }

  @Test
  void returnsTheSameQuantilesForAnyDivisionOfTheRows() {
    long[] boundaries = computeBoundaries(1);
    assertThat(boundaries).hasSize(RANGE_COUNT - 1).isSorted();
    assertThat(Arrays.stream(boundaries).filter(key -> key == 1).count())
        .as("half of the rows have the key 1")
        .isBetween(28L, 36L);
    assertThat(computeBoundaries(3)).isEqualTo(boundaries);
    assertThat(computeBoundaries(200)).isEqualTo(boundaries);
  }
}
