package io.crossdock.master.catalog;

import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.metadata.MetadataTransaction;
import java.util.List;
import java.util.UUID;

/**
 * Files that a log entry made unreachable. The leader deletes them once no master has a statement
 * whose snapshot precedes that entry.
 *
 * @param directories deleted recursively, except for {@code retainedFiles}
 */
public record Garbage(List<String> files, List<String> directories, List<String> retainedFiles) {
  public static final Keyspace<Garbage> KEYSPACE = new Keyspace<>("garbage", Garbage.class);

  /** Schedules the deletion of {@code files}, if {@code transaction} commits. */
  public static void addFiles(MetadataTransaction transaction, List<String> files) {
    if (!files.isEmpty()) {
      new Garbage(files, List.of(), List.of()).addTo(transaction);
    }
  }

  /** Schedules the deletion of {@code directory}, if {@code transaction} commits. */
  public static void addDirectory(MetadataTransaction transaction, String directory) {
    new Garbage(List.of(), List.of(directory), List.of()).addTo(transaction);
  }

  public void addTo(MetadataTransaction transaction) {
    transaction.put(KEYSPACE, UUID.randomUUID().toString(), this);
  }
}
