package io.crossdock.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortOperatorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
  void sortsLikeAComparatorInMemoryAndSpilled(int seed) {
    Random random = new Random(seed);
    List<RandomColumn> columns =
        Stream.generate(() -> RandomColumn.create(random, 1 << random.nextInt(1, 16)))
            .limit(3)
            .toList();
    List<List<Object>> rows =
        Stream.generate(() -> columns.stream().map(column -> column.generateValue(random)).toList())
            .limit(seed == 1 ? 150_000 : 30_000)
            .toList();
    boolean spills = seed % 2 == 0;
    TestContext context = spills ? new TestContext(64 << 10, 1 << 10) : new TestContext();
    PlanRunner runner = new PlanRunner(context, seed);
    PlanNode input = runner.createTable(columns.stream().map(RandomColumn::type).toList(), rows);
    List<SortKey> keys =
        List.of(
            new SortKey(
                input.getOutputColumns().get(1), random.nextBoolean(), random.nextBoolean()),
            new SortKey(
                input.getOutputColumns().get(0), random.nextBoolean(), random.nextBoolean()),
            SortKey.ofAscending(input.getOutputColumns().get(2)));
    List<List<Object>> expected = rows.stream().sorted(createComparator(input, keys)).toList();

    // The last key is omitted: ties must be ordered by the remaining column.
    assertThat(runner.runPlan(new PlanNode.Sort(input, keys.subList(0, 2)))).isEqualTo(expected);
    assertThat(context.getMetric("spilled_rows") > 0).isEqualTo(spills);
    for (int count : new int[] {0, 1, 100, 9_000, 40_000}) {
      assertThat(runner.runPlan(new PlanNode.TopN(input, keys.subList(0, 2), count)))
          .isEqualTo(expected.subList(0, Math.min(count, rows.size())));
    }
  }

  @Test
  void ordersSpecialDoublesIndependentlyOfInputOrder() {
    List<Object> sorted =
        Arrays.asList(
            Double.NEGATIVE_INFINITY,
            -1.0,
            -Double.MIN_VALUE,
            -0.0,
            0.0,
            1.0,
            Double.POSITIVE_INFINITY,
            Double.NaN,
            null);
    assertSortRestoresOrder(DataType.DOUBLE, sorted);
  }

  @Test
  void ordersTextByCodePointAtEveryPrefixLength() {
    List<Object> sorted = new ArrayList<>();
    for (int length : new int[] {0, 1, 6, 7, 8, 13, 14, 15, 2_000}) {
      sorted.addAll(List.of("a".repeat(length), "a".repeat(length) + "\0"));
    }
    sorted.addAll(List.of("a".repeat(2_000) + "b", "z", "é", "\uFFFD", "😀"));
    assertSortRestoresOrder(DataType.TEXT, sorted);
  }

  private static void assertSortRestoresOrder(DataType type, List<Object> sortedValues) {
    List<List<Object>> expected =
        sortedValues.stream()
            .flatMap(value -> Collections.nCopies(50, Collections.singletonList(value)).stream())
            .toList();
    List<List<Object>> shuffled = new ArrayList<>(expected);
    Collections.shuffle(shuffled, new Random(1));
    PlanRunner runner = new PlanRunner(new TestContext(), 1);
    PlanNode input = runner.createTable(List.of(type), shuffled);
    assertThat(
            runner.runPlan(
                new PlanNode.Sort(
                    input, List.of(SortKey.ofAscending(input.getOutputColumns().getFirst())))))
        .isEqualTo(expected);
  }

  private static Comparator<List<Object>> createComparator(PlanNode input, List<SortKey> keys) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (SortKey key : keys) {
      int index = input.getOutputColumns().indexOf(key.column());
      Comparator<Object> ascending = SortOperatorTest::compareValues;
      Comparator<Object> directed = key.isAscending() ? ascending : ascending.reversed();
      comparator =
          comparator.thenComparing(
              row -> row.get(index),
              key.nullsFirst() ? Comparator.nullsFirst(directed) : Comparator.nullsLast(directed));
    }
    return comparator;
  }

  @SuppressWarnings("unchecked")
  private static int compareValues(Object left, Object right) {
    return left instanceof List<?> list
        ? compareValues(list.getFirst(), ((List<?>) right).getFirst())
        : ((Comparable<Object>) left).compareTo(right);
  }
}
