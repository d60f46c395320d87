package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.StageProjection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The optimizer's view of the projections that workers hold. Calls can block on I/O. */
public interface ProjectionAdvisor {
  /**
   * The parts that a scan can read. The shares are of the table's rows.
   *
   * @param scannedShare the rows of the files that the scan's filter does not exclude
   * @param coveredShare those of them that are in a stored bucket
   * @param extraShare the rows of the parts' other files
   */
  record Coverage(
      StageProjection projection, double scannedShare, double coveredShare, double extraShare) {
    /** Returns the fraction of the scanned rows that must be shuffled. */
    public double getUncoveredFraction() {
      return coveredShare >= scannedShare ? 0 : 1 - coveredShare / scannedShare;
    }
  }

  /** Returns whether {@code keys}, which {@code scan} outputs, are its table's bucket key. */
  boolean isDeclaredKey(PlanNode.TableScan scan, List<Column> keys);

  /**
   * Returns null if the table's files cannot be listed. All results for one statement have the same
   * bucket count.
   */
  @Nullable Coverage findCoverage(PlanNode.TableScan scan, List<Column> keys);

  /**
   * Records that the statement gains from a projection of {@code scan} that is bucketed by {@code
   * keys}.
   *
   * @param shuffledBytes an estimate of its shuffle without any projection
   * @param minCoverage the statement reads no parts that have a smaller share of its rows
   */
  void recordDemand(
      PlanNode.TableScan scan,
      List<Column> keys,
      Coverage coverage,
      double shuffledBytes,
      double minCoverage);
}
