package io.crossdock.metastore.warehouse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Delays a master that may be a copy until an original that still runs has had time to renew its
 * claim. Not thread-safe.
 */
final class TakeoverDelay {
  /** Two renewal intervals. */
  static final Duration DELAY = Duration.ofSeconds(20);

  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private final LongSupplier nanoClock;
  private boolean isStarted;
  private long startNanos;

  TakeoverDelay(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * Returns a text that differs for every copy of {@code directory}, and after a reboot. The inode
   * alone would not, because a snapshot of a volume keeps it. Only Linux has the boot id.
   */
  static String readDirectoryId(Path directory) throws IOException {
    String bootId = Files.exists(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE).strip() : "";
    return bootId + Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
  }

  /** Returns whether the delay has passed since the first call. */
  boolean hasEnded() {
    if (!isStarted) {
      isStarted = true;
      startNanos = nanoClock.getAsLong();
    }
    return nanoClock.getAsLong() - startNanos >= DELAY.toNanos();
  }
}
