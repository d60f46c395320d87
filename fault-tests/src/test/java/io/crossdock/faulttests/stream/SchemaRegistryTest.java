package io.crossdock.faulttests.stream;

import static io.crossdock.faulttests.stream.MockSchemaRegistry.addPrefix;
import static java.util.stream.Collectors.joining;

import io.crossdock.faulttests.stream.MockSchemaRegistry.Fault;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
  void protobufHasMapsOfDescriptorsAndBuiltInImports() throws Exception {
    MirroredSource source =
        createSource(
            "printed",
            "labels MAP(TEXT, INTEGER), doc JSONB, day TEXT, price NUMERIC(9, 2), note TEXT, data BYTEA, part JSONB, other TEXT",
            "format = 'protobuf'");
    int schemaId =
        registry.registerSchema(
            "printed-value",
            "PROTOBUF",
            """
            syntax = 'proto2'; package shop; import 'google/type/dayofweek.proto'; import 'google/type/decimal.proto'; import 'missing.proto';
            message Scan {
              repeated .shop.Scan.Entry labels = 1; repeated .shop.Scan.Entry doc = 2;
              optional google.type.DayOfWeek day = 3; optional google.type.Decimal price = 4;
              optional string note = 5 [default = '\\303\\251é']; optional bytes data = 6 [default = '\\377'];
              optional Part part = 7; repeated missing.Kind undeclared = 8; oneof choice { missing.Kind other = 9; }
              message Entry { option map_entry = true; optional int32 value = 2; optional string key = 1; }
              message Part { optional int32 a = 1; repeated int32 b = 2; oneof choice { int32 c = 3; int32 d = 4; } }
            }
            """);
    // The two occurrences of the part are merged.
    source.sendBytes(
        null,
        encodeHex(
            schemaId,
            "00 0a050a01781007 12030a0179 1802 22050a03312e35 3a06080110021803 3a051201032004 42020102"));
    source.sendBytes(null, encodeHex(schemaId, "00 4801"));
    source.assertRows(
        "labels['x'], doc, day, price, note, data, part",
        "7|{\"y\": 0}|TUESDAY|1.50|éé|\\xff|{\"a\": 1, \"b\": [2, 3], \"c\": null, \"d\": 4}");
    source.assertErrors("no reference that defines the type");
    fixture.executeSql(
        fixture.formatCreateSource(
            "printed_entries",
            "printed",
            "labels ROW(key TEXT, value INTEGER)[]",
            "format = 'protobuf'",
            "schema_registry_url = '%s'".formatted(registry.getUrl()),
            "schema_registry_username = 'reader'",
            "schema_registry_password = SECRET registry_password"));
    fixture.assertRows("TABLE printed_entries", "{\"(x,7)\"}", "{}");
  }

  @Test
  void absentFieldsCannotExhaustTheHeap() throws Exception {
    MirroredSource source = createSource("wide", "id INTEGER, doc JSONB", "format = 'protobuf'");
    String fields =
        IntStream.rangeClosed(1, 120).mapToObj("int32 f%1$d = %1$d;"::formatted).collect(joining());
    int protobufId =
        registry.registerSchema(
            "wide-value",
            "PROTOBUF",
            "syntax = 'proto3'; message Trip { int32 id = 1; repeated Part undeclared = 2; repeated Part doc = 3; } message Part { %s }"
                .formatted(fields));
    source.sendBytes(null, encodeHex(protobufId, "00 0801" + "1200".repeat(400_000)));
    source.sendBytes(null, encodeHex(protobufId, "00 0802" + "1a00".repeat(400_000)));

    for (String name : List.of("undeclared", "doc")) {
      String schema =
          """
          {'type': 'record', 'name': 'Trip', 'fields': [{'name': 'id', 'type': 'int'}, {'name': 'padding', 'type': 'bytes'},
            {'name': '%s', 'type': {'type': 'array', 'items': {'type': 'record', 'name': 'Empty', 'fields': []}}}]}
          """
              .formatted(name);
      // 524,288 bytes of padding, and 33,554,432 records.
      source.sendBytes(
          null,
          encodeHex(
              registry.registerSchema("wide-value", "AVRO", schema),
              "06 808040" + "00".repeat(1 << 19) + "80808020 00"));
    }
    source.assertRows("id", "1", "3");
    source.assertErrors("too large", "too large");
  }

  @Test
  void smallMessagesWithLargeRowsAreDecodedInParts() throws Exception {
    MirroredSource source =
        createSource("expanding", "id INTEGER, parts TEXT", "format = 'protobuf'");
    int schemaId =
        registry.registerSchema(
            "expanding-value",
            "PROTOBUF",
            "syntax = 'proto2'; message Trip { optional int32 id = 1; repeated Part parts = 2; } message Part { optional string note = 1 [default = '%s']; }"
                .formatted("x".repeat(10_000)));
    // A view with other columns has its own decoder.
    fixture.executeSql(
        "DROP MATERIALIZED VIEW expanding_view",
        "CREATE MATERIALIZED VIEW expanding_view AS SELECT id, length(parts) FROM expanding",
        "ALTER SOURCE expanding ADD COLUMN other INTEGER",
        "CREATE MATERIALIZED VIEW expanding_ids AS SELECT id FROM expanding");
    try (KafkaProducer<byte[], byte[]> producer =
        fixture.createProducer(Map.of("linger.ms", 60_000))) {
      for (int id = 1; id <= 100; id++) {
        byte[] message = encodeHex(schemaId, "00 08%02x".formatted(id) + "1200".repeat(50));
        producer.send(new ProducerRecord<>("expanding", 0, null, message));
      }
    }
    source.assertRows("count(*), sum(id)", "100|5050");
    fixture.waitForRows("SELECT count(*), sum(id) FROM expanding_ids", "100|5050");
  }

  @Test
  void avroValuesArriveExactly() throws Exception {
    MirroredSource source =
        createSource(
            "exact",
            "f DOUBLE PRECISION, i BIGINT, d BIGINT, doc JSONB, text TEXT, gap INTERVAL, price NUMERIC, counts MAP(INTEGER, TEXT)",
            "format = 'avro'");
    String schema =
        """
        {'type': 'record', 'name': 'E', 'fields': [{'name': 'f', 'type': 'float'}, {'name': 'i', 'type': 'float'}, {'name': 'd', 'type': 'double'},
          {'name': 'doc', 'type': {'type': 'record', 'name': 'D', 'fields': [{'name': 'new', 'aliases': ['old'], 'type': 'int'}]}},
          {'name': 'text', 'type': 'bytes'}, {'name': 'gap', 'type': {'type': 'fixed', 'name': 'G', 'size': 12, 'logicalType': 'duration'}},
          {'name': 'price', 'type': {'type': 'bytes', 'logicalType': 'big-decimal'}},
          {'name': 'counts', 'type': {'type': 'array', 'items': {'type': 'record', 'name': 'Entry',
            'fields': [{'name': 'key', 'type': 'int'}, {'name': 'value', 'type': 'string'}]}}}]}
        """;
    source.sendBytes(
        null,
        encodeHex(
            registry.registerSchema("exact-value", "AVRO", schema),
            "a379eb4c a379eb4c 000000000000b043 02 046869 0100000002000000b90b0000 080404d204 020e026100"));
    source.assertRows(
        "f::bigint, i, d, doc, text, gap, price, counts[7]",
        "123456792|123456792|1152921504606846976|{\"new\": 1}|hi|1 mon 2 days 00:00:03.001|12.34|a");
  }

  @Test
  void registryWithoutSchemasOfTheTopicInvalidatesNoRecord() throws Exception {
    MirroredSource source = createSource("foreign_ids", "id BIGINT", "format = 'avro'");
    source.sendBytes(null, encodeAvro(999, ID_RECORD, "{'id': 1}"));
    fixture.assertRefused("TABLE foreign_ids", "58000");
    fixture.waitForRows(
        "SELECT error LIKE '%lacks it and the other schemas%' FROM system.jobs WHERE name = 'foreign_ids_view'",
        "t");
    fixture.executeSql("ALTER SOURCE foreign_ids SET (on_unsupported_change = 'skip')");
    source.assertRows("*");
    source.assertErrors("has no schema 999");
  }

  @Test
  void anotherRegistryWithTheSubjectOfTheTopicInvalidatesNoRecord() throws Exception {
    createSource("events", "id BIGINT", "format = 'avro'");
    long millis = System.currentTimeMillis() - 60_000;
    fixture.sendRecord(
        new ProducerRecord<>("events", 0, millis, null, encodeAvro(999, ID_RECORD, "{'id': 1}")));
    fixture.assertRefused("TABLE events", "58000");
    fixture.executeSql("DROP SOURCE events CASCADE");
  }

  @Test
  void recordThatTheReaderOmitsConfirmsTheRegistry() throws Exception {
    fixture.createTopic("sparse", 3);
    int schemaId = registry.registerSchema("sparse-value", "AVRO", ID_RECORD);
    fixture.sendRecord(
        new ProducerRecord<>("sparse", 0, null, encodeAvro(schemaId, ID_RECORD, "{'id': 1}")));
    fixture.executeSql(
        fixture.formatCreateSource(
            "sparse",
            "sparse",
            "id BIGINT",
            "format = 'avro'",
            "startup_mode = 'latest'",
            "schema_registry_url = '%s'".formatted(registry.getUrl()),
            "schema_registry_username = 'reader'",
            "schema_registry_password = SECRET registry_password"));
    long millis = System.currentTimeMillis() - 60_000;
    fixture.sendRecord(
        new ProducerRecord<>("sparse", 1, millis, null, addPrefix(999, new byte[1])));
    fixture.assertRows("SELECT count(*) FROM sparse", "0");
  }

  @Test
  void olderAvroSchemaGetsTheDefaultsAndNamesOfTheLatest() throws Exception {
    MirroredSource source =
        createSource(
            "defaulted",
            "number BIGINT, status TEXT, day DATE, note TEXT, size ROW(width INTEGER, unit TEXT)",
            "format = 'avro'");
    String schema =
        """
        {'type': 'record', 'name': 'E', 'fields': [%s,
          {'name': 'size', 'type': {'type': 'record', 'name': 'Size', 'fields': [{'name': 'width', 'type': 'int'}%s]}}]}
        """;
    String first = schema.formatted("{'name': 'id', 'type': 'long'}", "");
    int firstId = registry.registerSchema("defaulted-value", "AVRO", first);
    registry.registerSchema(
        "defaulted-value",
        "AVRO",
        schema.formatted(
            """
            {'name': 'number', 'aliases': ['id'], 'type': 'long'},
            {'name': 'status', 'type': ['string', 'null'], 'default': 'open'},
            {'name': 'day', 'type': {'type': 'int', 'logicalType': 'date'}, 'default': 1},
            {'name': 'note', 'type': ['null', 'string'], 'default': null}
            """,
            ", {'name': 'unit', 'type': 'string', 'default': 'cm'}"));
    source.sendBytes(null, encodeAvro(firstId, first, "{'id': 7, 'size': {'width': 3}}"));
    source.assertRows("*", "7|open|1970-01-02|null|(3,cm)");
  }

  @Test
  void avroFieldKeepsItsValueUnderAllOfItsNames() throws Exception {
    MirroredSource source =
        createSource("renamed", "weight INT, a INT, c INT, unit TEXT", "format = 'avro'");
    String schema = "{'type': 'record', 'name': 'E', 'fields': [%s]}";
    String first =
        schema.formatted("{'name': 'Weight', 'type': 'int'}, {'name': 'a', 'type': 'int'}");
    String laterFields =
        """
        {'name': 'weight', 'type': 'int', 'default': 0}, {'name': 'unit', 'type': 'string', 'default': '%s'},
        {'name': '%s', 'aliases': ['%s'], 'type': 'int', 'default': 0}
        """;
    String third = schema.formatted(laterFields.formatted("lb", "c", "b"));
    int firstId = registry.registerSchema("renamed-value", "AVRO", first);
    registry.registerSchema(
        "renamed-value", "AVRO", schema.formatted(laterFields.formatted("kg", "b", "a")));
    int thirdId = registry.registerSchema("renamed-value", "AVRO", third);
    source.sendBytes(null, encodeAvro(firstId, first, "{'Weight': 5, 'a': 6}"));
    source.sendBytes(null, encodeAvro(thirdId, third, "{'weight': 7, 'unit': 't', 'c': 8}"));
    source.assertRows("*", "5|6|6|kg", "7|8|8|t");
  }

  @Test
  void viewStopsIfALaterAvroSchemaChangesTheEventsThatItHasRead() throws Exception {
    MirroredSource source = createSource("late", "id BIGINT, unit TEXT", "format = 'avro'");
    fixture.executeSql("CREATE MATERIALIZED VIEW late_ids AS SELECT id FROM late");
    int firstId = registry.registerSchema("late-value", "AVRO", ID_RECORD);
    source.sendBytes(null, encodeAvro(firstId, ID_RECORD, "{'id': 1}"));
    source.assertRows("*", "1|null");

    registry.registerSchema(
        "late-value",
        "AVRO",
        ID_RECORD.replace("}]", "}, {'name': 'unit', 'type': 'string', 'default': 'kg'}]"));
    fixture.waitForRows(
        "SELECT state, error LIKE '%field \"unit\"%' FROM system.streams WHERE name = 'late_view'",
        "failed|t");
    fixture.executeSql("CREATE MATERIALIZED VIEW late_rebuilt AS TABLE late");
    fixture.executeSql("RESUME JOB late_view SKIP MISSING OFFSETS");
    source.sendBytes(null, encodeAvro(firstId, ID_RECORD, "{'id': 2}"));
    fixture.waitForRows("TABLE late_rebuilt ORDER BY id", "1|kg", "2|kg");
    fixture.waitForRows("TABLE late_ids ORDER BY id", "1", "2");
    fixture.waitForRows("TABLE late_view ORDER BY id", "1|null", "2|kg");
    fixture.executeSql("DROP SOURCE late CASCADE");
  }

  @Test
  void firstReadersOfAWorkerCompareTheRegistryWithTheSource() throws Exception {
    MirroredSource source = createSource("unread", "id BIGINT, total BIGINT", "format = 'avro'");
    int schemaId = registry.registerSchema("unread-value", "AVRO", ID_RECORD);
    source.sendBytes(null, encodeAvro(schemaId, ID_RECORD, "{'id': 1}"));
    source.assertRows("id", "1");
    CompletableFuture<Void> request = registry.watchRequest(schemaId);
    fixture.executeSql(
        fixture.formatCreateSource(
            "without_outputs",
            "unread",
            "id BIGINT, total BIGINT",
            listOptions("format = 'avro'")));
    TestCluster.waitUntil("the master has read the schema", request::isDone);

    fixture.executeSql("PAUSE JOB unread_view");
    fixture.getCluster().killNode("worker-1");
    fixture.getCluster().startNodes("worker-1");
    registry.replaceSchema(
        schemaId,
        registry.registerSchema("other-value", "AVRO", ID_RECORD.replace("'id'", "'total'")));
    fixture.assertRefused("TABLE unread", "58000");
    fixture.assertRefused("TABLE without_outputs", "58000");
    fixture.executeSql("CREATE MATERIALIZED VIEW later_view AS TABLE without_outputs");
    fixture.waitForRows(
        "SELECT error LIKE '%has read another schema%' FROM system.jobs WHERE name = 'later_view'",
        "t");

    // An upgraded registry can print the same schema differently.
    registry.replaceSchema(
        schemaId, registry.registerSchema("copy-value", "AVRO", ID_RECORD.replace(" ", "")));
    fixture.assertRows("SELECT id FROM without_outputs", "1");
    fixture.executeSql("DROP SOURCE unread, without_outputs CASCADE");
  }

  @Test
  void restartedWorkerComparesTheRegistryWithTheCheckpoint() throws Exception {
    MirroredSource restored = createSource("restored", "id BIGINT", "format = 'avro'");
    MirroredSource accepted = createSource("accepted", "id BIGINT, n BIGINT", "format = 'avro'");
    int restoredId = registry.registerSchema("restored-value", "AVRO", ID_RECORD);
    int acceptedId = registry.registerSchema("accepted-value", "AVRO", ID_RECORD);
    restored.sendBytes(null, encodeAvro(restoredId, ID_RECORD, "{'id': 1}"));
    accepted.sendBytes(null, encodeAvro(acceptedId, ID_RECORD, "{'id': 1}"));
    fixture.waitUntilCommitted("restored_view", "accepted_view");

    int otherId = registry.registerSchema("other-value", "AVRO", ID_RECORD.replace("'id'", "'n'"));
    registry.replaceSchema(restoredId, otherId);
    registry.replaceSchema(acceptedId, otherId);
    fixture.getCluster().killNode("worker-1");
    fixture.getCluster().startNodes("worker-1");
    restored.sendBytes(null, encodeAvro(restoredId, ID_RECORD, "{'id': 2}"));
    accepted.sendBytes(null, encodeAvro(acceptedId, ID_RECORD, "{'id': 2}"));
    fixture.waitForRows(
        "SELECT name FROM system.jobs WHERE kind = 'stream' AND error LIKE '%has read another schema%' ORDER BY name",
        "accepted_view", "restored_view");

    // An upgraded registry can print the same schema differently.
    registry.replaceSchema(
        restoredId, registry.registerSchema("copy-value", "AVRO", ID_RECORD.replace(" ", "")));
    fixture.executeSql("PAUSE JOB accepted_view", "RESUME JOB accepted_view SKIP MISSING OFFSETS");
    restored.assertRows("id", "1", "2");
    fixture.waitForRows("SELECT id, n FROM accepted_view ORDER BY id", "1|null", "null|2");
  }

  @Test
  void repeatedUnknownIdStallsUntilTheRegistryHasIt() throws Exception {
    MirroredSource source = createSource("copied", "id BIGINT", "format = 'avro'");
    int knownId = registry.registerSchema("copied-value", "AVRO", ID_RECORD);
    source.sendBytes(null, encodeAvro(knownId, ID_RECORD, "{'id': 1}"));
    source.assertRows("id", "1");
    source.sendBytes(null, encodeAvro(777, ID_RECORD, "{'id': 2}"));
    source.sendBytes(null, encodeAvro(777, ID_RECORD, "{'id': 3}"));
    fixture.assertRefused("TABLE copied", "58000");
    fixture.waitForRows(
        "SELECT error LIKE '%cannot load schema 777%' FROM system.jobs WHERE name = 'copied_view'",
        "t");
    registry.replaceSchema(777, knownId);
    source.assertRows("id", "1", "2", "3");
    source.assertErrors();
  }

  @Test
  void eachNewSchemaWaitsForTheReplicasOfTheRegistry() throws Exception {
    MirroredSource source = createSource("lagging", "id BIGINT", "format = 'avro'");
    source.sendBytes(
        null,
        encodeAvro(
            registry.registerSchema("lagging-value", "AVRO", ID_RECORD), ID_RECORD, "{'id': 0}"));
    source.assertRows("id", "0");
    // With a future timestamp, a record is new however slowly the test runs.
    long millis = System.currentTimeMillis() + 600_000;
    for (int id = 1; id <= 2; id++) {
      int schemaId = registry.registerSchema("lagging-value", "AVRO", ID_RECORD);
      CompletableFuture<Void> denial = registry.hideSchemaOnce(schemaId);
      fixture.sendRecord(
          new ProducerRecord<>(
              "lagging",
              0,
              millis,
              null,
              encodeAvro(schemaId, ID_RECORD, "{'id': %d}".formatted(id))));
      TestCluster.waitUntil("the registry has denied schema " + schemaId, denial::isDone);
    }
    source.assertRows("id", "0", "1", "2");
  }

  @Test
  void anotherSchemaWithAKnownIdFailsTheQuery() throws Exception {
    MirroredSource source = createSource("reused", "id BIGINT", "format = 'avro'");
    int schemaId = registry.registerSchema("reused-value", "AVRO", ID_RECORD);
    source.sendBytes(null, encodeAvro(schemaId, ID_RECORD, "{'id': 1}"));
    source.assertRows("id", "1");
    int copyId = registry.registerSchema("copy-value", "AVRO", ID_RECORD);
    registry.replaceSchema(
        schemaId,
        registry.registerSchema("other-value", "AVRO", ID_RECORD.replace("'id'", "'total'")));
    fixture.assertRefused("TABLE reused", "58000");
    registry.replaceSchema(schemaId, copyId);
    source.assertRows("id", "1");
  }

  /** The registry has the topic's subject, and another schema for the id that was read before. */
  @Test
  void newReaderComparesTheRegistryWithAnEarlierSchema() throws Exception {
    MirroredSource source = createSource("moved", "id BIGINT", "format = 'avro'");
    int schemaId = registry.registerSchema("moved-value", "AVRO", ID_RECORD);
    source.sendBytes(null, encodeAvro(schemaId, ID_RECORD, "{'id': 1}"));
    source.assertRows("id", "1");
    int copyId = registry.registerSchema("copy-value", "AVRO", ID_RECORD);
    int otherId =
        registry.registerSchema("other-value", "AVRO", ID_RECORD.replace("'id'", "'total'"));
    registry.replaceSchema(schemaId, otherId);
    registry.replaceSchema(888, otherId);
    fixture.executeSql("PAUSE JOB moved_view", "RESUME JOB moved_view");
    source.sendBytes(null, encodeAvro(888, ID_RECORD, "{'id': 2}"));
    fixture.waitForRows(
        "SELECT error LIKE '%cannot load schema 888%' FROM system.jobs WHERE name = 'moved_view'",
        "t");
    registry.replaceSchema(888, copyId);
    registry.replaceSchema(schemaId, copyId);
    source.assertRows("id", "1", "2");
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
    return new MirroredSource(fixture, name, columns, listOptions(options));
  }

  private static String[] listOptions(String options) {
    return new String[] {
      options,
      "schema_registry_url = '%s/'".formatted(registry.getUrl()),
      "schema_registry_username = 'reader'",
      "schema_registry_password = SECRET registry_password"
    };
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
