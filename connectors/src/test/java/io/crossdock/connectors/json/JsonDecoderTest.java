package io.crossdock.connectors.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class JsonDecoderTest {
  private static final List<DataType.Field> COLUMNS =
      List.of(
          new DataType.Field("id", DataType.BIGINT),
          new DataType.Field("event_time", DataType.TIMESTAMP),
          new DataType.Field("hub", DataType.INTEGER),
          new DataType.Field("charge", DataType.ofNumeric(6, 2)),
          new DataType.Field("temperature_in_celsius", DataType.DOUBLE),
          new DataType.Field("note", DataType.TEXT),
          new DataType.Field(
              "tags",
              DataType.ofArray(
                  DataType.ofRow(List.of(new DataType.Field("on", DataType.BOOLEAN))))));
  private static final JsonOptions DEFAULT_OPTIONS = JsonOptions.parseSourceOptions(Map.of());
  private static final DataType ROW_TYPE = DataType.ofRow(COLUMNS);
  private static final int[] ALL_COLUMNS = IntStream.range(0, COLUMNS.size()).toArray();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                                                  | ,,,,,,
          { "hub" : 7 , "other" : {"hub": [1, "}"]} }         | ,,7,,,,
          {"id":"12","hub":1.2e1,"charge":1.005}              | 12,,12,1.01,,,
          {"id":1,"id":null,"HUB":2,"note":"a","NOTE":"b"}    | ,,2,,,a,
          {"event_time":"2026-03-01T10:00:00.5+02:00"}        | ,2026-03-01 08:00:00.5,,,,,
          {"event_time":"2026-03-01 10:00:00-0130"}           | ,2026-03-01 11:30:00,,,,,
          {"event_time":"2026-03-01T10:00:00.123456789Z"}     | ,2026-03-01 10:00:00.123457,,,,,
          {"temperature_in_celsius":-0.0,"note":"\\u00e9\\ud83d\\ude00"} | ,,,,-0,é😀,
          {"note":{"a":1},"tags":[{"on":true},null,{}]}       | ,,,,,{"a":1},{(t),NULL,()}
          {"HUB":"a-17","hub":1,"id":"unknown","id":2}        | 2,,1,,,,
          {"tags":[{"ON":"x","on":[],"on":true}]}             | ,,,,,,{(t)}
          {"hub":"x","hub":null,"id":"x","ID":1}              | column "id": invalid input syntax for type bigint: "x"
          {"hub":2147483648}                                  | column "hub": value "2147483648" is out of range for type integer
          {"hub":1.5}                                         | column "hub": invalid input syntax for type integer: "1.5"
          {"charge":9999.995}                                 | column "charge": numeric field overflow: the value does not fit type numeric(6,2)
          {"event_time":1700000000}                           | column "event_time": a JSON number cannot be converted to type timestamp
          {"event_time":"2026-02-30 10:00:00"}                | column "event_time": date/time field value out of range: "2026-02-30 10:00:00"
          {"event_time":"15.03.2026 1h"}                      | column "event_time": invalid input syntax for type timestamp: "15.03.2026 1h"
          {"hub":1,}                                          | invalid JSON at byte 9: expected '"'
          {"hub":1} x                                         | invalid JSON at byte 10: expected the end of input
          [1]                                                 | invalid JSON at byte 0: expected '{'
          """)
  void decodesARecordOrGivesTheReason(String json, String expected) {
    JsonDecoder decoder = new JsonDecoder(COLUMNS, ALL_COLUMNS, -1, DEFAULT_OPTIONS);
    RowBatch batch = decoder.decodeRecords(createPayloads(json));
    String actual =
        batch.rowCount() == 0
            ? decoder.getErrors().getFirst().reason()
            : batch.columns().stream()
                .map(column -> column.isNull(0) ? "" : ValueText.format(column, 0, ZoneOffset.UTC))
                .collect(Collectors.joining(","));
    assertThat(actual).isEqualTo(expected);
  }

  private static String decodeEvent(DataType type, Map<String, String> options, String event) {
    JsonDecoder decoder =
        JsonDecoder.forSource(
            new SourceDefinition("s", List.of(new DataType.Field("v", type)), null, 0, options),
            List.of("v"));
    RowBatch batch = decoder.decodeRecords(createPayloads(event.replace('\'', '"')));
    return batch.rowCount() == 0
        ? decoder.getErrors().getFirst().reason()
        : ValueText.format(batch.getColumn(0), 0, ZoneOffset.UTC);
  }

  /** The views of earlier releases have such values as keys. */
  @Test
  void keepsTrailingSpacesOfStoredCharColumn() {
    assertThat(decodeEvent(DataType.CHAR, Map.of(), "{'v':'a  ','other':123456789}"))
        .isEqualTo("a  ");
  }

  @Test
  void neverGuessesTheOrderOfDayAndMonth() {
    DataType type = DataType.ofArray(DataType.DATE);
    assertThat(
            decodeEvent(
                type, Map.of(), "{'v':['03.04.2026','15.04.2026','15/04/2026','4-16-2026']}"))
        .isEqualTo("{2026-04-03,2026-04-15,2026-04-15,2026-04-16}");
    for (String date : List.of("03/04/2026", "3-4-2026", "15/04/26", "04.16.2026")) {
      assertThat(decodeEvent(type, Map.of(), "{'v':['%s']}".formatted(date)))
          .contains("date_order");
    }
    assertThat(decodeEvent(type, Map.of("date_order", "mdy"), "{'v':['03/04/2026']}"))
        .isEqualTo("{2026-03-04}");
  }

  @Test
  void readsEpochTimestampsInTheDeclaredUnit() {
    Map.of(
            "seconds",
            "1773568805.123",
            "milliseconds",
            "1773568805123",
            "nanoseconds",
            "1773568805123000000")
        .forEach((unit, number) ->
            assertThat(
                    decodeEvent(
                        DataType.TIMESTAMP,
                        Map.of("timestamp_unit", unit),
                        "{'v':%s}".formatted(number)))
                .isEqualTo("2026-03-15 10:00:05.123"));
    assertThat(
            decodeEvent(
                DataType.TIMESTAMP, Map.of("timestamp_unit", "seconds"), "{'v':1773568805123}"))
        .contains("timestamp_unit");
    assertThat(
            decodeEvent(
                DataType.TIMESTAMP, Map.of("timestamp_unit", "seconds"), "{'v':1e-999999999}"))
        .isEqualTo("1970-01-01 00:00:00");
  }

  @Test
  void unitOfAColumnOrFieldOverridesTheEnclosingUnit() {
    DataType row =
        DataType.ofRow(
            List.of(
                new DataType.Field("ms", DataType.TIMESTAMP),
                new DataType.Field("us", DataType.TIMESTAMP)));
    Map<String, String> options =
        Map.of(
            "timestamp_unit", "seconds",
            "timestamp_unit.v", "microseconds",
            "timestamp_unit.v.ms", "milliseconds");
    Map.of(row, "%s", DataType.ofArray(row), "[%s]", DataType.ofMap(DataType.TEXT, row), "{'k':%s}")
        .forEach((type, template) -> {
          String value = template.formatted("{'ms':1773568805000,'us':1773568806000000}");
          assertThat(decodeEvent(type, options, "{'v':%s}".formatted(value)))
              .contains("2026-03-15 10:00:05", "2026-03-15 10:00:06");
        });
  }

  @Test
  void timestampNearTheEpochRequiresItsOwnUnit() {
    DataType type = DataType.TIMESTAMP;
    Map<String, String> options =
        Map.of("timestamp_unit", "microseconds", "timestamp_unit_check", "true");
    for (String number : List.of("1773568800000", "1773568800", "20527", "-631152000000")) {
      assertThat(decodeEvent(type, options, "{'v':%s}".formatted(number)))
          .contains(number, "\"timestamp_unit.v\"");
    }
    assertThat(decodeEvent(type, options, "{'v':0}")).isEqualTo("1970-01-01 00:00:00");
    assertThat(decodeEvent(type, options, "{'v':31536000000000}")).isEqualTo("1971-01-01 00:00:00");
    Map<String, String> columnOptions =
        Map.of("timestamp_unit.v", "seconds", "timestamp_unit_check", "true");
    assertThat(decodeEvent(type, columnOptions, "{'v':60}")).isEqualTo("1970-01-01 00:01:00");
  }

  @Test
  void rejectsNulInTextAtAnyDepth() {
    DataType array = DataType.ofArray(DataType.TEXT);
    Map.of(
            "'a%s'",
            DataType.TEXT,
            "['a%s']",
            array,
            "{'a%1$s':'b%1$s'}",
            DataType.ofMap(DataType.TEXT, DataType.TEXT),
            "{'f':['a%s']}",
            DataType.ofRow(List.of(new DataType.Field("f", array))))
        .forEach((template, type) ->
            assertThat(decodeEvent(type, Map.of(), "{'v':" + template.formatted("\\u0000") + "}"))
                .contains("NUL")
                .doesNotContain("\0"));
    assertThat(decodeEvent(DataType.BYTEA, Map.of(), "{'v':'a\\u0000'}")).isEqualTo("\\x6100");
    assertThat(decodeEvent(DataType.JSONB, Map.of(), "{'v':'\\u0000'}")).isEqualTo("\"\\u0000\"");
  }

  @Test
  void keepsTheLastValueOfRepeatedMapKey() {
    DataType type = DataType.ofMap(DataType.TEXT, DataType.INTEGER);
    assertThat(decodeEvent(type, Map.of(), "{'v':{'a':1,'b':3,'a':2,'c':4}}"))
        .isEqualTo(decodeEvent(type, Map.of(), "{'v':{'a':2,'b':3,'c':4}}"))
        .contains("2", "3", "4");
  }

  @Test
  void skipsSchemaRegistryPrefix() {
    assertThat(decodeEvent(DataType.INTEGER, Map.of(), "\0\0\0\0\7{'v':1}")).isEqualTo("1");
  }

  @Test
  void validatesColumnsThatItDoesNotReturn() {
    String time = "\"event_time\":\"2026-03-01 10:00:00\"";
    BytesVector payloads =
        createPayloads(
            "{\"id\":1,\"hub\":\"x\"," + time + "}",
            "{\"id\":2," + time + "}",
            "{\"id\":3}",
            "{" + time + ",\"x\":" + "[".repeat(1_000_000),
            "");
    payloads.appendNull();
    JsonDecoder decoder = new JsonDecoder(COLUMNS, new int[] {0}, 1, DEFAULT_OPTIONS);
    RowBatch batch = decoder.decodeRecords(payloads);
    assertThat(batch.rowCount()).isEqualTo(1);
    assertThat(batch.getColumn(0).getLong(0)).isEqualTo(2);
    assertThat(decoder.getRecordIndexes()[0]).isEqualTo(1);
    assertThat(decoder.getErrors())
        .extracting(JsonDecoder.RecordError::recordIndex)
        .containsExactly(0, 2, 3, 4, 5);
    assertThat(decoder.getErrors().get(1).reason()).contains("event_time");
    assertThat(decoder.getErrors().get(2).reason()).contains("nested deeper");
  }

  /**
   * Mutated records must decode as the general converter decodes them alone, and every accepted
   * record must be valid for Jackson. {@code -Dfuzz.rounds} sets the number of batches.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void agreesWithTheGeneralConverterOnMutatedRecords(int recordsPerMutation) {
    JsonDecoder decoder = new JsonDecoder(COLUMNS, ALL_COLUMNS, -1, DEFAULT_OPTIONS);
    int validCount = 0;
    for (int seed = 0; seed < Integer.getInteger("fuzz.rounds", 200); seed++) {
      Random random = new Random(seed);
      BytesVector payloads = new BytesVector(DataType.BYTEA);
      for (int i = 0; i < 500; i++) {
        byte[] record = createRecord(random, recordsPerMutation).getBytes(StandardCharsets.UTF_8);
        payloads.appendBytes(i % recordsPerMutation == 0 ? mutateBytes(record, random) : record);
      }
      RowBatch batch = decoder.decodeRecords(payloads);
      assertThat(batch.rowCount() + decoder.getErrors().size()).isEqualTo(payloads.getSize());
      for (int i = 0, row = 0; i < payloads.getSize(); i++) {
        ScalarValue actual = null;
        if (row < batch.rowCount() && decoder.getRecordIndexes()[row] == i) {
          int currentRow = row++;
          actual =
              new ScalarValue.ListValue(
                  batch.columns().stream()
                      .map(column -> ScalarValue.readRow(column, currentRow))
                      .toList());
          assertThat(JsonMapper.shared().readTree(payloads.getBytes(i)).isObject()).isTrue();
          validCount++;
        }
        assertThat(actual)
            .as("seed %d: %s", seed, payloads.getString(i))
            .isEqualTo(convertAlone(payloads.getBytes(i)));
      }
    }
    assertThat(validCount).isGreaterThan(20_000);
  }

  private static ScalarValue convertAlone(byte[] json) {
    try {
      JsonScanner scanner = new JsonScanner().reset(json, 0, json.length);
      FlatVector row = FlatVector.create(ROW_TYPE);
      JsonValueConverter converter = new JsonValueConverter(DEFAULT_OPTIONS);
      converter.appendValue(
          scanner, converter.resolveUnit(new DataType.Field("row", ROW_TYPE)), row);
      scanner.expectEnd();
      return row.isNull(0) ? null : ScalarValue.readRow(row, 0);
    } catch (QueryException _) {
      return null;
    }
  }

  private static String createRecord(Random random, int uniformity) {
    List<String> members =
        new ArrayList<>(
            List.of(
                "\"id\":" + (random.nextLong() >> random.nextInt(64)),
                "\"event_time\":\"2026-03-%02dT10:%02d:59%s\""
                    .formatted(
                        random.nextInt(1, 32),
                        random.nextInt(60),
                        List.of("", ".123", "Z", ".5-03:30", "+01").get(random.nextInt(5))),
                "\"hub\":"
                    + (random.nextInt(9) == 0 ? "null" : random.nextInt() >> random.nextInt(32)),
                "\"charge\":"
                    + BigDecimal.valueOf(random.nextInt(-99_999, 999_999), random.nextInt(2, 4)),
                "\"temperature_in_celsius\":"
                    + (random.nextBoolean()
                        ? random.nextGaussian()
                        : random.nextInt(-300, 300) / 10.0),
                "\"unknown\":[1,{\"a\":\"\\\"\"}]",
                "\"tags\":[{\"on\":false}]",
                "\"note\":\""
                    + "ab c".repeat(random.nextInt(6))
                    + List.of("", "", "é", "\\n").get(random.nextInt(4))
                    + '"'));
    if (random.nextInt(4 * uniformity) == 0) {
      Collections.shuffle(members, random);
      members.removeLast();
    }
    return "{" + String.join(random.nextInt(8 * uniformity) == 0 ? " , " : ",", members) + "}";
  }

  private static byte[] mutateBytes(byte[] bytes, Random random) {
    int position = random.nextInt(bytes.length);
    String structural = "{}[]\",:\\ 0019.-+eEnZ\n";
    return switch (random.nextInt(6)) {
      case 0 -> Arrays.copyOf(bytes, position);
      case 1 -> Arrays.copyOfRange(bytes, position, bytes.length);
      case 2 -> bytes;
      default -> {
        bytes[position] =
            (byte)
                (random.nextInt(4) == 0
                    ? random.nextInt()
                    : structural.charAt(random.nextInt(structural.length())));
        yield bytes;
      }
    };
  }

  private static BytesVector createPayloads(String... records) {
    BytesVector payloads = new BytesVector(DataType.BYTEA);
    Stream.of(records).forEach(payloads::appendString);
    return payloads;
  }
}
