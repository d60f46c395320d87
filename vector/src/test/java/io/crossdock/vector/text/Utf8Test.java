package io.crossdock.vector.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Utf8Test {
  private static final List<String> CHARACTERS =
      List.of("a", "ж", "\u0800", "\uD7FF", "—", "😀", "\uDBFF\uDFFF");
  private static final int[] CORRUPT_BYTES = {
    0x20, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC0, 0xC1, 0xC2, 0xE0, 0xED, 0xF0, 0xF4, 0xF5, 0xFF
  };

  private final Random random = new Random(1);

  private String generateText() {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(90), 0, random.nextInt(CHARACTERS.size()) + 1)
        .forEach(index -> text.append(CHARACTERS.get(index)));
    return text.toString();
  }

  private byte[] encodeWithPadding(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(bytes, bytes.length + random.nextInt(80));
    Arrays.fill(
        padded,
        bytes.length,
        padded.length,
        (byte) CORRUPT_BYTES[random.nextInt(CORRUPT_BYTES.length)]);
    return padded;
  }

  @Test
  void validatorAgreesWithTheJdk() {
    for (int round = 0; round < 100_000; round++) {
      String text = generateText() + "a";
      byte[] data = encodeWithPadding(text);
      int end = text.getBytes(UTF_8).length;
      if (random.nextBoolean()) {
        data[random.nextInt(end)] = (byte) CORRUPT_BYTES[random.nextInt(CORRUPT_BYTES.length)];
      }
      end -= random.nextInt(Math.min(end, 4));
      int start = random.nextInt(4) == 0 ? random.nextInt(end) : 0;
      boolean isValid =
          !UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(data, start, end - start), CharBuffer.allocate(end), true)
              .isError();
      assertThat(Utf8Validator.isValid(data, start, end)).as("round %d", round).isEqualTo(isValid);
    }
  }

  @Test
  void countsAndSkipsCodePoints() {
    for (int round = 0; round < 20_000; round++) {
      String text = generateText();
      byte[] data = encodeWithPadding(text);
      int end = text.getBytes(UTF_8).length;
      int count = text.codePointCount(0, text.length());
      assertThat(Utf8.countCodePoints(data, 0, end)).isEqualTo(count);
      int skippedCount = random.nextInt(-1, count + 3);
      String prefix =
          text.substring(0, text.offsetByCodePoints(0, Math.clamp(skippedCount, 0, count)));
      assertThat(Utf8.skipCodePoints(data, 0, end, skippedCount))
          .isEqualTo(prefix.getBytes(UTF_8).length);
    }
  }
}
