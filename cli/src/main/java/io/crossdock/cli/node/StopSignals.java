package io.crossdock.cli.node;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jline.utils.Signals;

/**
 * Lets a node drain before the JVM's shutdown starts. A shutdown hook is too late: beside it,
 * libraries stop their thread pools, and a class that registers a hook fails to initialize.
 */
final class StopSignals {
  /** 128 plus the signal's number, as without a handler. */
  private static final Map<String, Integer> EXIT_CODES_BY_SIGNAL =
      Map.of("HUP", 129, "INT", 130, "TERM", 143);

  private StopSignals() {}

  /** Returns a future that the first signal completes with the exit code. */
  static CompletableFuture<Integer> installHandlers() {
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    EXIT_CODES_BY_SIGNAL.forEach(
        (name, code) -> Signals.register(name, () -> exitCode.complete(code)));
    return exitCode;
  }
}
