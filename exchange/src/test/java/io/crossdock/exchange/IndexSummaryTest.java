package io.crossdock.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexSummaryTest {
  @ParameterizedTest
  @CsvSource({"0,1", "1,1", "256,3", "512,1", "3000,7", "3000,5000"})
  void readsTheFramesOfAnyRangeAndDetectsCorruption(int frameCount, int partitionCount)
      throws IOException {
    Random random = new Random(1);
    SegmentIndex.Builder builder = new SegmentIndex.Builder();
    for (int frame = 0; frame < frameCount; frame++) {
      builder.addFrame(random.nextInt(partitionCount), frame, 1);
    }
    SegmentIndex index = builder.build();
    ByteSink sink = new ByteSink();
    sink.allocate(frameCount);
    index.writeTrailer(sink);
    byte[] bytes = sink.toByteArray();
    SegmentContents.Inline segment = new SegmentContents.Inline(bytes);
    IndexSummary summary = new IndexSummary(index, bytes.length);
    for (int trial = 0; trial < 500; trial++) {
      int first = random.nextInt(partitionCount + 1);
      int end = trial % 10 == 0 ? Integer.MAX_VALUE : first + random.nextInt(4);
      assertThat(listPositions(summary.readRange(segment, first, end), first, end))
          .isEqualTo(listPositions(index, first, end));
    }
    if (frameCount > 0) {
      bytes[frameCount] ^= 1;
      assertThatThrownBy(() -> summary.readRange(segment, 0, Integer.MAX_VALUE))
          .hasMessageContaining("segment index");
    }
  }

  private static long[] listPositions(SegmentIndex index, int firstPartition, int endPartition) {
    return Arrays.copyOfRange(
        index.positions(),
        index.findFirstFrame(firstPartition),
        index.findFirstFrame(endPartition));
  }
}
