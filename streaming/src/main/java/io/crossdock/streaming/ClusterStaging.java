package io.crossdock.streaming;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.BatchesUploaded;
import io.crossdock.protocol.stream.StagingMessages.FindNeededEpochs;
import io.crossdock.protocol.stream.StagingMessages.NeededEpochs;
import io.crossdock.protocol.stream.StagingMessages.StageFiles;
import io.crossdock.protocol.stream.StagingMessages.UploadBatches;
import io.crossdock.protocol.stream.StagingMessages.UploadProgress;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Response;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.streaming.checkpoint.StagingEnvironment;
import io.crossdock.streaming.offset.TopicInspector;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The workers and the topics of staged checkpoints, as one master reaches them. Thread-safe. */
final class ClusterStaging implements StagingEnvironment {
  /** A commit then writes its metadata to the blob store. */
  private static final Duration STAGING_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration KAFKA_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETENTION_REFRESH_INTERVAL = Duration.ofSeconds(10);

  private final Map<NodeAddress, LiveWorker> workers;
  private final AsyncLoadingCache<SourceDefinition, Duration> retentions;

  /** {@code workers} follows the membership. */
  ClusterStaging(
      MasterContext context, Map<NodeAddress, LiveWorker> workers, TopicInspector topics) {
    this.workers = workers;
    retentions =
        Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .refreshAfterWrite(RETENTION_REFRESH_INTERVAL)
            .expireAfterAccess(Duration.ofMinutes(10))
            .buildAsync(source -> topics.readRetention(source, KAFKA_TIMEOUT));
    context
        .transport()
        .registerHandler(
            FindNeededEpochs.class,
            (request, origin) ->
                Thread.startVirtualThread(
                    () -> replyWithNeededEpochs(context.log(), request, origin)));
  }

  @Override
  public CompletableFuture<UploadProgress> stageFiles(
      NodeAddress worker, JobEpoch job, byte[] batch) {
    return sendRequest(
        worker, new StageFiles(job), UploadProgress.class, STAGING_TIMEOUT, ByteBuffer.wrap(batch));
  }

  @Override
  public CompletableFuture<List<BatchId>> uploadBatches(NodeAddress worker, UploadBatches request) {
    return sendRequest(worker, request, BatchesUploaded.class, UPLOAD_TIMEOUT)
        .thenApply(BatchesUploaded::ids);
  }

  @Override
  public boolean retainsRecords(SourceDefinition source, Duration age) {
    CompletableFuture<Duration> retention = retentions.get(source);
    return retention.state() == Future.State.SUCCESS && retention.resultNow().compareTo(age) >= 0;
  }

  private <R extends Record> CompletableFuture<R> sendRequest(
      NodeAddress address,
      Record request,
      Class<R> replyType,
      Duration timeout,
      ByteBuffer... payload) {
    LiveWorker worker = workers.get(address);
    return worker == null
        ? CompletableFuture.failedFuture(new IOException("worker %s was lost".formatted(address)))
        : worker
            .connection()
            .request(Lane.STREAM, request, replyType, timeout, payload)
            .thenApply(Response::message);
  }

  private static void replyWithNeededEpochs(
      MetadataLog log, FindNeededEpochs request, MessageContext origin) {
    try {
      MetadataSnapshot snapshot = log.readSnapshot();
      origin.reply(
          new NeededEpochs(
              request.jobs().stream()
                  .filter(job -> PendingUploads.needsEpoch(snapshot, job))
                  .toList()));
    } catch (QueryException e) {
      origin.replyFailure(e);
    }
  }
}
