package io.crossdock.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Durable objects, addressed by a plain file path, a {@code file:} URL or an {@code
 * s3://bucket/key} URL. Thread-safe. Every method blocks, so tasks call them through the {@link
 * IoScheduler}. A missing object is reported as {@link NoSuchFileException}.
 */
public interface BlobStore extends AutoCloseable {
  /** Ends the name of each result of {@link #listTemporaryFiles}. */
  String TEMPORARY_SUFFIX = ".uncommitted";

  /** Opens an object that is never overwritten. */
  default BlobReader openReader(String location) throws IOException {
    return openReader(location, 0);
  }

  /**
   * Opens one version of an object. If {@code contentVersion} is from a {@link BlobInfo}, a read of
   * any other version throws {@link BlobChangedException}.
   */
  BlobReader openReader(String location, long contentVersion) throws IOException;

  /** Starts an object, which becomes visible and durable at {@link BlobWriter#commit}. */
  BlobWriter createWriter(String location) throws IOException;

  /**
   * Like {@link #createWriter}, for a location that is written more than once. A delayed duplicate
   * of a request of this writer cannot replace a later object.
   */
  default BlobWriter createReplacingWriter(String location) throws IOException {
    return createWriter(location);
  }

  /**
   * Returns the objects below {@code directory}, recursively, sorted by location; none if it is
   * missing. One slash at its end is optional.
   */
  List<BlobInfo> list(String directory) throws IOException;

  /** Like {@link #list}, but may stop once it has {@code minCount} objects. */
  default List<BlobInfo> listFirstObjects(String directory, int minCount) throws IOException {
    return list(directory);
  }

  /**
   * Like {@link #list}, but may omit the objects whose path within {@code directory} does not start
   * with {@code namePrefix}.
   */
  default List<BlobInfo> listByPrefix(String directory, String namePrefix) throws IOException {
    return list(directory);
  }

  Optional<BlobInfo> findInfo(String location) throws IOException;

  /** Deletes an object. A missing object is not an error. */
  void delete(String location) throws IOException;

  byte[] readAll(String location) throws IOException;

  default void writeAll(String location, byte[] bytes) throws IOException {
    commitBytes(createWriter(location), bytes);
  }

  /** Writes {@code bytes} with {@link #createReplacingWriter}. */
  default void replaceAll(String location, byte[] bytes) throws IOException {
    commitBytes(createReplacingWriter(location), bytes);
  }

  private static void commitBytes(BlobWriter writer, byte[] bytes) throws IOException {
    try (writer) {
      writer.write(bytes);
      writer.commit();
    }
  }

  /** Deletes the objects in batches. After a failure, any of them can remain. */
  default void deleteAll(List<String> locations) throws IOException {
    for (String location : locations) {
      delete(location);
    }
  }

  /** Removes the earlier contents of an overwritten object from a versioned bucket. */
  default void deleteOldVersions(String location) throws IOException {}

  /** Like {@link #delete}, but throws if a versioned bucket retains a version of the object. */
  default void deletePermanently(String location) throws IOException {
    delete(location);
  }

  /**
   * Sets the callback for the other deletions whose versions a bucket retains. It receives the
   * location and the cause, and must not block.
   */
  default void setRetentionListener(BiConsumer<String, String> listener) {}

  /**
   * Deletes the versions of a deleted object or, if {@code location} ends with a slash, those of
   * all deleted objects below it. Throws if the bucket retains one.
   */
  default void deleteRetainedVersions(String location) throws IOException {}

  /** Deletes every object below {@code directory}. */
  default void deleteDirectory(String directory) throws IOException {
    deleteAll(list(directory).stream().map(BlobInfo::location).toList());
  }

  /**
   * Discards the multipart uploads and temporary files below {@code directory}, whose writers have
   * died.
   */
  default void abortUploads(String directory) throws IOException {
    deleteAll(listTemporaryFiles(directory));
  }

  /**
   * Returns the local files of the unfinished writers below {@code directory}, which {@link #list}
   * omits.
   */
  default List<String> listTemporaryFiles(String directory) throws IOException {
    return List.of();
  }

  /** Discards one upload, unless it has ended; see {@link BlobWriter#setUploadListener}. */
  void abortUpload(String location, String uploadId) throws IOException;

  /** Sets the number of workers, including this one, whose batch uploads share the store. */
  default void setWorkerCount(int workerCount) {}

  @Override
  void close();
}
