package io.crossdock.execution.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.WindowLayout;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WindowMergerTest {
  private static final Column START = new Column(0, "window_start", DataType.TIMESTAMP);
  private static final Column KEY = new Column(1, "k", DataType.BIGINT);

  private static AggregationPlan createPlan(WindowLayout layout) {
    AggregateCall count = AggregateCall.of(new Column(2, "n", DataType.BIGINT), "count", List.of());
    return new AggregationPlan(
        new AggregationPlan.WindowKey(START, 0, layout, List.of(START), List.of()),
        List.of(KEY),
        List.of(count),
        new PlanNode.Values(List.of(), List.of()));
  }

  /**
   * Covers slides that divide the size, that do not, and that exceed it, on both sides of the
   * epoch.
   */
  @Test
  void countsEachEventInEveryWindowThatContainsIt() {
    for (long slide = 1; slide <= 8; slide++) {
      for (long size = 1; size <= 8; size++) {
        WindowLayout layout = WindowLayout.ofSlices(slide, size);
        GroupState slices = new GroupState(createPlan(layout), List.of(KEY));
        Map<Long, Long> expectedCounts = new TreeMap<>();
        for (long time = -30; time <= 30; time++) {
          ColumnVector key = ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(1), 1);
          slices.addRows(
              List.of(
                  ConstantVector.of(
                      DataType.BIGINT,
                      new ScalarValue.LongValue(Math.floorDiv(time, layout.getSliceMicros())),
                      1),
                  key),
              RowBatch.of(1, key));
          for (long window = -5; window <= 6; window++) {
            if (window * slide <= time && time < window * slide + size) {
              expectedCounts.merge(window, 1L, Long::sum);
            }
          }
        }
        GroupState windows = new GroupState(createPlan(layout), List.of());
        BitSet changed = new BitSet();
        int[] ids = slices.findGroups(layout.getFirstSlice(-5), layout.getLastSlice(6));
        new WindowMerger(layout, slices.getStateTypes())
            .mergeSlices(slices.readStates(ids, 0, ids.length), -5, 6, windows, changed);
        ColumnVector counts =
            windows.readResults(changed.stream().toArray(), windows.getGroupCount()).getFirst();
        Map<Long, Long> actualCounts =
            changed.stream()
                .boxed()
                .collect(Collectors.toMap(id -> windows.getTimeKeys()[id], counts::getLong));
        assertThat(actualCounts).as("slide %d, size %d", slide, size).isEqualTo(expectedCounts);
      }
    }
  }

  /**
   * A change of the hash function would send events to key groups that do not have their stored
   * state.
   */
  @Test
  void keepsAssignmentOfKeysToKeyGroups() {
    LongVector numbers = new LongVector(DataType.BIGINT);
    BytesVector names = new BytesVector(DataType.TEXT);
    for (int i = 0; i < 6; i++) {
      numbers.appendLong(i * 1_000_003L);
      names.appendString("key".repeat(i * i));
    }
    numbers.setNull(0);
    long[] hashes =
        new PreAggregator(createPlan(WindowLayout.UNBOUNDED), List.of(START, KEY), 1)
            .hashKeys(List.of(numbers, names), 6);
    assertThat(Arrays.stream(hashes).mapToInt(hash -> VectorHasher.getPartition(hash, 256)))
        .containsExactly(196, 171, 4, 136, 248, 0);
  }
}
