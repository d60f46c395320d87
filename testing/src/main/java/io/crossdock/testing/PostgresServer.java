package io.crossdock.testing;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A private PostgreSQL server on loopback, whose answers are the expected ones. */
public final class PostgresServer implements AutoCloseable {
  /** Debian keeps the server programs outside the search path. */
  private static final String FIND_INITDB =
      "command -v initdb || ls /usr/lib/postgresql/*/bin/initdb";

  private final Path initdbPath;
  private final Path directory;
  private final String password = UUID.randomUUID().toString();
  private final int port;

  /** Starts a server, or skips the calling test if PostgreSQL is not installed. */
  public PostgresServer() throws IOException {
    Prerequisites.requireProgram(FIND_INITDB, "postgresql");
    initdbPath =
        Path.of(
                CommandResult.readOutput(List.of("sh", "-c", FIND_INITDB))
                    .lines()
                    .findFirst()
                    .orElseThrow())
            .toRealPath();
    directory = Files.createTempDirectory("crossdock-postgres");
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    if (isRoot()) {
      CommandResult.readOutput(List.of("chown", "-R", "nobody", directory.toString()));
    }
    port = TestPorts.takeFreePort();
    runProgram(
        "initdb",
        "--username=postgres",
        "--auth=scram-sha-256",
        "--pwfile=" + passwordFile,
        "--encoding=UTF8",
        "--locale=C.UTF-8",
        "--no-sync");
    runProgram(
        "pg_ctl",
        "start",
        "--log=" + directory.resolve("log"),
        "--options=-p %d -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off -c jit=off"
            .formatted(port));
    // With Crossdock's database name, a statement can qualify a table alike on both.
    try (Connection connection = openConnection("postgres");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE crossdock");
    } catch (SQLException exception) {
      throw new IOException(exception);
    }
  }

  public int getPort() {
    return port;
  }

  /** Returns that of the superuser "postgres". */
  public String getPassword() {
    return password;
  }

  public Connection openConnection() throws SQLException {
    return openConnection("crossdock");
  }

  private Connection openConnection(String databaseName) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + databaseName, "postgres", password);
  }

  @Override
  public void close() throws IOException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
    LocalCluster.deleteDirectory(directory);
  }

  private void runProgram(String name, String... arguments) {
    // PostgreSQL does not run as root.
    List<String> command =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.addAll(
        List.of(
            initdbPath.resolveSibling(name).toString(), "--pgdata=" + directory.resolve("data")));
    command.addAll(List.of(arguments));
    CommandResult.readOutput(command);
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
