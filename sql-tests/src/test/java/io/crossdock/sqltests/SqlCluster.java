package io.crossdock.sqltests;

import io.crossdock.testing.SqlEndpoint;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * The cluster of one test class, with one master. Its nodes run in the test's JVM, unless the
 * property {@code crossdock.clusterOptions} has options of {@code cluster start} for a cluster of
 * processes, or {@code crossdock.url} selects a running cluster.
 */
public final class SqlCluster implements SqlEndpoint, BeforeAllCallback, AfterAllCallback {
  private static final @Nullable String JDBC_URL = System.getProperty("crossdock.url");
  private static final @Nullable String CLUSTER_OPTIONS =
      System.getProperty("crossdock.clusterOptions");
  private static final int DEFAULT_WORKER_COUNT = 2;

  private final int workerCount;
  private SqlEndpoint cluster;

  public SqlCluster() {
    this(DEFAULT_WORKER_COUNT);
  }

  public SqlCluster(int workerCount) {
    this.workerCount = workerCount;
  }

  static void useNewSchema(Connection connection) {
    String schema = "test_" + UUID.randomUUID().toString().replace("-", "");
    Outcome.requireSuccess(connection, "CREATE SCHEMA " + schema);
    Outcome.requireSuccess(connection, "SET search_path = " + schema);
    Outcome.requireSuccess(connection, "SET TIME ZONE 'UTC'");
  }

  @Override
  public Connection openConnection() throws SQLException {
    return cluster.openConnection();
  }

  public TestCluster getProcessCluster() {
    if (cluster instanceof TestCluster processCluster) {
      return processCluster;
    }
    throw new IllegalStateException("a cluster of processes requires -Dcrossdock.clusterOptions");
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    if (JDBC_URL != null) {
      cluster = () -> DriverManager.getConnection(JDBC_URL);
    } else if (CLUSTER_OPTIONS != null) {
      cluster =
          TestCluster.start(
              context.getRequiredTestClass().getSimpleName(),
              "--masters=1 --workers=%d %s".formatted(workerCount, CLUSTER_OPTIONS).split(" "));
    } else {
      cluster = new InProcessEndpoint(workerCount);
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    if (cluster instanceof AutoCloseable startedCluster) {
      startedCluster.close();
    }
  }
}
