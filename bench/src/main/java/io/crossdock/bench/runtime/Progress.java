package io.crossdock.bench.runtime;

import com.google.errorprone.annotations.FormatMethod;

/** Writes progress to standard error, so that standard output holds only the report. */
public final class Progress {
  private static final RunClock CLOCK = new RunClock();

  private Progress() {}

  @FormatMethod
  public static void printStep(String format, Object... arguments) {
    long seconds = (long) CLOCK.getSeconds();
    System.err.printf("[%2d:%02d] %s%n", seconds / 60, seconds % 60, format.formatted(arguments));
  }
}
