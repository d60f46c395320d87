package io.crossdock.protocol.stream;

import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import java.util.List;
import java.util.stream.Stream;

/** Uncommitted changes to the files of one table. */
public record FileChanges(
    List<WrittenFile> addedFiles,
    List<String> removedFiles,
    List<WrittenDeletionVector> deletionVectors) {
  public static final FileChanges NONE = ofAppend(List.of());

  public static FileChanges ofAppend(List<WrittenFile> files) {
    return new FileChanges(files, List.of(), List.of());
  }

  public FileChanges combineWith(FileChanges other) {
    return new FileChanges(
        Stream.concat(addedFiles.stream(), other.addedFiles.stream()).toList(),
        Stream.concat(removedFiles.stream(), other.removedFiles.stream()).toList(),
        Stream.concat(deletionVectors.stream(), other.deletionVectors.stream()).toList());
  }

  public boolean isEmpty() {
    return addedFiles.isEmpty() && removedFiles.isEmpty() && deletionVectors.isEmpty();
  }
}
