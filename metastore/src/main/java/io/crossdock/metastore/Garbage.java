package io.crossdock.metastore;

import com.google.common.collect.Lists;
import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Files that a log entry made unreachable. The leader deletes them once no master has a statement
 * whose snapshot precedes that entry.
 *
 * @param directories deleted recursively, except for {@code retainedFiles}
 * @param storedLocation if not null, a blob with the encoded entry for which this one stands
 */
public record Garbage(
    List<String> files,
    List<String> directories,
    List<String> retainedFiles,
    @Nullable String storedLocation) {
  public static final Keyspace<Garbage> KEYSPACE = new Keyspace<>("garbage", Garbage.class);

  static final int MAX_LOGGED_FILE_COUNT = 1000;
  private static final int MAX_STORED_FILE_COUNT = 10_000;

  public Garbage(List<String> files, List<String> directories, List<String> retainedFiles) {
    this(files, directories, retainedFiles, null);
  }

  /** Schedules the deletion of {@code files}, if {@code transaction} commits. */
  public static void addFiles(MetadataTransaction transaction, List<String> files) {
    Lists.partition(files, MAX_STORED_FILE_COUNT)
        .forEach(part -> new Garbage(part, List.of(), List.of()).addTo(transaction));
  }

  /** Schedules the deletion of {@code directory}, if {@code transaction} commits. */
  public static void addDirectory(MetadataTransaction transaction, String directory) {
    new Garbage(List.of(), List.of(directory), List.of()).addTo(transaction);
  }

  public void addTo(MetadataTransaction transaction) {
    transaction.put(KEYSPACE, UUID.randomUUID().toString(), this);
  }

  /**
   * Returns equivalent entries whose size in the log is bounded. Writes long lists of files to
   * blobs in {@code directory}.
   */
  public List<Garbage> storeLongLists(BlobStore blobStore, String directory) {
    if (files.size() + retainedFiles.size() <= MAX_LOGGED_FILE_COUNT) {
      return List.of(this);
    }
    List<Garbage> parts = new ArrayList<>();
    Lists.partition(files, MAX_STORED_FILE_COUNT)
        .forEach(part -> parts.add(new Garbage(part, List.of(), List.of())));
    if (!directories.isEmpty()) {
      parts.add(new Garbage(List.of(), directories, retainedFiles));
    }
    return ConcurrentCalls.mapAll(
        parts, part -> part.storeEntry(blobStore, directory + "/garbage-" + UUID.randomUUID()));
  }

  /** Returns the blobs of {@code entries}, to delete as plain files if they are never logged. */
  public static List<String> listStoredLocations(List<Garbage> entries) {
    return entries.stream().map(Garbage::storedLocation).filter(Objects::nonNull).toList();
  }

  /** Returns the entry for which this one stands; nothing if its blob has been deleted. */
  public Optional<Garbage> loadEntry(BlobStore blobStore) throws IOException {
    try {
      return Optional.of(
          storedLocation == null
              ? this
              : RecordCodec.decode(blobStore.readAll(storedLocation), Garbage.class));
    } catch (NoSuchFileException _) {
      // An earlier attempt finished, or the table's directory was deleted.
      return Optional.empty();
    }
  }

  private Garbage storeEntry(BlobStore blobStore, String location) {
    try {
      blobStore.writeAll(location, RecordCodec.encode(this));
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not write %s: %s".formatted(location, failure), failure);
    }
    return new Garbage(List.of(), directories, List.of(), location);
  }
}
