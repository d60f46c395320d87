package io.crossdock.cli.node;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.crossdock.cli.command.CpuListConverter;
import io.crossdock.storage.Counter;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads from Linux's {@code /proc} the CPU time of this process's thread groups and the counters of
 * its CPUs, network interface and disk. A file that cannot be read only omits its counters.
 */
final class ResourceCounters implements Supplier<Map<String, Long>> {
  private static final Logger LOG = LoggerFactory.getLogger(ResourceCounters.class);
  private static final Splitter FIELD_SPLITTER =
      Splitter.on(CharMatcher.anyOf(" \t:")).omitEmptyStrings();
  private static final long MICROS_PER_CLOCK_TICK = 10_000;
  private static final long SECTOR_BYTES = 512;

  /** A thread's name in {@code /proc} has at most 15 characters. The first match applies. */
  private enum ThreadGroup {
    TASK("cpu-"),
    NETWORK("rpc"),
    KAFKA(".*kafka"),
    /** The virtual threads, which access disks and the blob store, run on the ForkJoinPool. */
    FILE("io-|ForkJoinPool"),
    COMPILER("C[12] Compiler"),
    COLLECTOR("G1 |GC |VM Thread"),
    OTHER("");

    @SuppressWarnings("ImmutableEnumChecker")
    final Pattern namePrefix;

    ThreadGroup(String namePrefix) {
      this.namePrefix = Pattern.compile(namePrefix);
    }

    static ThreadGroup findGroup(String threadName) {
      for (ThreadGroup group : values()) {
        if (group.namePrefix.matcher(threadName).lookingAt()) {
          return group;
        }
      }
      return OTHER;
    }
  }

  /** A new thread has its parent's name for a moment, so only a second reading is final. */
  private record ThreadSample(ThreadGroup group, boolean hasFinalGroup, long cpuNanos) {}

  private final Path procDirectory;
  private final String interfaceName;
  private final long deviceId;
  private final long[] groupNanos = new long[ThreadGroup.values().length];
  private final Map<String, Long> initialValues;
  private final Set<String> cpuNames;
  private Map<String, ThreadSample> threadsById = Map.of();

  /** {@code deviceId} is the {@code st_dev} of a file on the disk. */
  ResourceCounters(Path procDirectory, String interfaceName, long deviceId) {
    this.procDirectory = procDirectory;
    this.interfaceName = interfaceName;
    this.deviceId = deviceId;
    cpuNames =
        readLines("self/status").stream()
            .filter(fields -> fields.getFirst().equals("Cpus_allowed_list"))
            .flatMap(fields -> CpuListConverter.parseCpuList(fields.get(1)).stream())
            .map(cpu -> "cpu" + cpu)
            .collect(Collectors.toSet());
    initialValues = readTotals();
  }

  /** Adds the counters of the interface that has {@code host} and the disk of the directory. */
  static void registerCounters(String host, Path dataDirectory) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    try {
      InetAddress address = InetAddress.getByName(host);
      NetworkInterface network = NetworkInterface.getByInetAddress(address);
      Counter.addSource(
          new ResourceCounters(
              Path.of("/proc"),
              network != null ? network.getName() : address.isLoopbackAddress() ? "lo" : "",
              (Long) Files.getAttribute(dataDirectory, "unix:dev")));
    } catch (IOException exception) {
      LOG.warn("system.worker_counters omits the thread and machine counters", exception);
    }
  }

  /** Returns the increases since this object was created. */
  @Override
  public synchronized Map<String, Long> get() {
    Map<String, Long> values = readTotals();
    values.replaceAll((name, total) -> total - initialValues.getOrDefault(name, 0L));
    return values;
  }

  private Map<String, Long> readTotals() {
    Map<String, Long> totals = new HashMap<>();
    addThreadTimes(totals);
    for (List<String> fields : readLines("stat")) {
      if (cpuNames.contains(fields.getFirst())) {
        // User, nice and system time, and hardware and software interrupts.
        addFields(totals, "machine_busy_us", MICROS_PER_CLOCK_TICK, fields, 1, 2, 3, 6, 7);
        addFields(totals, "machine_idle_us", MICROS_PER_CLOCK_TICK, fields, 4);
        addFields(totals, "machine_disk_wait_us", MICROS_PER_CLOCK_TICK, fields, 5);
        addFields(totals, "machine_stolen_us", MICROS_PER_CLOCK_TICK, fields, 8);
      }
    }
    for (List<String> fields : readLines("net/dev")) {
      if (fields.getFirst().equals(interfaceName)) {
        addFields(totals, "machine_received_bytes", 1, fields, 1);
        addFields(totals, "machine_received_packet_count", 1, fields, 2);
        addFields(totals, "machine_sent_bytes", 1, fields, 9);
        addFields(totals, "machine_sent_packet_count", 1, fields, 10);
      }
    }
    String major = Long.toString((deviceId >> 8) & 0xfff);
    String minor = Long.toString((deviceId & 0xff) | ((deviceId >> 12) & 0xfff00));
    for (List<String> fields : readLines("diskstats")) {
      if (fields.getFirst().equals(major) && fields.get(1).equals(minor)) {
        addFields(totals, "machine_disk_read_count", 1, fields, 3);
        addFields(totals, "machine_disk_read_bytes", SECTOR_BYTES, fields, 5);
        addFields(totals, "machine_disk_written_bytes", SECTOR_BYTES, fields, 9);
        addFields(totals, "machine_disk_busy_us", 1000, fields, 12);
      }
    }
    for (List<String> fields : readLines("self/io")) {
      switch (fields.getFirst()) {
        case "read_bytes" -> addFields(totals, "device_read_bytes", 1, fields, 1);
        case "write_bytes" -> addFields(totals, "device_written_bytes", 1, fields, 1);
        default -> {}
      }
    }
    return totals;
  }

  private static void addFields(
      Map<String, Long> totals, String name, long factor, List<String> fields, int... indexes) {
    for (int index : indexes) {
      totals.merge(name, Long.parseLong(fields.get(index)) * factor, Long::sum);
    }
  }

  /** A thread that ends keeps the time of its last sample in its group's total. */
  private void addThreadTimes(Map<String, Long> totals) {
    File taskDirectory = procDirectory.resolve("self/task").toFile();
    Map<String, ThreadSample> samples = new HashMap<>();
    for (String threadId : Objects.requireNonNullElse(taskDirectory.list(), new String[0])) {
      String schedulerStatistics = readText("self/task/" + threadId + "/schedstat");
      if (schedulerStatistics.isEmpty()) {
        continue;
      }
      long cpuNanos = Long.parseLong(schedulerStatistics, 0, schedulerStatistics.indexOf(' '), 10);
      ThreadSample previous = threadsById.get(threadId);
      if (previous != null && previous.cpuNanos() > cpuNanos) {
        // Another thread has taken the id.
        previous = null;
      }
      ThreadGroup group =
          previous != null && previous.hasFinalGroup()
              ? previous.group()
              : ThreadGroup.findGroup(readText("self/task/" + threadId + "/comm"));
      groupNanos[group.ordinal()] += cpuNanos - (previous == null ? 0 : previous.cpuNanos());
      samples.put(threadId, new ThreadSample(group, previous != null, cpuNanos));
    }
    threadsById = samples;
    if (!samples.isEmpty()) {
      for (ThreadGroup group : ThreadGroup.values()) {
        totals.put(
            "thread_" + group.name().toLowerCase(Locale.ROOT) + "_cpu_us",
            groupNanos[group.ordinal()] / 1000);
      }
    }
  }

  private List<List<String>> readLines(String fileName) {
    List<List<String>> lines = new ArrayList<>();
    readText(fileName)
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith("intr"))
        .forEach(line -> lines.add(FIELD_SPLITTER.splitToList(line)));
    return lines;
  }

  /** Returns the empty string for a file that this kernel lacks, or of a thread that has ended. */
  private String readText(String fileName) {
    try (InputStream input = new FileInputStream(procDirectory + "/" + fileName)) {
      return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
