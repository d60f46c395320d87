package io.crossdock.connectors.cache;

import io.crossdock.plan.table.FileSplit;

/** The bytes of one split, which belong to the shard of {@code placementHash}. */
public record Section(Blob blob, long startOffset, long endOffset, long placementHash) {
  public static Section ofSplit(FileSplit split) {
    return new Section(
        new Blob(split.path(), split.fileSizeBytes(), split.contentVersion()),
        split.startOffset(),
        split.endOffset(),
        split.getPlacementHash());
  }

  public static Section ofRowGroups(
      Blob blob, long startOffset, long endOffset, int firstRowGroupIndex) {
    return new Section(
        blob,
        startOffset,
        endOffset,
        FileSplit.computePlacementHash(blob.location(), firstRowGroupIndex));
  }

  /** Returns the section whose replicas fetch the footer and the page index of {@code blob}. */
  public static Section ofMetadata(Blob blob) {
    return ofRowGroups(blob, 0, 0, 0);
  }
}
