package io.crossdock.connectors.bucket;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The buckets on one worker. Thread-safe. */
public interface BucketStore {
  /** Returns the path for a new file. Blocks. */
  Path createPath() throws IOException;

  /** Takes ownership of {@code file}, also if it fails. Blocks. */
  void addBucket(BucketFile file) throws IOException;

  /** Returns a file that the caller must release, or null if the worker lacks it. */
  @Nullable BucketFile acquireBucket(String partId, int bucket);

  /** Makes a damaged file unavailable. */
  void discardBucket(BucketFile file);
}
