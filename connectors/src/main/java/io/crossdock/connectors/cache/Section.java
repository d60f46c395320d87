package io.crossdock.connectors.cache;

import io.crossdock.plan.table.FileSplit;
import io.crossdock.storage.CachePlacement;

/** The bytes of one split, which are the unit of ownership; see {@link CachePlacement}. */
public record Section(Blob blob, long startOffset, long endOffset) {
  public static Section ofSplit(FileSplit split) {
    return new Section(
        new Blob(split.path(), split.fileSizeBytes(), split.contentVersion()),
        split.startOffset(),
        split.endOffset());
  }

  /** Returns the section whose owners fetch the footer and the page index of {@code blob}. */
  public static Section ofMetadata(Blob blob) {
    return new Section(blob, 0, 0);
  }
}
