package io.crossdock.bench.profile;

import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * The seconds of the workers' CPUs, by what used them.
 *
 * @param network the network and Kafka threads
 * @param files the threads that access disks and the blob store
 * @param jvm the JIT compiler and the garbage collector
 * @param otherThreads the worker's remaining threads
 * @param outside the kernel's own threads and interrupts, and other processes
 * @param stolen taken by the hypervisor
 * @param diskWait idle while a thread waited for the disk
 */
public record CoreTime(
    double tasks,
    double network,
    double files,
    double jvm,
    double otherThreads,
    double outside,
    double stolen,
    double diskWait,
    double idle) {
  static final CoreTime ZERO = new CoreTime(0, 0, 0, 0, 0, 0, 0, 0, 0);
  static final List<String> COLUMN_NAMES =
      List.of("tasks", "network", "files", "JIT,GC", "other", "outside", "stolen", "disk", "idle");

  /** {@code increases} are those of one or more workers' counters, by name. */
  static CoreTime of(Map<String, Double> increases) {
    double tasks = sumSeconds(increases, "thread_task_cpu_us");
    double network = sumSeconds(increases, "thread_network_cpu_us", "thread_kafka_cpu_us");
    double files = sumSeconds(increases, "thread_file_cpu_us");
    double jvm = sumSeconds(increases, "thread_compiler_cpu_us", "thread_collector_cpu_us");
    double otherThreads = sumSeconds(increases, "thread_other_cpu_us");
    return new CoreTime(
        tasks,
        network,
        files,
        jvm,
        otherThreads,
        sumSeconds(increases, "machine_busy_us") - tasks - network - files - jvm - otherThreads,
        sumSeconds(increases, "machine_stolen_us"),
        sumSeconds(increases, "machine_disk_wait_us"),
        sumSeconds(increases, "machine_idle_us"));
  }

  private static double sumSeconds(Map<String, Double> increases, String... names) {
    double micros = 0;
    for (String name : names) {
      micros += increases.getOrDefault(name, 0.0);
    }
    return micros / 1e6;
  }

  CoreTime addScaled(CoreTime other, double factor) {
    return new CoreTime(
        tasks + other.tasks * factor,
        network + other.network * factor,
        files + other.files * factor,
        jvm + other.jvm * factor,
        otherThreads + other.otherThreads * factor,
        outside + other.outside * factor,
        stolen + other.stolen * factor,
        diskWait + other.diskWait * factor,
        idle + other.idle * factor);
  }

  private DoubleStream streamSeconds() {
    return DoubleStream.of(
        tasks, network, files, jvm, otherThreads, outside, stolen, diskWait, idle);
  }

  double sumSeconds() {
    return streamSeconds().sum();
  }

  /** Returns the percentages, in the order of {@link #COLUMN_NAMES}. */
  List<String> formatShares() {
    double totalSeconds = sumSeconds();
    return streamSeconds()
        .mapToObj(
            seconds -> totalSeconds > 0 ? Math.round(100 * seconds / totalSeconds) + "%" : "-")
        .toList();
  }
}
