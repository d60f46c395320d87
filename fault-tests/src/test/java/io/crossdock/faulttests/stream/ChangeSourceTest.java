package io.crossdock.faulttests.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Sources with metadata columns, a primary key or an envelope. */
class ChangeSourceTest {
  private static final String UPSERT = "envelope = 'upsert'";
  private static final String DEBEZIUM = "envelope = 'debezium'";

  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("change-sources", "--masters=1", "--workers=2");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void metadataColumnsHaveThePartsOfTheRecord() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture,
            "parts",
            """
            v INTEGER, k TEXT METADATA FROM 'key', at TIMESTAMP METADATA FROM 'timestamp', "partition" INTEGER METADATA VIRTUAL,
            o BIGINT METADATA FROM 'offset', h MAP(TEXT, TEXT) METADATA FROM 'headers', j JSONB METADATA FROM 'headers', WATERMARK FOR at AS at
            """);
    long nowMillis = System.currentTimeMillis();
    ProducerRecord<byte[], byte[]> record =
        new ProducerRecord<>(
            "parts",
            1,
            nowMillis,
            "é".getBytes(UTF_8),
            "{\"v\": 1, \"o\": \"text\"}".getBytes(UTF_8));
    record
        .headers()
        .add("a", "first".getBytes(UTF_8))
        .add("a", "last".getBytes(UTF_8))
        .add("b", null);
    fixture.sendRecord(record);
    fixture.sendRecord(new ProducerRecord<>("parts", 1, new byte[] {0, 1}, record.value()));
    fixture.sendChange("parts", 1, "k", null);
    fixture.sendRecord(new ProducerRecord<>("parts", 1, nowMillis + 7, null, record.value()));

    source.assertRows(
        "v, k, (extract(epoch FROM at) * 1000)::bigint - %d, \"partition\", o, h['a'], j"
            .formatted(nowMillis),
        "1|é|0|1|0|last|{\"a\": \"last\", \"b\": null}",
        "1|null|7|1|3|null|{}");
    source.assertErrors("is not text", "has no value");
    fixture.executeSql("ALTER SOURCE parts ADD COLUMN t TEXT METADATA FROM 'topic'");
    fixture.assertRows("SELECT DISTINCT t FROM parts", "parts");
  }

  @Test
  void upsertSourceHasTheLastValueOfEachKey() throws Exception {
    MirroredSource source =
        new MirroredSource(fixture, "states", "id BIGINT PRIMARY KEY, v TEXT NOT NULL", UPSERT);
    source.sendChange("1", "{'v': 'old'}");
    source.sendChange("{'id': 0}", "{'id': 0, 'v': 'deleted'}");
    source.sendChange(null, "{'id': 3, 'v': 'old'}");
    source.assertRows("*", "1|old", "0|deleted", "3|old");

    source.sendChange(
        "'1'", "{'schema': {'type': 'struct', 'optional': false}, 'payload': {'v': 'new'}}");
    source.sendChange("{'schema': {'type': 'int64', 'optional': false}, 'payload': 0}", null);
    source.sendChange("9", null);
    source.sendChange("1", "{'id': 4, 'v': 'other key'}");
    source.sendChange("1", "{}");
    source.sendChange("x", null);
    source.sendChange(null, "{'v': 'no key'}");
    // The key moves to a partition with lower offsets, in which the timestamps then decrease.
    long nowMillis = System.currentTimeMillis();
    fixture.sendRecord(
        new ProducerRecord<>("states", 1, nowMillis + 9000, "3".getBytes(UTF_8), (byte[]) null));
    fixture.sendRecord(
        new ProducerRecord<>(
            "states",
            1,
            nowMillis + 5000,
            "3".getBytes(UTF_8),
            "{\"v\": \"moved\"}".getBytes(UTF_8)));

    source.assertRows("*", "1|new", "3|moved");
    source.assertErrors("key and value differ", "NOT NULL", "key is invalid", "missing or null");
    fixture.assertRows("SELECT id FROM states WHERE v = 'old'");
    fixture.assertRows("SELECT id FROM states WHERE 3 / id = 1", "3");
  }

  @Test
  void textKeyCanStartWithABrace() throws Exception {
    MirroredSource source = new MirroredSource(fixture, "guids", "id TEXT PRIMARY KEY", UPSERT);
    source.sendChange("{3F25}", "{'id': '{3F25}'}");
    source.sendChange("{4E36}", "{'id': '{4E36}'}");
    source.sendChange("{3F25}", null);
    source.assertRows("*", "{4E36}");
  }

  @Test
  void debeziumSourceAppliesSnapshotsDuplicatesAndKeyChanges() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture, "changes", "id BIGINT, day DATE, PRIMARY KEY (id) NOT ENFORCED", DEBEZIUM);
    for (int repetition = 0; repetition < 2; repetition++) {
      source.sendChange("{'id': 1}", "{'op': 'r', 'after': {'id': 1, 'day': 1}}");
      source.sendChange("{'id': 1}", "{'op': 'u', 'before': null, 'after': {'id': 1, 'day': 2}}");
      source.sendChange("{'id': 2}", "{'op': 'c', 'after': {'id': 2}}");
      source.sendChange("{'id': 2}", "{'op': 'd', 'before': {'id': 2, 'day': ''}, 'after': null}");
      source.sendChange("{'id': 2}", null);
      source.sendChange("{'other': 1}", "{'op': 'c', 'after': {'id': 3}}");
      source.sendChange("{'other': 1}", "{'op': 'u', 'before': {'id': 3}, 'after': {'id': 4}}");
      source.assertRows("*", "1|1970-01-03", "4|null");
    }
    source.sendChange("{'other': 1}", "{'op': 'd', 'before': {'id': 4}}");
    source.sendChange("{'other': 1}", null);
    source.sendChange("{'id': 1}", "{'id': 1}");
    source.assertRows("*", "1|1970-01-03");
    source.assertErrors("not a Debezium envelope");
  }

  @Test
  void changeThatCannotBeAppliedStopsItsReaders() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture, "stopped", "id BIGINT PRIMARY KEY, price NUMERIC(10, 2)", DEBEZIUM);
    source.sendChange("1000", "{'op': 'c', 'after': {'price': '1234'}}");
    source.assertFailureAndResume("Base64", "decimal_handling_mode = 'string'");
    source.assertRows("*", "1000|1234.00");

    source.sendChange(null, "{'op': 't'}");
    source.assertFailureAndResume("offset 1 of partition 0", "on_unsupported_change = 'skip'");
    source.assertRows("*", "1000|1234.00");
    source.assertErrors("truncated");
  }

  @Test
  void schemaWrapperDefinesDecimalsAndTimes() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture,
            "typed",
            "id INTEGER PRIMARY KEY, price NUMERIC(10, 2), ratio NUMERIC, at TIMESTAMP, until TIMESTAMP, t TIME, gap INTERVAL, doc JSONB, data BYTEA",
            DEBEZIUM);
    source.sendChange(
        "1",
        """
        {'schema': {'type': 'struct', 'optional': false, 'fields': [{'field': 'after', 'type': 'struct', 'fields': [
          {'field': 'price', 'type': 'bytes', 'name': 'org.apache.kafka.connect.data.Decimal', 'parameters': {'scale': '2'}},
          {'field': 'ratio', 'type': 'struct', 'name': 'io.debezium.data.VariableScaleDecimal', 'fields': [{'field': 'value', 'type': 'bytes'}]},
          {'field': 'at', 'type': 'int64', 'name': 'io.debezium.time.MicroTimestamp'},
          {'field': 'until', 'type': 'int64', 'name': 'io.debezium.time.Timestamp'},
          {'field': 't', 'type': 'int32', 'name': 'io.debezium.time.Time'},
          {'field': 'gap', 'type': 'int64', 'name': 'io.debezium.time.MicroDuration'},
          {'field': 'doc', 'type': 'string', 'name': 'io.debezium.data.Json'}, {'field': 'data', 'type': 'bytes'}]}]},
         'payload': {'op': 'c', 'after': {'price': '+x4=', 'ratio': {'scale': 3, 'value': 'BOI='}, 'at': -1, 'until': 1500,
          't': 3600500, 'gap': -60000000, 'doc': '[1]', 'data': 'AP8='}}}
        """);
    source.assertRows(
        "*",
        "1|-12.50|1.250|1969-12-31 23:59:59.999999|1970-01-01 00:00:01.5|01:00:00.5|-00:01:00|[1]|\\x00ff");
  }

  @Test
  void rowOutlastsTheDeletionUnderItsEarlierRecordKey() throws Exception {
    MirroredSource source =
        new MirroredSource(fixture, "moves", "id INTEGER PRIMARY KEY, hub INTEGER", DEBEZIUM);
    long millis = System.currentTimeMillis();
    String row = "{'op': 'c', 'after': {'id': %d, 'hub': %d}}";
    String deletion = "{'op': 'd', 'before': {'id': %d}}";
    for (int from = 0; from < 2; from++) {
      int to = 1 - from;
      source.sendChange(from, millis, "{'hub': %d}".formatted(from), row.formatted(from, from));
      source.sendChange(from, millis, "{'hub': %d}".formatted(from), deletion.formatted(from));
      source.sendChange(to, millis, "{'hub': %d}".formatted(to), row.formatted(from, to));
      // Without record keys, a deletion is not part of an update.
      source.sendChange(from, millis, null, row.formatted(10 + from, from));
      source.sendChange(to, millis, null, deletion.formatted(10 + from));
    }
    String update = "{'op': 'u', 'after': {'id': 20, 'hub': %d}, 'source': {'lsn': %d}}";
    source.sendChange(1, millis, null, update.formatted(1, 7));
    source.sendChange(0, millis, null, update.formatted(0, 8));
    source.assertRows("*", "0|1", "1|0", "20|0");
  }

  /** With LogAppendTime, the order of the appends is not that of the changes. */
  @Test
  void changesThatAreAppendedLaterKeepTheirOrder() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture,
            "appends",
            "id INTEGER PRIMARY KEY, hub INTEGER",
            DEBEZIUM,
            "tombstone_order = 'estimated'");
    source.enableLogAppendTime();
    List<String> origins =
        List.of(
            "'source': {'lsn': %d}",
            "'source': {'ts_ms': 177356880000%d}", "'ts_ms': 177356880000%d, 'source': {'lsn': 1}");
    int id = 0;
    for (String origin : origins) {
      // An update of the record key, whose deletion and tombstone are appended last.
      appendChange(1, ++id, "c", origin.formatted(7));
      appendChange(0, id, "d", origin.formatted(7));
      // A deletion that is appended before the row that it deletes.
      appendChange(0, ++id, "d", origin.formatted(8));
      appendChange(1, id, "c", origin.formatted(7));
      // Two updates that are appended in reverse order.
      appendChange(0, ++id, "u", origin.formatted(8));
      appendChange(1, id, "u", origin.formatted(7));
    }
    // Neither change has an origin, and compaction has left only the tombstone of the second row.
    appendChange(1, 10, "c", "'source': null");
    appendChange(0, 10, "d", "'source': null");
    appendChange(1, 11, "c", "'ts_ms': " + System.currentTimeMillis());
    fixture.sendChange("appends", 0, "{'hub': 0, 'id': 11}", null);
    source.assertRows("*", "1|1", "3|0", "4|1", "6|0", "7|1", "9|0", "10|1", "11|1");
    source.assertErrors();
  }

  /** The row is in another partition than its deletion, as after a topic has gained partitions. */
  @Test
  void tombstoneThatIsReadWithoutItsDeletionRestoresNoRow() throws Exception {
    MirroredSource source =
        new MirroredSource(fixture, "repeats", "id INTEGER PRIMARY KEY", DEBEZIUM);
    source.enableLogAppendTime();
    String change = "{'op': '%s', '%s': {'id': %d}, 'ts_ms': %d}";
    List<String> keys = List.of("{'id': 0}", "{'id': 1}", "{'id': 2, 'hub': 5}");
    long millis = System.currentTimeMillis() - 1000;
    for (int id = 0; id < keys.size(); id++) {
      fixture.sendChange("repeats", 0, keys.get(id), change.formatted("c", "after", id, millis));
    }
    // Compaction has removed the deletion of this row.
    fixture.sendChange("repeats", 1, keys.getFirst(), null);
    for (int id = 1; id < keys.size(); id++) {
      fixture.sendChange(
          "repeats", 1, keys.get(id), change.formatted("d", "before", id, millis + 1));
      fixture.waitUntilCommitted("repeats_view");
      fixture.executeSql("PAUSE JOB repeats_view", "RESUME JOB repeats_view");
      fixture.sendChange("repeats", 1, keys.get(id), null);
    }
    source.assertRows("*");
  }

  /** A mirror gives each record the time at which it copies the record's partition. */
  @Test
  void rowOutlastsTheDeletionThatAMirrorCopiesLater() throws Exception {
    MirroredSource source =
        new MirroredSource(fixture, "copies", "id INTEGER PRIMARY KEY, hub INTEGER", DEBEZIUM);
    long millis = System.currentTimeMillis() - 1000;
    String change = "{'op': '%s', '%s': {'id': 1, 'hub': %d}, 'ts_ms': %d}";
    String key = "{'id': 1, 'hub': %d}";
    source.sendChange(1, millis + 10, key.formatted(1), change.formatted("c", "after", 1, millis));
    source.sendChange(0, millis + 20, key.formatted(0), change.formatted("d", "before", 0, millis));
    source.sendChange(key.formatted(0), null);
    source.assertRows("*", "1|1");

    // The topic has gained a partition, and the mirror lags by more than the row has existed.
    source.sendChange(
        0, millis + 30, key.formatted(1), change.formatted("d", "before", 1, millis + 1));
    source.assertRows("*");
  }

  /** Debezium sends its records some time after it has set the time of their envelopes. */
  @Test
  void rowOutlastsTheTombstoneOfItsEarlierRecordKey() throws Exception {
    MirroredSource source = sendCompactedMove("compacted_moves", 500);
    source.assertFailureAndResume("outside the primary key", "tombstone_order = 'estimated'");
    source.assertRows("*", "1");

    // The topic has gained a partition, in which compaction has left only a later tombstone.
    long millis = System.currentTimeMillis() - 120_000;
    String key = "{'id': 2, 'hub': 1}";
    source.sendChange(
        1, millis, key, "{'op': 'c', 'after': {'id': 2}, 'ts_ms': %d}".formatted(millis));
    source.sendChange(key, null);
    source.assertRows("*", "1");
  }

  /**
   * Sends what compaction leaves of a row that has moved to another record key: the row, and a
   * tombstone whose timestamp follows the change by {@code delayMillis}.
   */
  private static MirroredSource sendCompactedMove(String name, long delayMillis) throws Exception {
    MirroredSource source = new MirroredSource(fixture, name, "id INTEGER PRIMARY KEY", DEBEZIUM);
    long millis = System.currentTimeMillis();
    source.sendChange(0, millis, "{'id': 1, 'hub': 0}", null);
    source.sendChange(
        1,
        millis,
        "{'id': 1, 'hub': 1}",
        "{'op': 'c', 'after': {'id': 1}, 'ts_ms': %d}".formatted(millis - delayMillis));
    return source;
  }

  /** Appends a change in a later millisecond than the previous one. The hub is the partition. */
  private static void appendChange(int hub, int id, String operation, String origin)
      throws Exception {
    Thread.sleep(2);
    String row = "{'hub': %d, 'id': %d}".formatted(hub, id);
    boolean isDeletion = operation.equals("d");
    String change =
        "{'op': '%s', '%s': %s, %s}"
            .formatted(operation, isDeletion ? "before" : "after", row, origin);
    fixture.sendChange("appends", hub, row, change);
    if (isDeletion) {
      fixture.sendChange("appends", hub, row, null);
    }
  }

  @Test
  void keyThatCanBeBinaryDeletesNoRow() throws Exception {
    MirroredSource source =
        new MirroredSource(fixture, "binary_keys", "id BIGINT PRIMARY KEY", UPSERT);
    for (int id : new int[] {1, 2, 25, 77, 123}) {
      source.sendChange(null, "{'id': %d}".formatted(id));
    }
    // The Avro long 25, and the longs that end with the texts 123 and "1".
    for (String key : List.of("000000000732", "0000000001313233", "0000000001223122")) {
      source.sendBytes(HexFormat.of().parseHex(key), null);
    }
    source.sendBytes(MockSchemaRegistry.addPrefix(7, "77".getBytes(UTF_8)), null);
    source.sendBytes(MockSchemaRegistry.addPrefix(7, "{\"id\": 25}".getBytes(UTF_8)), null);
    source.assertRows("*", "1", "2", "123");
    source.assertErrors("can be binary", "can be binary", "can be binary");
  }

  @Test
  void timeWithoutOffsetIsInTheZoneOfTheCreatingSession() throws Exception {
    fixture.createTopic("zoned", 1);
    fixture.executeSql(
        "SET TimeZone = 'Europe/Berlin'; %s; RESET TimeZone"
            .formatted(
                fixture.formatCreateSource(
                    "zoned",
                    "zoned",
                    "id INTEGER PRIMARY KEY, at TIMESTAMPTZ",
                    DEBEZIUM,
                    "numeric_time_zone = 'Europe/Berlin'",
                    "\"timestamp_unit.at\" = 'milliseconds'")),
        "CREATE MATERIALIZED VIEW zoned_view AS TABLE zoned");
    String change = "{'op': 'c', 'after': {'at': '%s'}}";
    fixture.sendChange("zoned", 0, "1", change.formatted("1970-01-01T02:00:00"));
    fixture.sendChange("zoned", 0, "2", change.formatted("1970-01-01T02:00:00Z"));
    fixture.sendChange("zoned", 0, "3", "{'op': 'c', 'after': {'at': 7200000}}");
    String wrappedChange =
        """
        {'schema': {'type': 'struct', 'optional': false, 'fields': [{'field': 'after', 'type': 'struct', 'fields': [
          {'field': 'at', 'type': 'int64'%s}]}]},
         'payload': {'op': 'c', 'after': {'at': 7200000}}}
        """;
    fixture.sendChange(
        "zoned", 0, "4", wrappedChange.formatted(", 'name': 'io.debezium.time.Timestamp'"));
    // The schema shows that the database's column is an integer.
    fixture.sendChange("zoned", 0, "5", wrappedChange.formatted(""));
    fixture.waitUntilCommitted("zoned_view");
    for (String relation : List.of("zoned", "zoned_view")) {
      fixture.assertRows(
          "SELECT id, extract(epoch FROM at)::integer FROM " + relation,
          "1|3600",
          "2|7200",
          "3|3600",
          "4|3600",
          "5|7200");
    }
  }

  @Test
  void jsonNullIsNotSqlNull() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture,
            "nulls",
            "id INTEGER PRIMARY KEY, b JSONB NOT NULL, j JSON, a JSONB[]",
            DEBEZIUM);
    source.sendChange("1", "{'op': 'c', 'after': {'b': 'null', 'j': 'null', 'a': ['null', null]}}");
    source.assertRows("jsonb_typeof(b), j IS NULL, a[1] IS NULL, a[2] IS NULL", "null|f|f|t");
  }

  @Test
  void flattenedRowsHaveTheDeclaredEncodingOfBytes() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture,
            "signatures",
            "id BYTEA PRIMARY KEY, data BYTEA",
            UPSERT + ", binary_handling_mode = 'hex'");
    source.sendChange("{'id': '01'}", "{'id': '01', 'data': 'deadbeef'}");
    source.sendChange("{'id': '02'}", "{'id': '02', 'data': 'ff'}");
    source.sendChange("{'id': '02'}", null);
    source.assertRows("*", "\\x01|\\xdeadbeef");
  }

  @Test
  void hexadecimalBytesNeedTheirOption() throws Exception {
    MirroredSource source =
        new MirroredSource(fixture, "digests", "id INTEGER PRIMARY KEY, data BYTEA", DEBEZIUM);
    source.sendChange("1", "{'op': 'c', 'after': {'data': 'deadbeef'}}");
    source.assertFailureAndResume("hexadecimal or Base64", "binary_handling_mode = 'hex'");
    source.assertRows("*", "1|\\xdeadbeef");
  }

  @Test
  void unitsConvertTimesAndIntervals() throws Exception {
    MirroredSource source =
        new MirroredSource(
            fixture,
            "cutoffs",
            "id INTEGER PRIMARY KEY, t TIME, coarse TIME, gap INTERVAL",
            DEBEZIUM,
            "timestamp_unit = 'microseconds'",
            "\"timestamp_unit.coarse\" = 'milliseconds'");
    source.sendChange(
        "1", "{'op': 'c', 'after': {'t': 37800000000, 'coarse': 1500, 'gap': -60000000}}");
    source.sendChange("2", "{'op': 'c', 'after': {'t': 37800000}}");
    source.assertRows("*", "1|10:30:00|00:00:01.5|-00:01:00");
    source.assertErrors("timestamp_unit.t");
  }

  @Test
  void refusesInconsistentDefinitions() {
    Map.of(
            "id BIGINT, PRIMARY KEY (other)",
            "42703",
            "id BIGINT, PRIMARY KEY (id, id)",
            "42701",
            "id BIGINT PRIMARY KEY, PRIMARY KEY (id)",
            "42P16",
            "id JSONB PRIMARY KEY",
            "0A000",
            "id BIGINT",
            "22023",
            "id INTEGER METADATA FROM 'offset' PRIMARY KEY",
            "42804",
            "id TEXT METADATA FROM 'other' PRIMARY KEY",
            "22023")
        .forEach((columns, code) ->
            fixture.assertRefused(
                fixture.formatCreateSource("refused", "refused", columns, UPSERT), code));
    Map.of(
            "envelope = 'none'",
            "22023",
            "envelope = 'other'",
            "22023",
            UPSERT + ", format = 'csv'",
            "0A000",
            UPSERT + ", format = 'avro'",
            "22023",
            UPSERT + ", schema_registry_url = 'http://user:password@127.0.0.1'",
            "22023",
            UPSERT + ", schema_registry_username = 'user', schema_registry_password = 'text'",
            "22023")
        .forEach((options, code) ->
            fixture.assertRefused(
                fixture.formatCreateSource("refused", "refused", "id BIGINT PRIMARY KEY", options),
                code));
  }

  @Test
  void exampleRaisesAndWithdrawsOverdueAlerts() throws Exception {
    fixture.createTopic("orders", 1);
    fixture.createTopic("scans", 1);
    SinkTopic alerts = new SinkTopic(fixture, "overdue_alerts", 1);
    fixture.executeSql(
        Files.readString(Path.of("../examples/overdue_alerts.sql"))
            .replace(":'bootstrap_servers'", "'" + fixture.getCluster().getBootstrapServers() + "'")
            .split(";\n"));
    fixture.executeSql("INSERT INTO customers VALUES (7, 'a@example.com')");

    // Shipment 4 becomes overdue without an event.
    Instant earlier = Instant.now().minus(Duration.ofHours(3));
    String scan = "{'event_id': %1$d, 'shipment_id': %1$d, 'status': '%2$s', 'scan_time': '%3$s'}";
    fixture.sendEvents(
        "scans",
        0,
        scan.formatted(2, "loaded", earlier),
        scan.formatted(2, "loaded", earlier),
        scan.formatted(3, "delivered", earlier),
        scan.formatted(4, "loaded", earlier.plus(Duration.ofHours(1)).plusSeconds(6)));
    for (int id = 1; id <= 4; id++) {
      fixture.sendChange(
          "orders",
          0,
          "{'shipment_id': %d}".formatted(id),
          "{'op': 'c', 'after': {'shipment_id': %d, 'customer_id': 7, 'order_time': '%s'}}"
              .formatted(id, earlier));
    }
    String alert = "{\"shipment_id\":%d,\"email\":\"%s@example.com\",\"scan_count\":%d}";
    TestCluster.waitUntil(
        "three shipments are overdue",
        () ->
            Set.copyOf(alerts.readLatestValues())
                .equals(
                    Set.of(
                        alert.formatted(1, "a", 0),
                        alert.formatted(2, "a", 1),
                        alert.formatted(4, "a", 1))));

    fixture.sendChange("orders", 0, "{'shipment_id': 1}", "{'op': 'd'}");
    fixture.sendEvents("scans", 0, scan.formatted(2, "arrived", Instant.now()));
    fixture.executeSql("UPDATE customers SET email = 'b@example.com'");
    TestCluster.waitUntil(
        "one shipment is overdue",
        () -> Set.copyOf(alerts.readLatestValues()).equals(Set.of(alert.formatted(4, "b", 1))));
  }
}
