package io.crossdock.metastore.transaction;

import io.crossdock.metadata.Cancellation;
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
  void commitInOrder(
      MetadataTransaction firstAttempt,
      Supplier<MetadataTransaction> nextAttempt,
      Cancellation cancellation) {
    commitInOrder(firstAttempt, nextAttempt, cancellation, MAX_TICKET_COUNT);
  }

  private void commitInOrder(
      MetadataTransaction firstAttempt,
      Supplier<MetadataTransaction> nextAttempt,
      Cancellation cancellation,
      int maxTicketCount) {
    List<String> relationKeys = firstAttempt.listWrittenKeys(Relations.KEYSPACE);
    boolean hasWaiters =
        !listPredecessors(log.getLocalSnapshot(), relationKeys, Long.MAX_VALUE).isEmpty();
    if (!firstAttempt.hasWrites() || (!hasWaiters && log.commit(firstAttempt))) {
      return;
    }
    for (int ticketCount = 1;
        !commitWithTicket(relationKeys, nextAttempt, cancellation);
        ticketCount++) {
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
      List<String> relationKeys,
      Supplier<MetadataTransaction> nextAttempt,
      Cancellation cancellation) {
    cancellation.throwIfCancelled();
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
      MetadataSnapshot snapshot = log.getLocalSnapshot();
      for (String predecessorId :
          listPredecessors(
              snapshot, relationKeys, snapshot.getVersion(KEYSPACE.name(), ticketId))) {
        waitForRemoval(predecessorId, cancellation);
      }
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
    commitInOrder(attempt.get(), attempt, new Cancellation(), Integer.MAX_VALUE);
  }

  private void waitForRemoval(String ticketId, Cancellation cancellation) {
    long deadlineNanos = System.nanoTime() + ticketTimeout.toNanos();
    while (true) {
      MetadataSnapshot snapshot = log.getLocalSnapshot();
      Ticket ticket = snapshot.get(KEYSPACE, ticketId).orElse(null);
      if (ticket == null) {
        return;
      }
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos > 0
          && MasterRegistration.isCurrent(
              snapshot, ticket.masterName(), ticket.masterIncarnation())) {
        cancellation.waitFor(
            log.watchChange(snapshot.getIndex())
                .completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS));
      } else {
        removeTicket(ticketId);
      }
    }
  }

  /** Returns the ids of the relations' tickets from before {@code logIndex}, oldest first. */
  private static List<String> listPredecessors(
      MetadataSnapshot snapshot, List<String> relationKeys, long logIndex) {
    return snapshot.list(KEYSPACE).entrySet().stream()
        .filter(entry -> !Collections.disjoint(entry.getValue().relationKeys(), relationKeys))
        .map(Map.Entry::getKey)
        .filter(ticketId -> snapshot.getVersion(KEYSPACE.name(), ticketId) < logIndex)
        .sorted(
            Comparator.comparingLong(ticketId -> snapshot.getVersion(KEYSPACE.name(), ticketId)))
        .toList();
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
