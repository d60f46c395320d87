package io.crossdock.faulttests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.faulttests.promises.Operation.Failure;
import io.crossdock.faulttests.promises.Operation.Kind;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * A SQL client that sends each statement to a random master, so that every master coordinates every
 * kind of statement, and records them. For one thread at a time.
 */
final class RecordingClient implements AutoCloseable {
  private static final Pattern URL_PATTERN = Pattern.compile("(jdbc:postgresql://)([^/]+)(/.*)");
  private static final int MAX_RECORDED_QUERY_ROW_COUNT = 20;
  private static final int FETCH_ROW_COUNT = 5_000;

  /** Gives the small tables of the workload plans with shuffles and many tasks. */
  private static final String SESSION_SETTINGS = "SET size_estimate_factor = 100";

  private interface Request {
    List<String> sendRequest(SqlClient client, String sql) throws SQLException;
  }

  private final class Master {
    final String address;
    final String url;
    final SqlClient client;
    long lastKnownOpenNanos;

    Master(String address, String url) {
      this.address = address;
      this.url = url;
      client =
          new SqlClient(() -> {
            lastKnownOpenNanos = history.readNanos();
            return openConnection(url);
          });
    }
  }

  private final List<Master> masters = new ArrayList<>();
  private final History history;
  private final String namePrefix;

  /** Each "$" in a statement is replaced by {@code namePrefix}. */
  RecordingClient(
      String jdbcUrl, Set<String> excludedAddresses, String namePrefix, History history) {
    this.history = history;
    this.namePrefix = namePrefix;
    Matcher url = URL_PATTERN.matcher(jdbcUrl);
    if (!url.matches()) {
      throw new IllegalArgumentException("jdbcUrl must match " + URL_PATTERN);
    }
    for (String address : url.group(2).split(",", -1)) {
      if (!excludedAddresses.contains(address)) {
        masters.add(new Master(address, url.group(1) + address + url.group(3)));
      }
    }
  }

  List<String> listAddresses() {
    return masters.stream().map(master -> master.address).toList();
  }

  /** Returns a client of only the master at {@code address}. */
  RecordingClient createMasterClient(String address) {
    return new RecordingClient(getUrl(address), Set.of(), namePrefix, history);
  }

  /** Like {@link #createMasterClient}. The credentials must need no URL encoding. */
  RecordingClient createUserClient(String address, String user, String password) {
    String url = getUrl(address);
    // The driver uses the last value of a repeated parameter.
    return new RecordingClient(
        "%s%suser=%s&password=%s"
            .formatted(url, url.contains("?") ? "&" : "?", user.replace("$", namePrefix), password),
        Set.of(),
        namePrefix,
        history);
  }

  private String getUrl(String address) {
    return masters.get(listAddresses().indexOf(address)).url;
  }

  /** Runs {@code sql} once. A failure is part of the returned operation. */
  Operation executeSql(Kind kind, Object subject, String sql) {
    return recordRequest(
        kind,
        subject,
        sql,
        kind == Kind.QUERY || kind == Kind.BASELINE
            ? RecordingClient::readQueryResult
            : RecordingClient::readRows);
  }

  /** Like {@link #executeSql}, for a COPY FROM STDIN of {@code data}. */
  Operation executeCopy(Kind kind, Object subject, String sql, String data) {
    return recordRequest(
        kind,
        subject,
        sql,
        (client, resolvedSql) -> {
          CopyIn copy =
              client.getConnection().unwrap(PGConnection.class).getCopyAPI().copyIn(resolvedSql);
          byte[] bytes = data.getBytes(UTF_8);
          copy.writeToCopy(bytes, 0, bytes.length);
          copy.endCopy();
          return List.of();
        });
  }

  /** Runs {@code queries}, {@code delay} apart, in one REPEATABLE READ transaction. */
  Operation readSnapshot(List<String> queries, Duration delay) {
    return recordRequest(
        Kind.READ_SNAPSHOT,
        "",
        String.join(";", queries),
        (client, resolvedSql) -> {
          readRows(client, "BEGIN ISOLATION LEVEL REPEATABLE READ");
          List<String> results = new ArrayList<>();
          for (String query : resolvedSql.split(";", -1)) {
            if (!results.isEmpty()) {
              Uninterruptibles.sleepUninterruptibly(delay);
            }
            results.add(String.join(",", readRows(client, query)));
          }
          readRows(client, "COMMIT");
          return results;
        });
  }

  private Operation recordRequest(Kind kind, Object subject, String sql, Request request) {
    Master master = masters.get(ThreadLocalRandom.current().nextInt(masters.size()));
    String resolvedSql = sql.replace("$", namePrefix);
    List<String> rows = List.of();
    Failure failure = null;
    long startNanos = history.readNanos();
    try {
      rows = request.sendRequest(master.client, resolvedSql);
    } catch (SQLException exception) {
      failure =
          new Failure(
              requireNonNullElse(exception.getSQLState(), "08000"),
              String.valueOf(exception.getMessage()));
      // Discards a failed transaction.
      master.client.close();
    }
    Operation operation =
        new Operation(
            kind,
            subject.toString(),
            master.lastKnownOpenNanos,
            startNanos,
            history.readNanos(),
            master.address,
            resolvedSql,
            rows,
            failure);
    history.addOperation(operation);
    if (failure == null) {
      master.lastKnownOpenNanos = startNanos;
    }
    return operation;
  }

  @Override
  public void close() {
    masters.forEach(master -> master.client.close());
  }

  private static Connection openConnection(String url) throws SQLException {
    Properties properties = new Properties();
    // A machine that loses power does not close its connections.
    properties.setProperty("socketTimeout", "90");
    properties.setProperty("connectTimeout", "10");
    Connection connection = DriverManager.getConnection(url, properties);
    try (Statement statement = connection.createStatement()) {
      statement.execute(SESSION_SETTINGS);
    } catch (SQLException exception) {
      connection.close();
      throw exception;
    }
    return connection;
  }

  private static List<String> readRows(SqlClient client, String sql) throws SQLException {
    try (Statement statement = client.getConnection().createStatement()) {
      return statement.execute(sql) ? formatRows(statement.getResultSet()) : List.of();
    }
  }

  /** Fetches in parts, so that a fault can interrupt a result. A long result becomes its hash. */
  private static List<String> readQueryResult(SqlClient client, String sql) throws SQLException {
    Connection connection = client.getConnection();
    connection.setAutoCommit(false);
    List<String> rows;
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_ROW_COUNT);
      rows = formatRows(statement.executeQuery(sql));
    }
    connection.setAutoCommit(true);
    if (rows.size() <= MAX_RECORDED_QUERY_ROW_COUNT) {
      return rows;
    }
    return List.of(
        rows.size() + " rows, " + Hashing.sha256().hashString(String.join("\n", rows), UTF_8));
  }

  /** The text of a double identifies its bits. */
  private static List<String> formatRows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    int columnCount = result.getMetaData().getColumnCount();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= columnCount; column++) {
        row.add(result.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }
}
