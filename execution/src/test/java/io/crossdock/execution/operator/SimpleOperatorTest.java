package io.crossdock.execution.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.pipeline.OperatorChain;
import io.crossdock.execution.pipeline.Operators;
import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimpleOperatorTest {
  private final TestContext context = new TestContext();
  private final PlanRunner runner = new PlanRunner(context, 1);

  @Test
  void limitFinishesWithoutOpeningLaterUnionInputs() {
    PlanNode union =
        new PlanNode.UnionAll(
            List.of(createNumbers(5000), createNumbers(5000), createNumbers(5000)),
            List.of(runner.createColumn(DataType.BIGINT)));
    assertThat(runner.runPlan(new PlanNode.Limit(union, 4998, 4)).stream().map(List::getFirst))
        .containsExactly(4998L, 4999L, 0L, 1L);
    assertThat(context.getMetric("scans")).isEqualTo(2);
    assertThat(runner.runPlan(new PlanNode.Limit(union, 0, 0))).isEmpty();
  }

  @Test
  void timeWindowsCoverEachRow() {
    List<List<Object>> times =
        LongStream.range(-30, 30)
            .mapToObj(time -> TestRows.createRow(time == 5 ? null : (Object) time))
            .toList();
    PlanNode.TableScan table = runner.createTable(List.of(DataType.TIMESTAMP), times);
    for (long size : new long[] {4, 10, 25, 30}) {
      List<List<Object>> expected = new ArrayList<>();
      for (List<Object> row : times) {
        for (long start = -100; start < 100; start += 10) {
          if (row.getFirst() instanceof Long time && time >= start && time < start + size) {
            expected.add(TestRows.createRow(time, start, start + size));
          }
        }
      }
      assertThat(
              runner.runPlan(
                  new PlanNode.TimeWindow(
                      table,
                      table.outputs().getFirst(),
                      10,
                      size,
                      runner.createColumn(DataType.TIMESTAMP),
                      runner.createColumn(DataType.TIMESTAMP))))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void unnestPadsShortArraysAndSplitsLongOnes() {
    DataType arrayType = DataType.ofArray(DataType.BIGINT);
    PlanNode.TableScan table =
        runner.createTable(
            List.of(arrayType, arrayType),
            List.of(
                TestRows.createRow(null, List.of()),
                TestRows.createRow(List.of(7L), LongStream.range(0, 9000).boxed().toList())));
    List<Column> outputs =
        Stream.generate(() -> runner.createColumn(DataType.BIGINT)).limit(3).toList();
    PlanNode unnest =
        new PlanNode.Unnest(
            table, List.copyOf(table.outputs()), outputs.subList(0, 2), outputs.get(2), true);
    assertThat(runner.runPlan(PlanNode.Project.ofColumns(unnest, outputs)))
        .hasSize(9001)
        .startsWith(
            TestRows.createRow(null, null, null),
            TestRows.createRow(7L, 0L, 1L),
            TestRows.createRow(null, 1L, 2L))
        .endsWith(TestRows.createRow(null, 8999L, 9000L));
  }

  @Test
  void seriesReadsItsSplitsInOrder() {
    Column column = runner.createColumn(DataType.INTEGER);
    PlanNode.TableScan scan =
        PlanNode.TableScan.of(
            0, new ScanSource.Series(10, -2, 9000), List.of(new PlanNode.ScanColumn(column, null)));
    Operator sink = runner.createSink(scan.outputs());
    try (Pipeline pipeline =
        new Pipeline(
            SeriesSource.create(
                scan,
                MorselSource.ofSplits(
                    List.of(new Split.Series(1, 5000), new Split.Series(8999, 1))),
                context.getEvaluationContext()),
            sink)) {
      while (!pipeline.isFinished()) {
        pipeline.pollOutput();
      }
    }
    assertThat(runner.takeOutput().stream().map(List::getFirst))
        .hasSize(5001)
        .startsWith(8L, 6L)
        .endsWith(-9990L, -17988L);
  }

  @Test
  void chainDrainsEachBatchAndFinishesInOrder() {
    PlanNode.TableScan table = createNumbers(0);
    Column number = table.outputs().getFirst();
    Column output = runner.createColumn(DataType.BIGINT);
    PlanNode filter =
        new PlanNode.Filter(
            table,
            new Expression.Comparison(
                ComparisonOperator.LESS, number, Expression.Literal.ofLong(DataType.BIGINT, 2)));
    PlanNode expand =
        new PlanNode.Expand(
            filter,
            List.of(output),
            List.of(List.of(number), List.of(Expression.Literal.ofNull(DataType.BIGINT))));
    try (OperatorChain chain =
        new OperatorChain(
            List.of(
                Operators.create(filter, context),
                Operators.create(expand, context),
                runner.createSink(List.of(output))))) {
      for (RowBatch batch :
          TestRows.createBatches(table.getOutputTypes(), createNumberRows(6000), new Random(1))) {
        chain.addInput(batch);
        while (!chain.needsInput()) {
          chain.pollOutput();
        }
      }
      assertThat(runner.takeOutput().stream().map(List::getFirst))
          .containsExactlyInAnyOrder(0L, 1L, null, null);
      chain.finishInput();
      while (!chain.isFinished()) {
        assertThat(chain.pollOutput()).isNull();
      }
    }
  }

  private PlanNode.TableScan createNumbers(int rowCount) {
    return runner.createTable(List.of(DataType.BIGINT), createNumberRows(rowCount));
  }

  private static List<List<Object>> createNumberRows(int rowCount) {
    return LongStream.range(0, rowCount).mapToObj(number -> TestRows.createRow(number)).toList();
  }
}
