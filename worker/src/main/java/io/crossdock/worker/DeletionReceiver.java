package io.crossdock.worker;

import io.crossdock.connectors.cache.ShardStore;
import io.crossdock.protocol.DeletionProgress;
import io.crossdock.protocol.EvictFiles;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.storage.IoClass;
import io.crossdock.worker.context.WorkerContext;
import io.crossdock.worker.derived.DerivedDataService;
import io.crossdock.worker.stream.StreamWorker;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes all that this worker has of the files that the leader deletes. After a missed deletion,
 * it discards or checks everything that no running task maintains. Thread-safe.
 */
final class DeletionReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionReceiver.class);
  private static final long NO_INDEX = -1;

  private final WorkerContext context;
  private final ShardStore shardStore;
  private final DerivedDataService derivedData;
  private final StreamWorker streams;
  private final EvictionQueue evictions = new EvictionQueue(this::evictFiles);

  /** This process has applied the deletions up to this {@link DeletionProgress#index}. */
  private long appliedIndex = NO_INDEX;

  DeletionReceiver(
      WorkerContext context,
      ShardStore shardStore,
      DerivedDataService derivedData,
      StreamWorker streams) {
    this.context = context;
    this.shardStore = shardStore;
    this.derivedData = derivedData;
    this.streams = streams;
  }

  void registerHandlers() {
    context
        .transport()
        .registerHandler(EvictFiles.class, (message, _) -> evictions.addMessage(message));
    context
        .transport()
        .registerHandler(DeletionProgress.class, (progress, _) -> applyProgress(progress));
  }

  private synchronized void applyProgress(DeletionProgress progress) {
    if (appliedIndex == NO_INDEX) {
      // The check at the start precedes the registration.
      shardStore.checkLoadedFiles();
    } else if (appliedIndex < progress.previousIndex()) {
      LOG.warn(
          "This worker has missed deletions of files, and discards its derived data and memory caches");
      evictions.addMessage(new EvictFiles(List.of(), true));
    }
    appliedIndex = Math.max(appliedIndex, progress.index());
  }

  private void evictFiles(EvictFiles message) {
    shardStore.evictFiles(message.locations());
    derivedData.evictFiles(message);
    Set<String> locations = Set.copyOf(message.locations());
    DeletedFiles files = new DeletedFiles(locations, message.isIncomplete());
    context.connectors().evictFiles(files);
    context.joinInputCache().evictFiles(files);
    context
        .ioScheduler()
        .run(
            IoClass.BATCH,
            () ->
                context
                    .segmentStore()
                    .deleteSnapshots(new DeletedFiles(locations, false)::coversPath));
    if (message.isIncomplete()) {
      shardStore.checkAllFiles();
      streams.deleteIdleState();
    }
  }
}
