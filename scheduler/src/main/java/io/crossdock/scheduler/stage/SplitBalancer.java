package io.crossdock.scheduler.stage;

import io.crossdock.storage.CachePlacement.Owners;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Evens out the rows per core of one stage, by moving splits from their first owner to their
 * second.
 *
 * <p>A split's first move costs a decode of its columns, and then memory on both owners. Splits
 * therefore move in the order of their hash, so that similar queries move the same ones.
 */
final class SplitBalancer {
  /** A difference between two workers up to this share of the mean load is not worth a move. */
  private static final double TOLERATED_LOAD_SHARE = 0.04;

  private static final int PASS_COUNT = 2;

  private record Candidate(int splitIndex, long rowCount, Owners owners) {}

  private final int[] coreCounts;
  private final double toleratedRowsPerCore;
  private final double[] rowCounts;
  private final List<Candidate> candidates = new ArrayList<>();

  SplitBalancer(int[] coreCounts, double toleratedRowsPerCore) {
    this.toleratedRowsPerCore = toleratedRowsPerCore;
    this.coreCounts = coreCounts;
    rowCounts = new double[coreCounts.length];
  }

  void addSplit(int splitIndex, long rowCount, Owners owners) {
    rowCounts[owners.firstIndex()] += (double) rowCount;
    candidates.add(new Candidate(splitIndex, rowCount, owners));
  }

  /** Returns the indexes of the splits that their second owner should scan. Call it once. */
  Set<Integer> selectMovedSplits() {
    double meanLoad = Arrays.stream(rowCounts).sum() / Arrays.stream(coreCounts).sum();
    double tolerance = Math.max(toleratedRowsPerCore, meanLoad * TOLERATED_LOAD_SHARE);
    candidates.sort(Comparator.comparingLong(candidate -> candidate.owners().sectionHash()));
    Set<Integer> movedIndexes = new HashSet<>();
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      for (Candidate candidate : candidates) {
        int source = candidate.owners().firstIndex();
        int target = candidate.owners().secondIndex();
        double rowCount = (double) candidate.rowCount();
        double sourceLoad = rowCounts[source] / coreCounts[source];
        double targetLoad = (rowCounts[target] + rowCount) / coreCounts[target];
        // The first pass fills only the workers below the mean, which need no further move.
        double maxTargetLoad = pass == 0 ? meanLoad : sourceLoad - tolerance / 2;
        if (sourceLoad > meanLoad + tolerance
            && targetLoad <= maxTargetLoad
            && movedIndexes.add(candidate.splitIndex())) {
          rowCounts[source] -= rowCount;
          rowCounts[target] += rowCount;
        }
      }
    }
    return movedIndexes;
  }
}
