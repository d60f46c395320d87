package io.crossdock.bench.cluster;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the CPU time of the threads of a process from Linux's /proc. */
public final class ThreadTimes {
  /** The JVM option that keeps idle compiler threads, and so their times. */
  public static final String FIXED_COMPILER_THREADS = "-XX:-UseDynamicNumberOfCompilerThreads";

  private static final double CLOCK_TICKS_PER_SECOND = 100;

  /** The index of utime among the fields of a stat file that follow the name; stime is next. */
  private static final int USER_TIME_INDEX = 11;

  /** {@code poolName} is the thread's name, of at most 15 characters, without its number. */
  record ThreadTime(long threadId, String poolName, double cpuSeconds) {}

  private ThreadTimes() {}

  /**
   * Returns the CPU time of a JVM without that of its JIT compiler, which a long run amortizes.
   * Requires {@link #FIXED_COMPILER_THREADS}.
   */
  public static double readCpuSecondsWithoutCompiler(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3
        - readThreadTimes(process.pid()).stream()
            .filter(thread -> thread.poolName().contains("CompilerThre"))
            .mapToDouble(ThreadTime::cpuSeconds)
            .sum();
  }

  /** Returns the threads that could be read; none if the process has ended. */
  static List<ThreadTime> readThreadTimes(long processId) {
    List<Path> threadDirectories;
    try {
      threadDirectories = MoreFiles.listFiles(Path.of("/proc/" + processId + "/task"));
    } catch (IOException _) {
      return List.of();
    }
    List<ThreadTime> times = new ArrayList<>();
    for (Path directory : threadDirectories) {
      try {
        times.add(parseStatFile(Files.readString(directory.resolve("stat"))));
      } catch (IOException _) {
        // The thread has ended since the listing.
      }
    }
    return times;
  }

  static ThreadTime parseStatFile(String text) {
    int nameStart = text.indexOf('(');
    int nameEnd = text.lastIndexOf(')');
    String[] fields = text.substring(nameEnd + 2).split(" ");
    long tickCount =
        Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[USER_TIME_INDEX + 1]);
    return new ThreadTime(
        Long.parseLong(text.substring(0, nameStart).strip()),
        text.substring(nameStart + 1, nameEnd).replaceFirst("[-# 0-9]+$", ""),
        tickCount / CLOCK_TICKS_PER_SECOND);
  }
}
