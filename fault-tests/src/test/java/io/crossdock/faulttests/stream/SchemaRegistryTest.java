package io.crossdock.faulttests.stream;

import static io.crossdock.faulttests.stream.MockSchemaRegistry.addPrefix;

import io.crossdock.faulttests.stream.MockSchemaRegistry.Fault;
import io.crossdock.testing.StreamFixture;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Avro and Protobuf sources. */
class SchemaRegistryTest {
  private static final String ID_RECORD =
      "{'type': 'record', 'name': 'Id', 'fields': [{'name': 'id', 'type': 'long'}]}";

  private static StreamFixture fixture;
  private static MockSchemaRegistry registry;

  @BeforeAll
  static void startCluster() throws Exception {
    registry = new MockSchemaRegistry();
    fixture = new StreamFixture("schema-registry", "--masters=1", "--workers=1");
    fixture.executeSql("CREATE SECRET registry_password AS 'p:ss'");
  }

  @AfterAll
  static void stopCluster() {
    registry.close();
    fixture.close();
  }

  @Test
  void avroColumnsFollowTheFieldNamesOfEachSchema() throws Exception {
    MirroredSource source =
        createSource(
            "evolving",
            "id BIGINT, name TEXT, price NUMERIC(9, 2), at TIMESTAMP, tags TEXT[], parent ROW(id BIGINT), counts MAP(TEXT, REAL)",
            "format = 'avro'");
    String first =
        "{'type': 'record', 'name': 'E', 'fields': [{'name': 'id', 'type': 'int'}, {'name': 'Name', 'type': ['null', 'string']}]}";
    String second =
        """
        {'type': 'record', 'name': 'E', 'fields': [{'name': 'id', 'type': 'long'}, {'name': 'title', 'aliases': ['name'], 'type': 'string'},
          {'name': 'price', 'type': {'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': 2}},
          {'name': 'at', 'type': {'type': 'long', 'logicalType': 'timestamp-millis'}},
          {'name': 'tags', 'type': {'type': 'array', 'items': {'type': 'enum', 'name': 'Tag', 'symbols': ['A', 'B']}}},
          {'name': 'parent', 'type': %s}, {'name': 'counts', 'type': {'type': 'map', 'values': 'float'}}]}
        """;
    int firstId = registry.registerSchema("first", "AVRO", first);
    registry.registerSchema("Id", "AVRO", ID_RECORD);
    int secondId = registry.registerSchema("second", "AVRO", second.formatted("'Id'"), "Id");
    byte[] message =
        encodeAvro(
            secondId,
            second.formatted(ID_RECORD),
            "{'id': 2, 'title': 'b', 'price': 'A', 'at': 1500, 'tags': ['B', 'A'], 'parent': {'id': 1}, 'counts': {'x': 0.1}}");
    source.sendBytes(null, encodeAvro(firstId, first, "{'id': 1, 'Name': {'string': '🚚'}}"));
    source.sendBytes(null, message);
    source.sendBytes(null, Arrays.copyOf(message, message.length - 3));
    source.sendBytes(null, addPrefix(999, new byte[1]));
    source.sendChange(null, "{'id': 3}");

    source.assertRows(
        "id, name, price, at, tags, parent, counts['x']",
        "1|🚚|null|null|null|null|null",
        "2|b|0.65|1970-01-01 00:00:01.5|{B,A}|(1)|0.1");
    source.assertErrors("truncated", "has no schema 999", "does not start with");
    assertDamageStopsNothing("evolving", message);
  }

  @Test
  void avroKeysIdentifyDebeziumRows() throws Exception {
    MirroredSource source =
        createSource(
            "keyed",
            "id BIGINT PRIMARY KEY, at TIMESTAMP",
            "format = 'avro', envelope = 'debezium'");
    String envelope =
        """
        {'type': 'record', 'name': 'Envelope', 'fields': [{'name': 'op', 'type': 'string'}, {'name': 'after', 'type': {'type': 'record', 'name': 'Value',
          'fields': [{'name': 'id', 'type': 'long'}, {'name': 'at', 'type': {'type': 'long', 'connect.name': 'io.debezium.time.MicroTimestamp'}}]}}]}
        """;
    int keyId = registry.registerSchema("keyed-key", "AVRO", ID_RECORD);
    int valueId = registry.registerSchema("keyed-value", "AVRO", envelope);
    for (int id = 1; id <= 2; id++) {
      source.sendBytes(
          encodeAvro(keyId, ID_RECORD, "{'id': %d}".formatted(id)),
          encodeAvro(valueId, envelope, "{'op': 'c', 'after': {'id': %d, 'at': 5}}".formatted(id)));
    }
    source.sendBytes(encodeAvro(keyId, ID_RECORD, "{'id': 1}"), null);
    source.assertRows("*", "2|1970-01-01 00:00:00.000005");
  }

  @Test
  void protobufHasImportsPresenceAndNestedTypes() throws Exception {
    MirroredSource source =
        createSource(
            "messages",
            "id NUMERIC(20), n INTEGER, opt INTEGER, at TIMESTAMP, kind TEXT, counts MAP(TEXT, INTEGER), sizes INTEGER[], day DATE, note TEXT",
            "format = 'protobuf'");
    registry.registerSchema(
        "common/kind.proto",
        "PROTOBUF",
        "syntax = 'proto3'; package common; enum Kind { NEW = 0; OLD = 1; }");
    int schemaId =
        registry.registerSchema(
            "messages-value",
            "PROTOBUF",
            """
            syntax = 'proto3'; package shop;
            import 'common/kind.proto'; import 'google/protobuf/timestamp.proto'; import 'google/protobuf/wrappers.proto';
            import 'google/type/date.proto'; import 'confluent/meta.proto';
            message First { sint32 id = 1 [(confluent.field_meta) = { doc: 'text' }]; }
            message Outer { map<string, string> unused = 1; message Inner {
              uint64 id = 1; int32 n = 2; optional int32 opt = 3; google.protobuf.Timestamp at = 4; common.Kind kind = 5;
              map<string, int32> counts = 6; repeated int32 sizes = 7; oneof choice { google.type.Date day = 8; google.protobuf.StringValue note = 9; } } }
            """,
            "common/kind.proto");
    // The indexes [1, 0], and then one field in each group.
    byte[] message =
        encodeHex(
            schemaId,
            "040200 08ffffffffffffffffff01 2202083c 2801 32050a01781007 3a020102 420708ea0f10031804");
    source.sendBytes(null, message);
    source.sendBytes(null, encodeHex(schemaId, "040200 1800 2809 4a030a0161"));
    source.sendBytes(null, encodeHex(schemaId, "00 0801"));
    source.sendBytes(null, encodeHex(schemaId, "0208"));

    source.assertRows(
        "id, n, opt, at, kind, counts['x'], sizes, day, note",
        "18446744073709551615|0|null|1970-01-01 00:01:00|OLD|7|{1,2}|2026-03-04|null",
        "0|0|0|null|9|null|{}|null|a",
        "-1|null|null|null|null|null|null|null|null");
    source.assertErrors("no message type has the index 4");
    assertDamageStopsNothing("messages", message);
  }

  @Test
  void registryOutageStallsWithoutErrorRows() throws Exception {
    MirroredSource source = createSource("stalled", "id BIGINT", "format = 'avro'");
    int rowCount = 0;
    for (Fault fault :
        List.of(
            new Fault(503, ""),
            new Fault(404, "<html>"),
            new Fault(404, "{\"error_code\": 40403}"))) {
      int schemaId = registry.registerSchema("stalled-value", "AVRO", ID_RECORD);
      registry.setFault(fault);
      try {
        source.sendBytes(null, encodeAvro(schemaId, ID_RECORD, "{'id': 1}"));
        fixture.waitForRows(
            "SELECT error LIKE '%%cannot load schema%%status %d' FROM system.jobs WHERE name = 'stalled_view'"
                .formatted(fault.statusCode()),
            "t");
        fixture.assertRefused("TABLE stalled", "58000");
      } finally {
        registry.setFault(null);
      }
      source.assertRows("count(*)", Integer.toString(++rowCount));
    }
    source.assertErrors();
    fixture.assertRefused("DROP SECRET registry_password", "2BP01");
  }

  private static void assertDamageStopsNothing(String topic, byte[] message) throws Exception {
    Random random = new Random(1);
    try (KafkaProducer<byte[], byte[]> producer = fixture.createProducer(Map.of())) {
      for (int i = 0; i < 5000; i++) {
        byte[] damaged = message.clone();
        random
            .ints(1 + i % 6, 5, message.length)
            .forEach(index -> damaged[index] = (byte) random.nextInt());
        producer.send(new ProducerRecord<>(topic, 0, null, damaged));
      }
    }
    fixture.waitUntilCommitted(topic + "_view");
    fixture.assertRows(
        "SELECT (SELECT count(*) FROM %1$s_view) + (SELECT count(*) FROM %1$s_view_errors) - sum(end_offset) FROM system.source_offsets WHERE topic = '%1$s'"
            .formatted(topic),
        "0");
  }

  private static MirroredSource createSource(String name, String columns, String options)
      throws Exception {
    return new MirroredSource(
        fixture,
        name,
        columns,
        options,
        "schema_registry_url = '%s/'".formatted(registry.getUrl()),
        "schema_registry_username = 'reader'",
        "schema_registry_password = SECRET registry_password");
  }

  private static byte[] encodeHex(int schemaId, String digits) {
    return addPrefix(schemaId, HexFormat.of().parseHex(digits.replace(" ", "")));
  }

  private static byte[] encodeAvro(int schemaId, String schemaText, String json)
      throws IOException {
    Schema schema = new Schema.Parser().parse(schemaText.replace('\'', '"'));
    Object datum =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, json.replace('\'', '"')));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(output, null));
    return addPrefix(schemaId, output.toByteArray());
  }
}
