package io.crossdock.bench.nexmark;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.cluster.ThreadTimes;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.runtime.RunClock;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.regex.Pattern;

/** Views that read their topics from the start, in a schema that {@link #close} drops. */
final class BacklogViews implements AutoCloseable {

  private static final Pattern CREATION_PATTERN =
      Pattern.compile("^CREATE ((?:SOURCE|SINK|MATERIALIZED VIEW) \\w+)");

  private final SqlClient client;
  private final List<String> createdObjects = new ArrayList<>();
  private final Map<String, String> queriesByView;

  BacklogViews(SqlClient client, Map<String, String> queriesByView) throws SQLException {
    this.client = client;
    this.queriesByView = queriesByView;
    client.executeSql("CREATE SCHEMA nexmark");
    client.executeSql("SET search_path = nexmark");
  }

  void createObject(String statement) throws SQLException {
    client.executeSql(statement);
    CREATION_PATTERN
        .matcher(statement)
        .results()
        .forEach(match -> createdObjects.add(match.group(1)));
  }

  /** Creates the views together, so that they share the readers of their sources. */
  void createViews(List<String> setupStatements) throws SQLException {
    for (String statement : setupStatements) {
      createObject(statement);
    }
    client.executeSql("BEGIN");
    for (Map.Entry<String, String> view : queriesByView.entrySet()) {
      createObject("CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
    }
  }

  /** Starts the created views, and measures {@code processes} until every event is committed. */
  Measurement measureViews(List<ProcessHandle> processes)
      throws SQLException, InterruptedException {
    DoubleSupplier cpuSeconds =
        () -> processes.stream().mapToDouble(ThreadTimes::readCpuSecondsWithoutCompiler).sum();
    RunClock clock = new RunClock();
    double startCpuSeconds = cpuSeconds.getAsDouble();
    client.executeSql("COMMIT");
    for (String name : queriesByView.keySet()) {
      waitUntilCurrent(name);
    }
    return new Measurement(cpuSeconds.getAsDouble() - startCpuSeconds, clock.getSeconds());
  }

  private void waitUntilCurrent(String name) throws SQLException, InterruptedException {
    String isCurrent =
        "SELECT coalesce(bool_and(coalesce(committed_offset = end_offset AND checkpoint_id IS NOT NULL, false)), false)::integer FROM system.source_offsets WHERE view_name = '%s'"
            .formatted(name);
    String failureCount =
        "SELECT count(*) FROM system.streams WHERE name = '%s' AND state = 'failed'"
            .formatted(name);
    while (client.executeSql(isCurrent).getLong(0, 0) == 0) {
      if (client.executeSql(failureCount).getLong(0, 0) != 0) {
        throw new SQLException("the view %s has failed".formatted(name));
      }
      Thread.sleep(500);
    }
  }

  Check compareWithBatchQuery(String name) throws SQLException {
    String actual = computeDigest("TABLE " + name);
    String expected = computeDigest(requireNonNull(queriesByView.get(name)));
    return Check.of(
        name + " equals its batch query",
        actual,
        actual.equals(expected) ? List.of() : List.of("expected " + expected));
  }

  long countRows(String name) throws SQLException {
    return client.executeSql("SELECT count(*) FROM " + name).getLong(0, 0);
  }

  private String computeDigest(String query) throws SQLException {
    String sql =
        "SELECT count(*) || ' rows, ' || coalesce(sum(translate(left(md5(r::text), 12), 'abcdef', '123456')::bigint), 0) FROM (%s) r"
            .formatted(query);
    return client.mapRows(sql, row -> row.getString(1)).getFirst();
  }

  @Override
  public void close() throws SQLException {
    for (String object : createdObjects.reversed()) {
      client.executeSql("DROP " + object);
    }
    client.executeSql("DROP SCHEMA nexmark CASCADE");
  }
}
