package io.crossdock.worker;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A worker's directory, locked so that a second process cannot delete the segments of the first.
 */
public final class DataDirectory implements AutoCloseable {
  private static final String DISPLACEMENT_FILE_NAME = "displaced";

  private final Path path;
  private final FileChannel lockFile;
  private final long incarnation;

  private DataDirectory(Path path, FileChannel lockFile, long incarnation) {
    this.path = path;
    this.lockFile = lockFile;
    this.incarnation = incarnation;
  }

  /**
   * Locks the directory and starts an incarnation. That is the time in milliseconds, so it also
   * rises after the loss of the directory; the recorded one covers a clock that was set back. After
   * {@link #recordDisplacement}, the recorded incarnation continues instead.
   */
  static DataDirectory lock(Path path) throws IOException {
    Files.createDirectories(path);
    FileChannel lockFile =
        FileChannel.open(
            path.resolve("incarnation"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    try {
      if (lockFile.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      ByteBuffer recorded = ByteBuffer.allocate(Long.BYTES);
      lockFile.read(recorded, 0);
      long incarnation =
          Files.exists(path.resolve(DISPLACEMENT_FILE_NAME))
              ? recorded.getLong(0)
              : Math.max(System.currentTimeMillis(), recorded.getLong(0) + 1);
      lockFile.write(recorded.clear().putLong(0, incarnation), 0);
      return new DataDirectory(path, lockFile, incarnation);
    } catch (IOException | OverlappingFileLockException e) {
      lockFile.close();
      throw e instanceof IOException failure
          ? failure
          : new IOException("another worker uses the data directory " + path, e);
    }
  }

  long getIncarnation() {
    return incarnation;
  }

  /**
   * Keeps the next process from displacing the successor of this one in turn, which two supervisors
   * would repeat without end.
   */
  void recordDisplacement() throws IOException {
    Files.write(path.resolve(DISPLACEMENT_FILE_NAME), new byte[0]);
  }

  /** Gives the next process in the directory {@code path} a new incarnation. */
  public static void clearDisplacement(Path path) throws IOException {
    Files.deleteIfExists(path.resolve(DISPLACEMENT_FILE_NAME));
  }

  /** Returns a random number that stays the same while the directory is kept. */
  long loadStoreId() throws IOException {
    Path file = path.resolve("store-id");
    if (!Files.exists(file) || Files.size(file) != Long.BYTES) {
      Files.write(file, Longs.toByteArray(ThreadLocalRandom.current().nextLong()));
    }
    return Longs.fromByteArray(Files.readAllBytes(file));
  }

  Path getWarmUpDirectory() {
    return path.resolve("warm-up").toAbsolutePath();
  }

  Path getCacheDirectory() {
    return path.resolve("cache");
  }

  Path getDerivedDirectory() {
    return path.resolve("derived");
  }

  Path getStagingDirectory() {
    return path.resolve("staged");
  }

  Path getSegmentDirectory() {
    return path.resolve("segments");
  }

  @Override
  public void close() {
    try {
      lockFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
