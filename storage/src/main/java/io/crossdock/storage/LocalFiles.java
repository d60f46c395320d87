package io.crossdock.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/** Operations on local files that the JDK does not provide as one call. */
public final class LocalFiles {
  /**
   * The JDK copies a heap buffer through a per-thread direct buffer of the same size; this bounds
   * it.
   */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private LocalFiles() {}

  /** Reads exactly {@code length} bytes from {@code position}, or throws {@link EOFException}. */
  public static void readFully(
      FileChannel channel, long position, byte[] destination, int offset, int length)
      throws IOException {
    for (int done = 0; done < length; ) {
      int count =
          channel.read(
              ByteBuffer.wrap(
                  destination, offset + done, Math.min(length - done, MAX_TRANSFER_BYTES)),
              position + done);
      if (count < 0) {
        throw new EOFException(
            "cannot read %d bytes at position %d of a file of %d bytes"
                .formatted(length, position, channel.size()));
      }
      done += count;
    }
  }

  public static void writeFully(
      FileChannel channel, long position, byte[] source, int offset, int length)
      throws IOException {
    for (int done = 0; done < length; ) {
      done +=
          channel.write(
              ByteBuffer.wrap(source, offset + done, Math.min(length - done, MAX_TRANSFER_BYTES)),
              position + done);
    }
  }

  /** Makes the creation, renaming and deletion of the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing parents, each durably. */
  public static void createDurableDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurableDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  /**
   * Deletes a file or a directory tree. Entries that are missing or deleted concurrently are
   * skipped.
   */
  public static void deleteRecursively(Path root) throws IOException {
    Files.walkFileTree(
        root,
        new MissingFileTolerantVisitor() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            Files.deleteIfExists(file);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure)
              throws IOException {
            Files.deleteIfExists(directory);
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /** Skips the entries that disappear during a walk. */
  static class MissingFileTolerantVisitor extends SimpleFileVisitor<Path> {
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
      if (failure instanceof NoSuchFileException) {
        return FileVisitResult.CONTINUE;
      }
      throw failure;
    }
  }
}
