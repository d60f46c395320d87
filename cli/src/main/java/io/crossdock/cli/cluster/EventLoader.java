package io.crossdock.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crossdock.cli.command.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Appends lines to a topic of a local cluster, which has none of Kafka's command-line tools. */
record EventLoader(String bootstrapServers, String topic) {
  private static final int MAX_UNCONFIRMED_COUNT = 10_000;

  /** Creates the topic if it is missing. Returns the number of events, once all are durable. */
  long sendLines(InputStream input, int partitionCount) throws IOException, InterruptedException {
    try {
      createTopic(partitionCount);
      // ISO 8859-1 maps each byte to one character, so the bytes of a line are unchanged.
      return sendEvents(new BufferedReader(new InputStreamReader(input, ISO_8859_1)));
    } catch (ExecutionException failure) {
      throw new CommandException(
          "cannot write to topic %s at %s: %s"
              .formatted(topic, bootstrapServers, failure.getMessage()));
    }
  }

  private void createTopic(int partitionCount) throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers))) {
      admin
          .createTopics(List.of(new NewTopic(topic, Optional.of(partitionCount), Optional.empty())))
          .all()
          .get();
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof TopicExistsException)) {
        throw failure;
      }
    }
  }

  private long sendEvents(BufferedReader lines)
      throws IOException, ExecutionException, InterruptedException {
    // A new partition can reject the first request, which a concurrent second one would overtake.
    Map<String, Object> properties =
        Map.of("bootstrap.servers", bootstrapServers, "max.in.flight.requests.per.connection", 1);
    long eventCount = 0;
    Queue<Future<?>> unconfirmedSends = new ArrayDeque<>();
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (!line.isBlank()) {
          unconfirmedSends.add(
              producer.send(new ProducerRecord<>(topic, line.getBytes(ISO_8859_1))));
          eventCount++;
        }
        while (unconfirmedSends.size() > MAX_UNCONFIRMED_COUNT
            || (!unconfirmedSends.isEmpty() && unconfirmedSends.element().isDone())) {
          unconfirmedSends.remove().get();
        }
      }
      for (Future<?> send : unconfirmedSends) {
        send.get();
      }
    }
    return eventCount;
  }
}
