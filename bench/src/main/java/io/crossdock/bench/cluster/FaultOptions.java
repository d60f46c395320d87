package io.crossdock.bench.cluster;

import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Fails one worker in the middle of the measurement, and replaces it with an empty one. */
public final class FaultOptions {
  enum FaultKind {
    KILL,
    FREEZE,
    NONE
  }

  @Option(
      names = "--fault",
      paramLabel = "kill|freeze|none",
      defaultValue = "kill",
      description =
          "SIGKILL (default) or SIGSTOP for the last worker, in the middle of the measurement.")
  private FaultKind kind;

  @Option(
      names = "--replacement-seconds",
      paramLabel = "S",
      description = "Time from the fault to the start of an empty worker.")
  private double replacementSeconds;

  @Option(
      names = "--kill-command",
      paramLabel = "COMMAND",
      description = "Shell command that fails a worker of a remote cluster.")
  private @Nullable String killCommand;

  @Option(
      names = "--replace-command",
      paramLabel = "COMMAND",
      description = "Shell command that starts its replacement.")
  private @Nullable String replaceCommand;

  @Option(
      names = "--start-time",
      paramLabel = "INSTANT",
      description =
          "Start the load at this time, such as 2027-01-06T12:00:00Z, so that other machines can schedule faults.")
  private @Nullable Instant startTime;

  public Instant requireStartTime() {
    if (startTime == null) {
      throw new BenchmarkException("a remote producer needs --start-time");
    }
    return startTime;
  }

  /** Blocks until {@code --start-time}, and fails if it has passed. */
  public void waitForStartTime() throws InterruptedException {
    if (startTime != null) {
      Duration delay = Duration.between(Instant.now(), startTime);
      if (delay.isNegative()) {
        throw new BenchmarkException(
            "the setup ended %d ms after --start-time".formatted(-delay.toMillis()));
      }
      Thread.sleep(delay);
    }
  }

  /** Fails before a run starts if its fault could not be injected. */
  public void checkTarget(TargetCluster cluster) {
    if (kind != FaultKind.NONE && killCommand == null && cluster.findLocalCluster().isEmpty()) {
      throw new BenchmarkException("a remote cluster needs --kill-command or --fault none");
    }
  }

  /** Blocks until the replacement is ready. Returns the time of the fault, or infinity for none. */
  public double injectFault(TargetCluster cluster, RunClock clock, double scheduledSeconds)
      throws IOException, InterruptedException {
    if (kind == FaultKind.NONE) {
      return Double.POSITIVE_INFINITY;
    }
    if (killCommand != null) {
      clock.sleepUntil(scheduledSeconds);
      Progress.printStep("Running --kill-command");
      CommandResult.readOutput(List.of("sh", "-c", killCommand));
      if (replaceCommand != null) {
        clock.sleepUntil(scheduledSeconds + replacementSeconds);
        CommandResult.readOutput(List.of("sh", "-c", replaceCommand));
      }
      return scheduledSeconds;
    }
    LocalCluster localCluster = cluster.findLocalCluster().orElseThrow();
    ClusterNode worker = localCluster.listNodes("worker").getLast();
    clock.sleepUntil(scheduledSeconds);
    double faultSeconds = clock.getSeconds();
    if (kind == FaultKind.FREEZE) {
      LocalCluster.signalNode(worker, "STOP");
      Progress.printStep("Froze %s with SIGSTOP", worker.name());
      clock.sleepUntil(faultSeconds + replacementSeconds);
    }
    LocalCluster.killNode(worker);
    LocalCluster.deleteNodeData(worker);
    Progress.printStep("Killed %s with SIGKILL and deleted its directory", worker.name());
    clock.sleepUntil(faultSeconds + replacementSeconds);
    localCluster.startNodes(worker.name());
    Progress.printStep("Started an empty %s", worker.name());
    return faultSeconds;
  }
}
