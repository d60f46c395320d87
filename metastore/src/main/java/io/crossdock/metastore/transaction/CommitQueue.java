package io.crossdock.metastore.transaction;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the commits that contend for a relation, across masters. Without it, a commit that takes
 * long to prepare loses every compare-and-swap to shorter ones.
 *
 * <p>An uncontended commit is still one log entry. After a conflict, or if others are waiting, it
 * logs a ticket and waits for the earlier tickets of its relations. Tickets give only fairness: the
 * compare-and-swap remains what makes a commit correct, so ignoring a ticket is always safe.
 */
public final class CommitQueue {
  static final Keyspace<Ticket> KEYSPACE = new Keyspace<>("commit_tickets", Ticket.class);

  private static final Logger LOGGER = LoggerFactory.getLogger(CommitQueue.class);

  /** A statement's commit fails once waiters have removed this many of its tickets. */
  private static final int MAX_TICKET_COUNT = 5;

  /** A request to commit next. Its position in the queue is the log index of its entry. */
  record Ticket(List<String> relationKeys, String masterName, long masterIncarnation) {}

  private final MetadataLog log;
  private final String masterName;
  private final Duration ticketTimeout;
  private final Executor executor;

  /**
   * A live master's ticket is removed after it has delayed one commit for {@code ticketTimeout}.
   * {@code executor} removes the ticket of a failed commit.
   */
  public CommitQueue(
      MetadataLog log, String masterName, Duration ticketTimeout, Executor executor) {
    this.executor = executor;
    this.log = log;
    this.masterName = masterName;
    this.ticketTimeout = ticketTimeout;
  }

  /**
   * Commits {@code firstAttempt}, or after a conflict what {@code nextAttempt} builds on a new
   * snapshot. Throws 40001 if that repeatedly takes longer than other commits wait.
   */
  void commitInOrder(MetadataTransaction firstAttempt, Supplier<MetadataTransaction> nextAttempt) {
    commitInOrder(firstAttempt, nextAttempt, MAX_TICKET_COUNT);
  }

  private void commitInOrder(
      MetadataTransaction firstAttempt,
      Supplier<MetadataTransaction> nextAttempt,
      int maxTicketCount) {
    List<String> relationKeys = firstAttempt.listWrittenKeys(Relations.KEYSPACE);
    boolean hasWaiters =
        findPredecessor(log.getLocalSnapshot(), relationKeys, Long.MAX_VALUE).isPresent();
    if (!firstAttempt.hasWrites() || (!hasWaiters && log.commit(firstAttempt))) {
      return;
    }
    for (int ticketCount = 1; !commitWithTicket(relationKeys, nextAttempt); ticketCount++) {
      if (ticketCount == maxTicketCount) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not commit: in %d attempts, other commits changed the same tables before this transaction had applied its statements again; use smaller transactions"
                .formatted(ticketCount));
      }
    }
  }

  /** Returns false if a waiter removed the ticket, and the attempt of that time had a conflict. */
  private boolean commitWithTicket(
      List<String> relationKeys, Supplier<MetadataTransaction> nextAttempt) {
    String ticketId = UUID.randomUUID().toString();
    try {
      log.update(transaction -> {
        long incarnation =
            transaction
                .getSnapshot()
                .get(MasterRegistration.KEYSPACE, masterName)
                .map(MasterRegistration::incarnation)
                .orElse(0L);
        transaction.put(KEYSPACE, ticketId, new Ticket(relationKeys, masterName, incarnation));
      });
      awaitPredecessors(relationKeys, log.getLocalSnapshot().getVersion(KEYSPACE.name(), ticketId));
      do {
        MetadataTransaction attempt = nextAttempt.get();
        attempt.remove(KEYSPACE, ticketId);
        if (log.commit(attempt)) {
          return true;
        }
      } while (log.getLocalSnapshot().get(KEYSPACE, ticketId).isPresent());
      return false;
    } catch (RuntimeException failure) {
      executor.execute(() -> tryRemoveTicket(ticketId));
      throw failure;
    }
  }

  /** Like {@link MetadataLog#update}, but in order with the other commits of its relations. */
  public void updateInOrder(Consumer<MetadataTransaction> body) {
    Supplier<MetadataTransaction> attempt =
        () -> {
          MetadataTransaction transaction = new MetadataTransaction(log.readSnapshot());
          body.accept(transaction);
          return transaction;
        };
    commitInOrder(attempt.get(), attempt, Integer.MAX_VALUE);
  }

  private void awaitPredecessors(List<String> relationKeys, long ticketIndex) {
    String awaitedId = "";
    long deadlineNanos = 0;
    while (true) {
      MetadataSnapshot snapshot = log.getLocalSnapshot();
      Map.Entry<String, Ticket> predecessor =
          findPredecessor(snapshot, relationKeys, ticketIndex).orElse(null);
      if (predecessor == null) {
        return;
      }
      if (!predecessor.getKey().equals(awaitedId)) {
        awaitedId = predecessor.getKey();
        deadlineNanos = System.nanoTime() + ticketTimeout.toNanos();
      }
      Ticket ticket = predecessor.getValue();
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos > 0
          && MasterRegistration.isCurrent(
              snapshot, ticket.masterName(), ticket.masterIncarnation())) {
        log.watchChange(snapshot.getIndex())
            .completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS)
            .join();
      } else {
        removeTicket(awaitedId);
      }
    }
  }

  /** Returns the oldest ticket for one of the relations that was logged before {@code logIndex}. */
  private static Optional<Map.Entry<String, Ticket>> findPredecessor(
      MetadataSnapshot snapshot, List<String> relationKeys, long logIndex) {
    return snapshot.list(KEYSPACE).entrySet().stream()
        .filter(entry -> !Collections.disjoint(entry.getValue().relationKeys(), relationKeys))
        .filter(entry -> snapshot.getVersion(KEYSPACE.name(), entry.getKey()) < logIndex)
        .min(
            Comparator.comparingLong(
                entry -> snapshot.getVersion(KEYSPACE.name(), entry.getKey())));
  }

  private void removeTicket(String ticketId) {
    log.update(transaction -> transaction.remove(KEYSPACE, ticketId));
  }

  private void tryRemoveTicket(String ticketId) {
    try {
      removeTicket(ticketId);
    } catch (QueryException failure) {
      LOGGER.info(
          "Commit ticket {} stays until a waiter removes it: {}", ticketId, failure.getMessage());
    }
  }
}
