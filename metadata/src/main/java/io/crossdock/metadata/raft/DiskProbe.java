package io.crossdock.metadata.raft;

import io.crossdock.metadata.PeriodicTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk whose writes block. Ratis has no timeout for them, and a master answers its peers
 * without its disk. Thread-safe.
 */
final class DiskProbe implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(2);

  /** Leaves time for an election and a fence within the timeout of a commit. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private final PeriodicTask writer = new PeriodicTask();
  private volatile @Nullable Long writeStartNanos;

  void startWrites(Path directory, BooleanSupplier isEnabled) {
    writer.start(
        "disk-probe",
        WRITE_INTERVAL,
        () -> {
          if (isEnabled.getAsBoolean()) {
            writeFile(directory.resolve("disk-probe"));
          }
        });
  }

  /** Does not block. */
  boolean isStalled() {
    Long startNanos = writeStartNanos;
    return startNanos != null && System.nanoTime() - startNanos > STALL_TIMEOUT.toNanos();
  }

  private void writeFile(Path file) {
    writeStartNanos = System.nanoTime();
    try {
      Files.write(file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
    } catch (IOException e) {
      // The log reports its own write errors.
      LOGGER.debug("The write of {} failed", file, e);
    } finally {
      boolean wasStalled = isStalled();
      writeStartNanos = null;
      if (wasStalled) {
        LOGGER.warn("The write of {} took more than {} s", file, STALL_TIMEOUT.toSeconds());
      }
    }
  }

  @Override
  public void close() {
    writer.close();
  }
}
