package io.crossdock.execution.aggregate.collecting;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValueHistogramTest {
  @Test
  void stateIsIndependentOfTheDivisionOfItsInput() {
    Random random = new Random(1);
    ValueHistogram whole = new ValueHistogram();
    ValueHistogram merged = new ValueHistogram();
    for (int partSize : new int[] {3, 40_000, 0, 100, 9_000}) {
      ValueHistogram part = new ValueHistogram();
      for (int i = 0; i < partSize; i++) {
        double value = (random.nextBoolean() ? 1 : -1) * (1e6 + random.nextGaussian() * partSize);
        whole.addValue(value);
        part.addValue(value);
      }
      LongVector state = writeState(part);
      merged.mergeState(state, 0, state.getSize());
    }
    assertThat(listWords(merged))
        .isEqualTo(listWords(whole))
        .hasSizeLessThanOrEqualTo(1 + 2 * ValueHistogram.MAX_CELL_COUNT);
  }

  @Test
  void continuesTheStateOfClusterVersion5() {
    // Two rows of -3 and one of 1.5.
    LongVector state = new LongVector(DataType.BIGINT);
    state.appendLong(0xBFF7_F000_0000_0002L);
    state.appendLong(0x3FF8_0000_0000_0001L);
    ValueHistogram histogram = new ValueHistogram();
    histogram.mergeState(state, 0, 2);
    assertThat(histogram.findPercentile(0.6)).isEqualTo(-3);
    assertThat(histogram.findPercentile(0.7)).isEqualTo(1.5);
    histogram.addValue(1.500001);
    assertThat(histogram.findPercentile(1)).isEqualTo(1.500001);
  }

  private static LongVector writeState(ValueHistogram histogram) {
    LongVector state = new LongVector(DataType.BIGINT);
    histogram.writeState(state);
    return state;
  }

  private static long[] listWords(ValueHistogram histogram) {
    LongVector state = writeState(histogram);
    return Arrays.copyOf(state.getValues(), state.getSize());
  }
}
