package io.crossdock.cli.cluster;

import com.google.common.collect.Sets;
import io.crossdock.cli.command.CommandException;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.scheduler.membership.MasterChanges;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Changes the masters of a running local cluster. The caller holds the directory's lock. An
 * interrupted change can be repeated.
 */
final class MasterReplacement {
  private static final String NOT_IN_PREREQUISITE_STATE = "55000";

  private final ClusterDirectory directory;

  MasterReplacement(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    if (directory.readSpec().isDistributed()) {
      throw new CommandException(
          "the masters of a cluster with --hosts cannot be changed by this command");
    }
  }

  void addMaster(String name) throws IOException, InterruptedException {
    ClusterSpec previous = directory.readSpec();
    String nextName = new Node(NodeRole.MASTER, previous.masterCount() + 1).getName();
    ClusterSpec spec =
        name.equals(nextName)
            ? previous.withMasters(previous.masterCount() + 1, previous.droppedMasterNumbers())
            : previous;
    Node node = spec.listNodes(NodeRole.MASTER).getLast();
    if (!node.getName().equals(name)) {
      throw new CommandException(
          "the name of the next master is %s, not %s".formatted(nextName, name));
    } else if (spec.listNodes(NodeRole.MASTER).size() > MasterChanges.MAX_MASTER_COUNT) {
      throw new CommandException(
          "a cluster can have at most %d masters".formatted(MasterChanges.MAX_MASTER_COUNT));
    }
    NodeProcesses processes = new NodeProcesses(directory, spec);
    EngineNodes engineNodes = new EngineNodes(directory, spec, processes);
    String sql =
        "ALTER CLUSTER ADD MASTER \"%s\" AT '%s'"
            .formatted(name, spec.getAddress(Endpoint.MASTER_RPC, node));
    try (Connection connection = connectToOthers(spec, node);
        Statement statement = connection.createStatement()) {
      directory.writeSpec(spec);
      if (processes.findProcess(node).isEmpty()) {
        engineNodes.startMaster(node);
      }
      processes.waitUntil(name + " answers the other masters", () -> tryExecute(statement, sql));
    } catch (SQLException e) {
      throw new CommandException("could not add %s: %s".formatted(name, e.getMessage()), e);
    }
    engineNodes.waitUntilReady();
  }

  void dropMaster(String name) throws IOException, InterruptedException {
    ClusterSpec spec = directory.readSpec();
    Node node = spec.getNode(name);
    List<Node> others = new ArrayList<>(spec.listNodes(NodeRole.MASTER));
    if (!others.remove(node) || others.isEmpty()) {
      throw new CommandException(name + " is not one of several masters");
    }
    NodeProcesses processes = new NodeProcesses(directory, spec);
    try (Connection connection = connectToOthers(spec, node);
        Statement statement = connection.createStatement()) {
      // The master drains first, unless the change needs its vote.
      if (processes.listRunningNodes(others).size() > (others.size() + 1) / 2) {
        processes.findProcess(node).ifPresent(ProcessHandle::destroy);
        processes.waitUntil(name + " has drained", () -> processes.findProcess(node).isEmpty());
      }
      statement.execute("ALTER CLUSTER DROP MASTER \"%s\"".formatted(name));
    } catch (SQLException e) {
      throw new CommandException("could not drop %s: %s".formatted(name, e.getMessage()), e);
    }
    processes.stopProcesses(List.of(node));
    directory.writeSpec(
        spec.withMasters(
            spec.masterCount(), Sets.union(spec.droppedMasterNumbers(), Set.of(node.number()))));
  }

  private Connection connectToOthers(ClusterSpec spec, Node excluded)
      throws IOException, SQLException {
    String addresses =
        spec.listNodes(NodeRole.MASTER).stream()
            .filter(node -> !node.equals(excluded))
            .map(node -> spec.getAddress(Endpoint.SQL, node))
            .collect(Collectors.joining(","));
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/%s".formatted(addresses, SessionFactory.DATABASE_NAME),
        EngineNodes.ADMIN_USER,
        directory.readSecret(ClusterDirectory.Secret.ADMIN_PASSWORD));
  }

  private static boolean tryExecute(Statement statement, String sql) {
    try {
      statement.execute(sql);
      return true;
    } catch (SQLException e) {
      if (NOT_IN_PREREQUISITE_STATE.equals(e.getSQLState())) {
        return false;
      }
      throw new CommandException("%s failed: %s".formatted(sql, e.getMessage()), e);
    }
  }
}
