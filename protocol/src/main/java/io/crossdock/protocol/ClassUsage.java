package io.crossdock.protocol;

import io.crossdock.storage.IoClass;
import io.crossdock.vector.WorkloadClass;
import java.util.Map;

/**
 * A worker's use of resources by class. A missing key means 0.
 *
 * @param cpuNanos since the process started
 * @param quantumNanos the elapsed time in which the tasks of all classes used {@code cpuNanos}
 * @param diskBytes the segments that the exchange store holds
 * @param writtenBytes written to segment files since the process started
 * @param counters the values of {@link io.crossdock.storage.Counter}
 */
public record ClassUsage(
    Map<WorkloadClass, Long> cpuNanos,
    long quantumNanos,
    Map<WorkloadClass, Long> memoryBytes,
    Map<IoClass, Long> diskBytes,
    Map<IoClass, Long> writtenBytes,
    Map<String, Long> counters) {
  public static final ClassUsage NONE =
      new ClassUsage(Map.of(), 0, Map.of(), Map.of(), Map.of(), Map.of());

  public long sumCpuNanos() {
    return cpuNanos.values().stream().mapToLong(Long::longValue).sum();
  }
}
