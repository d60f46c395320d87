package io.crossdock.metastore.lease;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import java.util.Optional;

/**
 * The right of one master process to coordinate a durable job. The epoch rises with each change of
 * owner, and workers reject messages of an older epoch.
 */
public record JobLease(
    String jobId, JobKind kind, String masterName, long masterIncarnation, long epoch) {
  /** The current lease of each durable job that needs a coordinator, by job id. */
  public static final Keyspace<JobLease> KEYSPACE = new Keyspace<>("job_leases", JobLease.class);

  /** The lease has passed to another epoch, or the job was removed. */
  public static final class FencedException extends RuntimeException {
    FencedException(JobLease lease) {
      super("epoch %d of job %s is no longer current".formatted(lease.epoch(), lease.jobId()));
    }
  }

  /**
   * Makes {@code transaction} conditional on this lease.
   *
   * @throws FencedException if the lease is not current in the transaction's snapshot
   */
  public void verify(MetadataTransaction transaction) {
    if (!transaction.get(KEYSPACE, jobId).equals(Optional.of(this))) {
      throw new FencedException(this);
    }
  }

  /** Replaces this lease by one of the same owner in the next epoch, and returns that. */
  public JobLease advanceEpoch(MetadataTransaction transaction) {
    verify(transaction);
    JobLease next = new JobLease(jobId, kind, masterName, masterIncarnation, epoch + 1);
    transaction.put(KEYSPACE, jobId, next);
    return next;
  }
}
