package io.crossdock.bench.runtime;

import java.util.concurrent.TimeUnit;

/** Monotonic time in seconds since the clock's creation. */
public final class RunClock {
  private final long originNanos = System.nanoTime();

  public double getSeconds() {
    return (System.nanoTime() - originNanos) / 1e9;
  }

  public void sleepUntil(double seconds) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep((long) ((seconds - getSeconds()) * 1e9));
  }
}
