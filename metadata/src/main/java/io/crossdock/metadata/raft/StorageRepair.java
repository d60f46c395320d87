package io.crossdock.metadata.raft;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the small files that a full disk has emptied, before Ratis opens them. Ratis renames a
 * temporary file onto its target even if the write has failed.
 */
final class StorageRepair {
  static final String CORRUPT_DIRECTORY_PREFIX = "raft-corrupt-";

  private static final Logger LOGGER = LoggerFactory.getLogger(StorageRepair.class);

  private final StorageFiles files;

  StorageRepair(StorageFiles files) {
    this.files = files;
  }

  void repairFiles() throws IOException {
    restoreDiscardedLog();
    for (Path snapshot : listSnapshotsWithEmptyDigest(files)) {
      // The snapshot was complete and durable before the write of its digest started.
      LOGGER.warn("The digest of {} is empty, and is computed again", snapshot);
      writeDigest(snapshot, MD5FileUtil.computeMd5ForFile(snapshot.toFile()));
    }
    Path configurationFile = files.getConfigurationFile();
    if (isEmptyFile(configurationFile)) {
      // Ratis writes it again when it applies the configuration's log entry.
      Files.delete(configurationFile);
    }
    Path termFile = files.getTermFile();
    if (isEmptyFile(termFile)) {
      // RecoveryGuard covers a later term and a vote, as it does for a disk that was rolled back.
      long term = readLastEntryTerm();
      LOGGER.warn("{} is empty, and gets the term {} of the last log entry", termFile, term);
      replaceFile(termFile, "term=" + term + "\nvotedFor=\n");
    }
  }

  /** Throws if the log has the only copy of the configuration, and so must not be purged. */
  void checkConfigurationStored() throws IOException {
    Path file = files.getConfigurationFile();
    if (isEmptyFile(file)) {
      throw new IOException("the write of %s has failed".formatted(file));
    }
  }

  /**
   * Earlier releases took a log with an empty digest for corrupt. If that happened on several
   * masters, their new logs never received an entry.
   */
  private void restoreDiscardedLog() throws IOException {
    Path raftDirectory = files.raftDirectory();
    List<Path> discarded =
        StorageFiles.listFiles(raftDirectory.resolveSibling("."), CORRUPT_DIRECTORY_PREFIX + "*");
    if (discarded.isEmpty()
        || !Files.isDirectory(raftDirectory)
        || !files.listSegments().isEmpty()
        || !files.listSnapshots().isEmpty()
        || listSnapshotsWithEmptyDigest(new StorageFiles(discarded.getLast())).isEmpty()) {
      return;
    }
    LOGGER.warn("The metadata log is empty, so the one in {} is used again", discarded.getLast());
    // The directory itself stays, so that a crash does not prevent a repetition.
    for (Path child : StorageFiles.listFiles(raftDirectory, "*")) {
      FileUtils.deleteFully(child);
    }
    Files.move(discarded.getLast(), raftDirectory, StandardCopyOption.ATOMIC_MOVE);
  }

  private static List<Path> listSnapshotsWithEmptyDigest(StorageFiles files) throws IOException {
    return files.listSnapshots().stream().filter(file -> isEmptyFile(getDigestFile(file))).toList();
  }

  private long readLastEntryTerm() throws IOException {
    List<Path> snapshots = files.listSnapshots();
    AtomicLong term =
        new AtomicLong(
            snapshots.isEmpty()
                ? 0
                : StorageFiles.getSnapshotPosition(snapshots.getLast()).getTerm());
    files.readEntries(entry -> term.accumulateAndGet(entry.getTerm(), Math::max));
    return term.get();
  }

  static Path getDigestFile(Path snapshot) {
    return MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath();
  }

  /** Writes the file of {@link MD5FileUtil#saveMD5File}, completely or not at all. */
  static void writeDigest(Path snapshot, MD5Hash digest) throws IOException {
    replaceFile(getDigestFile(snapshot), digest + " *" + snapshot.getFileName() + "\n");
  }

  private static void replaceFile(Path file, String content) throws IOException {
    Path temporary = file.resolveSibling("partial-file");
    Files.writeString(temporary, content);
    StorageSynchronizer.syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean isEmptyFile(Path path) {
    File file = path.toFile();
    return file.isFile() && file.length() == 0;
  }
}
