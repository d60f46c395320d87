package io.crossdock.metadata.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.raft.RaftMessage.LeaderState;
import io.crossdock.metadata.raft.RaftMessage.ReadState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QuorumReadTest {
  private static final Voters VOTERS = new Voters(List.of(Set.of("a", "b", "c")));
  private static final ReadState OLD_LEADER = new ReadState(1, new LeaderState(1, 10, VOTERS));
  private static final ReadState NEW_LEADER = new ReadState(2, new LeaderState(2, 20, VOTERS));

  @Test
  void doesNotWaitForAMinority() {
    assertThat(
            QuorumRead.findReadIndex(
                Map.of(
                    "a",
                    completedFuture(OLD_LEADER),
                    "b",
                    completedFuture(new ReadState(1, null)),
                    "c",
                    new CompletableFuture<>())))
        .isCompletedWithValue(10L);
  }

  @Test
  void ignoresALeaderWhoseTermHasEnded() {
    CompletableFuture<ReadState> lastReply = new CompletableFuture<>();
    CompletableFuture<Long> readIndex =
        QuorumRead.findReadIndex(
            Map.of(
                "a",
                completedFuture(OLD_LEADER),
                "b",
                completedFuture(new ReadState(2, null)),
                "c",
                lastReply));
    assertThat(readIndex).isNotDone();
    lastReply.complete(NEW_LEADER);
    assertThat(readIndex).isCompletedWithValue(20L);
  }

  @Test
  void callersShareOnlyARequestThatIsSentAfterTheirCalls() {
    List<CompletableFuture<String>> sentRequests = new ArrayList<>();
    BatchedRequest<String> request =
        new BatchedRequest<>(() -> {
          sentRequests.add(new CompletableFuture<>());
          return sentRequests.getLast();
        });
    List<CompletableFuture<String>> replies =
        List.of(request.requestReply(), request.requestReply(), request.requestReply());
    sentRequests.get(0).complete("earlier");
    sentRequests.get(1).complete("later");
    assertThat(replies)
        .map(CompletableFuture::resultNow)
        .containsExactly("earlier", "later", "later");
    assertThat(sentRequests).hasSize(2);
  }

  @Test
  void needsBothGroupsOfAChangingConfiguration() {
    Voters voters = new Voters(List.of(Set.of("a", "b", "c", "d"), Set.of("a", "b", "c")));
    CompletableFuture<ReadState> lastReply = new CompletableFuture<>();
    CompletableFuture<Long> readIndex =
        QuorumRead.findReadIndex(
            Map.of(
                "a",
                completedFuture(new ReadState(1, new LeaderState(1, 10, voters))),
                "b",
                completedFuture(new ReadState(1, null)),
                "dropped",
                completedFuture(new ReadState(1, null)),
                "d",
                lastReply));
    assertThat(readIndex).isNotDone();
    lastReply.complete(new ReadState(1, null));
    assertThat(readIndex).isCompletedWithValue(10L);
  }
}
