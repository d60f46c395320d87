package io.crossdock.execution.function.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InListKernelTest {
  /** The sizes select each kind of table. The second kernel of a long list shares the first's. */
  @ParameterizedTest
  @ValueSource(ints = {3, 300, 40_000})
  void findsExactlyTheIntegersOfItsList(int size) {
    SplittableRandom random = new SplittableRandom(size);
    long[] members = random.longs(size, -50L * size * size, 50L * size * size).toArray();
    Set<Long> expectedMembers = LongStream.of(members).boxed().collect(Collectors.toSet());
    List<ScalarValue> list =
        LongStream.of(members).<ScalarValue>mapToObj(ScalarValue.LongValue::new).toList();
    for (int batch = 0; batch < 20; batch++) {
      FlatVector input = FlatVector.create(DataType.BIGINT);
      for (int row = 0; row < RowBatch.MAX_ROW_COUNT; row++) {
        long value = row == 0 ? 0 : members[random.nextInt(size)] + random.nextInt(-1, 2);
        new ScalarValue.LongValue(value).appendTo(input);
      }
      FlatVector result = FlatVector.create(DataType.BOOLEAN);
      InListKernel.ofList(DataType.BIGINT, list)
          .apply(new FlatVector[] {input}, RowBatch.MAX_ROW_COUNT, result);
      assertThat(IntStream.range(0, RowBatch.MAX_ROW_COUNT))
          .allMatch(row -> result.getBoolean(row) == expectedMembers.contains(input.getLong(row)));
    }
  }
}
