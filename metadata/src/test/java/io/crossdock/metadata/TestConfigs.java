package io.crossdock.metadata;

import io.crossdock.rpc.NodeAddress;
import io.crossdock.testing.TestPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the configurations of masters that run inside a test's process. */
public final class TestConfigs {
  private TestConfigs() {}

  /** Returns a free loopback address for each name. */
  public static Map<String, NodeAddress> allocateAddresses(List<String> names) {
    Map<String, NodeAddress> addresses = new HashMap<>();
    try {
      for (String name : names) {
        addresses.put(name, new NodeAddress("127.0.0.1", TestPorts.takeFreePort()));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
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
