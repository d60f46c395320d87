package io.crossdock.connectors.postgres;

import io.crossdock.execution.operator.FilterProjectOperator;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.RowBatch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies the scan's whole filter to the rows of a reader, which runs on a virtual thread. */
final class PostgresScanOperator implements SourceOperator {
  private final PostgresReader reader;
  private final IoScheduler ioScheduler;
  private final OperatorContext context;
  private final Operator filter;
  private @Nullable CompletableFuture<Optional<RowBatch>> pendingBatch;
  private boolean isFinished;

  PostgresScanOperator(
      PlanNode.TableScan scan,
      PostgresReader reader,
      IoScheduler ioScheduler,
      OperatorContext context) {
    this.reader = reader;
    this.ioScheduler = ioScheduler;
    this.context = context;
    filter =
        new FilterProjectOperator(
            scan.columns().stream().map(PlanNode.ScanColumn::column).toList(),
            scan.filter(),
            scan.outputs(),
            context.getEvaluationContext());
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (isFinished || !isReady()) {
      return null;
    }
    Optional<RowBatch> batch = pendingBatch == null ? Optional.empty() : pendingBatch.join();
    isFinished = pendingBatch != null && batch.isEmpty();
    pendingBatch =
        isFinished
            ? null
            : ioScheduler.submitUnqueued(
                context.getIoClass(), context.getJobId(), reader::readBatch);
    if (batch.isEmpty()) {
      return null;
    }
    filter.addInput(batch.get());
    return filter.pollOutput();
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return pendingBatch;
  }

  @Override
  public void close() {
    reader.close();
    filter.close();
  }
}
