package io.crossdock.execution.function.string;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteSearchTest {
  private static String generateText(Random random, int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 'a', 'd').forEach(text::appendCodePoint);
    return text.toString();
  }

  @Test
  void findsTheFirstPositionWithinTheRange() {
    Random random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      String text = generateText(random, random.nextInt(300));
      String needle = generateText(random, random.nextInt(8));
      int end = random.nextInt(text.length() + 1);
      int start = random.nextInt(end + 1);
      assertThat(
              ByteSearch.findBytes(
                  text.getBytes(UTF_8),
                  start,
                  end,
                  ("x" + needle).getBytes(UTF_8),
                  1,
                  needle.length()))
          .as("round %d", round)
          .isEqualTo(text.indexOf(needle, start, end));
    }
  }
}
