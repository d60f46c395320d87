package io.crossdock.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.crossdock.kafka.RecordCursor;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.DataType;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class RecordDecoderTest {
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  @Test
  void neverReadsBase64AsNumber() {
    assertThat(decodeValue(DataType.BIGINT, "'1234'")).startsWith("fatal").contains("Base64");
    for (String text : List.of("'12e3'", "'+123'", "'1E+2'", "'+inf'")) {
      assertThat(decodeValue(DataType.DOUBLE, text)).startsWith("invalid").contains("Base64");
    }
    for (String text : List.of("'12.5'", "'-123'", "'12345'", "'Infinity'", "1234")) {
      assertThat(decodeValue(DataType.DOUBLE, text)).isEqualTo(text.replace("'", ""));
    }
    assertThat(decodeValue(DataType.TEXT, "'1234'")).isEqualTo("1234");
  }

  @Test
  void placeholderOfEachTypeIsFatal() {
    Map.of(
            DataType.TEXT,
            "'%s'".formatted(PLACEHOLDER),
            DataType.JSONB,
            "'{\\'%1$s\\':\\'%1$s\\'}'".formatted(PLACEHOLDER),
            DataType.ofArray(DataType.TEXT),
            "['%s']".formatted(PLACEHOLDER),
            DataType.ofArray(DataType.UUID),
            "['%s']".formatted(UUID.nameUUIDFromBytes(PLACEHOLDER.getBytes(UTF_8))),
            DataType.ofArray(DataType.BIGINT),
            formatPlaceholderBytes("%d"),
            DataType.ofArray(DataType.DOUBLE),
            formatPlaceholderBytes("%d.0"),
            DataType.ofArray(DataType.REAL),
            formatPlaceholderBytes("'%d.00'"))
        .forEach((type, json) ->
            assertThat(decodeValue(type, json))
                .startsWith("fatal")
                .contains("REPLICA IDENTITY FULL"));
  }

  @Test
  void placeholderOfAFlattenedRowIsFatal() {
    for (String wrapper : List.of("%s", "{'schema': null, 'payload': %s}")) {
      String row = "{'v': '%s', 'undeclared': '%s'}";
      assertThat(
              decodeRecord(
                  DataType.TEXT, "upsert", wrapper.formatted(row.formatted(PLACEHOLDER, "a"))))
          .startsWith("fatal")
          .contains("REPLICA IDENTITY FULL");
      assertThat(
              decodeRecord(
                  DataType.TEXT, "upsert", wrapper.formatted(row.formatted("a", PLACEHOLDER))))
          .isEqualTo("a");
    }
  }

  @Test
  void readsDistantDatesAndNamesInfiniteOnes() {
    assertThat(
            Stream.of("-719163", "-719529", "2932897")
                .map(count -> decodeValue(DataType.DATE, count)))
        .containsExactly("0001-12-31 BC", "0002-12-31 BC", "10000-01-01");
    assertThat(
            Stream.of(
                    "'+10000-01-01T00:00:00Z'",
                    "'-0001-12-31T00:00:00.000001Z'",
                    "'0099-01-02T03:04:05'")
                .map(json -> decodeValue(DataType.TIMESTAMP, json)))
        .containsExactly(
            "10000-01-01 00:00:00", "0002-12-31 00:00:00.000001 BC", "0099-01-02 03:04:05");
    assertThat(decodeValue(DataType.DATE, "-2147472692"))
        .startsWith("invalid")
        .contains("'infinity'");
    assertThat(decodeValue(DataType.DATE, "-2147472691"))
        .startsWith("invalid")
        .contains("'-infinity'");
  }

  @Test
  void uncheckedUnitNearTheEpochIsFatalUntilAStatementSetsTheUnits() {
    String row = "{'v': 1773568800000}";
    for (String envelope : List.of("none", "upsert")) {
      SourceDefinition stored =
          defineSource(DataType.TIMESTAMP, envelope, Map.of("timestamp_unit", "microseconds"));
      assertThat(decodeRecord(stored, row)).startsWith("fatal").contains("timestamp_unit.v");
      assertThat(decodeRecord(stored, "{'v': 1773568800000000}")).isEqualTo("2026-03-15 10:00:00");
      SourceDefinition altered =
          stored.withOptions(EventFormat.addUnitCheck(Map.of("timestamp_unit.v", "milliseconds")));
      assertThat(decodeRecord(EventFormat.adoptCheckedUnits(stored, altered), row))
          .isEqualTo("2026-03-15 10:00:00");
      SourceDefinition checked = stored.withOptions(EventFormat.addUnitCheck(stored.options()));
      assertThat(decodeRecord(EventFormat.adoptCheckedUnits(checked, altered), row))
          .startsWith("invalid");
    }
  }

  /** A message with a wrapper is always converted. */
  @Test
  void plainChangeEqualsConvertedChange() {
    List<DataType> types =
        List.of(
            DataType.INTEGER,
            DataType.DOUBLE,
            DataType.ofNumeric(10, 2),
            DataType.BOOLEAN,
            DataType.TEXT,
            DataType.BYTEA,
            DataType.DATE,
            DataType.TIMESTAMP,
            DataType.JSONB,
            DataType.ofArray(DataType.DATE));
    String values =
        "null true 0 -0 -0.0 0.00 -0.50 19000 1.50 1e2 1E-2 0.0000001 123456789012345678901234567890 '' 'AQID' '1234' '[1]' '2026-03-15' 'é\\n\\u0041' [19000] {'a':1.0e1} 1,'V':'AQID' 'x','v':7";
    for (DataType type : types) {
      for (String json : Splitter.on(' ').split(values)) {
        assertThat(decodeValue(type, json))
            .as("%s as %s", json, type)
            .isEqualTo(decodeValue(type, json, "{'schema': null, 'payload': %s}"));
      }
    }
  }

  private static String formatPlaceholderBytes(String elementFormat) {
    return PLACEHOLDER.chars().mapToObj(elementFormat::formatted).collect(joining(",", "[", "]"));
  }

  /** Returns the value or the error of a Debezium update. {@code json} has single quotes. */
  private static String decodeValue(DataType type, String json) {
    return decodeValue(type, json, "%s");
  }

  private static String decodeValue(DataType type, String json, String wrapper) {
    String change =
        "{'op': 'u', 'after': {'v': %s, 'undeclared': '%s'}}".formatted(json, PLACEHOLDER);
    return decodeRecord(type, "debezium", wrapper.formatted(change));
  }

  private static SourceDefinition defineSource(
      DataType type, String envelope, Map<String, String> extraOptions) {
    Map<String, String> options = new HashMap<>(extraOptions);
    options.putAll(Map.of("topic", "t", "envelope", envelope));
    return new SourceDefinition(
        "s",
        List.of(new DataType.Field("id", DataType.BIGINT), new DataType.Field("v", type)),
        null,
        0,
        options,
        List.of(),
        Map.of(),
        envelope.equals("none") ? List.of() : List.of("id"));
  }

  private static String decodeRecord(DataType type, String envelope, String value) {
    return decodeRecord(defineSource(type, envelope, Map.of()), value);
  }

  private static String decodeRecord(SourceDefinition source, String value) {
    RecordChunk chunk = new RecordChunk();
    SimpleRecord record =
        new SimpleRecord("1".getBytes(UTF_8), value.replace('\'', '"').getBytes(UTF_8));
    try (RecordCursor cursor = new RecordCursor()) {
      FetchedRecords records =
          new FetchedRecords(
              0,
              List.of(MemoryRecords.withRecords(Compression.NONE, record).firstBatch()),
              0,
              new LogPosition(1, -1),
              1,
              Long.MAX_VALUE,
              null);
      chunk.reset(RecordChunk.Layout.ofSource(source, Map.of()), records);
      cursor.setBatches(records.batches());
      chunk.appendRecords(records, cursor);
    }
    RecordDecoder decoder = new RecordDecoder(source, List.of("v"));
    RecordDecoder.DecodedChunk decoded = decoder.decodeChunk(chunk);
    return decoded.errors().isEmpty()
        ? ValueText.format(decoded.rows().getColumn(0), 0, ZoneOffset.UTC)
        : (decoder.findFatalError(chunk, 0).isPresent() ? "fatal: " : "invalid: ")
            + decoded.errors().getFirst().reason();
  }
}
