package io.crossdock.testing;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each test JVM its own ports. A range that is merely free is not enough, because a cluster
 * of a parallel test does not hold its ports while it starts or restarts.
 *
 * <p>The environment variable {@code CROSSDOCK_TEST_BASE_PORT} sets the first port of the first
 * JVM.
 */
public final class TestPorts {
  private static final int DEFAULT_FIRST_PORT = 6_100;
  private static final int PORTS_PER_CLUSTER = 100;
  private static final int CLUSTERS_PER_JVM = 3;
  private static final int MAX_JVM_COUNT = 16;

  /** Holds the lock of this JVM's ports until it exits. */
  private static final List<FileChannel> lockChannels = new ArrayList<>();

  private static int firstPort;
  private static int clusterCount;

  private TestPorts() {}

  /** Returns the first of 100 ports. A range is reused after two other calls. */
  public static synchronized int takeBasePort() throws IOException {
    if (firstPort == 0) {
      firstPort = lockPorts();
    }
    return firstPort + clusterCount++ % CLUSTERS_PER_JVM * PORTS_PER_CLUSTER;
  }

  private static int lockPorts() throws IOException {
    int basePort =
        Integer.parseInt(
            System.getenv().getOrDefault("CROSSDOCK_TEST_BASE_PORT", "" + DEFAULT_FIRST_PORT));
    for (int index = 0; index < MAX_JVM_COUNT; index++) {
      int port = basePort + index * CLUSTERS_PER_JVM * PORTS_PER_CLUSTER;
      Path lockFile =
          Path.of(
              System.getProperty("java.io.tmpdir"),
              "crossdock-test-ports-%s-%d".formatted(System.getProperty("user.name"), port));
      lockChannels.add(
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
      if (lockChannels.getLast().tryLock() != null) {
        return port;
      }
      lockChannels.removeLast().close();
    }
    throw new IOException(
        "%d test JVMs already use the ports from %d".formatted(MAX_JVM_COUNT, basePort));
  }
}
