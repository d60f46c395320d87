package io.crossdock.sqltests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.WindowCall.Bound;
import io.crossdock.plan.WindowCall.BoundKind;
import io.crossdock.plan.WindowCall.Exclusion;
import io.crossdock.plan.WindowCall.Frame;
import io.crossdock.plan.WindowCall.FrameMode;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A row is (id, label, separator, payload). Only the first row has a label. */
class LargeWindowFrameTest {
  private static final int ROW_COUNT = 2_000;

  @Test
  void concatenatesAFrameThatFitsInMemory() {
    assertConcatenation(1L << 30);
  }

  @Test
  @ExpectedFailure("out of memory")
  void concatenatesAFrameThatExceedsMemory() {
    assertConcatenation(4 << 20);
  }

  private static void assertConcatenation(long poolBytes) {
    PlanRunner runner = new PlanRunner(new TestContext(poolBytes, poolBytes / 16), 1);
    String payload = "x".repeat(5_000);
    PlanNode input =
        runner.createTable(
            List.of(DataType.BIGINT, DataType.TEXT, DataType.TEXT, DataType.TEXT),
            LongStream.range(0, ROW_COUNT)
                .mapToObj(id -> TestRows.createRow(id, id == 0 ? "first" : null, ",", payload))
                .toList());
    List<Column> columns = input.getOutputColumns();
    WindowCall call =
        new WindowCall(
            runner.createColumn(DataType.TEXT),
            "string_agg",
            List.of(columns.get(1), columns.get(2)),
            null,
            false,
            new Frame(
                FrameMode.ROWS,
                new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
                new Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
                Exclusion.NO_OTHERS));
    PlanNode window =
        new PlanNode.Window(
            input, List.of(), List.of(SortKey.ofAscending(columns.getFirst())), List.of(call));

    assertThat(runner.runPlan(window).stream().map(List::getLast))
        .hasSize(ROW_COUNT)
        .containsOnly("first");
  }
}
