package io.crossdock.metadata.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crossdock.metadata.raft.RaftMessage.ReplicaStatus;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a master with an empty or rolled-back disk from breaking Raft's promises. Such a master may
 * have forgotten a term, a vote or entries that it acknowledged, and cannot detect that locally.
 *
 * <p>So every starting master stays out of the protocol until it has the positions of enough peers
 * to intersect every quorum that it was part of: both peers, in a group of three. Their maximum is
 * an upper bound of whatever it forgot. From then on it behaves as if it had voted in that term and
 * held that log. A {@link RecoveryWitness} can replace the peers that are down. Thread-safe.
 */
final class RecoveryGuard {
  private volatile @Nullable LogPosition bound;

  /**
   * Returns the configuration of the most up-to-date log. If replicas that intersect each of its
   * quorums have no later one, then no later one was committed.
   */
  static Voters findLatestVoters(ReplicaStatus local, Collection<ReplicaStatus> peers) {
    ReplicaStatus latest = local;
    for (ReplicaStatus peer : peers) {
      if (!peer.position().isEmpty()
          && !peer.position()
              .isCoveredBy(latest.position().lastEntryTerm(), latest.position().lastEntryIndex())) {
        latest = peer;
      }
    }
    return latest.voters();
  }

  /**
   * Returns whether {@code peers} intersect every quorum of which {@code local} was a part. Unless
   * all have reported, a peer that may itself have lost entries does not count.
   */
  static boolean hasEnoughPeers(ReplicaStatus local, Map<String, ReplicaStatus> peers) {
    Set<String> verifiedNames = Maps.filterValues(peers, ReplicaStatus::isVerified).keySet();
    Set<String> reportedNames = Sets.union(peers.keySet(), Set.of(local.name()));
    return findLatestVoters(local, peers.values()).groups().stream()
        .allMatch(group ->
            reportedNames.containsAll(group)
                || Sets.difference(group, verifiedNames).size() <= group.size() / 2);
  }

  /**
   * Returns whether a master outside {@code peers} may be a leader that counts an acknowledgement
   * which {@code local} has forgotten. With five voters, a later acknowledgement of one peer would
   * commit that entry, and the other two could elect a leader with {@code local} that lacks it.
   */
  static boolean needsLeaderStatus(ReplicaStatus local, Map<String, ReplicaStatus> peers) {
    Set<String> reportedNames = Sets.union(peers.keySet(), Set.of(local.name()));
    return findLatestVoters(local, peers.values()).groups().stream()
        .anyMatch(group -> group.size() >= 5 && !reportedNames.containsAll(group));
  }

  /**
   * Returns whether those of {@code peers} that have a log intersect every quorum. One of them then
   * has each committed entry, which is not certain if several masters have lost their disks.
   */
  static boolean hasEnoughLogs(ReplicaStatus local, Map<String, ReplicaStatus> peers) {
    Set<String> names = Maps.filterValues(peers, peer -> !peer.position().isEmpty()).keySet();
    return findLatestVoters(local, peers.values()).groups().stream()
        .allMatch(group -> Sets.difference(group, names).size() <= group.size() / 2);
  }

  /** {@code upperBound} covers every term and entry that this master can have forgotten. */
  void open(LogPosition upperBound) {
    bound = upperBound;
  }

  boolean isOpen() {
    return bound != null;
  }

  /** Returns whether a log at {@code position} has all that this master can have forgotten. */
  boolean isCoveredBy(LogPosition position) {
    LogPosition current = bound;
    return current != null && position.coversPosition(current);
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

  /** Requires that the guard is open. */
  LogPosition getBound() {
    return requireNonNull(bound);
  }
}
