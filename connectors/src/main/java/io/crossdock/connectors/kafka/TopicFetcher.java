package io.crossdock.connectors.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.connectors.schema.SchemaRegistry;
import io.crossdock.kafka.BatchCollector;
import io.crossdock.kafka.FetchedBatches;
import io.crossdock.kafka.KafkaClients;
import io.crossdock.kafka.RecordCursor;
import io.crossdock.kafka.RegistryClient;
import io.crossdock.kafka.SchemaIdSampler;
import io.crossdock.kafka.StaleLeaderException;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.vector.QueryException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** The blocking side of a {@link TopicReader}: moves records from a consumer to the queue. */
final class TopicFetcher implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final long PROGRESS_REPORT_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration STALE_LEADER_BACKOFF = Duration.ofMillis(500);

  /** A replica of the registry can lack a schema that was registered this recently. */
  private static final Duration REGISTRY_REPLICATION_DELAY = Duration.ofSeconds(5);

  /**
   * A reader fails with the retriable 58030 after this many, so that a stall has a visible cause.
   */
  private static final int MAX_STALE_LEADER_REPLIES = 60;

  /** The replicas can take a moment to learn the epoch that one of them has reported. */
  private static final int MAX_OLDER_EPOCH_CONFIRMATIONS = 5;

  /** The consumer reports its metadata updates only to plug-ins, such as a deserializer. */
  private static final class MetadataObserver extends ByteBufferDeserializer
      implements ClusterResourceListener {
    final AtomicBoolean isUpdated = new AtomicBoolean();

    @Override
    public void onUpdate(ClusterResource cluster) {
      isUpdated.set(true);
    }
  }

  private final String topic;
  private final TopicReader.Assignment assignment;
  private final FetchQueue queue;
  private final SourceDefinition source;
  private final @Nullable SchemaRegistry registry;
  // The position after the published records of each partition.
  private final Map<TopicPartition, LogPosition> positions = new HashMap<>();
  private final Map<Integer, Long> stopOffsets;
  // The partitions that have had a gap since their stop offset was set.
  private final Set<TopicPartition> compactedPartitions = new HashSet<>();
  // The partitions whose next fetch repeats one that has waited for the registry.
  private final Set<TopicPartition> partitionsAfterRegistryWait = new HashSet<>();
  private final MetadataObserver metadataObserver = new MetadataObserver();

  private final TopicWatcher watcher;
  private final FetchTuner tuner;
  private KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private BatchCollector collector;
  private int knownPartitionCount;
  private int staleLeaderReplyCount;
  private int olderEpochCount;
  private long nextReportNanos = System.nanoTime();

  TopicFetcher(
      SourceDefinition source,
      TopicReader.Assignment assignment,
      TopicWatcher watcher,
      FetchQueue queue,
      @Nullable SchemaRegistry registry) {
    this.watcher = watcher;
    topic = KafkaSettings.getTopic(source);
    this.assignment = assignment;
    stopOffsets = new HashMap<>(assignment.stopOffsets());
    this.queue = queue;
    this.source = source;
    this.registry = registry;
    tuner = new FetchTuner(topic, System::nanoTime);
    consumer = createConsumer();
    collector = BatchCollector.installCollector(consumer);
  }

  private KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer() {
    Map<String, Object> properties = KafkaSettings.createConsumerProperties(source);
    properties.putAll(tuner.getProperties());
    return KafkaClients.createConsumer(properties, metadataObserver, new ByteBufferDeserializer());
  }

  /** A consumer's settings are fixed, so a new one continues after the published records. */
  private void replaceConsumer() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    consumer = createConsumer();
    collector = BatchCollector.installCollector(consumer);
    knownPartitionCount = 0;
  }

  /** Assigns partitions that are new, and publishes what one poll returns. */
  void fetchRecords(int partitionCount) throws InterruptedException {
    if (tuner.updateProperties(consumer)) {
      replaceConsumer();
    }
    assignPartitions(partitionCount);
    if (consumer.assignment().isEmpty()) {
      Thread.sleep(POLL_TIMEOUT);
      return;
    }
    try {

      ConsumerRecords<ByteBuffer, ByteBuffer> records = tuner.pollRecords(consumer, POLL_TIMEOUT);
      queue.setPolledBytes(collector.getSizeBytes());
      // The consumer fetches by topic id, and changes to another id only with a metadata update.
      if (!records.nextOffsets().isEmpty() && metadataObserver.isUpdated.getAndSet(false)) {
        watcher.verifyTopicId();
        if (fetchesOtherTopic()) {
          retryWithNewConsumer();
          return;
        }
      }

      Map<TopicPartition, List<RecordBatch>> batches =
          Maps.toMap(records.nextOffsets().keySet(), collector::takeBatches);
      for (Map.Entry<TopicPartition, List<RecordBatch>> entry : batches.entrySet()) {
        if (registry != null && !loadSchemas(registry, entry.getKey(), entry.getValue())) {
          partitionsAfterRegistryWait.addAll(batches.keySet());
          replaceConsumer();
          return;
        }
      }
      batches.forEach((partition, fetched) -> {
        if (!fetched.isEmpty()) {
          partitionsAfterRegistryWait.remove(partition);
        }
      });

      for (Map.Entry<TopicPartition, OffsetAndMetadata> entry : records.nextOffsets().entrySet()) {
        OffsetAndMetadata next = entry.getValue();
        // A partition whose reply has no batch is listed too, without a leader epoch.
        LogPosition previous = requireNonNull(positions.get(entry.getKey()));
        publishRecords(
            entry.getKey(),
            requireNonNull(batches.get(entry.getKey())),
            next.offset() == previous.nextOffset()
                ? previous
                : new LogPosition(next.offset(), next.leaderEpoch().orElse(-1)));
      }
      if (System.nanoTime() - nextReportNanos >= 0) {
        nextReportNanos = System.nanoTime() + PROGRESS_REPORT_NANOS;
        reportProgress();
      }
    } catch (OffsetOutOfRangeException e) {
      StaleLeaderException staleLeader = StaleLeaderException.detectStaleLeader(e);
      if (staleLeader == null && !fetchesOtherTopic()) {
        throw describeMissingOffsets(e);
      }
      if (staleLeader != null) {
        checkStaleLeader(staleLeader);
      }
      retryWithNewConsumer();
    }
  }

  /** Throws if the replicas confirm the older epoch, or if such replies have lasted too long. */
  private void checkStaleLeader(StaleLeaderException failure) throws InterruptedException {
    Map<Integer, String> problems = new TreeMap<>();
    for (TopicPartition partition : failure.getPartitions()) {
      LogPosition position = requireNonNull(positions.get(partition));
      watcher
          .findCommittedEnd(partition.partition())
          .flatMap(ListOffsetsResultInfo::leaderEpoch)
          .filter(epoch -> epoch < position.leaderEpoch())
          .ifPresent(epoch ->
              problems.put(
                  partition.partition(),
                  "the log has returned to leader epoch %d, as after a restore of Kafka, but offsets up to %d had been read in epoch %d"
                      .formatted(epoch, position.nextOffset() - 1, position.leaderEpoch())));
    }
    olderEpochCount = problems.isEmpty() ? 0 : olderEpochCount + 1;
    if (olderEpochCount >= MAX_OLDER_EPOCH_CONFIRMATIONS) {
      throw new MissingOffsetsException(topic, problems, failure);
    }
    if (++staleLeaderReplyCount >= MAX_STALE_LEADER_REPLIES) {
      throw failure;
    }
  }

  /** Either the consumer's broker is stale, or the watcher will find the topic created again. */
  private boolean fetchesOtherTopic() {
    return collector.findTopicId(topic).filter(id -> !id.equals(watcher.getTopicId())).isPresent();
  }

  /** A consumer would keep a stale broker's metadata. A new one asks a random bootstrap server. */
  private void retryWithNewConsumer() throws InterruptedException {
    Thread.sleep(STALE_LEADER_BACKOFF);
    replaceConsumer();
  }

  /**
   * Returns false if the fetch must be repeated, because other records with a value's unknown id
   * can have arrived during the {@link #REGISTRY_REPLICATION_DELAY}. This thread can wait for the
   * registry, which the decoder's thread cannot.
   */
  private boolean loadSchemas(
      SchemaRegistry registry, TopicPartition partition, List<RecordBatch> batches)
      throws InterruptedException {
    boolean decodesKeys = !source.metadataColumns().keySet().containsAll(source.primaryKey());
    String topicId = String.valueOf(watcher.getTopicId());
    Set<Integer> schemaIds = new HashSet<>();
    visitRecords(
        partition,
        batches,
        record -> {
          schemaIds.add(RegistryClient.findSchemaId(record.getValue()));
          if (decodesKeys) {
            schemaIds.add(RegistryClient.findSchemaId(record.getKey()));
          }
        });
    Supplier<Set<Integer>> sampler =
        () ->
            SchemaIdSampler.sampleSchemaIds(
                KafkaSettings.createConsumerProperties(source),
                KafkaSettings.getTopic(source),
                knownPartitionCount);
    Set<Integer> missingIds = registry.loadSchemas(topicId, schemaIds, sampler);
    if (missingIds.isEmpty()) {
      return true;
    }
    LongAccumulator newestMillis = new LongAccumulator(Math::max, 0);
    visitRecords(
        partition,
        batches,
        record -> {
          if (missingIds.contains(RegistryClient.findSchemaId(record.getValue()))
              || (decodesKeys
                  && missingIds.contains(RegistryClient.findSchemaId(record.getKey())))) {
            newestMillis.accumulate(record.getTimestampMillis());
          }
        });
    Duration delay =
        REGISTRY_REPLICATION_DELAY.minusMillis(
            Math.max(0, System.currentTimeMillis() - newestMillis.get()));
    if (delay.isPositive()) {
      Thread.sleep(delay);
      missingIds.retainAll(registry.loadSchemas(topicId, missingIds, sampler));
    }
    AtomicBoolean hasUnknownValue = new AtomicBoolean();
    visitRecords(
        partition,
        batches,
        record -> {
          int schemaId = RegistryClient.findSchemaId(record.getValue());
          if (missingIds.contains(schemaId)) {
            hasUnknownValue.set(true);
            registry.checkUnknownId(topicId, schemaId, partition.partition(), record.getOffset());
          }
        });
    return !delay.isPositive()
        || !hasUnknownValue.get()
        || partitionsAfterRegistryWait.contains(partition);
  }

  /** Visits the unpublished records before the stop offset. */
  private void visitRecords(
      TopicPartition partition, List<RecordBatch> batches, Consumer<RecordCursor> visitor) {
    long firstOffset = requireNonNull(positions.get(partition)).nextOffset();
    long stopOffset = stopOffsets.getOrDefault(partition.partition(), Long.MAX_VALUE);
    try (RecordCursor cursor = new RecordCursor()) {
      cursor.setBatches(batches);
      while (cursor.readRecord() && cursor.getOffset() < stopOffset) {
        if (cursor.getOffset() >= firstOffset) {
          visitor.accept(cursor);
        }
      }
    }
  }

  boolean hasReachedStopOffsets() {
    return knownPartitionCount > 0 && consumer.paused().equals(consumer.assignment());
  }

  @Override
  public void close() {
    // The interrupt that ended the reader would make the consumer skip part of its cleanup.
    Thread.interrupted();

    consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
  }

  private void assignPartitions(int partitionCount) {
    List<TopicPartition> added =
        IntStream.range(knownPartitionCount, partitionCount)
            .filter(assignment.partitionFilter())
            .mapToObj(id -> new TopicPartition(topic, id))
            .toList();
    knownPartitionCount = partitionCount;
    if (added.isEmpty()) {
      return;
    }
    consumer.assign(Stream.concat(consumer.assignment().stream(), added.stream()).toList());
    for (TopicPartition partition : added) {
      // A partition without a position was added later. Its log start may already be past unread
      // records.
      LogPosition start =
          positions.computeIfAbsent(
              partition,
              _ ->
                  assignment
                      .startPositions()
                      .getOrDefault(partition.partition(), new LogPosition(0, -1)));
      seekPosition(partition, start);
    }
    if (assignment.stopsAtLogEnd()) {
      consumer
          .endOffsets(
              added.stream()
                  .filter(partition -> !stopOffsets.containsKey(partition.partition()))
                  .toList())
          .forEach((partition, endOffset) ->
              stopOffsets.put(
                  partition.partition(),
                  Math.max(endOffset, requireNonNull(positions.get(partition)).nextOffset())));
    }
  }

  /** Publishes the records up to {@code next} or the stop offset. */
  private void publishRecords(TopicPartition partition, List<RecordBatch> batches, LogPosition next)
      throws InterruptedException {
    long stopOffset = stopOffsets.getOrDefault(partition.partition(), Long.MAX_VALUE);
    OptionalLong lag = consumer.currentLag(partition);
    long endOffset = lag.isPresent() ? next.nextOffset() + Math.max(0, lag.getAsLong()) : -1;
    LogPosition previous = requireNonNull(positions.get(partition));
    LogPosition position = next;
    if (next.nextOffset() > stopOffset) {
      int lastEpoch =
          batches.stream()
              .filter(batch -> batch.baseOffset() < stopOffset)
              .mapToInt(RecordBatch::partitionLeaderEpoch)
              .reduce(previous.leaderEpoch(), (_, epoch) -> epoch);
      position = new LogPosition(stopOffset, lastEpoch);
    }
    CompactedRange compacted = findCompactedRange(partition, previous.nextOffset(), stopOffset);
    if (compacted != null && !source.primaryKey().isEmpty()) {
      compactedPartitions.add(partition);
    }
    long newStopOffset =
        next.nextOffset() >= stopOffset && compactedPartitions.remove(partition)
            ? extendStopOffset(partition, position)
            : stopOffset;
    FetchedRecords records =
        new FetchedRecords(
            partition.partition(),
            batches,
            previous.nextOffset(),
            position,
            endOffset,
            newStopOffset,
            compacted);
    if (next.nextOffset() > previous.nextOffset()) {
      tuner.recordProgress(partition);
    }
    queue.publishRecords(records);
    positions.put(partition, position);
    if (position.nextOffset() >= newStopOffset) {
      consumer.pause(List.of(partition));
    }
  }

  private @Nullable CompactedRange findCompactedRange(
      TopicPartition partition, long startOffset, long stopOffset) throws InterruptedException {
    FetchedBatches batches = collector.takeFetchedBatches(partition);
    boolean hasKey = !source.primaryKey().isEmpty();
    long gapEndOffset = assignment.detectsGaps() ? batches.findGapEnd(startOffset, stopOffset) : -1;
    return gapEndOffset < 0
        ? null
        : new CompactedRange(
            gapEndOffset,
            hasKey ? System.currentTimeMillis() - watcher.readTombstoneRetentionMillis() : 0);
  }

  /**
   * Continues at {@code position} up to the partition's current end, and returns that. Compaction
   * can have removed a key's record in favour of one after the former stop offset.
   */
  private long extendStopOffset(TopicPartition partition, LogPosition position)
      throws InterruptedException {
    Optional<ListOffsetsResultInfo> end = Optional.empty();
    while (end.isEmpty()) {
      watcher.verifyTopicId();
      end = watcher.findCommittedEnd(partition.partition());
    }
    long stopOffset = Math.max(position.nextOffset(), end.get().offset());
    stopOffsets.put(partition.partition(), stopOffset);
    seekPosition(partition, position);
    return stopOffset;
  }

  private void seekPosition(TopicPartition partition, LogPosition position) {
    Optional<Integer> epoch = Optional.of(position.leaderEpoch()).filter(value -> value >= 0);
    consumer.seek(partition, new OffsetAndMetadata(position.nextOffset(), epoch, ""));
  }

  /**
   * Publishes an empty range per partition, so that idle ones have a position and an end offset.
   */
  private void reportProgress() throws InterruptedException {

    for (TopicPartition partition : consumer.assignment()) {
      publishRecords(partition, List.of(), requireNonNull(positions.get(partition)));
    }
  }

  private QueryException describeMissingOffsets(OffsetOutOfRangeException cause) {
    Map<Integer, String> problems = new TreeMap<>();
    cause
        .offsetOutOfRangePartitions()
        .forEach((partition, offset) ->
            problems.put(partition.partition(), describeRange(partition, offset, cause)));
    return new MissingOffsetsException(topic, problems, cause);
  }

  private String describeRange(
      TopicPartition partition, long offset, OffsetOutOfRangeException cause) {
    OffsetAndMetadata divergence =
        cause instanceof LogTruncationException truncation
            ? truncation.divergentOffsets().get(partition)
            : null;
    if (divergence != null) {
      return "the log was truncated to offset %d, but offsets up to %d had been read"
          .formatted(divergence.offset(), offset - 1);
    }
    try {
      long logStart =
          consumer
              .beginningOffsets(List.of(partition), Duration.ofSeconds(5))
              .getOrDefault(partition, -1L);
      return offset < logStart
          ? "offsets %d to %d were deleted before they were read".formatted(offset, logStart - 1)
          : "the log was truncated below offset %d, up to which it had been read".formatted(offset);
    } catch (TimeoutException _) {
      return "offset %d is no longer in the log".formatted(offset);
    }
  }
}
