package io.crossdock.metadata.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * Makes durable what Ratis does not: directory entries, and the snapshots that it receives.
 * Thread-safe.
 */
final class StorageSynchronizer {
  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final Path transferDirectory;
  private final List<Path> directories;
  private Set<Path> syncedFiles = Set.of();
  private long syncedTerm;

  StorageSynchronizer(Path raftDirectory) {
    Path groupDirectory = raftDirectory.resolve(RaftMetadataLog.GROUP_ID.getUuid().toString());
    logDirectory = groupDirectory.resolve("current");
    snapshotDirectory = groupDirectory.resolve("sm");
    transferDirectory = groupDirectory.resolve("tmp");
    directories =
        List.of(
            logDirectory,
            snapshotDirectory,
            groupDirectory,
            raftDirectory,
            raftDirectory.resolve(".."));
  }

  /**
   * Call this before acknowledging an entry or a snapshot of {@code term}. It syncs only if there
   * is a new file, or a new term, which Ratis stores by a rename onto an existing name.
   */
  synchronized void syncChanges(long term) throws IOException {
    Set<Path> files = new HashSet<>();
    for (Path directory : List.of(logDirectory, snapshotDirectory)) {
      try (Stream<Path> entries = Files.list(directory)) {
        entries.forEach(files::add);
      } catch (NoSuchFileException _) {
        // Ratis is replacing the snapshot directory, and another call follows that.
      }
    }
    if (term <= syncedTerm && files.equals(syncedFiles)) {
      return;
    }
    for (Path file : files) {
      if (!syncedFiles.contains(file)) {
        syncPath(file);
      }
    }
    syncDirectories();
    syncedFiles = files;
    syncedTerm = Math.max(syncedTerm, term);
  }

  /** Deletes the partial snapshots that Ratis keeps, except that of {@code requestId}. */
  void deleteOtherTransfers(String requestId) throws IOException {
    try (DirectoryStream<Path> transfers =
        Files.newDirectoryStream(transferDirectory, "snapshot-*")) {
      for (Path transfer : transfers) {
        if (!transfer.endsWith("snapshot-" + requestId)) {
          FileUtils.deleteFully(transfer);
        }
      }
    }
  }

  /** Call this before sending a vote, which Ratis stores by a rename onto an existing name. */
  void syncDirectories() throws IOException {
    for (Path directory : directories) {
      syncPath(directory);
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (NoSuchFileException _) {
      // Ratis has purged or renamed it since the listing.
    }
  }
}
