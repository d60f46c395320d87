package io.crossdock.metastore.warehouse;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.lease.JobLease;
import org.jspecify.annotations.Nullable;

/**
 * Records the directory of an uncommitted write before its first file exists. The commit removes
 * the intent in the entry that publishes the files, and an abort in the entry that schedules their
 * deletion. Each requires the intent to exist, so at most one of them succeeds.
 *
 * @param jobId the durable job that the write belongs to, which outlives its master; otherwise
 *     null, and the leader aborts the write when the master's incarnation ends
 * @param rewrittenTableId the table of which the write replaces some files
 * @param priority if not null, row changes of that table wait before they start
 */
public record WriteIntent(
    String directory,
    String masterName,
    long masterIncarnation,
    @Nullable String jobId,
    @Nullable String rewrittenTableId,
    @Nullable Priority priority) {
  /** The interval in which a row change that has lost a conflict precedes others, in epoch time. */
  public record Priority(long startMillis, long endMillis) {}

  /** Creates an intent without priority. */
  public WriteIntent(
      String directory,
      String masterName,
      long masterIncarnation,
      @Nullable String jobId,
      @Nullable String rewrittenTableId) {
    this(directory, masterName, masterIncarnation, jobId, rewrittenTableId, null);
  }

  public WriteIntent withPriority(Priority newPriority) {
    return new WriteIntent(
        directory, masterName, masterIncarnation, jobId, rewrittenTableId, newPriority);
  }

  public static final Keyspace<WriteIntent> KEYSPACE =
      new Keyspace<>("write_intents", WriteIntent.class);

  /** Aborts the write if it has neither committed nor aborted. */
  public static void abortWrite(MetadataTransaction transaction, String writeId) {
    transaction
        .get(KEYSPACE, writeId)
        .ifPresent(intent -> {
          transaction.remove(KEYSPACE, writeId);
          Garbage.addDirectory(transaction, intent.directory());
        });
  }

  /** Stores this intent as that of {@code writeId}. */
  public void addTo(MetadataTransaction transaction, String writeId) {
    transaction.put(KEYSPACE, writeId, this);
    if (rewrittenTableId != null) {
      transaction.put(Relations.STARTED_REWRITES, rewrittenTableId, new Relations.Rewrite(writeId));
    }
  }

  /**
   * Returns whether a statement is replacing files of the table, which a compaction would fail.
   * {@code transaction} conflicts with the start of such a statement, but not with other writes.
   */
  public static boolean isRewriting(MetadataTransaction transaction, String tableId) {
    return transaction.get(Relations.STARTED_REWRITES, tableId).isPresent()
        && transaction.getSnapshot().list(KEYSPACE).values().stream()
            .anyMatch(intent -> tableId.equals(intent.rewrittenTableId()));
  }

  public boolean isOrphaned(MetadataView view) {
    return jobId == null
        ? !MasterRegistration.isCurrent(view, masterName, masterIncarnation)
        : view.get(JobLease.KEYSPACE, jobId).isEmpty();
  }
}
