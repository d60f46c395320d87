package io.crossdock.metastore.lease;

import io.crossdock.metadata.MetadataTransaction;

/**
 * Gives each durable job one coordinating master. The leader moves the leases of a failed or
 * restarted master to live ones. Removing a job's key from {@link JobLease#KEYSPACE} ends its
 * lease.
 */
public interface JobOwnership {
  /** Receives this process's leases in log order, on one thread. Must not block. */
  interface Listener {
    /** The job is new, adopted, or in a new epoch. The local snapshot includes the lease. */
    void onLeaseAcquired(JobLease lease);

    /** The job was removed or is in a new epoch, possibly on another master. */
    void onLeaseLost(JobLease lease);
  }

  /** Returns an id that is unique in the cluster's lifetime and usable in file names. */
  String generateJobId();

  /** Writes the first lease of a job, owned by this master. */
  JobLease createLease(MetadataTransaction transaction, String jobId, JobKind kind);

  /** Adds a listener, which first receives the leases of {@code kind} that are already held. */
  void addListener(JobKind kind, Listener listener);
}
