package io.crossdock.execution.operator;

import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of a sequence of sources in any order, and opens further sources while the open
 * ones wait for reads. The first source runs alone, and each finished one permits one more.
 */
public final class ConcurrentSources implements SourceOperator {
  private static final int MAX_OPEN_COUNT = 8;

  private final Supplier<@Nullable SourceOperator> sourceFactory;
  private final List<SourceOperator> openSources = new ArrayList<>();
  private int openLimit = 1;
  private boolean isExhausted;

  /** {@code sourceFactory} returns null after the last source. */
  public ConcurrentSources(Supplier<@Nullable SourceOperator> sourceFactory) {
    this.sourceFactory = sourceFactory;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    for (int index = 0; index < openSources.size(); index++) {
      SourceOperator source = openSources.get(index);
      if (source.isFinished()) {
        openLimit = Math.min(MAX_OPEN_COUNT, openLimit + 1);
        openSources.remove(index).close();
        return null;
      }
      if (source.isReady()) {
        return source.pollOutput();
      }
    }
    if (canOpenSource()) {
      SourceOperator source = sourceFactory.get();
      if (source == null) {
        isExhausted = true;
      } else {
        openSources.add(source);
      }
    }
    return null;
  }

  private boolean canOpenSource() {
    return !isExhausted && openSources.size() < openLimit;
  }

  @Override
  public boolean isFinished() {
    return isExhausted && openSources.isEmpty();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    CompletableFuture<?>[] futures = new CompletableFuture<?>[openSources.size()];
    for (int index = 0; index < futures.length; index++) {
      SourceOperator source = openSources.get(index);
      CompletableFuture<?> future = source.isFinished() ? null : source.getBlockingFuture();
      if (future == null || future.isDone()) {
        return future;
      }
      futures[index] = future;
    }
    return futures.length == 0 || canOpenSource() ? null : CompletableFuture.anyOf(futures);
  }

  @Override
  public void close() {
    Resources.closeAll(openSources);
  }
}
