package io.crossdock.sqltests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.crossdock.sqltests.SqlCluster;
import io.crossdock.testing.PostgresServer;
import io.crossdock.testing.differential.DatabasePair;
import io.crossdock.testing.differential.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares functions, casts and errors with PostgreSQL. Each line of a case file is a query, or an
 * expression over the table of {@code samples.sql}; {@code ;;} separates several. Values must have
 * the same type and text; on a line that starts with {@code approx}, numbers need only agree to 12
 * digits.
 */
class FunctionDifferentialTest {
  private static final Path CASES = Path.of("src", "test", "resources", "differential");
  private static final int SAMPLE_COUNT = 10;
  private static final String ACCEPTED = "accepted";

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static PostgresServer postgres;
  private static DatabasePair pair;

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    postgres = new PostgresServer();
    pair = new DatabasePair(postgres.openConnection(), CLUSTER.openConnection());
    pair.executeSql("SET TIME ZONE 'UTC'");
    pair.executeSql(Files.readString(CASES.resolve("samples.sql")));
  }

  @AfterAll
  static void stopServers() throws IOException, SQLException {
    try (var _ = postgres;
        var _ = pair) {
      // Each resource that was opened is closed.
    }
  }

  @ParameterizedTest
  @CsvSource({
    "numbers, UTC",
    "strings, UTC",
    "dates, UTC",
    "dates, Europe/Berlin",
    "formatting, America/New_York",
    "collections, UTC",
    "aggregates, UTC",
    "queries, UTC",
    "json_paths, UTC"
  })
  void agreesWithPostgres(String fileName, String timeZone) throws IOException, SQLException {
    pair.executeSql("SET TIME ZONE '" + timeZone + "'");
    List<String> differences = new ArrayList<>();
    for (String line : Files.readAllLines(CASES.resolve(fileName + ".txt"))) {
      if (!line.isBlank() && !line.startsWith("--")) {
        for (String expression : line.replaceFirst("^approx ", "").split(" ;; ")) {
          String difference = compareExpression(expression, line.startsWith("approx "));
          if (difference != null) {
            differences.add(expression + "\n    " + difference);
          }
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Moscow",
    "Europe/Berlin",
    "Europe/Dublin",
    "Europe/Istanbul",
    "America/New_York",
    "America/Cancun",
    "Asia/Kolkata",
    "Asia/Kathmandu",
    "Australia/Sydney",
    "Pacific/Guam",
    "Etc/GMT+3",
    "UTC",
    "gmt",
    "EST",
    "UTC+3",
    "<+02>-02"
  })
  void printsTheZoneAbbreviationOfEachTime(String timeZone) throws SQLException {
    pair.executeSql("SET TIME ZONE '" + timeZone + "'");
    assertThat(
            compareExpression(
                "SELECT to_char(timestamptz '1880-01-15 00:00+00' + i * interval '3000 hours', 'TZ tz OF') FROM generate_series(0, 600) i ORDER BY i",
                false))
        .isNull();
    pair.executeSql("SET TIME ZONE 'UTC'");
  }

  /**
   * The first line of the file creates the tables. After a statement, {@code ==>} precedes
   * Crossdock's outcome if that is not PostgreSQL's SQLSTATE.
   */
  @Test
  void rejectsWhatPostgresRejects() throws IOException, SQLException {
    List<String> lines = Files.readAllLines(CASES.resolve("rejected.txt"));
    pair.executeSql(lines.getFirst());
    List<String> differences = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      for (String testCase :
          Splitter.on(" ;; ").omitEmptyStrings().split(line.startsWith("--") ? "" : line)) {
        List<String> parts = Splitter.on(" ==> ").splitToList(testCase);
        String postgresState = runAndRollBack(pair.postgres(), parts.getFirst());
        String state = runAndRollBack(pair.crossdock(), parts.getFirst());
        if (postgresState.equals(ACCEPTED)
            || !state.equals(parts.size() == 1 ? postgresState : parts.getLast())) {
          differences.add(
              "%s: PostgreSQL %s, Crossdock %s".formatted(testCase, postgresState, state));
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  /** Returns the SQLSTATE of the statement's error, or {@link #ACCEPTED}. */
  private static String runAndRollBack(Connection connection, String sql) throws SQLException {
    DatabasePair.executeSql(connection, "BEGIN");
    Outcome outcome = Outcome.runQuery(connection, sql);
    DatabasePair.executeSql(connection, "ROLLBACK");
    return outcome.isError() ? outcome.sqlState() : ACCEPTED;
  }

  private static String compareExpression(String expression, boolean isApproximate) {
    String sql =
        expression.startsWith("SELECT ") || expression.startsWith("WITH ")
            ? expression
            : "SELECT id, %s FROM samples ORDER BY id".formatted(expression);
    Outcome expected = Outcome.runQuery(pair.postgres(), sql);
    if (!expected.isError() || sql.equals(expression) || expected.sqlState().startsWith("42")) {
      return expected.findDifference(Outcome.runQuery(pair.crossdock(), sql), isApproximate);
    }
    // One failing row hides the others.
    return IntStream.rangeClosed(1, SAMPLE_COUNT)
        .mapToObj(id -> {
          String difference =
              compareExpression(
                  "SELECT %s FROM samples WHERE id = %d".formatted(expression, id), isApproximate);
          return difference == null ? null : "id " + id + ": " + difference;
        })
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
