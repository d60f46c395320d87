package io.crossdock.metadata.raft;

import com.google.common.collect.Maps;
import io.crossdock.metadata.raft.RaftMessage.LeaderState;
import io.crossdock.metadata.raft.RaftMessage.ReadState;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log index of a linearizable read, from states that masters reported after it began.
 *
 * <p>If a quorum reports no term above a leader's, then no later term had committed anything when
 * the read began, and that leader's index covers every completed commit. No clock is involved.
 */
final class QuorumRead {
  private final Map<String, ReadState> states = new HashMap<>();
  private final CompletableFuture<Long> readIndex = new CompletableFuture<>();
  private int pendingCount;

  private QuorumRead(int pendingCount) {
    this.pendingCount = pendingCount;
  }

  /**
   * Completes as soon as enough replies have arrived. The quorum is one of the leader's
   * configuration, because the reader's can be outdated.
   */
  static CompletableFuture<Long> findReadIndex(
      Map<String, CompletableFuture<ReadState>> repliesByMaster) {
    QuorumRead read = new QuorumRead(repliesByMaster.size());
    repliesByMaster.forEach(
        (name, reply) -> reply.whenComplete((state, _) -> read.addReply(name, state)));
    return read.readIndex;
  }

  /** {@code state} is null if the request failed. */
  private synchronized void addReply(String masterName, @Nullable ReadState state) {
    if (state != null) {
      states.put(masterName, state);
    }
    for (ReadState candidate : states.values()) {
      LeaderState leader = candidate.leaderState();
      if (leader != null
          && leader
              .voters()
              .hasQuorum(
                  Maps.filterValues(states, other -> other.currentTerm() <= leader.term())
                      .keySet())) {
        readIndex.complete(leader.index());
        return;
      }
    }
    if (--pendingCount == 0) {
      readIndex.completeExceptionally(new IOException("no leader has a quorum among " + states));
    }
  }
}
