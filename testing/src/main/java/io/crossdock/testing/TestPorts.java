package io.crossdock.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each test JVM its own ports. A range that is merely free is not enough, because a cluster
 * of a parallel test does not hold its ports while it starts or restarts.
 *
 * <p>File locks assign the ranges, so JVMs of different modules and builds exclude each other. Two
 * environment variables set the first port of the first JVM: {@code CROSSDOCK_TEST_BASE_PORT} for
 * clusters of processes, and {@code CROSSDOCK_IN_PROCESS_BASE_PORT} for nodes inside the JVM.
 */
public final class TestPorts {
  private static final int DEFAULT_FIRST_PORT = 6_100;
  private static final int PORTS_PER_CLUSTER = 100;
  private static final int CLUSTERS_PER_JVM = 3;
  private static final int DEFAULT_FIRST_IN_PROCESS_PORT = 25_200;
  private static final int IN_PROCESS_PORTS_PER_JVM = 120;
  private static final int MAX_JVM_COUNT = 60;

  /** Has a byte for each port. Closing any channel of the file would release this JVM's locks. */
  private static @Nullable FileChannel lockChannel;

  /** The ranges of this JVM, which it holds until it exits. */
  private static final List<FileLock> locks = new ArrayList<>();

  private static int firstPort;
  private static int clusterCount;
  private static int firstInProcessPort;
  private static int inProcessPortCount;

  private TestPorts() {}

  /** Returns the first of 100 free ports. A range is reused after two others. */
  public static synchronized int takeBasePort() throws IOException {
    if (firstPort == 0) {
      firstPort =
          lockPorts(
              "CROSSDOCK_TEST_BASE_PORT", DEFAULT_FIRST_PORT, CLUSTERS_PER_JVM * PORTS_PER_CLUSTER);
    }
    for (int attempt = 0; attempt < CLUSTERS_PER_JVM; attempt++) {
      int basePort = firstPort + clusterCount++ % CLUSTERS_PER_JVM * PORTS_PER_CLUSTER;
      if (arePortsFree(basePort, PORTS_PER_CLUSTER)) {
        return basePort;
      }
    }
    throw new IOException(
        "each of the %d port ranges from %d has a running server"
            .formatted(CLUSTERS_PER_JVM, firstPort));
  }

  /** Returns a free loopback port for a server of this JVM. A port is reused after 119 others. */
  public static synchronized int takeFreePort() throws IOException {
    if (firstInProcessPort == 0) {
      firstInProcessPort =
          lockPorts(
              "CROSSDOCK_IN_PROCESS_BASE_PORT",
              DEFAULT_FIRST_IN_PROCESS_PORT,
              IN_PROCESS_PORTS_PER_JVM);
    }
    for (int attempt = 0; attempt < IN_PROCESS_PORTS_PER_JVM; attempt++) {
      // Ports below the ephemeral range are not taken by outgoing connections during a restart.
      int port = firstInProcessPort + inProcessPortCount++ % IN_PROCESS_PORTS_PER_JVM;
      if (arePortsFree(port, 1)) {
        return port;
      }
    }
    throw new IOException(
        "all %d ports from %d are in use".formatted(IN_PROCESS_PORTS_PER_JVM, firstInProcessPort));
  }

  private static boolean arePortsFree(int basePort, int portCount) throws IOException {
    try {
      for (int port = basePort; port < basePort + portCount; port++) {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
      return true;
    } catch (BindException _) {
      return false;
    }
  }

  private static int lockPorts(String variableName, int defaultBasePort, int portCount)
      throws IOException {
    int basePort =
        Integer.parseInt(System.getenv().getOrDefault(variableName, "" + defaultBasePort));
    if (lockChannel == null) {
      Path lockFile =
          Path.of(
              System.getProperty("java.io.tmpdir"),
              "crossdock-test-ports-" + System.getProperty("user.name"));
      lockChannel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
    for (int index = 0; index < MAX_JVM_COUNT; index++) {
      int port = basePort + index * portCount;
      if (locks.stream().noneMatch(held -> held.overlaps(port, portCount))) {
        FileLock lock = lockChannel.tryLock(port, portCount, false);
        if (lock != null) {
          locks.add(lock);
          return port;
        }
      }
    }
    throw new IOException(
        "%d test JVMs already use the ports from %d".formatted(MAX_JVM_COUNT, basePort));
  }
}
