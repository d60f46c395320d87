package io.crossdock.faulttests.transaction;

import static io.crossdock.faulttests.transaction.Interleaving.executeSql;
import static io.crossdock.testing.SqlAssertions.assertSqlError;

import io.crossdock.faulttests.transaction.Interleaving.Client;
import io.crossdock.faulttests.transaction.TransactionGenerator.Pattern;
import io.crossdock.faulttests.transaction.TransactionModel.Operation;
import io.crossdock.testing.StreamFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves two and three generated transactions, for every pair of patterns. One thread runs all
 * steps, so a seed determines the outcome. Other seeds: {@code -DfirstSeed=2}.
 */
class TransactionInterleavingTest {
  private static final long SEED = Long.getLong("firstSeed", 1);

  private static final List<Connection> connections = new ArrayList<>();
  private static StreamFixture fixture;
  private static Path copiedFile;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    fixture = new StreamFixture("TransactionInterleavingTest", "--masters=1", "--workers=1");
    copiedFile =
        Files.writeString(directory.resolve("keys.csv"), ModelStatements.COPIED_KEY + "\n");
    // The last connection reads the committed tables.
    for (int i = 0; i < 4; i++) {
      connections.add(fixture.getCluster().openConnection());
    }
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
    fixture.close();
  }

  @AfterEach
  void rollBackTransactions() throws SQLException {
    for (Connection connection : connections) {
      executeSql(connection, "ROLLBACK");
    }
  }

  private static String selectUpdateMode(long seed) {
    return seed % 3 == 0 ? "copy-on-write" : "merge-on-read";
  }

  static Stream<Arguments> listPatternPairs() {
    Random seeds = new Random(SEED);
    return Stream.of(Pattern.values())
        .flatMap(first ->
            Stream.of(Pattern.values())
                .map(second -> Arguments.of(first, second, seeds.nextLong(Long.MAX_VALUE))));
  }

  static Stream<Arguments> listPatterns() {
    Random seeds = new Random(SEED);
    return Stream.of(Pattern.values())
        .map(pattern -> Arguments.of(pattern, seeds.nextLong(Long.MAX_VALUE)));
  }

  @ParameterizedTest
  @MethodSource("listPatternPairs")
  void outcomeIsSerialOrDocumented(Pattern first, Pattern second, long seed) throws SQLException {
    Random random = new Random(seed);
    TransactionGenerator generator = new TransactionGenerator(random, copiedFile);
    Interleaving interleaving =
        new Interleaving(connections.getLast(), "seed_" + seed, selectUpdateMode(seed));
    List<List<Operation>> transactions =
        new ArrayList<>(
            List.of(generator.generateTransaction(first), generator.generateTransaction(second)));
    if (random.nextInt(3) == 0) {
      transactions.add(generator.generateTransaction(generator.choosePattern()));
    }
    for (Client client : scheduleSteps(interleaving, transactions, random)) {
      client.runStep();
    }
  }

  /** The second transaction either creates the sink, or follows its creation and may drop it. */
  @ParameterizedTest
  @MethodSource("listPatterns")
  void outcomeBesideASinkIsSerialOrDocumented(Pattern pattern, long seed) throws Exception {
    Random random = new Random(seed);
    TransactionGenerator generator = new TransactionGenerator(random, copiedFile);
    String topic = "events_" + seed;
    fixture.createSource(topic, 1, "id INTEGER");
    Interleaving interleaving =
        new Interleaving(connections.getLast(), "sink_seed_" + seed, selectUpdateMode(seed));
    List<Operation> operations = generator.generateTransaction(Pattern.APPEND);
    Operation creation = ModelStatements.createSink("a", topic);
    if (random.nextInt(3) == 0) {
      operations.addFirst(creation);
    } else {
      for (Client creator : scheduleSteps(interleaving, List.of(List.of(creation)), random)) {
        creator.runStep();
      }
      if (random.nextBoolean()) {
        operations.addFirst(ModelStatements.dropSink(topic));
      }
    }
    int eventCount = 0;
    for (Client client :
        scheduleSteps(
            interleaving, List.of(generator.generateTransaction(pattern), operations), random)) {
      client.runStep();
      if (interleaving.hasSink() && random.nextBoolean() && eventCount++ < 3) {
        int key = generator.generateValue();
        fixture.sendEvents(topic, 0, "{'ts': '2026-01-01 00:00:00', 'id': %d}".formatted(key));
        fixture.waitUntilCommitted(topic + "_sink");
        interleaving.checkEvent(key);
      }
    }
    fixture.executeSql("DROP SOURCE %s CASCADE".formatted(topic));
  }

  /** Returns each client once per step. The first transaction starts first and commits last. */
  private static List<Client> scheduleSteps(
      Interleaving interleaving, List<List<Operation>> transactions, Random random) {
    List<Client> steps = new ArrayList<>();
    for (int i = 0; i < transactions.size(); i++) {
      Client client =
          interleaving.new Client(connections.get(i), random.nextInt(4) == 0, transactions.get(i));
      steps.addAll(Collections.nCopies(client.countSteps(), client));
    }
    int firstStepCount = steps.getFirst().countSteps();
    Collections.shuffle(steps.subList(firstStepCount, steps.size()), random);
    // The others run between two steps of the first, or else all steps are mixed.
    Collections.rotate(steps, -1 - random.nextInt(firstStepCount - 1));
    if (random.nextInt(4) == 0) {
      Collections.shuffle(steps.subList(1, steps.size() - 1), random);
    }
    return steps;
  }

  @Test
  void repeatedNameInDropMeansOneMaterializedView() throws Exception {
    fixture.createSource("scans", 1, "id INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW totals AS SELECT id FROM scans",
        "GRANT SELECT ON scans TO public");
    try (Connection user = connectNewUser("dropper")) {
      executeSql(
          user,
          "SET search_path = dropper, public; CREATE MATERIALIZED VIEW dropper.totals AS SELECT id FROM scans");
      executeSql(user, "DROP MATERIALIZED VIEW totals, totals");
    }
    fixture.assertRows("SELECT schema_name FROM system.tables WHERE name = 'totals'", "public");
    fixture.executeSql("DROP SOURCE scans CASCADE");
  }

  @Test
  void repeatableReadOpensNoErrorTableOfADroppedView() throws Exception {
    fixture.createSource("payments", 1, "id INTEGER, card TEXT");
    fixture.executeSql(
        "CREATE VIEW payment_ids AS SELECT id FROM payments",
        "GRANT SELECT ON payment_ids TO public");
    try (Connection user = connectNewUser("analyst")) {
      executeSql(user, "CREATE MATERIALIZED VIEW analyst.ids AS SELECT id FROM payment_ids");
      executeSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT s");
      fixture.executeSql("DROP MATERIALIZED VIEW analyst.ids", "DROP SOURCE payments");
      assertSqlError(
          () -> executeSql(user, "TABLE analyst.ids_errors"), "42501", "the error table");
      executeSql(user, "ROLLBACK TO s");
      assertSqlError(() -> executeSql(user, "TABLE payment_ids"), "42P01", "the dropped source");
    }
  }

  /** Creates a user who owns a schema of the same name. */
  private static Connection connectNewUser(String name) throws SQLException {
    fixture.executeSql(
        "CREATE USER %1$s PASSWORD 'x'; CREATE SCHEMA %1$s AUTHORIZATION %1$s".formatted(name));
    Map<String, String> environment = fixture.getCluster().getEnvironment();
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%s/crossdock"
            .formatted(environment.get("PGHOST"), environment.get("PGPORT")),
        name,
        "x");
  }
}
