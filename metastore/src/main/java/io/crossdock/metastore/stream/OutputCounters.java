package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import org.jspecify.annotations.Nullable;

/**
 * The ids that name the directories of one output's files. They never repeat, so the files of an
 * abandoned id can be deleted at any later time.
 *
 * @param nextCheckpointId tasks may have written files for this checkpoint and the one after it,
 *     and for no later one
 * @param nextCompactionId a worker may have written files for this compaction, and for no later one
 * @param lastCommitId the id of the job's last checkpoint that included the output
 */
public record OutputCounters(
    long nextCheckpointId, long nextCompactionId, @Nullable Long lastCommitId) {
  /** By output id. */
  public static final Keyspace<OutputCounters> KEYSPACE =
      new Keyspace<>("stream_output_counters", OutputCounters.class);

  /** An output has the counters of its job until it has its own, as in earlier releases. */
  public static OutputCounters getCounters(MetadataView view, String outputId, JobProgress job) {
    return view.get(KEYSPACE, outputId)
        .orElseGet(() -> new OutputCounters(job.nextCheckpointId(), job.nextCompactionId(), null));
  }
}
