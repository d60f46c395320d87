package io.crossdock.testing;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** The cluster of one test class, with assertions on the results of statements. */
public final class StatementCluster implements BeforeAllCallback, AfterAllCallback {
  private final String[] options;
  private @Nullable TestCluster cluster;

  public StatementCluster(String... options) {
    this.options =
        Stream.concat(Stream.of("--masters=1"), Stream.of(options)).toArray(String[]::new);
  }

  public TestCluster getCluster() {
    return requireNonNull(cluster);
  }

  public Connection connectAdmin() throws SQLException {
    return getCluster().openConnection();
  }

  public Connection connectUser(String userName, String password) throws SQLException {
    Map<String, String> environment = getCluster().getEnvironment();
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%s/crossdock"
            .formatted(environment.get("PGHOST"), environment.get("PGPORT")),
        userName,
        password);
  }

  /** Returns the update count of the first statement. */
  public static int executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  public static List<String> queryRows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(TestCluster.formatRow(result));
      }
      return rows;
    }
  }

  public static AbstractThrowableAssert<?, ?> assertSqlState(
      Connection connection, String sql, String expectedState) {
    return assertSqlError(() -> executeSql(connection, sql), expectedState, sql);
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    cluster = TestCluster.start(context.getRequiredTestClass().getSimpleName(), options);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (cluster != null) {
      cluster.close();
    }
  }
}
