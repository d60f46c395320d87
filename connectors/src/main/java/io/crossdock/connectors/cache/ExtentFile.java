package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.Pages.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import io.crossdock.storage.LocalFiles;
import io.crossdock.storage.PageCacheFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A sparse file with the cached pages of one aligned range of an object. Thread-safe.
 *
 * <p>The header has a checksum for each page, or 0 if the page is missing, then the protection
 * flag, and the location of the object. A checksum also covers the identity of the object and the
 * index of the page, and each read verifies it. Writes therefore need no order and no sync to be
 * safe after a power loss.
 */
record ExtentFile(ExtentKey key, Path path) {
  /** Identifies an extent by the hash of its object's identity, and its index in that object. */
  record ExtentKey(HashCode blobHash, int index) {}

  /**
   * What the header records.
   *
   * @param pages by their index in the object
   * @param location that of the object; empty in a file of an earlier release
   */
  record Header(RoaringBitmap pages, boolean isProtected, String location) {}

  static final int PAGE_COUNT = 512;
  static final int EXTENT_BYTES = PAGE_COUNT * PAGE_BYTES;

  private static final int FLAG_OFFSET = PAGE_COUNT * Integer.BYTES;
  private static final int HEADER_BYTES = 4096;
  private static final int LOCATION_OFFSET = FLAG_OFFSET + 1;

  /** About twice the maximum length of an S3 key. A shorter location is padded with NUL. */
  private static final int LOCATION_BYTES = HEADER_BYTES - LOCATION_OFFSET;

  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{64})-([0-9]{1,7})-[0-9a-f]+");

  /** The name is unique, so deleting an evicted file cannot affect a later one of the same key. */
  static ExtentFile create(Path directory, ExtentKey key) {
    long suffix = ThreadLocalRandom.current().nextLong();
    return new ExtentFile(
        key,
        directory.resolve(key.blobHash() + "-" + key.index() + "-" + Long.toHexString(suffix)));
  }

  /** Returns null if {@code path} does not have the name of an extent file. */
  static @Nullable ExtentFile parsePath(Path path) {
    Matcher name = FILE_NAME.matcher(path.getFileName().toString());
    return name.matches()
        ? new ExtentFile(
            new ExtentKey(HashCode.fromString(name.group(1)), Integer.parseInt(name.group(2))),
            path)
        : null;
  }

  Header readHeader() throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    try (FileChannel channel = FileChannel.open(path)) {
      fillBuffer(channel, 0, header);
    }
    RoaringBitmap pages = new RoaringBitmap();
    for (int i = 0; i < PAGE_COUNT; i++) {
      if (header.getInt(i * Integer.BYTES) != 0) {
        pages.add(key.index() * PAGE_COUNT + i);
      }
    }
    pages.runOptimize();
    String location = new String(header.array(), LOCATION_OFFSET, LOCATION_BYTES, UTF_8);
    return new Header(pages, header.get(FLAG_OFFSET) != 0, location.replace("\0", ""));
  }

  void writeProtectionFlag() throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      LocalFiles.writeFully(channel, FLAG_OFFSET, new byte[] {1}, 0, 1);
    }
  }

  /** Writes whole pages at {@code position} in the extent. An object's last page can be short. */
  void writePages(String location, int position, byte[] source, int offset, int length)
      throws IOException {
    ByteBuffer checksums = ByteBuffer.allocate(Math.ceilDiv(length, PAGE_BYTES) * Integer.BYTES);
    ByteBuffer pages = ByteBuffer.wrap(source).slice(offset, length);
    for (int start = 0; start < length; start += PAGE_BYTES) {
      checksums.putInt(computeChecksum(position, pages, start));
    }
    Path directory = Objects.requireNonNull(path.getParent());
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      byte[] locationBytes = Arrays.copyOf(location.getBytes(UTF_8), LOCATION_BYTES);
      LocalFiles.writeFully(channel, LOCATION_OFFSET, locationBytes, 0, LOCATION_BYTES);
      LocalFiles.writeFully(channel, HEADER_BYTES + position, source, offset, length);
      LocalFiles.writeFully(
          channel, getChecksumOffset(position), checksums.array(), 0, checksums.capacity());
    }
  }

  /**
   * Fills {@code destination} from {@code position} in the extent on.
   *
   * @param extentBytes the length of the extent, which is short at the end of the object
   * @param buffer scratch space of a whole number of pages
   * @throws IOException also if a page is missing or corrupt
   */
  void readRange(int position, ByteBuffer destination, int extentBytes, ByteBuffer buffer)
      throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      copyPages(
          (start, target) -> fillBuffer(channel, start, target),
          position,
          destination,
          extentBytes,
          buffer);
    }
    PageCacheFile.probeDirectory(path, 0);
  }

  /** Like {@link #readRange}, but returns false instead of blocking or throwing. */
  boolean tryReadRange(int position, ByteBuffer destination, int extentBytes, ByteBuffer buffer) {
    try (PageCacheFile file = PageCacheFile.tryOpen(path)) {
      if (file == null) {
        return false;
      }
      BufferFiller filler =
          (start, target) -> {
            if (!file.tryFillBuffer(start, target)) {
              throw new IOException("the page cache lacks position " + start);
            }
          };
      copyPages(filler, position, destination, extentBytes, buffer);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private interface BufferFiller {
    void fillBuffer(long position, ByteBuffer buffer) throws IOException;
  }

  private void copyPages(
      BufferFiller filler, int position, ByteBuffer destination, int extentBytes, ByteBuffer buffer)
      throws IOException {
    int end = position + destination.remaining();
    int alignedEnd = Math.min(extentBytes, Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES);
    ByteBuffer checksums = ByteBuffer.allocate(FLAG_OFFSET);
    filler.fillBuffer(0, checksums);
    for (int start = position / PAGE_BYTES * PAGE_BYTES; start < end; start += buffer.capacity()) {
      buffer.clear().limit(Math.min(buffer.capacity(), alignedEnd - start));
      filler.fillBuffer(HEADER_BYTES + start, buffer);
      for (int offset = 0; offset < buffer.limit(); offset += PAGE_BYTES) {
        if (computeChecksum(start, buffer, offset)
            != checksums.getInt(getChecksumOffset(start + offset))) {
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

  private void fillBuffer(FileChannel channel, long position, ByteBuffer buffer)
      throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw new EOFException(
            "%s is shorter than %d bytes".formatted(path, position + buffer.limit()));
      }
    }
  }

  private static int getChecksumOffset(int position) {
    return position / PAGE_BYTES * Integer.BYTES;
  }

  /** Returns the checksum of the page at {@code offset} of {@code pages}, which is never 0. */
  private int computeChecksum(int pagesPosition, ByteBuffer pages, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.blobHash().asBytes());
    checksum.update(
        ByteBuffer.allocate(Long.BYTES).putInt(key.index()).putInt(pagesPosition + offset).flip());
    checksum.update(pages.slice(offset, Math.min(PAGE_BYTES, pages.limit() - offset)));
    return (int) Math.max(1, checksum.getValue());
  }

  void syncData() throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.force(false);
    }
  }
}
