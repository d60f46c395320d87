package io.crossdock.scheduler.stage;

import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.vector.WorkloadClass;

/** Whether streams use a noticeable part of one worker's cores, judged from its heartbeats. */
final class StreamLoad {
  private static final double HEARTBEAT_INTERVAL_NANOS = 500e6;
  private static final double SMOOTHING_FACTOR = 0.1;

  /** Low, because Kafka reads, uploads and network traffic cost several times the task CPU. */
  private static final double BUSY_FRACTION = 0.02;

  /** The gap to {@link #BUSY_FRACTION} keeps the placement of cached splits stable. */
  private static final double IDLE_FRACTION = 0.005;

  private final int coreCount;
  private long previousCpuNanos = -1;
  private double cpuFraction;
  private boolean isBusy;

  StreamLoad(int coreCount) {
    this.coreCount = coreCount;
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    long cpuNanos = heartbeat.usage().cpuNanos().getOrDefault(WorkloadClass.STREAM, 0L);
    if (previousCpuNanos >= 0) {
      double sample = (cpuNanos - previousCpuNanos) / HEARTBEAT_INTERVAL_NANOS / coreCount;
      cpuFraction += SMOOTHING_FACTOR * (sample - cpuFraction);
      isBusy = cpuFraction >= (isBusy ? IDLE_FRACTION : BUSY_FRACTION);
    }
    previousCpuNanos = cpuNanos;
  }

  boolean isBusy() {
    return isBusy;
  }
}
