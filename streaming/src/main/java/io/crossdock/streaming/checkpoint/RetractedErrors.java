package io.crossdock.streaming.checkpoint;

import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.FileChanges;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The errors that one checkpoint removes from one error table. Not thread-safe. */
final class RetractedErrors {
  private final OutputSpec spec;
  private final long checkpointId;
  private final List<WrittenFile> files = new ArrayList<>();

  /** Includes the files of the attempts that have lost a conflict. */
  private final Set<String> writtenPaths = new HashSet<>();

  private FileChanges result = FileChanges.NONE;

  RetractedErrors(OutputSpec spec, long checkpointId) {
    this.spec = spec;
    this.checkpointId = checkpointId;
  }

  void addFiles(List<WrittenFile> retractionFiles) {
    files.addAll(retractionFiles);
  }

  /** See {@link StreamTables#retractErrors}. Each call replaces the previous attempt. */
  FileChanges applyTo(StreamTables tables, String baseLocation, FileChanges changes) {
    result = tables.retractErrors(spec, checkpointId, baseLocation, changes, files);
    for (List<WrittenFile> written : List.of(files, changes.addedFiles(), result.addedFiles())) {
      written.forEach(file -> writtenPaths.add(file.path()));
    }
    return result;
  }

  /** Returns the files of the checkpoint that the last attempt does not add to the table. */
  List<String> listObsoletePaths() {
    Set<String> paths = new HashSet<>(writtenPaths);
    result.addedFiles().forEach(file -> paths.remove(file.path()));
    return List.copyOf(paths);
  }
}
