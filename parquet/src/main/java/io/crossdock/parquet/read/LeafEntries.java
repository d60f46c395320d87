package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The levels and values that one leaf of a nested field has in the requested rows. */
final class LeafEntries {
  /** One value for each entry, NULL where the definition level is below the maximum. */
  final FlatVector values;

  int[] repetitionLevels = new int[0];
  int[] definitionLevels = new int[0];

  private final LeafColumn leaf;
  private final PageReader pages;
  private int pageEntry;
  private int nextRow;

  LeafEntries(LeafColumn leaf, DataType type) {
    this.leaf = leaf;
    this.pages = new PageReader(leaf, type);
    this.values = FlatVector.create(type);
  }

  void openRowGroup(RowGroupMetadata rowGroup, Function<LeafColumn, List<PageRun>> pageRuns) {
    pages.openChunk(rowGroup.getChunk(leaf), pageRuns.apply(leaf));
    pageEntry = 0;
    nextRow = 0;
  }

  /** Skips to {@code row} and appends its entries, which can span pages. */
  void appendRow(int row) {
    for (; nextRow <= row; nextRow++) {
      if (!hasEntry() || pages.getRepetitionLevel(pageEntry) != 0) {
        throw new ParquetFormatException(
            "column %d has no entry for row %d".formatted(leaf.index(), nextRow));
      }
      do {
        if (nextRow == row) {
          appendEntry();
        }
        pageEntry++;
      } while (hasEntry() && pages.getRepetitionLevel(pageEntry) != 0);
    }
  }

  private boolean hasEntry() {
    if (pageEntry == pages.getEntryCount()) {
      pageEntry = 0;
      if (!pages.advancePage()) {
        return false;
      }
      pages.decodePage();
    }
    return true;
  }

  private void appendEntry() {
    int index = values.getSize();
    if (index == repetitionLevels.length) {
      repetitionLevels = Arrays.copyOf(repetitionLevels, 2 * index + 16);
      definitionLevels = Arrays.copyOf(definitionLevels, 2 * index + 16);
    }
    repetitionLevels[index] = pages.getRepetitionLevel(pageEntry);
    definitionLevels[index] = pages.getDefinitionLevel(pageEntry);
    int[] valueIndexes = pages.getValueIndexes();
    values.appendRow(pages.getValues(), valueIndexes == null ? pageEntry : valueIndexes[pageEntry]);
  }

  long getRetainedBytes() {
    return pages.getRetainedBytes()
        + values.getRetainedBytes()
        + 2L * repetitionLevels.length * Integer.BYTES;
  }
}
