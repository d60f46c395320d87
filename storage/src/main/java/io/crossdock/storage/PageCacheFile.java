package io.crossdock.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A local file whose reads succeed only if the kernel's page cache has the bytes, so that threads
 * that must not wait for a disk can use it. Requires Linux 5.12. Only the opening thread uses an
 * instance. See journal/runtime-overhead.md.
 */
public final class PageCacheFile implements AutoCloseable {
  private static final boolean IS_X86 = System.getProperty("os.arch").equals("amd64");
  private static final long SYS_CLOSE = IS_X86 ? 3 : 57;
  private static final long SYS_PREADV2 = IS_X86 ? 327 : 286;
  private static final long SYS_OPENAT2 = 437;
  private static final long O_NONBLOCK = 0x800;
  private static final long O_CLOEXEC = 0x80000;
  private static final long RESOLVE_CACHED = 0x20;
  private static final long RWF_NOWAIT = 8;
  private static final long AT_FDCWD = -100;
  private static final int OPEN_HOW_BYTES = 24;
  private static final int PATH_MAX = 4096;

  /** A thread's buffer starts with the structure argument of a system call. */
  private static final int DATA_OFFSET = 64;

  /** The copy from the buffer to the heap is cheap while the buffer fits in the L2 cache. */
  private static final int DATA_BYTES = 128 << 10;

  private static final @Nullable MethodHandle SYSCALL = findSyscallFunction();
  private static final Charset PATH_CHARSET =
      Charset.forName(System.getProperty("sun.jnu.encoding"));
  private static final Counter READ_BYTES = Counter.forName("inline_read_bytes");

  private static final ThreadLocal<MemorySegment> BUFFERS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(DATA_OFFSET + DATA_BYTES, DATA_OFFSET));

  /**
   * The directories in which a read has succeeded. On a network file system even opening a file can
   * block, and those reject {@code RWF_NOWAIT}.
   */
  private static final Cache<Path, Boolean> SUPPORTED_DIRECTORIES =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1 << 14).build();

  private final long descriptor;
  private final MemorySegment buffer;

  private PageCacheFile(long descriptor, MemorySegment buffer) {
    this.descriptor = descriptor;
    this.buffer = buffer;
  }

  private static @Nullable MethodHandle findSyscallFunction() {
    if (!System.getProperty("os.name").equals("Linux")
        || !Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }

  /** Returns -1 after any error. */
  private static long callKernel(
      long number, long first, long second, long third, long fourth, long sixth) {
    if (SYSCALL == null) {
      return -1;
    }
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L, sixth);
    } catch (Throwable failure) {
      throw new IllegalStateException("system call %d failed".formatted(number), failure);
    }
  }

  /**
   * Enables {@link #tryOpen} for the directory of {@code file} if its file system supports it. The
   * caller has just read the byte at {@code position}. Blocks.
   */
  public static void probeDirectory(Path file, long position) {
    Path directory = file.getParent();
    if (SYSCALL == null || directory == null || isSupported(file)) {
      return;
    }
    try (Arena arena = Arena.ofConfined();
        PageCacheFile probe = openFile(file, arena.allocate(DATA_OFFSET + PATH_MAX, DATA_OFFSET))) {
      if (probe != null && probe.tryRead(position, new byte[1], 0, 1)) {
        SUPPORTED_DIRECTORIES.put(directory, true);
      }
    }
  }

  public static boolean isSupported(Path file) {
    Path directory = file.getParent();
    return directory != null && SUPPORTED_DIRECTORIES.asMap().containsKey(directory);
  }

  /** Returns null if {@code file} cannot be opened, or only with I/O. Never blocks. */
  public static @Nullable PageCacheFile tryOpen(Path file) {
    return isSupported(file) ? openFile(file, BUFFERS.get()) : null;
  }

  private static @Nullable PageCacheFile openFile(Path file, MemorySegment buffer) {
    byte[] name = (file + "\0").getBytes(PATH_CHARSET);
    if (name.length > PATH_MAX) {
      return null;
    }
    MemorySegment.copy(name, 0, buffer, JAVA_BYTE, DATA_OFFSET, name.length);
    // struct open_how: flags, mode, resolve.
    buffer.setAtIndex(JAVA_LONG, 0, O_NONBLOCK | O_CLOEXEC);
    buffer.setAtIndex(JAVA_LONG, 1, 0);
    buffer.setAtIndex(JAVA_LONG, 2, RESOLVE_CACHED);
    long descriptor =
        callKernel(
            SYS_OPENAT2,
            AT_FDCWD,
            buffer.address() + DATA_OFFSET,
            buffer.address(),
            OPEN_HOW_BYTES,
            0);
    return descriptor < 0 ? null : new PageCacheFile(descriptor, buffer);
  }

  /**
   * Reads exactly {@code length} bytes from {@code position}. Returns false if one of them is not
   * cached or cannot be read; a blocking read then reports the cause.
   */
  public boolean tryRead(long position, byte[] destination, int offset, int length) {
    boolean isComplete = tryCopyToArray(position, destination, offset, length);
    DirectoryBlobStore.READ_BYTES.add(isComplete ? length : 0);
    return isComplete;
  }

  private boolean tryCopyToArray(long position, byte[] destination, int offset, int length) {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, DATA_BYTES);
      if (!tryReadToAddress(position + done, buffer.address() + DATA_OFFSET, count)) {
        return false;
      }
      MemorySegment.copy(buffer, JAVA_BYTE, DATA_OFFSET, destination, offset + done, count);
      done += count;
    }
    return true;
  }

  private boolean tryReadToAddress(long position, long address, int length) {
    // struct iovec: address, length.
    buffer.setAtIndex(JAVA_LONG, 0, address);
    buffer.setAtIndex(JAVA_LONG, 1, length);
    // The kernel interprets -1 as the descriptor's own position.
    boolean isComplete =
        position >= 0
            && callKernel(SYS_PREADV2, descriptor, buffer.address(), 1, position, RWF_NOWAIT)
                == length;
    READ_BYTES.add(isComplete ? length : 0);
    return isComplete;
  }

  @Override
  public void close() {
    var _ = callKernel(SYS_CLOSE, descriptor, 0, 0, 0, 0);
  }
}
