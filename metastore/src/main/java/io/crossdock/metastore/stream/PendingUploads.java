package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.JobEpoch;
import java.util.List;

/**
 * The batches that the committed checkpoints of a job need, and that are not known to be in the
 * blob store. It exists exactly while the job has a {@link CheckpointUndo}.
 *
 * @param ranges by the worker's index in the epoch
 */
public record PendingUploads(long epoch, List<BatchId.Range> ranges) {
  /** By job id. */
  public static final Keyspace<PendingUploads> KEYSPACE =
      new Keyspace<>("stream_pending_uploads", PendingUploads.class);

  /** Returns false if neither {@code view} nor a later entry needs a batch of {@code job}. */
  public static boolean needsEpoch(MetadataView view, JobEpoch job) {
    return view.get(JobLease.KEYSPACE, job.jobId())
            .filter(lease -> lease.epoch() == job.epoch())
            .isPresent()
        || view.get(KEYSPACE, job.jobId())
            .filter(pending -> pending.epoch() == job.epoch())
            .isPresent();
  }
}
