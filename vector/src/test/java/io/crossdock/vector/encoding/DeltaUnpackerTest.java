package io.crossdock.vector.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeltaUnpackerTest {
  private static final int INPUT_OFFSET = 3;
  private static final int OUTPUT_OFFSET = 1;

  @Test
  void unpacksAndSumsEveryBitWidth() {
    Random random = new Random(1);
    byte[] input = new byte[2048];
    for (int bitWidth = 0; bitWidth <= Long.SIZE; bitWidth++) {
      for (int count : new int[] {1, 7, 8, 16, 37, 128}) {
        random.nextBytes(input);
        assertKernels(input, bitWidth, count, random.nextLong(), random.nextLong());
        Arrays.fill(input, (byte) -1);
        assertKernels(input, bitWidth, count, Long.MIN_VALUE + 1, -1);
      }
    }
  }

  private static void assertKernels(
      byte[] input, int bitWidth, int count, long base, long initialSum) {
    long[] expectedValues = new long[OUTPUT_OFFSET + count + 1];
    long[] expectedSums = new long[expectedValues.length];
    long sum = initialSum;
    for (int i = 0; i < count; i++) {
      long value = 0;
      for (int bit = 0; bit < bitWidth; bit++) {
        int position = i * bitWidth + bit;
        value |= ((input[INPUT_OFFSET + position / 8] >> (position % 8)) & 1L) << bit;
      }
      sum += base + value;
      expectedValues[OUTPUT_OFFSET + i] = base + value;
      expectedSums[OUTPUT_OFFSET + i] = sum;
    }
    long[] longs = new long[expectedValues.length];
    BitUnpacker.unpackLongs(input, INPUT_OFFSET, bitWidth, base, longs, OUTPUT_OFFSET, count);
    assertThat(longs).as("values of %d bits", bitWidth).isEqualTo(expectedValues);
    assertThat(
            DeltaUnpacker.sumLongs(
                input, INPUT_OFFSET, bitWidth, base, initialSum, longs, OUTPUT_OFFSET, count))
        .isEqualTo(sum);
    assertThat(longs).as("64-bit sums of %d bits", bitWidth).isEqualTo(expectedSums);
    if (bitWidth <= Integer.SIZE) {
      int[] ints = new int[expectedValues.length];
      assertThat(
              DeltaUnpacker.sumInts(
                  input,
                  INPUT_OFFSET,
                  bitWidth,
                  (int) base,
                  (int) initialSum,
                  ints,
                  OUTPUT_OFFSET,
                  count))
          .isEqualTo((int) sum);
      assertThat(ints)
          .as("32-bit sums of %d bits", bitWidth)
          .isEqualTo(Arrays.stream(expectedSums).mapToInt(value -> (int) value).toArray());
    }
  }
}
