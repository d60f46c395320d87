package io.crossdock.execution.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.junit.jupiter.api.Test;

class WeightedRowsTest {
  @Test
  void sizeOfAKeyExcludesTheArraysOfClearedRows() {
    WeightedRows rows = new WeightedRows(RowLayout.ofWholeRows(List.of(DataType.TEXT)));
    rows.addRows(createRows("x".repeat(1000), 4000), 1);
    assertThat(rows.estimateLastKeyBytes()).isGreaterThan(4_000_000);

    rows.clear();
    rows.addRows(createRows("small", 10), 1);
    assertThat(rows.estimateLastKeyBytes()).isLessThan(1000);
  }

  @Test
  void sizeOfAKeyIncludesItsRowsBeforeAnotherKey() {
    WeightedRows rows = new WeightedRows(RowLayout.ofWholeRows(List.of(DataType.TEXT)));
    rows.addRows(createRows("first", 100), 1);
    long firstBytes = rows.estimateLastKeyBytes();
    rows.addRows(createRows("other", 1), 1);
    assertThat(rows.estimateLastKeyBytes()).isEqualTo(firstBytes / 100);
    rows.addRows(createRows("first", 100), 1);
    assertThat(rows.estimateLastKeyBytes()).isEqualTo(2 * firstBytes);
  }

  private static RowBatch createRows(String value, int rowCount) {
    FlatVector values = FlatVector.create(DataType.TEXT);
    for (int row = 0; row < rowCount; row++) {
      ScalarValue.ofText(value).appendTo(values);
    }
    return RowBatch.of(rowCount, values);
  }
}
