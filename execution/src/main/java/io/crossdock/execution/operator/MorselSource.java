package io.crossdock.execution.operator;

import io.crossdock.plan.Split;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Supplies the input of one scan operator. Other drivers may take from the same supply. */
public interface MorselSource {
  /**
   * Returns a morsel that the caller must scan, or null. With a {@code heldCount} of 0, null is the
   * end of the input. Otherwise it can also refuse read-ahead that would leave other drivers idle.
   *
   * @param heldCount the morsels or row groups that the caller has taken and not yet finished
   * @param isWaiting whether the caller waits for a read
   */
  @Nullable ScanMorsel pollMorsel(int heldCount, boolean isWaiting);

  /** Returns a source of all of {@code splits}, in order. */
  static MorselSource ofSplits(List<? extends Split> splits) {
    Iterator<? extends Split> iterator = splits.iterator();
    return (_, _) -> iterator.hasNext() ? new ScanMorsel(iterator.next(), 0, 1) : null;
  }

  /** Returns the rows of all morsels, with one operator from {@code scanFactory} for each. */
  default SourceOperator scanEach(Function<ScanMorsel, SourceOperator> scanFactory) {
    return new SequentialSource() {
      @Override
      protected @Nullable SourceOperator createNextSource() {
        ScanMorsel morsel = pollMorsel(0, false);
        return morsel == null ? null : scanFactory.apply(morsel);
      }
    };
  }
}
