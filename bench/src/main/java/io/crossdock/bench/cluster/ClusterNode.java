package io.crossdock.bench.cluster;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One element of the output of {@code cluster status --json}. A stopped node has no pid. */
public record ClusterNode(
    String name,
    String role,
    @Nullable Long pid,
    String state,
    String dataDirectory,
    String logFile) {
  public Optional<ProcessHandle> findProcess() {
    return pid == null ? Optional.empty() : ProcessHandle.of(pid);
  }
}
