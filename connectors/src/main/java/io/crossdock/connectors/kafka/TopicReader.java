package io.crossdock.connectors.kafka;

import io.crossdock.connectors.schema.SchemaRegistry;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed records of some partitions of a topic without blocking its caller. A thread
 * of its own runs the Kafka consumer and fills a bounded queue. It waits for unreachable brokers
 * indefinitely, picks up new partitions, and never skips a record. One thread calls it at a time.
 */
public final class TopicReader implements AutoCloseable {
  /**
   * What to read.
   *
   * @param startPositions by partition; an absent partition starts at offset 0
   * @param stopOffsets by partition; an absent partition is read without end
   * @param stopsAtLogEnd whether each partition instead stops at the end that it has when the
   *     reader starts
   * @param detectsGaps whether to report the offsets that compaction has removed. For a source with
   *     a primary key, a gap also moves the stop offset to the partition's current end
   */
  record Assignment(
      IntPredicate partitionFilter,
      Map<Integer, LogPosition> startPositions,
      Map<Integer, Long> stopOffsets,
      boolean stopsAtLogEnd,
      boolean detectsGaps) {
    boolean isOfStream() {
      return stopOffsets.isEmpty();
    }
  }

  private final FetchQueue queue = new FetchQueue();
  private final SourceDefinition source;
  private final RecordChunk.Layout layout;
  private final ChunkAssembler chunks;
  private final Thread thread;
  private volatile @Nullable TopicDescription description;
  private volatile @Nullable String topicId;
  private volatile @Nullable Boolean isReachable;
  private volatile @Nullable Long tombstoneRetentionMillis;

  /**
   * Starts reading. A partition without a start position starts at offset 0.
   *
   * @param expectedTopicId the id of the topic to which the positions belong, if known
   * @param schemaFingerprints of the schemas that the outputs have read, by id
   * @param stopsAtLogEnd whether to read only the records that the topic has now
   */
  public TopicReader(
      SourceDefinition source,
      @Nullable String expectedTopicId,
      IntPredicate partitionFilter,
      Map<Integer, LogPosition> startPositions,
      Map<Integer, Long> schemaFingerprints,
      boolean stopsAtLogEnd) {
    this(
        source,
        expectedTopicId,
        schemaFingerprints,
        new Assignment(partitionFilter, Map.copyOf(startPositions), Map.of(), stopsAtLogEnd, true));
  }

  TopicReader(
      SourceDefinition source,
      @Nullable String expectedTopicId,
      Map<Integer, Long> schemaFingerprints,
      Assignment assignment) {
    this.source = source;
    layout = RecordChunk.Layout.ofSource(source, schemaFingerprints);
    chunks = new ChunkAssembler(queue, layout);
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("kafka-reader-" + source.name())
            .start(() -> fetchUntilInterrupted(expectedTopicId, assignment));
  }

  /**
   * Returns the next chunk, valid until the next call, or null if none is ready. Each partition has
   * a chunk, possibly empty, about twice a second.
   *
   * @throws QueryException with SQLSTATE 55000 if unread offsets were deleted, the log was
   *     truncated or the topic was created again; with 42704 if the topic does not exist; with
   *     53200 if a record does not fit in memory; and with 58030 for any other error of the client
   */
  public @Nullable RecordChunk pollChunk() {
    try {
      RecordChunk chunk = chunks.pollChunk();
      if (chunk != null) {
        chunk.setPartitionCount(getPartitionCount());
      }
      return chunk;
    } catch (RuntimeException | OutOfMemoryError | LinkageError e) {
      throw describeFailure(e);
    }
  }

  /** Returns the memory of the fetched batches, without that of the chunk. */
  public long estimateFetchedBytes() {
    return queue.estimateRetainedBytes();
  }

  /** Returns whether a reader that stops at the log's end has returned its last chunk. */
  public boolean isFinished() {
    return !chunks.hasUnfinishedRecords() && queue.isFinished();
  }

  /** Returns the topic's id, which is known once a chunk has been returned. */
  public @Nullable String getTopicId() {
    return topicId;
  }

  /** Returns 0 until Kafka has described the topic. */
  public int getPartitionCount() {
    TopicDescription current = description;
    return current == null ? 0 : current.partitions().size();
  }

  /** Returns the topic's {@code delete.retention.ms} for a primary key, once that is known. */
  public @Nullable Long getTombstoneRetentionMillis() {
    return tombstoneRetentionMillis;
  }

  @Nullable TopicDescription getDescription() {
    return description;
  }

  /** Returns null if a chunk or a failure is ready, and otherwise a future that completes then. */
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return chunks.hasUnfinishedRecords() ? null : queue.getBlockingFuture();
  }

  /**
   * Returns whether Kafka and the topic's leaders answered the latest requests, if one has ended.
   */
  public Optional<Boolean> isReachable() {
    return Optional.ofNullable(isReachable);
  }

  /** Stops reading without waiting for the thread. */
  @Override
  public void close() {
    thread.interrupt();
    chunks.close();
  }

  private void fetchUntilInterrupted(@Nullable String expectedTopicId, Assignment assignment) {
    try (TopicWatcher watcher =
            new TopicWatcher(source, expectedTopicId, hasReply -> isReachable = hasReply);
        TopicFetcher fetcher =
            new TopicFetcher(source, assignment, watcher, queue, layout.registry())) {
      while (!Thread.interrupted()) {
        int partitionCount = watcher.refreshPartitionCount();
        if (partitionCount > 0 && assignment.isOfStream() && !source.primaryKey().isEmpty()) {
          tombstoneRetentionMillis = watcher.refreshTombstoneRetentionMillis();
        }
        topicId = watcher.getTopicId();
        description = watcher.getDescription();
        fetcher.fetchRecords(partitionCount);
        SchemaRegistry registry = layout.registry();
        if (registry != null && partitionCount > 0 && assignment.isOfStream()) {
          registry.startRefresh(String.valueOf(topicId));
        }
        if (assignment.stopsAtLogEnd() && fetcher.hasReachedStopOffsets()) {
          queue.publishEnd();
          return;
        }
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      queue.publishFailure(describeFailure(e));
    }
  }

  private QueryException describeFailure(Throwable failure) {
    if (failure instanceof QueryException queryFailure) {
      return queryFailure;
    }
    if (failure instanceof OutOfMemoryError) {
      // With the error as its cause, the failure would end this worker, and then each one that
      // reads
      // the same record.
      return new QueryException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: a record of source \"%s\" does not fit in the worker's heap: %s"
              .formatted(source.name(), failure.getMessage()));
    }
    String cause =
        failure.getCause() == null ? failure.toString() : failure + ": " + failure.getCause();
    return new QueryException(
        SqlState.IO_ERROR,
        "cannot read source \"%s\": %s".formatted(source.name(), cause),
        failure);
  }
}
