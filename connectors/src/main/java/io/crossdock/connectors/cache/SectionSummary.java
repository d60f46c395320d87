package io.crossdock.connectors.cache;

import java.util.List;

/**
 * What a worker has of a section. It is the header of the section's file, and tells the other
 * replica what to copy.
 *
 * @param readPages those of {@code pages} that scans have read
 * @param useCount the scans, up to {@link #REUSED_COUNT}
 */
record SectionSummary(
    Section section, List<Pages.Run> pages, List<Pages.Run> readPages, int useCount) {
  static final int REUSED_COUNT = 2;
}
