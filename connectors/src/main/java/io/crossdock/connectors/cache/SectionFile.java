package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.Pages.PAGE_BYTES;

import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.Counter;
import io.crossdock.storage.DirectFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.roaringbitmap.RoaringBitmap;

/**
 * A sparse file with the stored pages of one section, read and written by direct I/O. Thread-safe.
 *
 * <p>Block 0 has a {@link SectionSummary}, and block {@code n + 1} has page {@code n} of the blob.
 * Each block ends with a checksum that also covers {@code id} and the block's index, and each read
 * verifies it. Writes therefore need no order and no sync to be safe after a power loss.
 *
 * @param id random, so that deleting an evicted file cannot affect a later one of the same section
 */
record SectionFile(DirectFiles files, Path path, long id) {
  static final int BLOCK_BYTES = DirectFiles.ALIGNMENT_BYTES;

  private static final int HEADER_PAGE = -1;
  private static final int MAX_SUMMARY_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int BUFFER_PAGE_COUNT = DirectFiles.BUFFER_BYTES / BLOCK_BYTES;

  /** A read costs as much CPU time as 400 KB, so it includes gaps up to this share of its bytes. */
  private static final double MAX_GAP_SHARE = 0.08;

  private static final Counter DEVICE_READ_BYTES = Counter.forName("disk_cache_device_read_bytes");
  private static final Counter DEVICE_READ_COUNT = Counter.forName("disk_cache_device_read_count");

  static SectionFile create(DirectFiles files, Path directory) {
    long id = ThreadLocalRandom.current().nextLong();
    return new SectionFile(files, directory.resolve(HexFormat.of().toHexDigits(id)), id);
  }

  /** Throws {@link IllegalArgumentException} if {@code path} is not the name of a section file. */
  static SectionFile parsePath(DirectFiles files, Path path) {
    return new SectionFile(
        files, path, HexFormat.fromHexDigitsToLong(path.getFileName().toString()));
  }

  SectionSummary readSummary() throws IOException {
    byte[] bytes = new byte[PAGE_BYTES];
    ByteBuffer buffer = files.takeBuffer();
    try (FileChannel channel = files.openChannel(path, StandardOpenOption.READ)) {
      fillBuffer(channel, new Pages.Run(HEADER_PAGE, 0), buffer);
      verifyBlock(buffer, 0, HEADER_PAGE);
      buffer.get(0, bytes);
    } finally {
      files.returnBuffer(buffer);
    }
    return RecordCodec.decode(
        bytes, Integer.BYTES, ByteBuffer.wrap(bytes).getInt(), SectionSummary.class);
  }

  /**
   * If it exceeds a page, omits the read pages, and then runs that a later process fetches again.
   */
  void writeSummary(SectionSummary summary) throws IOException {
    byte[] bytes = RecordCodec.encode(summary);
    for (int count = summary.pages().size(); bytes.length > MAX_SUMMARY_BYTES; count = count / 2) {
      bytes =
          RecordCodec.encode(
              new SectionSummary(
                  summary.section(),
                  summary.pages().subList(0, count),
                  List.of(),
                  summary.useCount()));
      if (count == 0 && bytes.length > MAX_SUMMARY_BYTES) {
        throw new IOException("the location of %s is too long".formatted(summary.section()));
      }
    }
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES).putInt(bytes.length).put(bytes);
    try (FileChannel channel = files.openChannel(path, StandardOpenOption.WRITE)) {
      writeBlocks(channel, new Pages.Run(HEADER_PAGE, 0), page, PAGE_BYTES);
    }
  }

  /** The arguments are those of {@link PageSink#acceptPages}. */
  void writePages(Pages.Run run, ByteBuffer source, int strideBytes) throws IOException {
    Path directory = Objects.requireNonNull(path.getParent());
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    try (FileChannel channel =
        files.openChannel(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      writeBlocks(channel, run, source, strideBytes);
    }
  }

  private void writeBlocks(FileChannel channel, Pages.Run run, ByteBuffer source, int strideBytes)
      throws IOException {
    ByteBuffer buffer = files.takeBuffer();
    try {
      for (int first = run.firstPage(); first < run.endPage(); first += BUFFER_PAGE_COUNT) {
        int count = Math.min(BUFFER_PAGE_COUNT, run.endPage() - first);
        buffer.clear();
        for (int i = 0; i < count; i++) {
          int offset = i * BLOCK_BYTES;
          buffer.put(offset, source, (first - run.firstPage() + i) * strideBytes, PAGE_BYTES);
          buffer.putInt(offset + PAGE_BYTES, computeChecksum(buffer, offset, first + i));
        }
        for (buffer.limit(count * BLOCK_BYTES); buffer.hasRemaining(); ) {
          channel.write(buffer, getPosition(first) + buffer.position());
        }
      }
    } finally {
      files.returnBuffer(buffer);
    }
  }

  /**
   * Passes {@code pages} to {@code sink}.
   *
   * @throws IOException also if a page is missing or corrupt
   */
  void readPages(RoaringBitmap pages, PageSink sink) throws IOException {
    List<Pages.Run> runs = Pages.listRuns(pages);
    ByteBuffer buffer = files.takeBuffer();
    try (FileChannel channel = files.openChannel(path, StandardOpenOption.READ)) {
      for (Pages.Run read : Pages.listRuns(pages, chooseMaxGap(runs), BUFFER_PAGE_COUNT)) {
        fillBuffer(channel, read, buffer);
        DEVICE_READ_BYTES.add(buffer.limit());
        DEVICE_READ_COUNT.add(1);
        for (Pages.Run run : runs) {
          int first = Math.max(run.firstPage(), read.firstPage());
          int end = Math.min(run.endPage(), read.endPage());
          if (first < end) {
            ByteBuffer blocks =
                buffer.slice((first - read.firstPage()) * BLOCK_BYTES, (end - first) * BLOCK_BYTES);
            for (int page = first; page < end; page++) {
              verifyBlock(blocks, (page - first) * BLOCK_BYTES, page);
            }
            sink.acceptPages(new Pages.Run(first, end), blocks, BLOCK_BYTES);
          }
        }
      }
    } finally {
      files.returnBuffer(buffer);
    }
  }

  /** Returns the size up to which the gaps between {@code runs} are read. */
  private static int chooseMaxGap(List<Pages.Run> runs) {
    double remainingPageCount =
        MAX_GAP_SHARE * runs.stream().mapToInt(Pages.Run::getPageCount).sum();
    int[] gaps =
        IntStream.range(1, runs.size())
            .map(i -> runs.get(i).firstPage() - runs.get(i - 1).endPage())
            .sorted()
            .toArray();
    for (int gap : gaps) {
      remainingPageCount -= gap;
      if (remainingPageCount < 0) {
        return gap - 1;
      }
    }
    return Integer.MAX_VALUE;
  }

  /** A direct read is short only at the end of the file. */
  private void fillBuffer(FileChannel channel, Pages.Run run, ByteBuffer buffer)
      throws IOException {
    buffer.clear().limit(run.getPageCount() * BLOCK_BYTES);
    if (channel.read(buffer, getPosition(run.firstPage())) < buffer.limit()) {
      throw new EOFException(
          "%s is shorter than %d bytes".formatted(path, getPosition(run.endPage())));
    }
  }

  private static long getPosition(int page) {
    return (long) (page - HEADER_PAGE) * BLOCK_BYTES;
  }

  private void verifyBlock(ByteBuffer buffer, int offset, int page) throws IOException {
    if (buffer.getInt(offset + PAGE_BYTES) != computeChecksum(buffer, offset, page)) {
      throw new IOException("the checksum of page %d of %s does not match".formatted(page, path));
    }
  }

  private int computeChecksum(ByteBuffer buffer, int offset, int page) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, PAGE_BYTES));
    return (int) checksum.getValue() ^ Long.hashCode((id + page) * 0x9E3779B97F4A7C15L);
  }
}
