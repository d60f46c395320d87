package io.crossdock.metadata.raft;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a master with an empty or rolled-back disk from breaking Raft's promises. Such a master may
 * have forgotten a term, a vote or entries that it acknowledged, and cannot detect that locally.
 *
 * <p>So every starting master stays out of the protocol until it has the positions of enough peers
 * to intersect every quorum that it was part of: both peers, in a group of three. Their maximum is
 * an upper bound of whatever it forgot. From then on it behaves as if it had voted in that term and
 * held that log. Thread-safe.
 */
final class RecoveryGuard {
  private final int requiredPeerCount;
  private final Map<String, LogPosition> peerPositions = new HashMap<>();
  private volatile @Nullable LogPosition bound;

  RecoveryGuard(int masterCount) {
    int quorumSize = masterCount / 2 + 1;
    requiredPeerCount = Math.min(masterCount - 1, masterCount - quorumSize + 1);
  }

  /** Records a position that {@code peerName} reported after this process started. */
  synchronized void recordPeerPosition(String peerName, LogPosition position) {
    peerPositions.put(peerName, position);
  }

  /**
   * Fixes the bound if enough peers have reported.
   *
   * @param allowEmpty whether to proceed if all their logs are empty
   */
  synchronized boolean tryOpen(boolean allowEmpty) {
    if (peerPositions.size() < requiredPeerCount) {
      return false;
    }
    long term = 0;
    LogPosition longest = new LogPosition(0, 0, -1);
    for (LogPosition position : peerPositions.values()) {
      term = Math.max(term, position.currentTerm());
      if (longest.isCoveredBy(position.lastEntryTerm(), position.lastEntryIndex())) {
        longest = position;
      }
    }
    if (longest.isEmpty() && !allowEmpty) {
      return false;
    }
    bound = new LogPosition(term, longest.lastEntryTerm(), longest.lastEntryIndex());
    return true;
  }

  /** Opens the guard without a bound, on the operator's word that the disk is intact. */
  void openUnconditionally() {
    bound = new LogPosition(0, 0, -1);
  }

  /** Returns whether this master may vote for a candidate, which may be itself. */
  boolean allowsVote(boolean preVote, long term, long lastEntryTerm, long lastEntryIndex) {
    LogPosition current = bound;
    return current != null
        && (preVote || term > current.currentTerm())
        && (current.isEmpty() || current.isCoveredBy(lastEntryTerm, lastEntryIndex));
  }

  /** Returns whether this master may acknowledge a leader of {@code term}. */
  boolean allowsLeader(long term) {
    LogPosition current = bound;
    return current != null && term >= current.currentTerm();
  }

  /** Returns an upper bound of the terms that this master may have forgotten. */
  long getTermBound() {
    LogPosition current = bound;
    return current == null ? Long.MAX_VALUE : current.currentTerm();
  }
}
