package io.crossdock.scheduler.membership;

/** The jobs of one workload class on one master. */
public record JobLoad(int runningCount, int queuedCount) {
  public static final JobLoad ZERO = new JobLoad(0, 0);
}
