package io.crossdock.execution.aggregate.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.TestRows;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueExtremeAccumulatorTest {
  private static final int GROUP_COUNT = 1500;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsExtremesAcrossRankedDictionariesAndFlushes(boolean isMinimum) {
    Random random = new Random(1);
    ValueExtremeAccumulator accumulator = new ValueExtremeAccumulator(DataType.TEXT, isMinimum);
    DictionaryVector values = new DictionaryVector(DataType.TEXT);
    BytesVector entries = new BytesVector(DataType.TEXT);
    String[] expected = new String[GROUP_COUNT];
    for (int batch = 0; batch < 30; batch++) {
      if (batch % 3 == 0) {
        entries = new BytesVector(DataType.TEXT);
        entries.appendNull();
        for (int i = random.nextInt(300); i > 0; i--) {
          entries.appendString("common prefix " + random.nextInt(500));
        }
      }
      if (batch % 7 == 0) {
        accumulator.clear();
        accumulator.ensureGroupCount(GROUP_COUNT);
        Arrays.fill(expected, null);
      }
      int[] groupIds = random.ints(2000, 0, GROUP_COUNT).toArray();
      int[] indexes = values.reset(entries, groupIds.length);
      for (int row = 0; row < groupIds.length; row++) {
        indexes[row] = random.nextInt(entries.getSize());
        String value = entries.getString(indexes[row]);
        String current = expected[groupIds[row]];
        if (indexes[row] > 0 && (current == null || (value.compareTo(current) < 0) == isMinimum)) {
          expected[groupIds[row]] = value;
        }
      }
      accumulator.addRows(groupIds, List.of(values), groupIds.length);
      BytesVector results = new BytesVector(DataType.TEXT);
      accumulator.readResults(IntStream.range(0, GROUP_COUNT).toArray(), GROUP_COUNT, results);
      assertThat(
              TestRows.readRows(RowBatch.of(GROUP_COUNT, results)).stream()
                  .map(List::getFirst)
                  .toArray())
          .isEqualTo(expected);
    }
  }
}
