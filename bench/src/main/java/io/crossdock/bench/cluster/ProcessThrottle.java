package io.crossdock.bench.cluster;

import java.io.IOException;

/**
 * Slows all threads of a node by stopping its process for most of every 100 ms. That is too short
 * for a missed heartbeat, and needs no privileges.
 */
public final class ProcessThrottle implements AutoCloseable {
  private static final double PERIOD_SECONDS = 0.1;

  /** Bash waits with a read that times out, which forks no process and ends with its input. */
  private static final String SCRIPT =
      """
      pause() { read -r -t "$1"; (($? > 128)); }
      while kill -s STOP "$0"; do
        pause "$1"
        kill -s CONT "$0"
        pause "$2" || break
      done
      """;

  private final Process loop;

  public ProcessThrottle(ClusterNode node, double slowdown) throws IOException {
    double runSeconds = PERIOD_SECONDS / slowdown;
    loop =
        new ProcessBuilder(
                "bash",
                "-c",
                SCRIPT,
                String.valueOf(node.pid()),
                "%.6f".formatted(PERIOD_SECONDS - runSeconds),
                "%.6f".formatted(runSeconds))
            .start();
  }

  /** Returns when the node runs at full speed. */
  @Override
  public void close() throws IOException {
    loop.getOutputStream().close();
    loop.onExit().join();
  }
}
