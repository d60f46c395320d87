package io.crossdock.bench.stream;

import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes events to an empty topic. It is the only writer and is idempotent, so the n-th event of a
 * partition has offset n, which lets the oracle reconstruct any prefix without reading the topic.
 */
public final class EventProducer implements AutoCloseable {
  private static final double MARKER_INTERVAL_SECONDS = 0.1;

  /** About half of what one thread encodes and compresses on a slow core. */
  private static final long EVENTS_PER_SECOND_PER_SENDER = 100_000;

  /** A broker handles one request of a connection at a time, and each waits for its replicas. */
  private static final int MAX_PRODUCER_COUNT = 8;

  private static final int MAX_QUEUED_STEP_COUNT = 32;
  private static final int BATCH_BYTES = 256 << 10;

  /** A producer without a free buffer sends every batch at once, however few events it has. */
  private static final int BATCHES_PER_PARTITION = 24;

  /** Events at or beyond {@code nextOffsets} were sent, and so appended, after {@code seconds}. */
  record Marker(double seconds, long[] nextOffsets) {}

  /** {@code maxLagSeconds} is the most by which the producer fell behind its schedule. */
  record Production(
      EventSettings settings, List<Marker> markers, long[] endOffsets, double maxLagSeconds) {
    long getEventCount() {
      return Arrays.stream(endOffsets).sum();
    }
  }

  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private final String topic;
  private final AtomicReference<@Nullable Exception> sendFailure = new AtomicReference<>();

  EventProducer(String bootstrapServers, String topic, int partitionCount) {
    int producerCount = Math.min(partitionCount, MAX_PRODUCER_COUNT);
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "acks",
            "all",
            "enable.idempotence",
            true,
            "compression.type",
            "lz4",
            "batch.size",
            BATCH_BYTES,
            "linger.ms",
            20,
            "buffer.memory",
            Math.max(128L << 20, (long) partitionCount * BATCHES_PER_PARTITION * BATCH_BYTES)
                / producerCount,
            "enable.metrics.push",
            false);
    this.topic = topic;
    while (producers.size() < producerCount) {
      producers.add(
          new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()));
      producers.getLast().partitionsFor(topic);
    }
  }

  /** Writes {@code eventCount} events as fast as possible. */
  public static void writeBacklog(
      String bootstrapServers, String topic, EventSettings settings, long eventCount)
      throws InterruptedException {
    try (EventProducer producer =
        new EventProducer(bootstrapServers, topic, settings.partitionCount())) {
      producer.writeEvents(settings, eventCount, false, new RunClock());
    }
  }

  /**
   * Writes {@code eventCount} events; if throttled, at the settings' rate from time 0 of the clock.
   */
  Production writeEvents(
      EventSettings settings, long eventCount, boolean isThrottled, RunClock clock)
      throws InterruptedException {
    int senderCount =
        (int)
            Math.min(
                settings.partitionCount(),
                Math.ceilDiv(settings.eventsPerSecond(), EVENTS_PER_SECOND_PER_SENDER));
    List<Sender> senders = Stream.generate(Sender::new).limit(senderCount).toList();
    EventGenerator generator = new EventGenerator(settings);
    long[] nextOffsets = new long[settings.partitionCount()];
    List<Marker> markers = new ArrayList<>();
    long eventsPerStep = Math.clamp(settings.eventsPerSecond() / 1000, 1, 1024);
    double maxLagSeconds = 0;
    try {
      for (long index = 0; index < eventCount; ) {
        checkSendFailure();
        if (isThrottled) {
          double scheduledSeconds = (double) index / (double) settings.eventsPerSecond();
          clock.sleepUntil(scheduledSeconds);
          maxLagSeconds = Math.max(maxLagSeconds, clock.getSeconds() - scheduledSeconds);
        }
        if (markers.isEmpty()
            || clock.getSeconds() >= markers.getLast().seconds() + MARKER_INTERVAL_SECONDS) {
          markers.add(new Marker(clock.getSeconds(), nextOffsets.clone()));
        }
        for (long end = Math.min(eventCount, index + eventsPerStep); index < end; index++) {
          ShipmentEvent event = generator.generateEvent();
          byte[] key = event.encodeKey();
          int partition = ShipmentEvent.selectPartition(key, nextOffsets.length);
          nextOffsets[partition]++;
          senders.get(partition % senderCount).addEvent(new KeyedEvent(partition, key, event));
        }
        for (Sender sender : senders) {
          sender.submitEvents(MAX_QUEUED_STEP_COUNT);
        }
      }
      for (Sender sender : senders) {
        sender.submitEvents(0);
      }
    } finally {
      senders.forEach(sender -> sender.executor.shutdownNow());
    }
    producers.forEach(KafkaProducer::flush);
    checkSendFailure();
    return new Production(settings, markers, nextOffsets, maxLagSeconds);
  }

  private record KeyedEvent(int partition, byte[] key, ShipmentEvent event) {}

  /** Encodes and sends the events of some partitions, in order, on its own thread. */
  private final class Sender {
    final ExecutorService executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("event-sender").daemon().factory());
    private final EventEncoder encoder = new EventEncoder();
    private final Deque<Future<?>> queuedSteps = new ArrayDeque<>();
    private List<KeyedEvent> events = new ArrayList<>();

    void addEvent(KeyedEvent event) {
      events.add(event);
    }

    /** Queues the added events as one step, and waits until at most {@code maxStepCount} remain. */
    void submitEvents(int maxStepCount) throws InterruptedException {
      List<KeyedEvent> step = events;
      events = new ArrayList<>(step.size());
      queuedSteps.add(executor.submit(() -> sendEvents(step)));
      while (queuedSteps.size() > maxStepCount) {
        Tasks.awaitTask(queuedSteps.remove());
      }
    }

    private void sendEvents(List<KeyedEvent> step) {
      Callback callback =
          (_, exception) -> {
            if (exception != null) {
              sendFailure.compareAndSet(null, exception);
            }
          };
      long recordTimestamp = System.currentTimeMillis();
      for (KeyedEvent keyed : step) {
        producers
            .get(keyed.partition() % producers.size())
            .send(
                new ProducerRecord<>(
                    topic,
                    keyed.partition(),
                    recordTimestamp,
                    keyed.key(),
                    encoder.encodeEvent(keyed.event())),
                callback);
      }
    }
  }

  private void checkSendFailure() {
    Exception failure = sendFailure.get();
    if (failure != null) {
      throw new BenchmarkException("a write to topic " + topic + " failed: " + failure, failure);
    }
  }

  @Override
  public void close() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }
}
