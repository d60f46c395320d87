package io.crossdock.faulttests.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After system.expire_snapshots, no file of the warehouse has a value that the table lacks. */
class ErasureTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("erasure", "--masters=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  /** Starts again if a file is deleted during the search. */
  private static boolean isInWarehouse(String value) throws IOException {
    Path warehouse = fixture.getCluster().getCommands().getDirectory().resolve("blobs");
    try (Stream<Path> paths = Files.walk(warehouse)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (readContent(file).contains(value)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException | UncheckedIOException _) {
      return isInWarehouse(value);
    }
  }

  /** Returns the bytes of a file, followed by the decompressed blocks of an Avro file. */
  private static String readContent(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    StringBuilder content = new StringBuilder(new String(bytes, ISO_8859_1));
    if (file.toString().endsWith(".avro")) {
      try (DataFileStream<Object> blocks =
          new DataFileStream<>(new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
        while (blocks.hasNext()) {
          content.append(ISO_8859_1.decode(blocks.nextBlock()));
        }
      }
    }
    return content.toString();
  }

  private static void eraseValue(String tableName, String value) throws Exception {
    assertThat(isInWarehouse(value)).isTrue();
    fixture.executeSql("CALL system.expire_snapshots('%s')".formatted(tableName));
    waitUntilErased(value);
  }

  @Test
  void erasesTheReplacedRowOfAMaterializedView() throws Exception {
    fixture.createSource("profiles", 1, "id INTEGER, email TEXT");
    String event = "{'ts': '2026-03-15 10:00:00', 'id': %d, 'email': '%s'}";
    fixture.sendEvents(
        "profiles",
        0,
        IntStream.range(0, 20_000)
            .mapToObj(id -> event.formatted(id, (id == 42 ? "zoe" : "c" + id) + "@example.com"))
            .toArray(String[]::new));
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW emails AS SELECT id, min(email) AS email, count(*) AS n FROM profiles GROUP BY id");
    fixture.waitUntilCommitted("emails");
    fixture.sendEvents("profiles", 0, event.formatted(42, ""));
    fixture.waitUntilCommitted("emails");

    fixture.executeSql("CALL system.expire_snapshots('emails')");
    TestCluster.waitUntil("no file has the email", () -> !isInWarehouse("zoe@example.com"));
    assertThat(isInWarehouse("c9@example.com")).isTrue();

    fixture.sendEvents("profiles", 0, event.formatted(42, "x"), event.formatted(43, "x"));
    fixture.waitUntilCommitted("emails");
    fixture.assertRows("SELECT count(*), sum(n) FROM emails", "20000|20003");
    fixture.assertRows("SELECT * FROM emails WHERE n > 1", "42||3", "43|c43@example.com|2");
  }

  @Test
  void erasesTheReplacedStateOfAGroupThatHavingRejects() throws Exception {
    fixture.createSource("logins", 1, "id INTEGER, email TEXT");
    String event = "{'ts': '2026-03-15 10:00:00', 'id': %d, 'email': '%s'}";
    fixture.sendEvents(
        "logins",
        0,
        IntStream.range(0, 20_000)
            .mapToObj(id -> event.formatted(id, id == 42 ? "Zq7#Xw9!Kp" : "c" + id))
            .toArray(String[]::new));
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW frequent AS SELECT id, min(email) AS email, count(*) AS n FROM logins GROUP BY id HAVING count(*) > 2");
    fixture.waitUntilCommitted("frequent");
    fixture.sendEvents("logins", 0, event.formatted(42, ""));
    fixture.waitUntilCommitted("frequent");

    fixture.executeSql("CALL system.expire_snapshots('frequent')");
    TestCluster.waitUntil("no file has the email", () -> !isInWarehouse("Zq7#Xw9!Kp"));

    fixture.sendEvents(
        "logins", 0, event.formatted(42, "x"), event.formatted(43, "x"), event.formatted(43, "x"));
    fixture.waitUntilCommitted("frequent");
    fixture.assertRows("SELECT * FROM frequent", "42||3", "43|c43|3");
  }

  /** The statement has the email in reverse, because the query history keeps its literals. */
  private static void createOrders(String tableName, String email) throws Exception {
    fixture.executeSql(
        "CREATE TABLE %s WITH (compression = 'uncompressed') AS SELECT id, CASE id WHEN 42 THEN reverse('%s') ELSE 'c' || id END AS email FROM generate_series(1, 300) id"
            .formatted(tableName, new StringBuilder(email).reverse()));
  }

  private static void expireSnapshots(String... names) throws Exception {
    for (String name : names) {
      fixture.executeSql("CALL system.expire_snapshots('%s')".formatted(name));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesARowThatADeletionVectorHides(boolean isOneTransaction) throws Exception {
    String table = "hidden_orders_" + isOneTransaction;
    String email = "Qw4#Tz8!" + isOneTransaction;
    createOrders(table, email);
    fixture.executeSql("ALTER TABLE %s SET (update_mode = 'merge-on-read')".formatted(table));
    String deletion = "DELETE FROM %s WHERE id = 42;".formatted(table);
    if (isOneTransaction) {
      fixture.executeSql(deletion + "CALL system.expire_snapshots('%s')".formatted(table));
      waitUntilErased(email);
    } else {
      fixture.executeSql(deletion);
      eraseValue(table, email);
    }
    fixture.assertRows("SELECT count(*) FROM " + table, "299");
  }

  @Test
  void erasesThePartitionValueOfARemovedDeletionVector() throws Exception {
    fixture.executeSql(
        "CREATE TABLE guests WITH (partitioning = 'name', update_mode = 'merge-on-read') AS SELECT id, CASE WHEN id < 3 THEN reverse('k7Rv2Pq9') ELSE 'x' END AS name FROM generate_series(1, 4) id",
        "DELETE FROM guests WHERE id = 1",
        "DELETE FROM guests WHERE id = 2");
    eraseValue("guests", "9qP2vR7k");
  }

  @Test
  void erasesTheKeyOfAnEmptyGroup() throws Exception {
    createOrders("group_orders", "Hx3#Lm5!Vb");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW order_counts AS SELECT email, count(*) FROM group_orders GROUP BY 1",
        "CREATE MATERIALIZED VIEW order_emails AS SELECT DISTINCT email FROM group_orders");
    String[] refreshes = {
      "REFRESH MATERIALIZED VIEW order_counts", "REFRESH MATERIALIZED VIEW order_emails"
    };
    fixture.executeSql(refreshes);
    fixture.executeSql("DELETE FROM group_orders WHERE id = 42");
    fixture.executeSql(refreshes);

    expireSnapshots("group_orders", "order_counts", "order_emails");

    waitUntilErased("Hx3#Lm5!Vb");
    fixture.assertRows(
        "SELECT count(*), (SELECT count(*) FROM order_emails) FROM order_counts", "299|299");
  }

  @Test
  void erasesARowThatTheViewsReceiveAfterTheCall() throws Exception {
    createOrders("late_orders", "Rt6#Nd2!Fs");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW late_customers AS SELECT id, email FROM late_orders",
        "CREATE MATERIALIZED VIEW late_emails AS SELECT email FROM late_customers WHERE id = 42",
        "REFRESH MATERIALIZED VIEW late_emails",
        "PAUSE JOB late_customers",
        "DELETE FROM late_orders WHERE id = 42");
    for (String name : List.of("late_orders", "late_customers", "late_emails")) {
      fixture.assertRefused("CALL system.expire_snapshots('%s')".formatted(name), "55006");
    }
    assertThat(isInWarehouse("Rt6#Nd2!Fs")).isTrue();

    fixture.executeSql("RESUME JOB late_customers");

    waitUntilErased("Rt6#Nd2!Fs");
    fixture.assertRows(
        "SELECT count(*), (SELECT count(*) FROM late_emails) FROM late_customers", "299|0");
  }

  @Test
  void erasesARowThatTheTransactionOfTheCallDeletes() throws Exception {
    createOrders("prompt_orders", "Wc8#Gk1!Jy");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW prompt_customers AS SELECT id, email FROM prompt_orders",
        "REFRESH MATERIALIZED VIEW prompt_customers");

    fixture.executeSql(
        "DELETE FROM prompt_orders WHERE id = 42; CALL system.expire_snapshots('prompt_customers')");
    expireSnapshots("prompt_orders");

    waitUntilErased("Wc8#Gk1!Jy");
    fixture.assertRows("SELECT count(*) FROM prompt_customers", "299");
  }

  @Test
  void erasureFailsUntilAnotherRolesPausedViewOfASourceIsResumed() throws Exception {
    createOrders("held_orders", "Bn5#Ys3!Dk");
    fixture.createSource("held_visits", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE USER holder PASSWORD 'holder'",
        "GRANT CREATE ON SCHEMA public TO holder",
        "GRANT SELECT ON held_orders, held_visits TO holder");
    fixture.executeAsRole(
        "holder",
        "CREATE MATERIALIZED VIEW held_total AS SELECT count(*) FROM (SELECT id FROM held_orders UNION ALL SELECT v FROM held_visits) t");
    fixture.waitForRows("TABLE held_total", "300");

    fixture.executeSql("PAUSE JOB held_total", "DELETE FROM held_orders WHERE id = 42");
    fixture.assertRefused("CALL system.expire_snapshots('held_orders')", "55006");
    fixture.executeSql("RESUME JOB held_total");
    waitUntilErased("Bn5#Ys3!Dk");
  }

  @Test
  void keepsTheSnapshotsOfTheTableOfASinkWhoseStateIsErased() throws Exception {
    fixture.createSource("visits", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE visitors (v INTEGER)",
        "CREATE MATERIALIZED VIEW visit_values AS SELECT v FROM visits",
        "CREATE SINK add_visitors INTO visitors AS SELECT DISTINCT v FROM visit_values");
    fixture.sendValues("visits", 1, 2);
    fixture.waitForRows("TABLE visitors", "1", "2");
    fixture.executeSql("PAUSE JOB add_visitors", "DELETE FROM visitors");
    String snapshotId =
        fixture
            .queryRows("SELECT snapshot_id FROM \"visitors$snapshots\" WHERE row_count = 2")
            .getFirst();
    fixture.sendValues("visits", 3);

    fixture.assertRefused("CALL system.expire_snapshots('add_visitors_errors')", "55006");
    fixture.executeSql("RESUME JOB add_visitors");

    fixture.waitForRows("TABLE visitors", "3");
    fixture.assertRows("SELECT v FROM visitors FOR VERSION AS OF " + snapshotId, "1", "2");
  }

  private static void waitUntilErased(String value) throws Exception {
    TestCluster.waitUntil("no file has " + value, () -> !isInWarehouse(value));
  }

  @Test
  void erasesADeletedPrimaryKey() throws Exception {
    String key = "Jv4#Qz8!Wy";
    fixture.createTopic("wallets", 2);
    fixture.executeSql(
        fixture.formatCreateSource(
            "wallets", "wallets", "email TEXT PRIMARY KEY, v INTEGER", "envelope = 'upsert'"),
        "CREATE MATERIALIZED VIEW balances AS SELECT v FROM wallets");
    fixture.sendChange("wallets", 0, key, "{'v': 1}");
    fixture.sendChange("wallets", 0, key, null);
    fixture.waitUntilCommitted("balances");
    fixture.sendChange("wallets", 0, "other", "{'v': 2}");
    fixture.waitUntilCommitted("balances");

    eraseValue("balances", key);
    fixture.sendChange("wallets", 0, key, "{'v': 3}");
    fixture.waitUntilCommitted("balances");
    fixture.assertRows("SELECT sum(v) FROM balances", "5");
  }

  @Test
  void acceptsBackdatedRecordsOfNewKeysAfterAnErasure() throws Exception {
    String erasedKey = "Gm2#Tx6!Bq";
    fixture.createTopic("cards", 2);
    fixture.executeSql(
        fixture.formatCreateSource(
            "cards", "cards", "id TEXT PRIMARY KEY, v INTEGER", "envelope = 'upsert'"),
        "CREATE MATERIALIZED VIEW card_values AS SELECT v FROM cards");
    long nowMillis = System.currentTimeMillis();
    sendCard(erasedKey, null, nowMillis - 60_000);
    for (int id = 0; id < 200; id++) {
      sendCard("old" + id, null, nowMillis - 60_000);
    }
    fixture.waitUntilCommitted("card_values");
    sendCard("other", "{}", nowMillis);
    fixture.waitUntilCommitted("card_values");
    eraseValue("card_values", erasedKey);

    for (int id = 0; id < 200; id++) {
      sendCard("new" + id, "{}", nowMillis - 120_000);
    }
    fixture.waitUntilCommitted("card_values");
    fixture.assertRows("SELECT count(*) FROM cards", "201");
    fixture.assertRows("SELECT count(*) FROM card_values", "201");
  }

  /** Selects the partition as no default partitioner does. */
  private static void sendCard(String key, @Nullable String value, long timestampMillis)
      throws Exception {
    fixture.sendRecord(
        new ProducerRecord<>(
            "cards",
            key.hashCode() & 1,
            timestampMillis,
            key.getBytes(ISO_8859_1),
            value == null ? null : value.getBytes(ISO_8859_1)));
  }

  @Test
  void erasesAPartitionValueOfAnEarlierLayoutAfterACompaction() throws Exception {
    fixture.executeSql(
        "CREATE TABLE members WITH (compression = 'uncompressed', partitioning = 'name') AS SELECT * FROM (VALUES (1, 'Kx7Qw2Zp'), (2, 'kept')) t (id, name)",
        "ALTER TABLE members SET (partitioning = 'bucket(id, 1)')",
        "INSERT INTO members VALUES (3, 'Kx7Qw2Zp')",
        "CALL system.rewrite_data_files('members')",
        "DELETE FROM members WHERE id <> 2");
    eraseValue("members", "Kx7Qw2Zp");
    fixture.assertRows("TABLE members", "2|kept");
  }

  @Test
  void erasesTheValuesOfDroppedColumnsWithOneRewrite() throws Exception {
    fixture.executeSql(
        "CREATE TABLE \"Customers\" WITH (compression = 'uncompressed') AS SELECT 'first secret' AS ssn, 1 AS \"Id\", ARRAY['second secret'] AS notes",
        "ALTER TABLE \"Customers\" DROP COLUMN ssn");
    eraseValue("\"Customers\"", "first secret");
    fixture.executeSql("ALTER TABLE \"Customers\" DROP COLUMN notes");
    eraseValue("\"Customers\"", "second secret");
    fixture.assertRows("TABLE \"Customers\"", "1");

    String snapshotQuery = "SELECT snapshot_id FROM \"Customers$snapshots\"";
    List<String> snapshotIds = fixture.queryRows(snapshotQuery);
    fixture.executeSql("CALL system.expire_snapshots('\"Customers\"')");
    assertThat(fixture.queryRows(snapshotQuery)).hasSize(1).isEqualTo(snapshotIds);
  }

  @Test
  void erasesTheDeletedRowsOfAnUpsertSourceAndOfATableFromTheirJoin() throws Exception {
    fixture.createTopic("accounts", 1);
    fixture.executeSql(
        fixture.formatCreateSource(
            "accounts", "accounts", "id INTEGER PRIMARY KEY, email TEXT", "envelope = 'upsert'"),
        "CREATE TABLE addresses AS SELECT * FROM (VALUES (1, 'kept'), (2, 'Rt5#Yu8!Lm'), (3, 'kept')) t (id, address)",
        "CREATE MATERIALIZED VIEW contacts AS SELECT * FROM accounts JOIN addresses USING (id)");
    for (int id = 1; id <= 3; id++) {
      fixture.sendChange(
          "accounts",
          0,
          Integer.toString(id),
          "{'email': '%s'}".formatted(id == 1 ? "Hb3#Nc6!Vd" : "kept"));
    }
    fixture.waitUntilCommitted("contacts");

    fixture.sendChange("accounts", 0, "1", null);
    fixture.executeSql(
        "DELETE FROM addresses WHERE id = 2", "CALL system.expire_snapshots('addresses')");
    fixture.waitForRows("TABLE contacts", "3|kept|kept");
    fixture.executeSql("CALL system.expire_snapshots('contacts')");
    TestCluster.waitUntil(
        "no file has a deleted value",
        () -> !isInWarehouse("Hb3#Nc6!Vd") && !isInWarehouse("Rt5#Yu8!Lm"));
  }
}
