package io.crossdock.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Objects as local files. A write goes to a temporary file, which is synced and then renamed. */
final class DirectoryBlobStore implements BlobStore {

  private static final Pattern URL_SCHEME = Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]*):/");

  static final Counter READ_BYTES = Counter.forName("file_read_bytes");

  /** Bounds the dirty pages of one writer, which another thread's fsync may have to wait for. */
  private static final int MAX_DIRTY_BYTES = 8 << 20;

  private static Path toPath(String location) throws IOException {
    if (location.startsWith("file:")) {
      return Path.of(location.substring("file:".length()));
    }
    if (BlobStores.isRemote(location)) {
      throw new IOException(
          "cannot access %s: no S3 endpoint and credentials are configured".formatted(location));
    }
    Matcher scheme = URL_SCHEME.matcher(location);
    if (scheme.lookingAt()) {
      throw new IOException(
          "cannot access %s: the URL scheme \"%s\" is not supported; use a file path, s3://, s3a:// or s3n://"
              .formatted(location, scheme.group(1)));
    }
    return Path.of(location);
  }

  @Override
  public BlobReader openReader(String location, long contentVersion) throws IOException {
    Path file = toPath(location);
    FileChannel channel = FileChannel.open(file, StandardOpenOption.READ);
    return new BlobReader() {
      @Override
      public long getSizeBytes() throws IOException {
        long sizeBytes = channel.size();
        verifyVersion();
        return sizeBytes;
      }

      @Override
      public void readFully(long position, byte[] destination, int offset, int length)
          throws IOException {
        LocalFiles.readFully(channel, position, destination, offset, length);
        READ_BYTES.add(length);
        PageCacheFile.probeDirectory(file, position);
        verifyVersion();
      }

      // Follows the access, because a file can be overwritten in place during it.
      private void verifyVersion() throws IOException {
        if (BlobInfo.isVerifiable(contentVersion)
            && findInfo(location)
                .filter(info -> info.contentVersion() == contentVersion)
                .isEmpty()) {
          throw new BlobChangedException(location);
        }
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }

  @Override
  public BlobWriter createWriter(String location) throws IOException {
    return new AtomicFileWriter(toPath(location).toAbsolutePath());
  }

  @Override
  public List<BlobInfo> list(String directory) throws IOException {
    Path root = toPath(directory);
    String prefix = directory.endsWith("/") ? directory : directory + "/";
    List<BlobInfo> blobs = new ArrayList<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new LocalFiles.MissingFileTolerantVisitor() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            // A broken link, and a file whose name its location cannot represent, are listed, so
            // that reading them fails instead of omitting their data.
            String location = prefix + root.relativize(file);
            if (file.equals(root) || file.toString().endsWith(TEMPORARY_SUFFIX)) {
              return FileVisitResult.CONTINUE;
            } else if (attributes.isSymbolicLink()) {
              blobs.add(BlobInfo.of(location, attributes.size(), "broken link"));
            } else {
              readInfo(file, location).ifPresent(blobs::add);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    blobs.sort(Comparator.comparing(BlobInfo::location));
    return blobs;
  }

  @Override
  public Optional<BlobInfo> findInfo(String location) throws IOException {
    return readInfo(toPath(location), location);
  }

  private static Optional<BlobInfo> readInfo(Path file, String location) throws IOException {
    try {
      // A program can preserve the modification time of a file that it rewrites, but not the ctime.
      Map<String, Object> attributes =
          Files.readAttributes(file, "unix:isRegularFile,size,ino,ctime");
      return Boolean.TRUE.equals(attributes.get("isRegularFile"))
          ? Optional.of(
              BlobInfo.of(
                  location,
                  (Long) Objects.requireNonNull(attributes.get("size")),
                  attributes.get("ino") + "@" + attributes.get("ctime")))
          : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public void delete(String location) throws IOException {
    Path file = toPath(location).toAbsolutePath();
    Files.deleteIfExists(file);
    try {
      // As in an object store, a directory ends with its last object.
      Path directory = Objects.requireNonNull(file.getParent());
      if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
        Files.deleteIfExists(directory);
      }
    } catch (DirectoryNotEmptyException e) {
      // Other objects remain.
    }
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    LocalFiles.deleteRecursively(toPath(directory));
  }

  @Override
  public List<String> listTemporaryFiles(String directory) throws IOException {
    List<String> locations = new ArrayList<>();
    Files.walkFileTree(
        toPath(directory),
        new LocalFiles.MissingFileTolerantVisitor() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (file.toString().endsWith(TEMPORARY_SUFFIX)) {
              locations.add(file.toString());
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return locations;
  }

  @Override
  public void abortUpload(String location, String uploadId) throws IOException {
    Files.deleteIfExists(toPath(location).resolveSibling(uploadId));
  }

  @Override
  public byte[] readAll(String location) throws IOException {
    return Files.readAllBytes(toPath(location));
  }

  @Override
  public void close() {}

  private static final class AtomicFileWriter extends BlobWriter {
    private final Path target;
    private final Path directory;
    private final Path temporaryFile;
    private final FileChannel channel;
    private long position;
    private long syncedPosition;

    AtomicFileWriter(Path target) throws IOException {
      this.target = target;
      directory = Objects.requireNonNull(target.getParent());
      temporaryFile = directory.resolve("." + UUID.randomUUID() + TEMPORARY_SUFFIX);
      channel = createTemporaryFile();
    }

    /** Retries if a concurrent deletion removes the empty directory. */
    private FileChannel createTemporaryFile() throws IOException {
      for (int attempt = 1; ; attempt++) {
        try {
          LocalFiles.createDurableDirectories(directory);
          return FileChannel.open(
              temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        } catch (NoSuchFileException e) {
          if (attempt == 5) {
            throw e;
          }
        }
      }
    }

    @Override
    public void setUploadListener(Consumer<String> listener) {
      listener.accept(temporaryFile.getFileName().toString());
    }

    @Override
    public long getPosition() {
      return position;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      LocalFiles.writeFully(channel, position, bytes, offset, length);
      position += length;
      if (position - syncedPosition >= MAX_DIRTY_BYTES) {
        channel.force(false);
        syncedPosition = position;
      }
    }

    @Override
    public void commit() throws IOException {
      channel.force(true);
      channel.close();
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      LocalFiles.syncDirectory(directory);
    }

    @Override
    public void close() throws IOException {
      channel.close();
      Files.deleteIfExists(temporaryFile);
    }
  }
}
