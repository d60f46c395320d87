package io.crossdock.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.crossdock.kafka.KafkaClients;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes messages in short transactions, each with a record of the sink's progress. A transaction
 * that is lost or times out therefore costs only a retry. Every method blocks, and after a failure
 * only {@link #close} may be called. Not thread-safe.
 */
public final class TopicPublisher implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final String PROBE_KEY = "end-offset-probe";

  /**
   * How far a sink has published.
   *
   * @param batchName distinguishes the batch from one that a copy of the cluster has for the same
   *     checkpoint
   * @param messageCount the number of the batch's messages that Kafka has, or {@link
   *     Long#MAX_VALUE} for all
   */
  public record Progress(long checkpointId, String batchName, long messageCount) {
    static final Progress NONE = new Progress(0, "", Long.MAX_VALUE);

    /** Replaces the progress of a sink that another one has continued. No batch matches it. */
    static final Progress CONTINUED = new Progress(-1, "continued", Long.MAX_VALUE);

    static Progress parseRecord(byte[] value) {
      List<String> parts = Splitter.on(' ').splitToList(new String(value, UTF_8));
      return new Progress(Long.parseLong(parts.get(0)), parts.get(1), Long.parseLong(parts.get(2)));
    }

    byte[] formatRecord() {
      return (checkpointId + " " + batchName + " " + messageCount).getBytes(UTF_8);
    }
  }

  private final TopicTarget target;
  private final String topic;
  private final KafkaProducer<byte[], byte[]> producer;
  private final SendWindow window = new SendWindow();
  private boolean isInTransaction;
  private boolean hasOwnProgress;

  /** {@code target} has decrypted options. */
  public TopicPublisher(TopicTarget target) {
    this.target = target;
    topic = KafkaSettings.getTopic(target.connection());
    Map<String, Object> properties = createProducerProperties(target);
    properties.put("transactional.id", target.transactionalId());
    properties.put("batch.size", Math.min(256 << 10, target.maxMessageBytes()));
    properties.put("max.request.size", Math.max(1 << 20, target.maxMessageBytes() + 1024));
    properties.put("linger.ms", 20);
    properties.put("compression.type", "lz4");
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      for (String name : List.of(topic, target.progressTopic())) {
        // A producer would make a broker create the topic, with settings that expire progress
        // records.
        if (consumer.partitionsFor(name, TIMEOUT).isEmpty()) {
          throw new KafkaException("topic \"%s\" does not exist".formatted(name));
        }
      }
    }
    producer = KafkaClients.createProducer(properties);
  }

  /**
   * Fences all earlier publishers of the sink, ends their transaction, and returns what they have
   * committed. Throws 55000 if a predecessor has published more than this cluster knows.
   */
  public Progress takeOver() {
    producer.initTransactions();
    TopicPartition partition = new TopicPartition(target.progressTopic(), 0);
    long endOffset = confirmEndOffset(partition);
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      Map<String, Progress> progressById = new HashMap<>();
      progressById.put(target.transactionalId(), Progress.NONE);
      listPredecessorKeys().forEach(key -> progressById.put(key, Progress.NONE));
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (consumer.position(partition, TIMEOUT) < endOffset) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
          if (record.key() != null) {
            progressById.computeIfPresent(
                new String(record.key(), UTF_8),
                (_, _) ->
                    record.value() == null ? Progress.NONE : Progress.parseRecord(record.value()));
          }
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new KafkaException(
              "topic \"%s\" is unavailable or has an open transaction"
                  .formatted(target.progressTopic()));
        }
      }
      Progress progress = requireNonNull(progressById.get(target.transactionalId()));
      hasOwnProgress = !progress.equals(Progress.NONE);
      if (!hasOwnProgress) {
        target.predecessors().forEach(sink -> checkPredecessor(sink, progressById));
      }
      return progress;
    }
  }

  private List<String> listPredecessorKeys() {
    return target.predecessors().stream()
        .flatMap(
            sink -> Stream.concat(Stream.of(sink.transactionalId()), sink.listInputKeys().stream()))
        .toList();
  }

  /** A predecessor has no record if it had another progress topic or Kafka cluster. */
  private void checkPredecessor(TopicTarget.Predecessor sink, Map<String, Progress> progressById) {
    Progress progress = requireNonNull(progressById.get(sink.transactionalId()));
    boolean isContinuedForOtherInputs =
        sink.isShared()
            && progress.equals(Progress.CONTINUED)
            && sink.listInputKeys().stream().map(progressById::get).allMatch(Progress.NONE::equals);
    if (!progress.equals(Progress.NONE)
        && !isContinuedForOtherInputs
        && (progress.checkpointId() != sink.publishedId()
            || progress.messageCount() != Long.MAX_VALUE)) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s: it resumes a sink that ended with checkpoint %d, but topic \"%s\" shows that another copy of the cluster has continued that one; RESUME JOB ... SKIP MISSING OFFSETS accepts repeated messages"
              .formatted(TopicTarget.PROGRESS_ERROR, sink.publishedId(), target.progressTopic()));
    }
  }

  /** A null {@code value} is a tombstone. A failed message fails the next commit. */
  public void sendMessage(byte @Nullable [] key, byte @Nullable [] value) {
    sendRecord(new ProducerRecord<>(topic, key, value));
    if (window.addRecord((key == null ? 0L : key.length) + (value == null ? 0 : value.length))) {
      long startNanos = System.nanoTime();
      producer.flush();
      window.recordFlush(Duration.ofNanos(System.nanoTime() - startNanos));
    }
  }

  /** Commits the messages since the previous call, together with {@code progress}. */
  public void commitMessages(Progress progress) {
    if (!hasOwnProgress) {
      // A restored copy of a predecessor must not publish this sink's events again.
      listPredecessorKeys().forEach(key -> sendProgress(key, Progress.CONTINUED));
    }
    sendProgress(target.transactionalId(), progress);
    producer.commitTransaction();
    hasOwnProgress = true;
    window.clearQueue();
    isInTransaction = false;
  }

  /** Returns 55000 if Kafka would refuse each retry too, and otherwise 58030. */
  public static QueryException describeFailure(TopicTarget target, KafkaException failure) {
    Throwable cause = Throwables.getRootCause(failure);
    boolean isRefused =
        cause instanceof AuthorizationException
            || cause instanceof RecordTooLargeException
            || cause instanceof InvalidRecordException;
    return new QueryException(
        isRefused ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE : SqlState.IO_ERROR,
        "cannot publish to topic \"%s\": %s"
            .formatted(KafkaSettings.getTopic(target.connection()), cause.getMessage()),
        failure);
  }

  /**
   * Tries to abort an open transaction, which would delay the topic's consumers until its timeout.
   */
  @Override
  public void close() {
    Thread.interrupted();
    try {
      if (isInTransaction) {
        producer.abortTransaction();
      }
    } catch (KafkaException | IllegalStateException _) {
      // The next publisher or the broker ends the transaction.
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private void sendProgress(String transactionalId, Progress progress) {
    sendRecord(
        new ProducerRecord<>(
            target.progressTopic(), 0, transactionalId.getBytes(UTF_8), progress.formatRecord()));
  }

  private void sendRecord(ProducerRecord<byte[], byte[]> record) {
    if (!isInTransaction) {
      producer.beginTransaction();
      isInTransaction = true;
    }
    var _ = producer.send(record);
  }

  /**
   * Returns an offset after every progress record, also after those that the open transaction of
   * another sink hides. It appends a tombstone, because a stale leader answers a request for its
   * end offset, but cannot acknowledge a write.
   */
  private long confirmEndOffset(TopicPartition partition) {
    Map<String, Object> properties = createProducerProperties(target);
    properties.put("enable.idempotence", false);
    KafkaProducer<byte[], byte[]> probeProducer = KafkaClients.createProducer(properties);
    try {
      return probeProducer
          .send(
              new ProducerRecord<>(
                  partition.topic(), partition.partition(), PROBE_KEY.getBytes(UTF_8), null))
          .get()
          .offset();
    } catch (ExecutionException e) {
      throw new KafkaException(e);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } finally {
      probeProducer.close(Duration.ZERO);
    }
  }

  private static Map<String, Object> createProducerProperties(TopicTarget target) {
    Map<String, Object> properties = KafkaSettings.createClientProperties(target.connection());
    properties.put("acks", "all");
    properties.put("max.block.ms", TIMEOUT.toMillis());
    properties.put("delivery.timeout.ms", (int) TIMEOUT.toMillis());
    return properties;
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    Map<String, Object> properties = KafkaSettings.createConsumerProperties(target.connection());
    return KafkaClients.createConsumer(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
