package io.crossdock.vector.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ZstdCodecTest {
  @Test
  void decompressesStoredFramesOfAnyBlockCount() {
    byte[] input = new byte[300_000];
    new Random(1).nextBytes(input);
    for (int length : new int[] {0, 1, 128 << 10, (128 << 10) + 1, input.length - 1}) {
      ByteSink frame = new ByteSink();
      ZstdCodec.storeBytes(input, 1, length, frame);
      byte[] output = new byte[length];
      assertThat(ZstdCodec.decompressBytes(frame.getBytes(), 0, frame.getSize(), output, 0, length))
          .isEqualTo(length);
      assertThat(output).isEqualTo(Arrays.copyOfRange(input, 1, 1 + length));
    }
  }
}
