package io.crossdock.metadata;

import io.crossdock.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Builds the configurations of masters that run inside a test's process. */
public final class TestConfigs {
  private static final int PORTS_PER_JVM = 250;

  /** Each test JVM has its own range, because a master does not hold its port while it restarts. */
  private static final int FIRST_PORT =
      Integer.parseInt(System.getenv().getOrDefault("CROSSDOCK_IN_PROCESS_BASE_PORT", "25200"))
          + (Integer.getInteger("crossdock.forkNumber", 1) - 1) * PORTS_PER_JVM;

  private TestConfigs() {}

  /** Returns a free loopback address for each name. */
  public static Map<String, NodeAddress> allocateAddresses(List<String> names) {
    Map<String, NodeAddress> addresses = new HashMap<>();
    while (addresses.size() < names.size()) {
      // Ports below the ephemeral range are not taken by outgoing connections during a restart.
      NodeAddress address =
          new NodeAddress(
              "127.0.0.1", FIRST_PORT + ThreadLocalRandom.current().nextInt(PORTS_PER_JVM));
      try (ServerSocket _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
        if (!addresses.containsValue(address)) {
          addresses.put(names.get(addresses.size()), address);
        }
      } catch (IOException _) {
        // The port is in use, so the loop draws another.
      }
    }
    return addresses;
  }

  public static MasterConfig buildConfig(
      String name,
      Map<String, NodeAddress> masters,
      Path directory,
      MasterConfig.StartupMode mode) {
    return buildConfig(name, masters, directory, mode, MasterConfig.AdmissionLimits.DEFAULT);
  }

  public static MasterConfig buildConfig(
      String name,
      Map<String, NodeAddress> masters,
      Path directory,
      MasterConfig.StartupMode mode,
      MasterConfig.AdmissionLimits limits) {
    return new MasterConfig(
        name,
        masters,
        directory.resolve(name),
        directory.resolve("warehouse").toString(),
        null,
        "test-secret",
        "admin",
        "test-password",
        mode,
        limits);
  }
}
