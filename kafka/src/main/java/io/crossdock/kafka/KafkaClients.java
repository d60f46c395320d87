package io.crossdock.kafka;

import static io.crossdock.kafka.PrivateFields.createAccessError;
import static io.crossdock.kafka.PrivateFields.readFieldPath;
import static io.crossdock.kafka.PrivateFields.writeField;

import java.lang.reflect.Method;
import java.net.InetAddress;
import java.nio.channels.SelectionKey;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Creates clients that close a connection to a server of another protocol. Kafka's own take the
 * first four bytes of its reply for a size, and allocate up to 2 GB. They have no setting for a
 * limit, so this class uses their private members; see
 * journal/bugs/wrong-kafka-port-ended-master.md.
 */
public final class KafkaClients {
  /** A connection's first reply lists the API versions, in about 1 KB. */
  private static final int MAX_FIRST_REPLY_BYTES = 1 << 20;

  private record BoundedChannelBuilder(ChannelBuilder delegate) implements ChannelBuilder {
    @Override
    public KafkaChannel buildChannel(
        String id,
        SelectionKey key,
        int maxReceiveSize,
        MemoryPool pool,
        ChannelMetadataRegistry registry) {
      KafkaChannel channel = delegate.buildChannel(id, key, maxReceiveSize, pool, registry);
      NetworkReceive firstReply = new NetworkReceive(MAX_FIRST_REPLY_BYTES, id);
      if (readFieldPath(channel, "authenticator")
          instanceof SaslClientAuthenticator authenticator) {
        writeField(authenticator, "netInBuffer", firstReply);
      } else {
        writeField(channel, "receive", firstReply);
      }
      return channel;
    }

    @Override
    public void configure(Map<String, ?> properties) {
      delegate.configure(properties);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  private KafkaClients() {}

  public static Admin createAdmin(Map<String, Object> properties) {
    // The client's thread starts in its constructor, and must not connect before the limit is set.
    CompletableFuture<Boolean> limitInstalled = new CompletableFuture<>();
    HostResolver resolver =
        host -> {
          limitInstalled.join();
          return InetAddress.getAllByName(host);
        };
    try {
      Method factory =
          KafkaAdminClient.class.getDeclaredMethod(
              "createInternal",
              AdminClientConfig.class,
              Class.forName(KafkaAdminClient.class.getName() + "$TimeoutProcessorFactory"),
              HostResolver.class);
      factory.setAccessible(true);
      Admin admin = (Admin) factory.invoke(null, new AdminClientConfig(properties), null, resolver);
      limitFirstReplies(readFieldPath(admin, "client", "selector"));
      return admin;
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : createAccessError(e);
    } finally {
      limitInstalled.complete(true);
    }
  }

  public static <K, V> KafkaConsumer<K, V> createConsumer(
      Map<String, Object> properties,
      Deserializer<K> keyDeserializer,
      Deserializer<V> valueDeserializer) {
    KafkaConsumer<K, V> consumer =
        new KafkaConsumer<>(properties, keyDeserializer, valueDeserializer);
    limitFirstReplies(readFieldPath(consumer, "delegate", "client", "client", "selector"));
    return consumer;
  }

  /**
   * The producer's thread can connect before the limit is set, so first reach the server with
   * another client.
   */
  public static KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> properties) {
    KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    limitFirstReplies(readFieldPath(producer, "sender", "client", "selector"));
    return producer;
  }

  /** Returns a client that connects only to the brokers that its caller names. */
  static NetworkClient createNetworkClient(Map<String, Object> properties, Metrics metrics) {
    AdminClientConfig config = new AdminClientConfig(properties);
    LogContext logContext = new LogContext();
    return new NetworkClient(
        new Selector(
            config.getLong(AdminClientConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG),
            metrics,
            Time.SYSTEM,
            "leader-client",
            new BoundedChannelBuilder(
                ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext)),
            logContext),
        new ManualMetadataUpdater(),
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        1,
        config.getLong(AdminClientConfig.RECONNECT_BACKOFF_MS_CONFIG),
        config.getLong(AdminClientConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG),
        Selectable.USE_DEFAULT_BUFFER_SIZE,
        Selectable.USE_DEFAULT_BUFFER_SIZE,
        config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
        config.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
        config.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
        Time.SYSTEM,
        true,
        new ApiVersions(),
        logContext,
        MetadataRecoveryStrategy.NONE,
        BootstrapConfiguration.DISABLED,
        false);
  }

  private static void limitFirstReplies(Object selector) {
    ChannelBuilder builder = (ChannelBuilder) readFieldPath(selector, "channelBuilder");
    writeField(selector, "channelBuilder", new BoundedChannelBuilder(builder));
  }
}
