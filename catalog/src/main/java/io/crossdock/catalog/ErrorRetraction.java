package io.crossdock.catalog;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import io.crossdock.plan.stream.CountedReason;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Removes from an error table the errors whose rows a checkpoint has retracted, by rewriting the
 * files that have them. A retraction without an equal row has no effect. Methods block.
 */
public final class ErrorRetraction {
  /** More distinct errors take further passes over the table. */
  private static final int MAX_PENDING_ERROR_COUNT = 1 << 17;

  private final BlobStore blobStore;
  private final WriteTarget target;
  private final List<WrittenFile> appendedFiles;

  /** The newest come first, because they have the errors of rows that have only been rewritten. */
  private final List<ErrorFile> files = new ArrayList<>();

  private final Map<HashCode, Long> pendingRowCounts = new HashMap<>();

  /**
   * @param target the table's columns, and the directory for the rewritten files
   * @param appendedFiles those that the checkpoint adds to the version at {@code baseLocation}
   * @param isRewritable accepts the paths of the files that can have a retracted error
   */
  public ErrorRetraction(
      TableStore store,
      String baseLocation,
      WriteTarget target,
      List<WrittenFile> appendedFiles,
      Predicate<String> isRewritable) {
    blobStore = store.getBlobStore();
    this.target = target;
    this.appendedFiles = appendedFiles;
    appendedFiles.stream()
        .filter(file -> isRewritable.test(file.path()))
        .forEach(file -> files.add(openFile(file)));
    IcebergTable base = store.loadTable(baseLocation);
    base.streamDataFiles()
        .filter(file -> isRewritable.test(file.location()))
        .forEach(file ->
            files.add(
                new ErrorFile(
                    blobStore,
                    target,
                    file.location(),
                    file.fileSizeInBytes(),
                    base.findDeletionVector(file))));
  }

  /** Returns the change that appends the files, less the rows of {@code retractionFiles}. */
  public TableChange retractErrors(List<WrittenFile> retractionFiles) {
    for (WrittenFile retractions : retractionFiles) {
      openFile(retractions)
          .visitErrors((payload, reason) -> {
            pendingRowCounts.merge(
                hashError(payload, reason), reason.rowCount(), LongMath::saturatedAdd);
            if (pendingRowCounts.size() == MAX_PENDING_ERROR_COUNT) {
              removePendingErrors();
            }
            return 0;
          });
    }
    removePendingErrors();

    List<WrittenFile> addedFiles = new ArrayList<>(appendedFiles);
    List<String> removedPaths = new ArrayList<>();
    for (ErrorFile file : files) {
      if (file.isChanged()) {
        if (!addedFiles.removeIf(added -> added.path().equals(file.getPath()))) {
          removedPaths.add(file.getPath());
        }
        file.writeRemainingRows().ifPresent(addedFiles::add);
      }
    }
    return new TableChange(addedFiles, removedPaths, List.of(), false);
  }

  private void removePendingErrors() {
    for (int index = 0; index < files.size() && !pendingRowCounts.isEmpty(); index++) {
      files.get(index).visitErrors(this::takePendingRows);
    }
    pendingRowCounts.clear();
  }

  private long takePendingRows(String payload, CountedReason reason) {
    HashCode hash = hashError(payload, reason);
    Long pendingCount = pendingRowCounts.remove(hash);
    if (pendingCount == null) {
      return 0;
    }
    if (pendingCount > reason.rowCount()) {
      pendingRowCounts.put(hash, pendingCount - reason.rowCount());
    }
    return Math.min(pendingCount, reason.rowCount());
  }

  private ErrorFile openFile(WrittenFile file) {
    return new ErrorFile(blobStore, target, file.path(), file.sizeBytes(), null);
  }

  private static HashCode hashError(String payload, CountedReason reason) {
    return Hashing.murmur3_128()
        .newHasher()
        .putInt(payload.length())
        .putUnencodedChars(payload)
        .putUnencodedChars(reason.reason())
        .hash();
  }
}
