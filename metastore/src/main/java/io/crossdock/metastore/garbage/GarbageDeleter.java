package io.crossdock.metastore.garbage;

import static java.util.Objects.requireNonNull;

import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.garbage.PinnedVersions.Version;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files of a {@link Garbage} entry that none of {@code pinnedVersions} contains, and
 * that {@code isInPinnedTable} rejects.
 */
record GarbageDeleter(
    BlobStore blobStore,
    List<Version> pinnedVersions,
    Predicate<String> isInPinnedTable,
    DeletionListener deletionListener) {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageDeleter.class);

  /**
   * Returns what remains of {@code garbage}. Only the last pass deletes the blob of a stored entry.
   */
  Optional<Garbage> deleteGarbage(Garbage garbage, boolean isLastPass) throws IOException {
    if (garbage.storedLocation() != null) {
      return deleteStoredEntry(garbage, isLastPass) ? Optional.empty() : Optional.of(garbage);
    }
    if (garbage.directories().stream().anyMatch(isInPinnedTable)
        || pinnedVersions.stream()
            .anyMatch(version -> garbage.directories().stream().anyMatch(version::isInDirectory))) {
      return Optional.of(garbage);
    }
    Map<Boolean, List<String>> filesByPinned =
        garbage.files().stream().collect(Collectors.partitioningBy(this::isPinned));
    deleteFiles(requireNonNull(filesByPinned.get(false)));
    List<String> pinnedFiles = requireNonNull(filesByPinned.get(true));
    if (!pinnedFiles.isEmpty()) {
      return Optional.of(new Garbage(pinnedFiles, garbage.directories(), garbage.retainedFiles()));
    }
    deleteDirectories(garbage);
    garbage.directories().forEach(this::abortUploads);
    return Optional.empty();
  }

  private void deleteFiles(List<String> files) throws IOException {
    blobStore.deleteAll(files);
    deletionListener.onFilesDeleted(files);
  }

  /** The credentials may lack the permission to list uploads, so a failure is not retried. */
  private void abortUploads(String directory) {
    try {
      blobStore.abortUploads(directory);
    } catch (IOException e) {
      LOGGER.warn("Unfinished uploads can remain in {}: {}", directory, e.getMessage());
    }
  }

  private boolean isPinned(String file) {
    return isInPinnedTable.test(file)
        || pinnedVersions.stream().anyMatch(version -> version.mayContainFile(file));
  }

  /** Returns whether nothing remains. */
  private boolean deleteStoredEntry(Garbage reference, boolean isLastPass) throws IOException {
    Optional<Garbage> stored = reference.loadEntry(blobStore);
    if (stored.isEmpty()) {
      return true;
    }
    if (deleteGarbage(stored.get(), isLastPass).isPresent()) {
      return false;
    }
    if (isLastPass) {
      blobStore.delete(requireNonNull(reference.storedLocation()));
    }
    return true;
  }

  private void deleteDirectories(Garbage garbage) throws IOException {
    // Names are compared, because one file has several spellings of its location.
    Set<String> retainedNames =
        garbage.retainedFiles().stream().map(PinnedVersions::getName).collect(Collectors.toSet());
    for (String directory : garbage.directories()) {
      if (retainedNames.isEmpty()) {
        blobStore.deleteDirectory(directory);
        deletionListener.onFilesDeleted(List.of(directory));
      } else {
        deleteFiles(
            blobStore.list(directory).stream()
                .map(BlobInfo::location)
                .filter(location -> !retainedNames.contains(PinnedVersions.getName(location)))
                .toList());
      }
    }
  }
}
