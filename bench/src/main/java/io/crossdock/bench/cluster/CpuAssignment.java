package io.crossdock.bench.cluster;

import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The CPUs of a benchmark's processes, as taskset lists. All are empty if nothing is pinned.
 *
 * @param engineCpus for the workers, and for DuckDB when it is measured
 * @param masterCpus empty if the masters share {@code engineCpus}
 * @param serviceCpus for the brokers and the blob store
 * @param driverCpus for the producer and the load driver
 */
public record CpuAssignment(
    List<Integer> engineCpus,
    List<Integer> masterCpus,
    List<Integer> serviceCpus,
    List<Integer> driverCpus,
    List<Integer> allCpus) {
  public static final CpuAssignment UNPINNED =
      new CpuAssignment(List.of(), List.of(), List.of(), List.of(), List.of());
  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
  private static final int MIN_OTHER_CPU_COUNT = 2;

  /**
   * Gives the workers and then the masters the first CPUs that this process may use, and divides
   * the rest between the services and the driver. Pins nothing if there are too few CPUs.
   */
  static CpuAssignment divideCpus(int workerCpuCount, int masterCpuCount) throws IOException {
    int engineCpuCount = workerCpuCount + masterCpuCount;
    List<Integer> cpus = readAllowedCpus();
    if (cpus.size() < engineCpuCount + MIN_OTHER_CPU_COUNT) {
      Progress.printStep(
          "Not pinning: that needs %d CPUs, and %d are available",
          engineCpuCount + MIN_OTHER_CPU_COUNT, cpus.size());
      return UNPINNED;
    }
    int driverOffset = (engineCpuCount + cpus.size()) / 2;
    return new CpuAssignment(
        cpus.subList(0, workerCpuCount),
        cpus.subList(workerCpuCount, engineCpuCount),
        cpus.subList(engineCpuCount, driverOffset),
        cpus.subList(driverOffset, cpus.size()),
        cpus);
  }

  private static List<Integer> readAllowedCpus() throws IOException {
    List<Integer> cpus = new ArrayList<>();
    if (Files.exists(PROCESS_STATUS)) {
      String list =
          Files.readString(PROCESS_STATUS)
              .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
      for (String range : list.split(",")) {
        String[] bounds = range.split("-");
        IntStream.rangeClosed(
                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
            .forEach(cpus::add);
      }
    }
    return cpus;
  }

  public static String formatCpus(List<Integer> cpus) {
    return cpus.isEmpty()
        ? "none"
        : cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Moves all threads of this process to {@code cpus}, unless the list is empty. */
  public static void pinThisProcess(List<Integer> cpus) {
    if (!cpus.isEmpty()) {
      List<String> command =
          List.of(
              "taskset",
              "--all-tasks",
              "--cpu-list",
              "--pid",
              formatCpus(cpus),
              Long.toString(ProcessHandle.current().pid()));
      // taskset fails if a thread exits during its iteration, so a first failure is retried.
      if (CommandResult.runCommand(new ProcessBuilder(command), "").exitCode() != 0) {
        CommandResult.readOutput(command);
      }
    }
  }
}
