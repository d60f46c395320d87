package io.crossdock.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server's reply starts with a size whose allocation fails in any heap. */
@Timeout(120)
class KafkaClientsTest {
  private final CountDownLatch connections = new CountDownLatch(3);
  private ServerSocket server;

  @BeforeEach
  void startServer() throws IOException {
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::serveInvalidReplies);
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT"})
  void adminReconnectsAfterInvalidReply(String protocol) throws InterruptedException {
    try (Admin _ = KafkaClients.createAdmin(createProperties(protocol))) {
      assertThat(connections.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT"})
  void consumerReconnectsAfterInvalidReply(String protocol) {
    try (KafkaConsumer<String, String> consumer =
        KafkaClients.createConsumer(
            createProperties(protocol), new StringDeserializer(), new StringDeserializer())) {
      while (connections.getCount() > 0) {
        assertThatThrownBy(() -> consumer.listTopics(Duration.ofMillis(200)))
            .isInstanceOf(TimeoutException.class);
      }
    }
  }

  private Map<String, Object> createProperties(String protocol) {
    return Map.of(
        "bootstrap.servers",
        "127.0.0.1:" + server.getLocalPort(),
        "enable.metrics.push",
        false,
        "security.protocol",
        protocol,
        "sasl.mechanism",
        "PLAIN",
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"u\" password=\"p\";");
  }

  private void serveInvalidReplies() {
    while (!server.isClosed()) {
      try (Socket client = server.accept()) {
        connections.countDown();
        new DataOutputStream(client.getOutputStream()).writeInt(Integer.MAX_VALUE);
        client.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException _) {
        // The client has reset its connection, or the server is closed.
      }
    }
  }
}
