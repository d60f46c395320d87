package io.crossdock.parquet.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import org.junit.jupiter.api.Test;

class ValueStatisticsTest {
  /** Other engines read the column as text, and prune by these bounds. */
  @Test
  void mergesJsonBoundsInByteOrder() {
    ScalarValue nine = ScalarValue.ofText("9");
    ScalarValue ten = ScalarValue.ofText("10");
    assertThat(
            new ValueStatistics(nine, nine, 0, 0)
                .merge(DataType.JSONB, new ValueStatistics(ten, ten, 0, 0)))
        .isEqualTo(new ValueStatistics(ten, nine, 0, 0));
  }
}
