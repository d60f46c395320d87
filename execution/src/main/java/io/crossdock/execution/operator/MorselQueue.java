package io.crossdock.execution.operator;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each morsel of a list to exactly one driver. Thread-safe.
 *
 * <p>Each driver starts with a contiguous run, because adjacent morsels share files and keys. A
 * driver that has finished its run steals the second half of the longest remaining one.
 */
public final class MorselQueue<T> {
  /** A driver that is not waiting holds at most one morsel per this many that can be stolen. */
  private static final int REMAINING_PER_HELD_MORSEL = 4;

  private static final int MIN_READ_AHEAD_COUNT = 8;

  private final List<T> morsels;
  private final boolean allowsStealing;
  private final int[] starts;
  private final int[] ends;

  /** Divides {@code morsels} into {@code driverCount} runs of about equal weight. */
  public MorselQueue(
      List<T> morsels, ToDoubleFunction<T> weigher, int driverCount, boolean allowsStealing) {
    this.morsels = morsels;
    this.allowsStealing = allowsStealing && driverCount > 1;
    starts = new int[driverCount];
    ends = new int[driverCount];
    double remainingWeight = driverCount == 1 ? 0 : morsels.stream().mapToDouble(weigher).sum();
    int index = 0;
    for (int driver = 0; driver < driverCount - 1; driver++) {
      double targetWeight = remainingWeight / (driverCount - driver);
      double runWeight = 0;
      while (index < morsels.size()) {
        double weight = weigher.applyAsDouble(morsels.get(index));
        if (index > starts[driver] && runWeight + weight / 2 > targetWeight) {
          break;
        }
        runWeight += weight;
        index++;
      }
      remainingWeight -= runWeight;
      ends[driver] = index;
      starts[driver + 1] = index;
    }
    ends[driverCount - 1] = morsels.size();
  }

  /** See {@link MorselSource#pollMorsel}. */
  public synchronized @Nullable T pollMorsel(int driverIndex, int heldCount, boolean isWaiting) {
    if (allowsStealing && heldCount == 0 && countRemaining(driverIndex) == 0) {
      stealRun(driverIndex);
    }
    int remainingCount = countRemaining(driverIndex);
    boolean isGranted =
        !allowsStealing
            || heldCount * REMAINING_PER_HELD_MORSEL <= remainingCount
            || (isWaiting && heldCount < MIN_READ_AHEAD_COUNT);
    return remainingCount > 0 && isGranted ? morsels.get(starts[driverIndex]++) : null;
  }

  private void stealRun(int driverIndex) {
    int longestIndex = 0;
    for (int index = 1; index < starts.length; index++) {
      longestIndex = countRemaining(index) > countRemaining(longestIndex) ? index : longestIndex;
    }
    int end = ends[longestIndex];
    int middle = starts[longestIndex] + countRemaining(longestIndex) / 2;
    ends[longestIndex] = middle;
    starts[driverIndex] = middle;
    ends[driverIndex] = end;
  }

  private int countRemaining(int driverIndex) {
    return ends[driverIndex] - starts[driverIndex];
  }
}
