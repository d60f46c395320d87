package io.crossdock.metastore.transaction;

import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommitQueueTest {
  /** Stands in for a table, and lists the commits that it has received. */
  record History(String names) {}

  private static final Keyspace<History> TABLES =
      new Keyspace<>(Relations.KEYSPACE.name(), History.class);

  private final MetadataLog log = new InMemoryMetadataLog();
  private final CommitQueue queue =
      new CommitQueue(log, "master-1", Duration.ofDays(1), Runnable::run);

  @BeforeEach
  void registerMaster() {
    log.update(transaction ->
        transaction.put(
            MasterRegistration.KEYSPACE, "master-1", new MasterRegistration("master-1", 7, true)));
  }

  private MetadataTransaction prepareAppend(String table, String name) {
    MetadataTransaction transaction = new MetadataTransaction(log.readSnapshot());
    transaction.put(
        TABLES,
        table,
        new History(transaction.get(TABLES, table).map(History::names).orElse("") + name));
    return transaction;
  }

  private void commitAppend(CommitQueue commitQueue, String table, String name) {
    commitQueue.commitInOrder(
        prepareAppend(table, name), () -> prepareAppend(table, name), new Cancellation());
  }

  private String getHistory(String table) {
    return log.readSnapshot().get(TABLES, table).orElseThrow().names();
  }

  private int countTickets() {
    return log.readSnapshot().list(CommitQueue.KEYSPACE).size();
  }

  @Test
  void commitsUncontendedChangeInOneEntry() {
    long startIndex = log.readSnapshot().getIndex();
    commitAppend(queue, "t", "a");
    assertThat(log.readSnapshot().getIndex()).isEqualTo(startIndex + 1);
  }

  @Test
  void holdsLaterCommitsWhileTheLoserPreparesAgain() {
    MetadataTransaction staleAttempt = prepareAppend("t", "b");
    commitAppend(queue, "t", "a");
    CompletableFuture<Void> laterCommit = new CompletableFuture<>();
    queue.commitInOrder(
        staleAttempt,
        () -> {
          MetadataTransaction attempt = prepareAppend("t", "b");
          laterCommit.completeAsync(
              () -> {
                queue.updateInOrder(transaction ->
                    transaction.put(
                        TABLES,
                        "t",
                        new History(transaction.get(TABLES, "t").orElseThrow().names() + "c")));
                return null;
              },
              Thread::startVirtualThread);
          waitUntil(() -> countTickets() == 2);
          commitAppend(queue, "other", "x");
          return attempt;
        },
        new Cancellation());
    laterCommit.join();
    assertThat(getHistory("t")).isEqualTo("abc");
    assertThat(countTickets()).isZero();
  }

  @Test
  void removesTicketsOfEndedIncarnationsAndExpiredTickets() {
    log.update(transaction ->
        transaction.put(
            CommitQueue.KEYSPACE, "ended", new CommitQueue.Ticket(List.of("t"), "master-1", 6)));
    commitAppend(queue, "t", "a");
    log.update(transaction ->
        transaction.put(
            CommitQueue.KEYSPACE, "leaked", new CommitQueue.Ticket(List.of("t"), "master-1", 7)));
    commitAppend(new CommitQueue(log, "master-1", Duration.ofMillis(1), Runnable::run), "t", "b");
    assertThat(getHistory("t")).isEqualTo("ab");
    assertThat(countTickets()).isZero();
  }

  @Test
  void cancellationEndsTheWaitForEarlierTickets() {
    log.update(transaction ->
        transaction.put(
            CommitQueue.KEYSPACE, "slow", new CommitQueue.Ticket(List.of("t"), "master-1", 7)));
    Cancellation cancellation = new Cancellation();
    CompletableFuture<Void> commit =
        CompletableFuture.runAsync(
            () ->
                queue.commitInOrder(
                    prepareAppend("t", "a"), () -> prepareAppend("t", "a"), cancellation),
            Thread::startVirtualThread);
    waitUntil(() -> countTickets() == 2);
    QueryException reason = new QueryException(SqlState.QUERY_CANCELED, "timeout");
    cancellation.cancel(reason);

    assertThatThrownBy(commit::join).hasCause(reason);
    assertThat(countTickets()).isOne();
    assertThat(log.readSnapshot().get(TABLES, "t")).isEmpty();
  }

  @Test
  void removesTicketAfterFailure() {
    MetadataTransaction staleAttempt = prepareAppend("t", "b");
    commitAppend(queue, "t", "a");
    assertThatThrownBy(() ->
            queue.commitInOrder(
                staleAttempt,
                () -> {
                  throw new IllegalStateException("the table was dropped");
                },
                new Cancellation()))
        .hasMessage("the table was dropped");
    waitUntil(() -> countTickets() == 0);
  }

  @Test
  void failsACommitThatAlwaysOutlastsItsTicket() {
    CommitQueue shortTimeoutQueue = new CommitQueue(log, "master-1", Duration.ZERO, Runnable::run);
    Supplier<MetadataTransaction> slowAttempt =
        () -> {
          MetadataTransaction attempt = prepareAppend("t", "b");
          assertThat(log.readSnapshot().getIndex()).isLessThan(1000);
          commitAppend(shortTimeoutQueue, "t", "a");
          return attempt;
        };
    assertThatThrownBy(
            () -> queue.commitInOrder(slowAttempt.get(), slowAttempt, new Cancellation()))
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    assertThat(getHistory("t")).isEqualTo("aaaaaa");
    assertThat(countTickets()).isZero();
  }
}
