package io.crossdock.plan.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.QueryException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Derives Kafka client settings from the options of a source. */
public final class KafkaSettings {
  public static final String PROPERTY_PREFIX = "properties.";
  public static final int MAX_FETCH_BYTES = 8 << 20;
  public static final int REQUEST_TIMEOUT_MILLIS = 5_000;

  // Other client properties can load classes, read files or weaken the read guarantees.
  private static final Set<String> ALLOWED_PROPERTIES =
      Set.of(
          "client.id",
          "client.rack",
          "sasl.mechanism",
          "security.protocol",
          "ssl.endpoint.identification.algorithm",
          "ssl.key.password",
          "ssl.keystore.certificate.chain",
          "ssl.keystore.key",
          "ssl.keystore.type",
          "ssl.truststore.certificates",
          "ssl.truststore.type");

  private KafkaSettings() {}

  public static String getTopic(SourceDefinition source) {
    return requireNonNull(source.options().get("topic"), "topic");
  }

  /** Returns the settings that consumers and admin clients share, or fails for a refused option. */
  public static Map<String, Object> createClientProperties(SourceDefinition source) {
    Map<String, String> options = source.options();
    Map<String, Object> properties = new HashMap<>();
    properties.put(
        "bootstrap.servers", requireNonNull(options.get("bootstrap_servers"), "bootstrap_servers"));
    properties.put("enable.metrics.push", false);
    // A frozen broker must not hold up its partitions for the default 30 s.
    properties.put("request.timeout.ms", REQUEST_TIMEOUT_MILLIS);
    properties.put("socket.connection.setup.timeout.ms", 3_000);
    properties.put("socket.connection.setup.timeout.max.ms", 3_000);
    // A client without an open connection asks the broker that it is connecting to for metadata. If
    // that is a partition's unreachable leader, only the bootstrap servers name the new one.
    properties.put("metadata.recovery.rebootstrap.trigger.ms", 8_000);
    options.forEach((name, value) -> {
      if (name.startsWith(PROPERTY_PREFIX)) {
        String property = name.substring(PROPERTY_PREFIX.length());
        if (!ALLOWED_PROPERTIES.contains(property)) {
          throw QueryException.createUnsupported(
              "Kafka property \"%s\"; the supported properties are %s"
                  .formatted(property, new TreeSet<>(ALLOWED_PROPERTIES)));
        }
        properties.put(property, value);
      }
    });
    String userName = options.get("sasl_username");
    if (userName != null) {
      properties.putIfAbsent("sasl.mechanism", "PLAIN");
      properties.putIfAbsent("security.protocol", "SASL_SSL");
      String module =
          "PLAIN".equals(properties.get("sasl.mechanism"))
              ? "plain.PlainLoginModule"
              : "scram.ScramLoginModule";
      properties.put(
          "sasl.jaas.config",
          "org.apache.kafka.common.security.%s required username=%s password=%s;"
              .formatted(
                  module,
                  quoteJaasValue(userName),
                  quoteJaasValue(options.getOrDefault("sasl_password", ""))));
    }
    return properties;
  }

  public static Map<String, Object> createConsumerProperties(SourceDefinition source) {
    Map<String, Object> properties = createClientProperties(source);
    properties.put("isolation.level", "read_committed");
    // Without a reset policy, a deleted offset or a truncated log is an error and never skipped.
    properties.put("auto.offset.reset", "none");
    properties.put("allow.auto.create.topics", false);

    // Large fetches keep the cost per record low; the wait bounds the added latency.
    properties.put("fetch.min.bytes", 1 << 20);
    properties.put("fetch.max.wait.ms", 100);
    properties.put("fetch.max.bytes", MAX_FETCH_BYTES);
    // A reader with a backlog holds about three fetches, so a small heap keeps them small.
    properties.put(
        "max.partition.fetch.bytes",
        Math.clamp(Runtime.getRuntime().maxMemory() / 512, 1 << 20, MAX_FETCH_BYTES / 2));
    properties.put("receive.buffer.bytes", -1);
    return properties;
  }

  private static String quoteJaasValue(String value) {
    return '"'
        + value
            .replace("\\", "\\\\")
            .replace("\"", "\\\"")
            .replace("\n", "\\n")
            .replace("\r", "\\r")
        + '"';
  }
}
