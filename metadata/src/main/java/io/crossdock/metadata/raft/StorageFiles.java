package io.crossdock.metadata.raft;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;

/** Reads the files below a master's {@code raft} directory without a running Ratis server. */
record StorageFiles(Path raftDirectory) {
  Path getTermFile() {
    return resolveInGroup("current/raft-meta");
  }

  /** Returns the file with the last configuration entry that was applied. */
  Path getConfigurationFile() {
    return resolveInGroup("current/raft-meta.conf");
  }

  /**
   * Returns the file that exists while the log may end at an outdated configuration of one voter.
   */
  Path getRefillMarker() {
    return resolveInGroup("refill-in-progress");
  }

  private Path resolveInGroup(String path) {
    return raftDirectory.resolve(RaftMetadataLog.GROUP_ID.getUuid().toString(), path);
  }

  /** Returns the snapshots, oldest first. */
  List<Path> listSnapshots() throws IOException {
    return listFiles(resolveInGroup("sm"), "snapshot.*_*[0-9]").stream()
        .filter(file -> !file.toString().endsWith(MD5FileUtil.MD5_SUFFIX))
        .sorted(Comparator.comparing(StorageFiles::getSnapshotPosition))
        .toList();
  }

  static TermIndex getSnapshotPosition(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }

  /** Returns the segments of the log, oldest first. */
  List<LogSegmentPath> listSegments() throws IOException {
    return listFiles(resolveInGroup("current"), "log_*").stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  /** Omits the rest of a segment after a damaged entry, which Ratis reports when it starts. */
  void readEntries(Consumer<LogEntryProto> consumer) throws IOException {
    for (LogSegmentPath segment : listSegments()) {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RaftMetadataLog.MAX_ENTRY_SIZE,
          RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
          null,
          consumer);
    }
  }

  /** Returns the matching entries in the order of their names; none if there is no directory. */
  static List<Path> listFiles(Path directory, String glob) throws IOException {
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
