package io.crossdock.vector.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueTextTest {
  private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN     | ' YES '                                | t
          BIGINT      | -9223372036854775808                   | -9223372036854775808
          DOUBLE      | 1e23                                   | 9.999999999999999e+22
          DOUBLE      | 0.00001                                | 1e-05
          DOUBLE      | 123456789012345                        | 123456789012345
          DOUBLE      | 4.9e-324                               | 5e-324
          REAL        | 1234567                                | 1.234567e+06
          BYTEA       | a\\\\\\001                             | \\x615c01
          UUID        | {A0EEBC999C0B4EF8BB6D6BB9BD380A11}     | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
          DATE        | March 5, 2024                          | 2024-03-05
          DATE        | 3/5/24                                 | 2024-03-05
          DATE        | 0044-03-15 BC                          | 0044-03-15 BC
          TIME        | 4:05 pm                                | 16:05:00
          TIMESTAMP   | 20240305T101112.1234567                | 2024-03-05 10:11:12.123457
          TIMESTAMPTZ | 2024-10-27 02:30:00                    | 2024-10-27 02:30:00+01
          TIMESTAMPTZ | 2024-03-31 02:30:00                    | 2024-03-31 03:30:00+02
          TIMESTAMPTZ | 2024-07-01 12:00 America/New_York      | 2024-07-01 18:00:00+02
          INTERVAL    | 1.5 months 2 hours ago                 | -1 mons -15 days -02:00:00
          INTERVAL    | -1 day 25:00                           | -1 days +25:00:00
          INTERVAL    | P1Y2M3DT4M                             | 1 year 2 mons 3 days 00:04:00
          """)
  void parsesAndFormats(TypeKind kind, String input, String expected) {
    DataType type = DataType.of(kind);
    assertThat(ValueText.format(type, ValueText.parse(type, input, BERLIN), BERLIN))
        .isEqualTo(expected);
  }

  @Test
  void roundTripsNestedValues() {
    DataType row =
        DataType.ofRow(
            List.of(
                new DataType.Field("a", DataType.INTEGER),
                new DataType.Field("b", DataType.ofArray(DataType.TEXT))));
    String text = "(,\"{NULL,\"\"NULL\"\",\"\"a b\"\",\"\"\"\",x}\")";
    assertThat(ValueText.format(row, ValueText.parse(row, text, BERLIN), BERLIN)).isEqualTo(text);
  }

  @Test
  void agreesWithTheCalendarOfTheJdk() {
    for (long day = Dates.MIN_DAY; day < 3_000_000; day += 17) {
      LocalDate expected = LocalDate.ofEpochDay(day);
      long date = Dates.toCivilDate(day);
      assertThat(LocalDate.of((int) Dates.getYear(date), Dates.getMonth(date), Dates.getDay(date)))
          .isEqualTo(expected);
      assertThat(
              Dates.toEpochDay(
                  expected.getYear(), expected.getMonthValue(), expected.getDayOfMonth()))
          .isEqualTo(day);
    }
  }

  /** Any input either fails with a SQLSTATE or gives a value whose output parses to itself. */
  @Test
  void survivesRandomInput() {
    String[] fragments =
        "2024|-|03|:|.|e|9999999999|0|1| |T|+|/|days|year|ago|P|pm|bc|mar|utc|{|}|(|)|,|\"|\\|x|null|é|[|]|2024-03-05"
            .split("\\|");
    List<DataType> types =
        new ArrayList<>(
            List.of(
                DataType.ofNumeric(20, 4),
                DataType.ofArray(DataType.TEXT),
                DataType.ofMap(DataType.TEXT, DataType.INTEGER)));
    Stream.of(TypeKind.values())
        .map(DataType::of)
        .filter(type -> !type.isNested() && type.kind() != TypeKind.NUMERIC)
        .forEach(types::add);
    Random random = new Random(1);
    for (int round = 0; round < 200_000; round++) {
      String input =
          random
              .ints(random.nextInt(8), 0, fragments.length)
              .mapToObj(i -> fragments[i])
              .collect(Collectors.joining());
      DataType type = types.get(random.nextInt(types.size()));
      ScalarValue value;
      try {
        value = ValueText.parse(type, input, BERLIN);
      } catch (QueryException _) {
        continue;
      }
      assertThat(ValueText.parse(type, ValueText.format(type, value, BERLIN), BERLIN))
          .as("%s '%s'", type, input)
          .isEqualTo(value);
    }
  }

  @Test
  void printsIntegersAroundEveryPowerOfTwoAndTen() {
    LongStream powers =
        LongStream.concat(
            LongStream.range(0, Long.SIZE).map(exponent -> 1L << exponent),
            LongStream.iterate(1, power -> power * 10).limit(19));
    powers
        .flatMap(power -> LongStream.of(power - 1, power, -power, 1 - power))
        .forEach(value ->
            assertThat(new TextBuffer().appendLong(value)).hasToString(Long.toString(value)));
  }
}
