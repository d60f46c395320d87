package io.crossdock.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.RowBatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PagedIndexTest {
  private static final int PAGE_SIZE = 1 << PagedIndex.PAGE_BITS;

  @Test
  void findsRunsInWholePagesButNotInScatteredValues() {
    long[] wholePages =
        LongStream.range(0, RowBatch.MAX_ROW_COUNT)
            .map(row -> row / PAGE_SIZE * 32 * PAGE_SIZE + row % PAGE_SIZE)
            .toArray();
    assertThat(PagedIndex.hasPageRuns(wholePages, wholePages.length)).isTrue();

    long[] scattered =
        LongStream.range(0, RowBatch.MAX_ROW_COUNT).map(row -> row * PAGE_SIZE).toArray();
    assertThat(PagedIndex.hasPageRuns(scattered, scattered.length)).isFalse();
  }
}
