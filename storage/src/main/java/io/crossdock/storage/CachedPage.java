package io.crossdock.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/** One page of the {@link BlobCache}: a file, and in memory the checksum of each of its units. */
final class CachedPage {
  /** A failure of the local disk. It is unchecked so that the blob store client does not retry. */
  static final class WriteException extends RuntimeException {
    WriteException(IOException cause) {
      super(cause);
    }
  }

  private static final int UNIT_BYTES = 16 << 10;
  private static final int BUFFER_BYTES = 8 * UNIT_BYTES;

  private final Path directory;
  private final Path path;
  private final int length;
  private final int[] checksums;

  CachedPage(Path directory, long fileNumber, int length) {
    this.directory = directory;
    this.path = directory.resolve(Long.toString(fileNumber));
    this.length = length;
    checksums = new int[Math.ceilDiv(length, UNIT_BYTES)];
  }

  /** Returns a scratch buffer for {@link #readRange}. */
  static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocateDirect(BUFFER_BYTES);
  }

  /** Fills the page, before any read. Throws {@link IOException} only if {@code input} fails. */
  void writeFrom(InputStream input) throws IOException {
    byte[] bytes = new byte[Math.min(length, BUFFER_BYTES)];
    for (int position = 0; position < length; position += bytes.length) {
      int count = Math.min(bytes.length, length - position);
      BlobReader.readExactly(input, bytes, 0, count);
      for (int start = 0; start < count; start += UNIT_BYTES) {
        checksums[(position + start) / UNIT_BYTES] =
            computeChecksum(ByteBuffer.wrap(bytes, 0, count), start);
      }
      try {
        writeBytes(position, bytes, count);
      } catch (IOException failure) {
        throw new WriteException(failure);
      }
    }
  }

  private void writeBytes(int position, byte[] bytes, int count) throws IOException {
    if (position == 0 && !Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      LocalFiles.writeFully(channel, position, bytes, 0, count);
    }
  }

  /** Fills {@code destination} from {@code position} on, and verifies the units that it reads. */
  void readRange(int position, ByteBuffer destination, ByteBuffer buffer) throws IOException {
    int end = position + destination.remaining();
    int alignedEnd = Math.min(length, Math.ceilDiv(end, UNIT_BYTES) * UNIT_BYTES);
    try (FileChannel channel = FileChannel.open(path)) {
      for (int start = position / UNIT_BYTES * UNIT_BYTES; start < end; start += BUFFER_BYTES) {
        buffer.clear().limit(Math.min(BUFFER_BYTES, alignedEnd - start));
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, start + buffer.position()) < 0) {
            throw new EOFException("%s is shorter than %d bytes".formatted(path, length));
          }
        }
        for (int offset = 0; offset < buffer.limit(); offset += UNIT_BYTES) {
          if (computeChecksum(buffer, offset) != checksums[(start + offset) / UNIT_BYTES]) {
            throw new IOException(
                "the checksum of %s at position %d does not match".formatted(path, start + offset));
          }
        }
        destination.put(
            buffer
                .position(Math.max(0, position - start))
                .limit(Math.min(buffer.limit(), end - start)));
      }
    }
  }

  private static int computeChecksum(ByteBuffer bytes, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(offset, Math.min(UNIT_BYTES, bytes.limit() - offset)));
    return (int) checksum.getValue();
  }

  void sync() throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.force(false);
    }
  }

  void delete() throws IOException {
    if (Files.isDirectory(directory)) {
      Files.deleteIfExists(path);
    }
  }
}
