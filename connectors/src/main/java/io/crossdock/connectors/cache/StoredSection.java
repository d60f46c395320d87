package io.crossdock.connectors.cache;

import org.roaringbitmap.RoaringBitmap;

/** The index entry of one {@link SectionFile}. Its fields are guarded by {@link LocalSections}. */
final class StoredSection {
  /** Bounds the number of files, and the heap memory of their index. */
  private static final int MIN_WEIGHT_BYTES = 64 << 10;

  final Section section;
  final SectionFile file;
  final RoaringBitmap pages;
  final RoaringBitmap readPages;
  int useCount;
  long lastUseNanos = System.nanoTime();

  /** Since when this worker has not held the shard, while {@link #rank} says so. */
  long releaseNanos;

  /** The values with which the section is in the {@link EvictionOrder}. */
  int rank = EvictionOrder.NO_RANK;

  long weightBytes;

  StoredSection(SectionFile file, SectionSummary summary) {
    this.file = file;
    section = summary.section();
    pages = Pages.coverRuns(summary.pages());
    readPages = Pages.coverRuns(summary.readPages());
    useCount = summary.useCount();
  }

  long computeWeightBytes() {
    return Math.max(MIN_WEIGHT_BYTES, (pages.getLongCardinality() + 1) * SectionFile.BLOCK_BYTES);
  }

  boolean isCompleteObject() {
    return section.blob().isDerived() && pages.contains(Pages.coverRange(0, section.endOffset()));
  }

  /** A derived object is useful only as a whole, so all of it counts as read. */
  SectionSummary createSummary() {
    return new SectionSummary(
        section,
        Pages.listRuns(pages),
        Pages.listRuns(section.blob().isDerived() ? pages : readPages),
        useCount);
  }
}
