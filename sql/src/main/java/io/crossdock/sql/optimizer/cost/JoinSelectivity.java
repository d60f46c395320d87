package io.crossdock.sql.optimizer.cost;

/**
 * Combines the equalities between two inputs into the fraction of their cross product that matches.
 */
public final class JoinSelectivity {
  private final double leftRowCount;
  private final double rightRowCount;
  private double largestDivisor = 1;
  private double divisorProduct = 1;
  private double leftSourceRowCount;
  private double rightSourceRowCount;

  public JoinSelectivity(double leftRowCount, double rightRowCount) {
    this.leftRowCount = leftRowCount;
    this.rightRowCount = rightRowCount;
  }

  public void addEquality(ColumnEstimate left, ColumnEstimate right) {
    // The smaller domain is taken to lie within the larger, as a foreign key's does.
    double distinctCount =
        Math.max(
            Math.min(left.domainSize(), leftRowCount), Math.min(right.domainSize(), rightRowCount));
    double divisor = Math.max(distinctCount, Math.min(left.domainSize(), right.domainSize()));
    largestDivisor = Math.max(largestDivisor, divisor);
    divisorProduct *= divisor;
    leftSourceRowCount = Math.max(leftSourceRowCount, left.sourceRowCount());
    rightSourceRowCount = Math.max(rightSourceRowCount, right.sourceRowCount());
  }

  public double getMatchCount() {
    // The columns of a composite key are correlated: it has no more values than the smaller table
    // has rows.
    double compositeDivisor =
        Math.min(divisorProduct, Math.min(leftSourceRowCount, rightSourceRowCount));
    return leftRowCount * rightRowCount / Math.max(largestDivisor, compositeDivisor);
  }
}
