package io.crossdock.kafka;

import static io.crossdock.kafka.PrivateFields.readFieldPath;
import static io.crossdock.kafka.PrivateFields.writeField;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Iterators;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.ConsumerMetadata;
import org.apache.kafka.clients.consumer.internals.Deserializers;
import org.apache.kafka.clients.consumer.internals.FetchCollector;
import org.apache.kafka.clients.consumer.internals.FetchConfig;
import org.apache.kafka.clients.consumer.internals.FetchMetricsManager;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Takes the record batches of a consumer's polls, which then return only positions. The consumer
 * still verifies checksums, omits aborted transactions and detects truncation, but creates no
 * object for a record. Not thread-safe. See journal/json-and-kafka.md.
 */
public final class BatchCollector extends FetchCollector<ByteBuffer, ByteBuffer> {
  private final Map<TopicPartition, List<RecordBatch>> batchesByPartition = new HashMap<>();
  private final Map<TopicPartition, FetchedBatches> fetchedBatchesByPartition = new HashMap<>();
  private final ConsumerMetadata metadata;

  @SuppressWarnings("unchecked")
  private BatchCollector(Object original) {
    super(
        new LogContext(),
        (ConsumerMetadata) readFieldPath(original, "metadata"),
        (SubscriptionState) readFieldPath(original, "subscriptions"),
        (FetchConfig) readFieldPath(original, "fetchConfig"),
        (Deserializers<ByteBuffer, ByteBuffer>) readFieldPath(original, "deserializers"),
        (FetchMetricsManager) readFieldPath(original, "metricsManager"),
        Time.SYSTEM);
    metadata = (ConsumerMetadata) readFieldPath(original, "metadata");
  }

  /** Replaces the collector of a {@code consumer} that has not polled yet. */
  public static BatchCollector installCollector(KafkaConsumer<ByteBuffer, ByteBuffer> consumer) {
    Object fetcher = readFieldPath(consumer, "delegate", "fetcher");
    BatchCollector collector = new BatchCollector(readFieldPath(fetcher, "fetchCollector"));
    writeField(fetcher, "fetchCollector", collector);
    return collector;
  }

  /** Returns the id by which the consumer fetches {@code topic}, if it knows one. */
  public Optional<String> findTopicId(String topic) {
    return Optional.ofNullable(metadata.topicIds().get(topic)).map(Uuid::toString);
  }

  /** Returns the size of the batches that have not been taken. */
  public long getSizeBytes() {
    return batchesByPartition.values().stream()
        .flatMap(List::stream)
        .mapToLong(RecordBatch::sizeInBytes)
        .sum();
  }

  /**
   * Returns the polled batches of {@code partition}, once. Their first records can precede the
   * position at which the poll started.
   */
  public List<RecordBatch> takeBatches(TopicPartition partition) {
    return requireNonNullElse(batchesByPartition.remove(partition), List.of());
  }

  /** Like {@link #takeBatches}, but includes the aborted batches and the transaction markers. */
  public FetchedBatches takeFetchedBatches(TopicPartition partition) {
    return requireNonNullElseGet(fetchedBatchesByPartition.remove(partition), FetchedBatches::new);
  }

  @Override
  protected @Nullable CompletedFetch initialize(CompletedFetch fetch) {
    CompletedFetch initialized = super.initialize(fetch);
    if (initialized != null) {
      TopicPartition partition = (TopicPartition) readFieldPath(fetch, "partition");
      Iterator<?> batches = (Iterator<?>) readFieldPath(fetch, "batches");
      PartitionData reply = (PartitionData) readFieldPath(fetch, "partitionData");
      getFetchedBatches(partition)
          .addAbortedTransactions(requireNonNullElse(reply.abortedTransactions(), List.of()));
      writeField(
          fetch,
          "batches",
          Iterators.transform(batches, batch -> interceptRecords(partition, (RecordBatch) batch)));
    }
    return initialized;
  }

  private FetchedBatches getFetchedBatches(TopicPartition partition) {
    return fetchedBatchesByPartition.computeIfAbsent(partition, _ -> new FetchedBatches());
  }

  /** The consumer asks for the records of a batch only after it has accepted that batch. */
  private Object interceptRecords(TopicPartition partition, RecordBatch batch) {
    getFetchedBatches(partition).addBatch(batch);
    return Proxy.newProxyInstance(
        RecordBatch.class.getClassLoader(),
        new Class<?>[] {RecordBatch.class},
        (_, method, arguments) -> {
          if (method.getName().equals("streamingIterator")) {
            if (!batch.isControlBatch()) {
              getFetchedBatches(partition).markCommitted(batch);
              batchesByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(batch);
            }
            return CloseableIterator.wrap(Collections.emptyIterator());
          }
          try {
            return method.invoke(batch, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }
}
