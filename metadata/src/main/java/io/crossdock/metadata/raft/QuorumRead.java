package io.crossdock.metadata.raft;

import io.crossdock.metadata.raft.RaftMessage.LeaderState;
import io.crossdock.metadata.raft.RaftMessage.ReadState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log index of a linearizable read, from states that masters reported after it began.
 *
 * <p>If a quorum reports no term above a leader's, then no later term had committed anything when
 * the read began, and that leader's index covers every completed commit. No clock is involved.
 */
final class QuorumRead {
  private final int quorumSize;
  private final List<ReadState> states = new ArrayList<>();
  private final CompletableFuture<Long> readIndex = new CompletableFuture<>();
  private int pendingCount;

  private QuorumRead(int quorumSize, int pendingCount) {
    this.quorumSize = quorumSize;
    this.pendingCount = pendingCount;
  }

  /** Completes as soon as enough of {@code replies}, each from another master, have arrived. */
  static CompletableFuture<Long> findReadIndex(
      List<CompletableFuture<ReadState>> replies, int quorumSize) {
    QuorumRead read = new QuorumRead(quorumSize, replies.size());
    replies.forEach(reply -> reply.whenComplete((state, _) -> read.addReply(state)));
    return read.readIndex;
  }

  /** {@code state} is null if the request failed. */
  private synchronized void addReply(@Nullable ReadState state) {
    if (state != null) {
      states.add(state);
    }
    for (ReadState candidate : states) {
      LeaderState leader = candidate.leaderState();
      if (leader != null
          && states.stream().filter(other -> other.currentTerm() <= leader.term()).count()
              >= quorumSize) {
        readIndex.complete(leader.index());
        return;
      }
    }
    if (--pendingCount == 0) {
      readIndex.completeExceptionally(
          new IOException("no leader has a quorum of %d among %s".formatted(quorumSize, states)));
    }
  }
}
