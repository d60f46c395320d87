package io.crossdock.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Writes to local files past the page cache, so that bulk data never delays another thread's fsync.
 */
public final class DirectWriter {
  /** Positions and lengths of direct writes are multiples of this. */
  public static final int ALIGNMENT_BYTES = DirectFiles.ALIGNMENT_BYTES;

  private final DirectFiles files;

  /** Tests whether the file system of {@code directory} supports direct I/O. */
  public DirectWriter(Path directory) {
    files = DirectFiles.probeDirectory(directory);
  }

  /**
   * Writes aligned {@code chunks} from {@code position} on, and leaves no dirty page. Thread-safe.
   */
  public void write(Path file, long position, List<byte[]> chunks) throws IOException {
    if (files.isDirect()) {
      writeDirect(file, position, chunks);
    } else {
      writeBuffered(file, position, chunks, true);
    }
  }

  /** Writes {@code chunks} through the page cache, and syncs the file if {@code needsSync}. */
  public static void writeBuffered(Path file, long position, List<byte[]> chunks, boolean needsSync)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, getOpenMode(position), StandardOpenOption.WRITE)) {
      long chunkPosition = position;
      for (byte[] chunk : chunks) {
        LocalFiles.writeFully(channel, chunkPosition, chunk, 0, chunk.length);
        chunkPosition += chunk.length;
      }
      if (needsSync) {
        channel.force(false);
      }
    }
  }

  /**
   * Only the first write creates the file, so a file that was deleted does not reappear with a
   * hole.
   */
  private static OpenOption getOpenMode(long position) {
    return position == 0 ? StandardOpenOption.CREATE : StandardOpenOption.WRITE;
  }

  private void writeDirect(Path file, long position, List<byte[]> chunks) throws IOException {
    ByteBuffer buffer = files.takeBuffer();
    try (FileChannel channel =
        files.openChannel(file, getOpenMode(position), StandardOpenOption.WRITE)) {
      channel.position(position);
      for (byte[] chunk : chunks) {
        for (int offset = 0; offset < chunk.length; ) {
          int length = Math.min(chunk.length - offset, buffer.remaining());
          buffer.put(chunk, offset, length);
          offset += length;
          if (!buffer.hasRemaining()) {
            drainBuffer(buffer, channel);
          }
        }
      }
      drainBuffer(buffer, channel);
    } finally {
      files.returnBuffer(buffer);
    }
  }

  private static void drainBuffer(ByteBuffer buffer, FileChannel channel) throws IOException {
    for (buffer.flip(); buffer.hasRemaining(); ) {
      channel.write(buffer);
    }
    buffer.clear();
  }
}
