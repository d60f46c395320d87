package io.crossdock.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;

/** Sends requests to particular brokers, which Kafka's public clients cannot. Not thread-safe. */
final class BrokerConnections implements AutoCloseable {
  private static final long POLL_TIMEOUT_MILLIS = 50;

  /** How long the other brokers can still reply once the replies are sufficient. */
  private static final Duration GRACE_PERIOD = Duration.ofMillis(300);

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  BrokerConnections(Map<String, Object> properties) {
    client = KafkaClients.createNetworkClient(properties, metrics);
  }

  /**
   * Returns the replies by broker id, without those of the brokers that fail or have not replied by
   * {@code deadlineNanos}.
   */
  <T extends AbstractResponse> Map<Integer, T> sendRequests(
      Map<Node, ? extends AbstractRequest.Builder<?>> requests,
      Class<T> replyType,
      Predicate<Map<Integer, T>> isSufficient,
      long deadlineNanos)
      throws InterruptedException {
    Map<Integer, T> replies = new HashMap<>();
    Set<Node> unsentBrokers = new HashSet<>(requests.keySet());
    long endNanos = deadlineNanos;
    while ((!unsentBrokers.isEmpty() || client.hasInFlightRequests())
        && endNanos - System.nanoTime() > 0) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      requests.forEach((broker, request) -> {
        if (unsentBrokers.contains(broker) && trySendRequest(broker, request)) {
          unsentBrokers.remove(broker);
        }
      });
      for (ClientResponse response : client.poll(POLL_TIMEOUT_MILLIS, Time.SYSTEM.milliseconds())) {
        if (response.versionMismatch() != null) {
          throw response.versionMismatch();
        }
        if (response.hasResponse()) {
          replies.put(
              Integer.parseInt(response.destination()), replyType.cast(response.responseBody()));
          if (endNanos - System.nanoTime() > GRACE_PERIOD.toNanos() && isSufficient.test(replies)) {
            endNanos = System.nanoTime() + GRACE_PERIOD.toNanos();
          }
        }
      }
    }
    // The next call must not receive a reply to this one.
    requests.keySet().stream()
        .filter(broker -> !replies.containsKey(broker.id()))
        .forEach(broker -> client.close(broker.idString()));
    return replies;
  }

  /** Returns false while the connection to {@code broker} is being established. */
  private boolean trySendRequest(Node broker, AbstractRequest.Builder<?> request) {
    AuthenticationException failure = client.authenticationException(broker);
    if (failure != null) {
      throw failure;
    }
    long nowMillis = Time.SYSTEM.milliseconds();
    if (!client.ready(broker, nowMillis)) {
      return client.connectionFailed(broker);
    }
    client.send(client.newClientRequest(broker.idString(), request, nowMillis, true), nowMillis);
    return true;
  }

  @Override
  public void close() {
    try (metrics) {
      client.close();
    }
  }
}
