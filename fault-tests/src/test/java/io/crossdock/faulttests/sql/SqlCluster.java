package io.crossdock.faulttests.sql;

import io.crossdock.faulttests.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * The cluster of one test class. The property {@code crossdock.url} selects a running one instead.
 */
final class SqlCluster implements BeforeAllCallback, AfterAllCallback {
  private static final @Nullable String JDBC_URL = System.getProperty("crossdock.url");

  private final List<String> options;
  private @Nullable TestCluster cluster;

  SqlCluster(String... options) {
    this.options = Stream.concat(Stream.of("--masters=1"), Stream.of(options)).toList();
  }

  static void useNewSchema(Connection connection) {
    String schema = "test_" + UUID.randomUUID().toString().replace("-", "");
    Outcome.requireSuccess(connection, "CREATE SCHEMA " + schema);
    Outcome.requireSuccess(connection, "SET search_path = " + schema);
    Outcome.requireSuccess(connection, "SET TIME ZONE 'UTC'");
  }

  Connection openConnection() throws SQLException {
    return cluster == null ? DriverManager.getConnection(JDBC_URL) : cluster.openConnection();
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    if (JDBC_URL == null) {
      cluster =
          TestCluster.start(
              context.getRequiredTestClass().getSimpleName(), options.toArray(String[]::new));
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (cluster != null) {
      cluster.close();
    }
  }
}
