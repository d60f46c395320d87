package io.crossdock.metastore.staging;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.lease.JobLease;
import java.util.List;

/**
 * Names a {@link io.crossdock.storage.FileBatch} on the masters.
 *
 * @param number unique within the job's epoch
 * @param logIndex one at which the log has that epoch
 */
public record BatchId(String jobId, long epoch, long logIndex, long number) {
  /** Throws an {@link IllegalArgumentException} unless {@code text} is from {@link #format}. */
  static BatchId parse(String text) {
    List<String> parts = Splitter.on('.').splitToList(text);
    Preconditions.checkArgument(parts.size() == 4, "%s is not the name of a batch", text);
    return new BatchId(
        parts.get(0),
        Long.parseLong(parts.get(1)),
        Long.parseLong(parts.get(2)),
        Long.parseLong(parts.get(3)));
  }

  String format() {
    return "%s.%d.%d.%d".formatted(jobId, epoch, logIndex, number);
  }

  /** Returns true if no entry after {@code snapshot} can name this batch. */
  boolean isSettled(MetadataSnapshot snapshot) {
    return snapshot.getIndex() >= logIndex
        && (snapshot.get(JobLease.KEYSPACE, jobId).filter(lease -> lease.epoch() == epoch).isEmpty()
            || snapshot
                .get(StagingProgress.KEYSPACE, jobId)
                .filter(progress -> progress.epoch() == epoch && progress.nextNumber() > number)
                .isPresent());
  }
}
