package io.crossdock.worker.derived;

import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * The bytes of one entry. The checksums of its pages are in memory, because no entry survives a
 * restart. One thread appends; after that, any thread can read. The methods block.
 */
final class EntryFile {
  private static final int PAGE_BYTES = 4096;

  private final Path path;
  private final CRC32C lastPageChecksum = new CRC32C();
  private int[] checksums = new int[16];
  private long sizeBytes;

  EntryFile(Path path) {
    this.path = path;
  }

  String getId() {
    return path.getFileName().toString();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void appendParts(List<ByteSink> parts) throws IOException {
    try (OutputStream output =
        Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (ByteSink part : parts) {
        output.write(part.getBytes(), 0, part.getSize());
        updateChecksums(part);
      }
    }
  }

  private void updateChecksums(ByteSink part) {
    for (int offset = 0; offset < part.getSize(); ) {
      int pageIndex = (int) (sizeBytes / PAGE_BYTES);
      int length = Math.min(part.getSize() - offset, PAGE_BYTES - (int) (sizeBytes % PAGE_BYTES));
      if (pageIndex == checksums.length) {
        checksums = Arrays.copyOf(checksums, 2 * pageIndex);
      }
      lastPageChecksum.update(part.getBytes(), offset, length);
      checksums[pageIndex] = (int) lastPageChecksum.getValue();
      offset += length;
      sizeBytes += length;
      if (sizeBytes % PAGE_BYTES == 0) {
        lastPageChecksum.reset();
      }
    }
  }

  ByteBuffer readRange(long position, int length) throws IOException {
    Objects.checkFromIndexSize(position, length, sizeBytes);
    long start = position / PAGE_BYTES * PAGE_BYTES;
    long end = Math.min(sizeBytes, Math.ceilDiv(position + length, PAGE_BYTES) * PAGE_BYTES);
    byte[] bytes = new byte[Math.toIntExact(end - start)];
    try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
      input.seek(start);
      input.readFully(bytes);
    }
    CRC32C checksum = new CRC32C();
    for (int offset = 0; offset < bytes.length; offset += PAGE_BYTES) {
      checksum.reset();
      checksum.update(bytes, offset, Math.min(PAGE_BYTES, bytes.length - offset));
      if ((int) checksum.getValue() != checksums[(int) ((start + offset) / PAGE_BYTES)]) {
        throw new IOException(
            "%s has a wrong checksum at offset %d".formatted(path, start + offset));
      }
    }
    return ByteBuffer.wrap(bytes, (int) (position - start), length).slice();
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }
}
