package io.crossdock.execution.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.execution.join.KeySummary;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.execution.pipeline.TaskExecutor;
import io.crossdock.execution.pipeline.TaskOperatorFactory;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Runs plans as tasks over in-memory tables. Its scans apply every runtime filter. */
public final class PlanRunner implements TaskOperatorFactory {
  private final TestContext context;
  private final Random random;
  private final Map<Integer, List<RowBatch>> tables = new HashMap<>();
  private final List<List<Object>> output = new ArrayList<>();
  private int nextColumnId;

  public PlanRunner(TestContext context, long seed) {
    this.context = context;
    random = new Random(seed);
  }

  public Column createColumn(DataType type) {
    return new Column(nextColumnId++, "c", type);
  }

  public PlanNode.TableScan createTable(List<DataType> types, List<List<Object>> rows) {
    int scanId = tables.size();
    tables.put(scanId, TestRows.createBatches(types, rows, random));
    return new PlanNode.TableScan(
        scanId,
        new ScanSource.ParquetFiles("test"),
        List.of(),
        null,
        types.stream().map(this::createColumn).toList(),
        false);
  }

  /** Returns the rows of {@code plan}, and checks that it released its memory and spill files. */
  public List<List<Object>> runPlan(PlanNode plan) {
    try (SharedJoinBuilds builds = new SharedJoinBuilds(context::createReservation);
        TaskExecutor task = new TaskExecutor(plan, this, builds, context)) {
      runTask(task);
    }
    context.assertReleased();
    return takeOutput();
  }

  public void runTask(TaskExecutor task) {
    while (!task.isFinished()) {
      CompletableFuture<?> future = task.runQuantum(System.nanoTime());
      if (future != null) {
        context.completeWrites();
        future.join();
      }
    }
  }

  public List<List<Object>> takeOutput() {
    List<List<Object>> rows = new ArrayList<>(output);
    output.clear();
    return rows;
  }

  @Override
  public SourceOperator createScan(PlanNode.TableScan scan, List<RuntimeFilter> runtimeFilters) {
    context.addMetric("scans", 1);
    RowSelector selector = new RowSelector(scan.getOutputTypes());
    int[] rows = new int[RowBatch.MAX_ROW_COUNT];
    ExpressionCompiler compiler =
        new ExpressionCompiler(scan.outputs(), context.getEvaluationContext());
    List<RowFilter> predicates =
        runtimeFilters.stream()
            .map(filter -> compiler.compileFilter(filter.getPruningPredicate()))
            .toList();
    return new Pipeline(
        new BatchSource(tables.get(scan.scanId()).iterator()),
        new TransformOperator() {
          @Override
          protected RowBatch transformBatch(RowBatch batch) {
            releaseInput();
            int count = batch.rowCount();
            Arrays.setAll(rows, row -> row);
            for (int i = 0; i < predicates.size() && count > 0; i++) {
              RuntimeFilter filter = runtimeFilters.get(i);
              if (!(filter.keys() instanceof KeySummary keys)) {
                continue;
              }
              count =
                  keys.selectRows(
                      batch.getColumn(ColumnLayout.getIndex(scan.outputs(), filter.column())),
                      i == 0 ? null : rows,
                      count,
                      rows);
              count = count == 0 ? 0 : predicates.get(i).selectRows(batch, rows, count, rows);
            }
            context.addMetric("filtered_rows", batch.rowCount() - count);
            // The selector reuses its vectors, which exposes an operator that retains a borrowed
            // batch.
            return selector.selectRows(batch, rows, count);
          }
        });
  }

  @Override
  public SourceOperator createExchangeRead(PlanNode.ExchangeRead read) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Operator createTableWrite(PlanNode.TableWrite write) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Operator createSink(List<Column> columns) {
    return new TransformOperator() {
      @Override
      protected RowBatch transformBatch(RowBatch batch) {
        releaseInput();
        assertThat(batch.rowCount()).isBetween(1, RowBatch.MAX_ROW_COUNT);
        output.addAll(TestRows.readRows(batch));
        return null;
      }
    };
  }
}
