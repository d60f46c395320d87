package io.crossdock.sqltests;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.frontend.postgres.PostgresServer;
import io.crossdock.master.InProcessCluster;
import io.crossdock.master.MasterServer;
import io.crossdock.testing.SqlEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** An {@link InProcessCluster} with one master and its PostgreSQL frontend. */
final class InProcessEndpoint implements SqlEndpoint, AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 1_000;

  private final Path directory;
  private final InProcessCluster cluster;
  private final PostgresServer frontend;

  InProcessEndpoint(int workerCount) throws IOException {
    Path parent = Files.createDirectories(Path.of("target", "clusters").toAbsolutePath());
    directory = Files.createTempDirectory(parent, "in-process-");
    cluster = new InProcessCluster(directory, 1, workerCount);
    MasterServer master = cluster.getMaster("master-1");
    frontend =
        PostgresServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            master.getSessionFactory(),
            master::waitForLeader,
            MAX_CONNECTION_COUNT);
  }

  @Override
  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/crossdock".formatted(frontend.getPort()),
        "admin",
        "test-password");
  }

  @Override
  public void close() throws IOException {
    frontend.close();
    cluster.close();
    LocalCluster.deleteDirectory(directory);
  }
}
