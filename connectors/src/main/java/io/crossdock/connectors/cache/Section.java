package io.crossdock.connectors.cache;

import io.crossdock.plan.table.FileSplit;

/**
 * The bytes of one split or derived object, which belong to the shard of {@code placementHash}.
 *
 * @param isShared whether many workers read it, so that each reader stores it, replica or not
 */
public record Section(
    Blob blob, long startOffset, long endOffset, long placementHash, boolean isShared) {
  public static Section ofSplit(FileSplit split) {
    return new Section(
        new Blob(split.path(), split.fileSizeBytes(), split.contentVersion()),
        split.startOffset(),
        split.endOffset(),
        split.getPlacementHash(),
        false);
  }

  public static Section ofRowGroups(
      Blob blob, long startOffset, long endOffset, int firstRowGroupIndex) {
    return new Section(
        blob,
        startOffset,
        endOffset,
        FileSplit.computePlacementHash(blob.location(), firstRowGroupIndex),
        false);
  }

  /** Returns the section of a file's footer and page index, or of a deletion vector. */
  public static Section ofMetadata(Blob blob) {
    return ofRowGroups(blob, 0, 0, 0).asShared();
  }

  /** Returns the section of an object whose location starts with {@link Blob#DERIVED_PREFIX}. */
  public static Section ofObject(String location, long sizeBytes, long placementHash) {
    return new Section(new Blob(location, sizeBytes, 0), 0, sizeBytes, placementHash, false);
  }

  public Section asShared() {
    return new Section(blob, startOffset, endOffset, placementHash, true);
  }
}
