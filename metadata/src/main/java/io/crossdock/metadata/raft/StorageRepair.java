package io.crossdock.metadata.raft;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the small files that a full disk has emptied, before Ratis opens them. Ratis renames a
 * temporary file onto its target even if the write has failed.
 */
final class StorageRepair {
  static final String CORRUPT_DIRECTORY_PREFIX = "raft-corrupt-";

  private static final Logger LOGGER = LoggerFactory.getLogger(StorageRepair.class);
  private static final String CONFIGURATION_FILE_NAME = "raft-meta.conf";

  private final Path raftDirectory;
  private final Path logDirectory;
  private final Path snapshotDirectory;

  StorageRepair(Path raftDirectory) {
    this.raftDirectory = raftDirectory;
    Path groupDirectory = raftDirectory.resolve(RaftMetadataLog.GROUP_ID.getUuid().toString());
    logDirectory = groupDirectory.resolve("current");
    snapshotDirectory = groupDirectory.resolve("sm");
  }

  void repairFiles(SizeInBytes maxEntrySize) throws IOException {
    restoreDiscardedLog();
    for (Path snapshot : listSnapshotsWithEmptyDigest()) {
      // The snapshot was complete and durable before the write of its digest started.
      LOGGER.warn("The digest of {} is empty, and is computed again", snapshot);
      writeDigest(snapshot, MD5FileUtil.computeMd5ForFile(snapshot.toFile()));
    }
    Path configurationFile = logDirectory.resolve(CONFIGURATION_FILE_NAME);
    if (isEmptyFile(configurationFile)) {
      // Ratis writes it again when it applies the configuration's log entry.
      Files.delete(configurationFile);
    }
    Path termFile = logDirectory.resolve("raft-meta");
    if (isEmptyFile(termFile)) {
      // RecoveryGuard covers a later term and a vote, as it does for a disk that was rolled back.
      long term = readLastEntryTerm(maxEntrySize);
      LOGGER.warn("{} is empty, and gets the term {} of the last log entry", termFile, term);
      replaceFile(termFile, "term=" + term + "\nvotedFor=\n");
    }
  }

  /** Throws if the log has the only copy of the configuration, and so must not be purged. */
  void checkConfigurationStored() throws IOException {
    Path file = logDirectory.resolve(CONFIGURATION_FILE_NAME);
    if (isEmptyFile(file)) {
      throw new IOException("the write of %s has failed".formatted(file));
    }
  }

  /**
   * Earlier releases took a log with an empty digest for corrupt. If that happened on several
   * masters, their new logs never received an entry.
   */
  private void restoreDiscardedLog() throws IOException {
    List<Path> discarded =
        listFiles(raftDirectory.resolveSibling("."), CORRUPT_DIRECTORY_PREFIX + "*");
    if (discarded.isEmpty()
        || !Files.isDirectory(raftDirectory)
        || !listFiles(logDirectory, "log_*").isEmpty()
        || !listSnapshots().isEmpty()
        || new StorageRepair(discarded.getLast()).listSnapshotsWithEmptyDigest().isEmpty()) {
      return;
    }
    LOGGER.warn("The metadata log is empty, so the one in {} is used again", discarded.getLast());
    // The directory itself stays, so that a crash does not prevent a repetition.
    for (Path child : listFiles(raftDirectory, "*")) {
      FileUtils.deleteFully(child);
    }
    Files.move(discarded.getLast(), raftDirectory, StandardCopyOption.ATOMIC_MOVE);
  }

  private List<Path> listSnapshots() throws IOException {
    return listFiles(snapshotDirectory, "snapshot.*_*[0-9]").stream()
        .filter(file -> !file.toString().endsWith(MD5FileUtil.MD5_SUFFIX))
        .toList();
  }

  private List<Path> listSnapshotsWithEmptyDigest() throws IOException {
    return listSnapshots().stream().filter(file -> isEmptyFile(getDigestFile(file))).toList();
  }

  private long readLastEntryTerm(SizeInBytes maxEntrySize) throws IOException {
    AtomicLong term = new AtomicLong();
    for (Path snapshot : listSnapshots()) {
      term.accumulateAndGet(
          SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile()).getTerm(),
          Math::max);
    }
    for (Path file : listFiles(logDirectory, "log_*")) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
      if (segment != null) {
        LogSegment.readSegmentFile(
            file.toFile(),
            segment.getStartEnd(),
            maxEntrySize,
            RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> term.accumulateAndGet(entry.getTerm(), Math::max));
      }
    }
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

  /** Returns the matching entries in the order of their names; none if there is no directory. */
  private static List<Path> listFiles(Path directory, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
        entries.forEach(files::add);
      }
    }
    Collections.sort(files);
    return files;
  }
}
