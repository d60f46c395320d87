package io.crossdock.faulttests.promises;

import java.util.Set;

/**
 * The time from a fault's injection until the cluster has recovered, and the failures it permits.
 *
 * @param lostAddresses the {@code host:port} of each master whose connections may fail
 * @param isAnyFailurePermitted whether the fault exceeds what the cluster promises to mask
 */
record FaultInterval(
    String description,
    long startNanos,
    long endNanos,
    Set<String> lostAddresses,
    boolean isAnyFailurePermitted) {

  boolean overlaps(long otherStartNanos, long otherEndNanos) {
    return startNanos <= otherEndNanos && otherStartNanos <= endNanos;
  }
}
