package io.crossdock.execution.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IsolatingPipelineTest {
  private final List<Integer> outputs = new ArrayList<>();
  private final List<Integer> failedRows = new ArrayList<>();

  /**
   * Returns each input {@code passCount} times, one pass per batch, and fails in the last pass for
   * a multiple of 100.
   */
  private static final class RepeatOperator extends TransformOperator {
    private final int passCount;
    private final SqlState errorState;
    private int pass;

    RepeatOperator(int passCount, SqlState errorState) {
      this.passCount = passCount;
      this.errorState = errorState;
    }

    @Override
    protected RowBatch transformBatch(RowBatch batch) {
      if (++pass == passCount) {
        if (IntStream.range(0, batch.rowCount())
            .anyMatch(row -> batch.getColumn(0).getInt(row) % 100 == 0)) {
          throw new QueryException(errorState, "injected");
        }
        pass = 0;
        releaseInput();
      }
      return batch;
    }
  }

  private void processRows(int passCount, SqlState errorState, int startRow, int rowCount) {
    IntVector values = new IntVector(DataType.INTEGER);
    IntStream.range(0, rowCount).forEach(values::appendInt);
    List<DataType> types = List.of(DataType.INTEGER);
    try (IsolatingPipeline pipeline =
        new IsolatingPipeline(
            () -> List.of(new RepeatOperator(passCount, errorState)),
            types,
            types,
            passCount > 1)) {
      pipeline.processBatch(
          RowBatch.of(rowCount, values),
          startRow,
          new IsolatingPipeline.Listener() {
            @Override
            public void onRows(RowBatch rows) {
              assertThat(rows.rowCount()).isBetween(1, RowBatch.MAX_ROW_COUNT);
              IntStream.range(0, rows.rowCount())
                  .forEach(row -> outputs.add(rows.getColumn(0).getInt(row)));
            }

            @Override
            public void onError(int inputRow, String reason) {
              failedRows.add(inputRow);
            }
          });
    }
  }

  @Test
  void isolatesFailingRowsFromStartRow() {
    processRows(1, SqlState.DIVISION_BY_ZERO, 7, 250);
    assertThat(failedRows).containsExactly(100, 200);
    assertThat(outputs)
        .isEqualTo(IntStream.range(7, 250).filter(value -> value % 100 != 0).boxed().toList());
  }

  @Test
  void discardsPartialOutputOfFailingRowAndSplitsLargeOutput() {
    processRows(1000, SqlState.DIVISION_BY_ZERO, 0, 150);
    assertThat(failedRows).containsExactly(0, 100);
    assertThat(
            outputs.stream()
                .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
                .values())
        .hasSize(148)
        .containsOnly(1000L);
  }

  @Test
  void propagatesFailureThatNoRowCauses() {
    assertThatThrownBy(() -> processRows(1, SqlState.OUT_OF_MEMORY, 0, 10))
        .isInstanceOf(QueryException.class);
    assertThat(failedRows).isEmpty();
  }
}
