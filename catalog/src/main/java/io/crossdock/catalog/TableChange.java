package io.crossdock.catalog;

import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import java.util.List;

/**
 * The difference between two snapshots of a table.
 *
 * @param removedFilePaths data files of the base snapshot; their deletion vectors are removed too
 * @param deletionVectors each replaces the vector of a data file of the base snapshot
 * @param replacesAllFiles whether every data file of the base snapshot is removed
 * @param keepsRows whether the added files have exactly the rows of the removed ones
 */
public record TableChange(
    List<WrittenFile> addedFiles,
    List<String> removedFilePaths,
    List<WrittenDeletionVector> deletionVectors,
    boolean replacesAllFiles,
    boolean keepsRows) {
  /** Creates a change of rows. */
  public TableChange(
      List<WrittenFile> addedFiles,
      List<String> removedFilePaths,
      List<WrittenDeletionVector> deletionVectors,
      boolean replacesAllFiles) {
    this(addedFiles, removedFilePaths, deletionVectors, replacesAllFiles, false);
  }

  public static TableChange ofAppend(List<WrittenFile> files) {
    return new TableChange(files, List.of(), List.of(), false);
  }

  public static TableChange ofOverwrite(List<WrittenFile> files) {
    return new TableChange(files, List.of(), List.of(), true);
  }

  public boolean isEmpty() {
    return isAppend() && addedFiles.isEmpty();
  }

  public boolean isAppend() {
    return removedFilePaths.isEmpty() && deletionVectors.isEmpty() && !replacesAllFiles;
  }
}
