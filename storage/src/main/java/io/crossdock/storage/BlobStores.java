package io.crossdock.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Creates {@link BlobStore}s. */
public final class BlobStores {
  /** Hadoop and Spark name S3 objects with the schemes s3a and s3n. */
  private static final Pattern S3_SCHEME = Pattern.compile("(?i)^s3[an]?://");

  private BlobStores() {}

  /**
   * Returns a store for file paths and, if {@code s3Config} is not null, for {@code s3://} URLs.
   */
  public static BlobStore create(@Nullable S3Config s3Config) {
    return s3Config == null
        ? new DirectoryBlobStore()
        : new RoutingBlobStore(new DirectoryBlobStore(), new S3BlobStore(s3Config));
  }

  /** Returns whether {@code location} is in an object store, and not a file path. */
  public static boolean isRemote(String location) {
    return !location.startsWith("/") && S3_SCHEME.matcher(location).lookingAt();
  }

  /** Returns the absolute path of a local object that is never overwritten, and otherwise null. */
  public static @Nullable Path findImmutablePath(String location, long contentVersion) {
    String path = location.startsWith("file:") ? location.substring("file:".length()) : location;
    return path.startsWith("/") && !BlobInfo.isVerifiable(contentVersion) ? Path.of(path) : null;
  }

  /** Returns {@code location} with {@code s3://} in place of an equivalent scheme. */
  public static String normalizeScheme(String location) {
    return S3_SCHEME.matcher(location).replaceFirst(S3BlobStore.SCHEME);
  }

  private static final class RoutingBlobStore extends ForwardingBlobStore {
    private final BlobStore fileStore;
    private final BlobStore s3Store;

    RoutingBlobStore(BlobStore fileStore, BlobStore s3Store) {
      this.fileStore = fileStore;
      this.s3Store = s3Store;
    }

    @Override
    BlobStore selectStore(String location) {
      return isRemote(location) ? s3Store : fileStore;
    }

    @Override
    public void deleteAll(List<String> locations) throws IOException {
      s3Store.deleteAll(locations.stream().filter(BlobStores::isRemote).toList());
      fileStore.deleteAll(locations.stream().filter(location -> !isRemote(location)).toList());
    }

    @Override
    public void setRetentionListener(BiConsumer<String, String> listener) {
      s3Store.setRetentionListener(listener);
    }

    @Override
    public void setWorkerCount(int workerCount) {
      s3Store.setWorkerCount(workerCount);
    }

    @Override
    public void close() {
      fileStore.close();
      s3Store.close();
    }
  }
}
