package io.crossdock.execution.operator;

import io.crossdock.vector.RowBatch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A source and the operator that consumes it, as one source. The source is closed as soon as it is
 * finished, to release its memory.
 */
public final class Pipeline implements SourceOperator {
  private final Operator operator;
  private @Nullable SourceOperator source;

  /** Takes ownership of both. */
  public Pipeline(SourceOperator source, Operator operator) {
    this.source = source;
    this.operator = operator;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (source != null && operator.needsInput()) {
      if (source.isFinished()) {
        SourceOperator finishedSource = source;
        source = null;
        finishedSource.close();
        operator.finishInput();
        return null;
      }
      RowBatch batch = source.isReady() ? source.pollOutput() : null;
      if (batch == null) {
        return null;
      }
      operator.addInput(batch);
      if (operator.isFinished() || operator.needsInput()) {
        return null;
      }
    }
    return operator.isReady() ? operator.pollOutput() : null;
  }

  public Operator getOperator() {
    return operator;
  }

  /** Returns whether the operator has received all of its input. */
  public boolean isSourceFinished() {
    return source == null;
  }

  @Override
  public boolean isFinished() {
    return operator.isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (source != null && operator.needsInput()) {
      return source.isFinished() ? null : source.getBlockingFuture();
    }
    return operator.getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(source, operator);
  }
}
