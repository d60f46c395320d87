package io.crossdock.vector.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The byte-level paths for usual values agree with the general ones. */
class UsualSpellingTest {
  @Test
  void doublesAreFormattedAndParsedAsByTheGeneralPaths() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      double value = (random.nextLong() >> random.nextInt(64)) / Math.pow(10, random.nextInt(20));
      String expected = NumberText.formatFloatingPoint(value, false);
      TextBuffer text = new TextBuffer();
      NumberText.appendDouble(value, text);
      assertThat(text).hasToString(expected);
      FlatVector parsed = FlatVector.create(DataType.DOUBLE);
      ValueText.appendParsed(text.getData(), 0, text.getSize(), ZoneOffset.UTC, parsed);
      assertThat(parsed.getDouble(0)).isEqualTo(value);
    }
  }

  @Test
  void integersOfEveryLengthHaveTheirDigits() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      long value = i < 10_000 ? i * 10_001L : random.nextLong() >> random.nextInt(64);
      assertThat(new TextBuffer().appendLong(value)).hasToString(Long.toString(value));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Z",
        "+02",
        "-11",
        "+05:30",
        "-00:45",
        ".5+01",
        ".123456Z",
        ".1234567",
        "+0530",
        " +02",
        "+01:02:03"
      })
  void zoneOffsetsAreParsedAsByTheGeneralParser(String suffix) {
    String text = "2026-03-15 10:20:30" + suffix;
    ZoneId zone = ZoneId.of("Asia/Tokyo");
    // A leading space selects the general parser.
    assertThat(ValueText.parse(DataType.TIMESTAMPTZ, text, zone))
        .isEqualTo(ValueText.parse(DataType.TIMESTAMPTZ, " " + text, zone));
  }
}
