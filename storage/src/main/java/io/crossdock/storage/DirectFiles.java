package io.crossdock.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Opens the files of one directory past the page cache, and pools their buffers. Thread-safe. */
public final class DirectFiles {
  /** Positions and lengths of direct I/O are multiples of this. */
  public static final int ALIGNMENT_BYTES = 4096;

  public static final int BUFFER_BYTES = 1 << 20;

  private static final OpenOption DIRECT = findDirectOption();

  private final Deque<ByteBuffer> freeBuffers = new ConcurrentLinkedDeque<>();
  private final boolean isDirect;

  private DirectFiles(boolean isDirect) {
    this.isDirect = isDirect;
  }

  /** Creates {@code directory}, and tests whether its file system supports direct I/O. Blocks. */
  public static DirectFiles probeDirectory(Path directory) {
    DirectFiles files = new DirectFiles(true);
    try {
      Path probe = Files.createTempFile(Files.createDirectories(directory), "direct", ".probe");
      ByteBuffer buffer = files.takeBuffer();
      try (FileChannel channel = files.openChannel(probe, StandardOpenOption.WRITE)) {
        channel.write(buffer.limit(ALIGNMENT_BYTES));
      } finally {
        files.returnBuffer(buffer);
        Files.delete(probe);
      }
      return files;
    } catch (IOException | UnsupportedOperationException _) {
      return new DirectFiles(false);
    }
  }

  /** A direct reference to the class causes a compiler warning that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", e);
    }
  }

  /** Returns false if the channels use the page cache, because the file system requires it. */
  public boolean isDirect() {
    return isDirect;
  }

  public FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    Set<OpenOption> allOptions = new HashSet<>(List.of(options));
    if (isDirect) {
      allOptions.add(DIRECT);
    }
    return FileChannel.open(file, allOptions);
  }

  /** Returns a cleared, aligned buffer of {@link #BUFFER_BYTES}: the most recently used one. */
  public ByteBuffer takeBuffer() {
    return Objects.requireNonNullElseGet(
        freeBuffers.pollFirst(),
        () ->
            ByteBuffer.allocateDirect(BUFFER_BYTES + ALIGNMENT_BYTES)
                .alignedSlice(ALIGNMENT_BYTES)
                .slice(0, BUFFER_BYTES));
  }

  public void returnBuffer(ByteBuffer buffer) {
    freeBuffers.addFirst(buffer.clear());
  }
}
