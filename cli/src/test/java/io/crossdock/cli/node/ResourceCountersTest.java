package io.crossdock.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResourceCountersTest {
  /** Device 259:1. */
  private static final long DEVICE_ID = 259 << 8 | 1;

  @TempDir private Path procDirectory;

  private void writeFile(String name, String text) throws IOException {
    Path file = procDirectory.resolve(name);
    MoreFiles.createParentDirectories(file);
    Files.writeString(file, text);
  }

  private void writeThread(int threadId, String name, long cpuMicros) throws IOException {
    writeFile("self/task/" + threadId + "/comm", name + "\n");
    writeFile("self/task/" + threadId + "/schedstat", cpuMicros * 1000 + " 5 6\n");
  }

  /** Each figure is its column's number times {@code factor}. */
  private void writeMachineFiles(int factor) throws IOException {
    StringBuilder figures = new StringBuilder();
    for (int column = 1; column <= 16; column++) {
      figures.append(' ').append(column * factor);
    }
    writeFile("stat", "cpu %1$s\ncpu0%1$s\ncpu1%1$s\ncpu2%1$s\nintr 1 2\n".formatted(figures));
    writeFile("net/dev", "Inter-| Receive\n    lo:%1$s\n  eth0:%1$s\n".formatted(figures));
    writeFile("diskstats", " 259 0 nvme0n1%1$s\n 259 1 nvme0n1p1%1$s\n".formatted(figures));
    writeFile("self/io", "rchar: 9\nread_bytes: %d\nwrite_bytes: 0\n".formatted(4096 * factor));
  }

  @Test
  void countsOnlyTheCpusInterfaceAndDiskOfTheProcess() throws IOException {
    writeFile("self/status", "Name:\tjava\nGroups:\t\nCpus_allowed_list:\t0,2\n");
    writeMachineFiles(3);
    ResourceCounters counters = new ResourceCounters(procDirectory, "eth0", DEVICE_ID);
    writeMachineFiles(4);

    assertThat(counters.get())
        .containsAllEntriesOf(
            Map.of(
                "machine_busy_us", 2 * (1 + 2 + 3 + 6 + 7) * 10_000L,
                "machine_idle_us", 2 * 4 * 10_000L,
                "machine_disk_wait_us", 2 * 5 * 10_000L,
                "machine_stolen_us", 2 * 8 * 10_000L,
                "machine_received_bytes", 1L,
                "machine_sent_bytes", 9L,
                "machine_disk_read_bytes", 3 * 512L,
                "machine_disk_written_bytes", 7 * 512L,
                "machine_disk_busy_us", 10_000L,
                "device_read_bytes", 4096L));
  }

  @Test
  void keepsTheTimeOfThreadsThatEnd() throws IOException {
    writeThread(1, "cpu-0", 1000);
    writeThread(2, "io-7", 500);
    ResourceCounters counters = new ResourceCounters(procDirectory, "", DEVICE_ID);
    writeThread(1, "cpu-0", 1100);
    writeThread(2, "io-7", 520);
    writeThread(3, "C2 CompilerThre", 40);
    assertThat(counters.get()).containsEntry("thread_file_cpu_us", 20L);
    MoreFiles.deleteRecursively(
        procDirectory.resolve("self/task/2"), RecursiveDeleteOption.ALLOW_INSECURE);
    writeThread(3, "rpc-3-1", 7);

    assertThat(counters.get())
        .containsEntry("thread_task_cpu_us", 100L)
        .containsEntry("thread_file_cpu_us", 20L)
        .containsEntry("thread_compiler_cpu_us", 40L)
        .containsEntry("thread_network_cpu_us", 7L);
  }

  @Test
  void hasNoCountersWithoutTheFiles() {
    assertThat(new ResourceCounters(procDirectory, "eth0", DEVICE_ID).get()).isEmpty();
  }
}
