package io.crossdock.streaming.checkpoint;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.StageFiles;
import io.crossdock.protocol.stream.StagingMessages.UploadBatches;
import io.crossdock.protocol.stream.StagingMessages.UploadProgress;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a job with staged checkpoints needs from the workers and from Kafka. No method blocks. */
public interface StagingEnvironment {
  /** See {@link StageFiles}. The future has a timeout of seconds. */
  CompletableFuture<UploadProgress> stageFiles(NodeAddress worker, JobEpoch job, byte[] batch);

  /** Gives the batches that the worker had. The future fails if the worker is lost. */
  CompletableFuture<List<BatchId>> uploadBatches(NodeAddress worker, UploadBatches request);

  /** Returns true if the topic is known to keep every record for at least {@code age}. */
  boolean retainsRecords(SourceDefinition source, Duration age);
}
