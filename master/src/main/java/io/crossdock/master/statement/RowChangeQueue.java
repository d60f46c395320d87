package io.crossdock.master.statement;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import java.time.Duration;

/**
 * Lets a row change that has lost a conflict precede the others of its table, so that short ones
 * cannot starve a long one. It only delays statements: their commits still check for conflicts.
 */
final class RowChangeQueue {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration MIN_PRIORITY_DURATION = Duration.ofSeconds(1);

  /** Limits the delay by a stalled statement, as a multiple of the time of its lost attempt. */
  private static final int PRIORITY_DURATION_FACTOR = 3;

  private final StatementServices services;
  private final SqlTransaction transaction;
  private final String tableId;
  private long ownStartMillis = Long.MAX_VALUE;

  RowChangeQueue(StatementServices services, SqlTransaction transaction, String tableId) {
    this.services = services;
    this.transaction = transaction;
    this.tableId = tableId;
  }

  /** The priority ends with the transaction at the latest. A statement keeps its first position. */
  void requestPriority(Duration attemptDuration) {
    long nowMillis = System.currentTimeMillis();
    ownStartMillis = Math.min(ownStartMillis, nowMillis);
    Duration duration =
        MIN_PRIORITY_DURATION.plus(attemptDuration.multipliedBy(PRIORITY_DURATION_FACTOR));
    String writeId = services.context().ownership().generateJobId();
    transaction.beginWrite(
        writeId,
        services
            .createIntent(services.context().getRelationDirectory(writeId), tableId)
            .withPriority(
                new WriteIntent.Priority(ownStartMillis, nowMillis + duration.toMillis())));
    transaction.refreshView();
    transaction.stageChange(view -> view.remove(WriteIntent.KEYSPACE, writeId));
  }

  /** Waits for the other transactions that have an earlier priority now. */
  void waitForTurn(Cancellation cancellation) {
    MetadataLog log = services.context().log();
    log.getLocalSnapshot()
        .list(WriteIntent.KEYSPACE)
        .forEach((writeId, intent) -> {
          WriteIntent.Priority priority = intent.priority();
          if (priority == null
              || priority.startMillis() >= ownStartMillis
              || !tableId.equals(intent.rewrittenTableId())
              || transaction.ownsWrite(writeId)) {
            return;
          }
          // The clock of the other master can be ahead.
          long timeoutMillis =
              priority.endMillis() - Math.max(priority.startMillis(), System.currentTimeMillis());
          Stopwatch stopwatch = Stopwatch.createStarted();
          while (stopwatch.elapsed().toMillis() < timeoutMillis
              && log.getLocalSnapshot().get(WriteIntent.KEYSPACE, writeId).isPresent()) {
            cancellation.throwIfCancelled();
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
          }
        });
  }
}
