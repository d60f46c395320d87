package io.crossdock.catalog;

import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two snapshots of a table.
 *
 * @param removedFilePaths data files of the base snapshot; their deletion vectors are removed too
 * @param deletionVectors each replaces the vector of a data file of the base snapshot
 * @param replacesAllFiles whether every data file of the base snapshot is removed
 * @param keepsRows whether the added files have exactly the rows of the removed ones
 * @param readVectors the vectors with which the writer has read the {@link #listChangedPaths
 *     changed files}, by path. The change fails with 40001 if its base has others. Null for a
 *     stream, which checks that itself
 */
public record TableChange(
    List<WrittenFile> addedFiles,
    List<String> removedFilePaths,
    List<WrittenDeletionVector> deletionVectors,
    boolean replacesAllFiles,
    boolean keepsRows,
    @Nullable Map<String, DeletionVectorLocation> readVectors) {
  /** Creates a change of rows. */
  public TableChange(
      List<WrittenFile> addedFiles,
      List<String> removedFilePaths,
      List<WrittenDeletionVector> deletionVectors,
      boolean replacesAllFiles) {
    this(addedFiles, removedFilePaths, deletionVectors, replacesAllFiles, false, null);
  }

  public static TableChange ofAppend(List<WrittenFile> files) {
    return new TableChange(files, List.of(), List.of(), false);
  }

  public static TableChange ofOverwrite(List<WrittenFile> files) {
    return new TableChange(files, List.of(), List.of(), true);
  }

  /** Returns this change as one that was computed from the rows of {@code base}. */
  public TableChange withReadVectorsOf(IcebergTable base) {
    return new TableChange(
        addedFiles,
        removedFilePaths,
        deletionVectors,
        replacesAllFiles,
        keepsRows,
        base.findDeletionVectors(listChangedPaths()));
  }

  /** Returns the data files that are removed or get a deletion vector. */
  public Set<String> listChangedPaths() {
    Set<String> paths = new HashSet<>(removedFilePaths);
    deletionVectors.forEach(vector -> paths.add(vector.dataFilePath()));
    return paths;
  }

  /** Returns the data files and Puffin files that this change adds. */
  public List<String> listWrittenPaths() {
    return Stream.concat(
            addedFiles.stream().map(WrittenFile::path),
            deletionVectors.stream().map(vector -> vector.location().path()).distinct())
        .toList();
  }

  /** Throws 40001 if the writer has read the file at {@code path} with another vector. */
  public void checkReadVector(String path, @Nullable DeletionVectorLocation currentVector) {
    if (readVectors != null && !Objects.equals(readVectors.get(path), currentVector)) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "rows of data file %s were changed by a concurrent change of the table".formatted(path));
    }
  }

  public boolean isEmpty() {
    return isAppend() && addedFiles.isEmpty();
  }

  public boolean isAppend() {
    return removedFilePaths.isEmpty() && deletionVectors.isEmpty() && !replacesAllFiles;
  }
}
