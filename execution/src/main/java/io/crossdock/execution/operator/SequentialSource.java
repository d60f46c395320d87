package io.crossdock.execution.operator;

import io.crossdock.vector.RowBatch;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs sources one after another. Each is created after the previous one has finished and has been
 * closed.
 */
public abstract class SequentialSource implements SourceOperator {
  private @Nullable SourceOperator current;
  private boolean isFinished;

  /** Returns the next source, of which this class takes ownership, or null at the end. */
  protected abstract @Nullable SourceOperator createNextSource();

  /** Returns the concatenation of lazily created sources. */
  public static SourceOperator concatenate(List<Supplier<SourceOperator>> suppliers) {
    Iterator<Supplier<SourceOperator>> iterator = suppliers.iterator();
    return new SequentialSource() {
      @Override
      protected @Nullable SourceOperator createNextSource() {
        return iterator.hasNext() ? iterator.next().get() : null;
      }
    };
  }

  @Override
  public final @Nullable RowBatch pollOutput() {
    if (current != null && !current.isFinished()) {
      return current.pollOutput();
    }
    closeCurrentSource();
    current = isFinished ? null : createNextSource();
    isFinished = current == null;
    return null;
  }

  @Override
  public final boolean isFinished() {
    return isFinished;
  }

  @Override
  public final @Nullable CompletableFuture<?> getBlockingFuture() {
    return current == null || current.isFinished() ? null : current.getBlockingFuture();
  }

  @Override
  public void close() {
    closeCurrentSource();
  }

  private void closeCurrentSource() {
    SourceOperator source = current;
    current = null;
    Resources.closeAll(source);
  }
}
