package io.crossdock.metadata.raft;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Detects the damage with which Ratis starts a replica that votes and leads, but cannot apply its
 * log.
 */
final class StorageVerifier {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  private StorageVerifier() {}

  /** Ratis ignores all snapshots if it cannot parse the digest file of one. */
  static void verifyDigestFiles(RaftStorage storage) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(storage.getStorageDir().getStateMachineDir().toPath())) {
      for (Path file : files) {
        readDigest(file);
      }
    }
  }

  /** Returns null if {@code file} has no digest file. */
  static @Nullable MD5Hash readDigest(Path file) throws CorruptedFileException {
    try {
      return MD5FileUtil.readStoredMd5ForFile(file.toFile());
    } catch (IOException e) {
      throw new CorruptedFileException(file.toFile(), e.toString());
    }
  }

  /** Verifies that the segments lack no entry between {@code snapshotIndex} and their end. */
  static void verifyLogFollowsSnapshot(RaftStorage storage, long snapshotIndex) throws IOException {
    long nextIndex = snapshotIndex + 1;
    for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
      File file = segment.getPath().toFile();
      Matcher indexes = SEGMENT_NAME.matcher(file.getName());
      if (!indexes.matches() || Long.parseLong(indexes.group(1)) > nextIndex) {
        throw new CorruptedFileException(
            file, "no snapshot or earlier segment has the entry " + nextIndex);
      }
      if (indexes.group(2) != null) {
        nextIndex = Math.max(nextIndex, Long.parseLong(indexes.group(2)) + 1);
      }
    }
  }
}
