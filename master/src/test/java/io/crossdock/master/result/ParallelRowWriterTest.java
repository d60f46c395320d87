package io.crossdock.master.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ParallelRowWriterTest {
  @Test
  void writesRowsOfReusedBatchesInOrder() throws IOException {
    List<Long> output = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    LongVector ids = new LongVector(DataType.BIGINT);
    long nextId = 0;
    try (ParallelRowWriter writer =
        new ParallelRowWriter(_ -> new IdEncoder(new ArrayList<>(), output))) {
      for (int i = 0; i < 300; i++) {
        int rowCount = random.nextInt(1 << random.nextInt(13));
        ids.clear();
        ids.appendLong(-1);
        for (int row = 0; row < rowCount; row++) {
          ids.appendLong(nextId++);
        }
        writer.writeRows(RowBatch.of(ids.getSize(), ids), 1, rowCount);
      }
      writer.finishRows();
    }
    assertThat(output).isEqualTo(LongStream.range(0, nextId).boxed().toList());
  }

  @Test
  void encoderOfTheCallerBuffersLittleForAClientThatDoesNotRead() throws IOException {
    List<Integer> flushedRowCounts = new ArrayList<>();
    List<Long> output =
        new ArrayList<>() {
          @Override
          public boolean addAll(Collection<? extends Long> rows) {
            return flushedRowCounts.add(rows.size());
          }
        };
    LongVector ids = new LongVector(DataType.BIGINT);
    LongStream.range(0, 200).forEach(ids::appendLong);
    try (ParallelRowWriter writer =
        new ParallelRowWriter(_ -> new IdEncoder(new ArrayList<>(), output))) {
      writer.writeRows(RowBatch.of(200, ids), 0, 200);
    }
    assertThat(flushedRowCounts).containsExactly(32, 32, 32, 32, 32, 32, 8);
  }

  /** Reports 1 KB per row, so that a large batch fills its buffer. */
  private record IdEncoder(List<Long> buffer, List<Long> output)
      implements ParallelRowWriter.Encoder {
    @Override
    public void encodeRow(RowBatch batch, int row) {
      buffer.add(batch.getColumn(0).getLong(row));
    }

    @Override
    public int getBufferedBytes() {
      return buffer.size() << 10;
    }

    @Override
    public void flushRows() {
      output.addAll(buffer);
      buffer.clear();
    }
  }
}
