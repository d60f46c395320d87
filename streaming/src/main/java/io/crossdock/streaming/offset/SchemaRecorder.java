package io.crossdock.streaming.offset;

import io.crossdock.kafka.RegistryClient;
import io.crossdock.kafka.SchemaIdSampler;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.SourceSchemas;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.KafkaSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link SourceSchemas} of sources. Thread-safe. */
public final class SchemaRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaRecorder.class);

  private final MetadataLog log;
  private final TopicInspector topics;
  private final SecretCipher cipher;
  private final Set<String> activeSourceIds = ConcurrentHashMap.newKeySet();

  public SchemaRecorder(MetadataLog log, TopicInspector topics, SecretCipher cipher) {
    this.log = log;
    this.topics = topics;
    this.cipher = cipher;
  }

  /**
   * Returns the known fingerprints of {@code source}, and starts to record them if there are none.
   */
  public Map<Integer, Long> getFingerprints(SourceDefinition source, @Nullable String topicId) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    for (Map.Entry<String, SourceDefinition> entry :
        snapshot.list(StreamCatalog.SOURCES).entrySet()) {
      if (entry.getValue().name().equals(source.name())) {
        Map<Integer, Long> fingerprints =
            SourceSchemas.listFingerprints(snapshot, entry.getKey(), topicId);
        if (fingerprints.isEmpty()) {
          startRecording(entry.getKey(), source);
        }
        return fingerprints;
      }
    }
    return Map.of();
  }

  /** Runs on another thread, so that no statement needs the registry to be reachable from here. */
  public void startRecording(String sourceId, SourceDefinition source) {
    String registryUrl = SourceEncoding.parseOptions(source.options()).registryUrl();
    if (registryUrl == null || !activeSourceIds.add(sourceId)) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        recordSchemas(sourceId, source, registryUrl);
      } catch (IOException | InterruptedException | RuntimeException e) {
        LOGGER.info("Could not record the schemas of source {}: {}", source.name(), e.toString());
      } finally {
        activeSourceIds.remove(sourceId);
      }
    });
  }

  private void recordSchemas(String sourceId, SourceDefinition source, String registryUrl)
      throws IOException, InterruptedException {
    List<Split.Kafka> ranges = StartupOffsets.readQueryRanges(source, topics);
    String topicId = ranges.isEmpty() ? null : ranges.getFirst().topicId();
    if (topicId == null || ranges.stream().allMatch(range -> range.endOffset() == 0)) {
      return;
    }
    SourceDefinition decrypted = cipher.decryptOptions(source);
    RegistryClient registry =
        new RegistryClient(
            registryUrl,
            decrypted.options().get(SourceEncoding.REGISTRY_USERNAME),
            decrypted.options().get(SourceEncoding.REGISTRY_PASSWORD));
    Map<Integer, Long> fingerprints = new TreeMap<>();
    for (int schemaId :
        SchemaIdSampler.sampleSchemaIds(
            KafkaSettings.createConsumerProperties(decrypted),
            KafkaSettings.getTopic(source),
            ranges.size())) {
      RegistryClient.Response response = registry.sendRequest("/schemas/ids/" + schemaId);
      if (!response.isNotFound()) {
        fingerprints.put(schemaId, response.computeSchemaDigest());
      }
    }
    log.update(transaction -> {
      if (!fingerprints.isEmpty()
          && transaction.get(StreamCatalog.SOURCES, sourceId).isPresent()
          && transaction
              .get(SourceSchemas.KEYSPACE, sourceId)
              .filter(schemas -> schemas.topicId().equals(topicId))
              .isEmpty()) {
        transaction.put(SourceSchemas.KEYSPACE, sourceId, new SourceSchemas(topicId, fingerprints));
      }
    });
  }
}
