package io.crossdock.connectors.schema;

import com.google.protobuf.Descriptors.DescriptorValidationException;
import io.crossdock.kafka.RegistryClient;
import io.crossdock.kafka.RegistryClient.Response;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The schemas that one reader has loaded from a registry with Confluent's REST API. Thread-safe.
 */
public final class SchemaRegistry {
  private static final int SCHEMA_NOT_FOUND = 40403;
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaRegistry.class);

  private final String url;
  private final RegistryClient client;
  private final SourceDefinition source;
  private final Map<Integer, MessageSchema> schemasById = new ConcurrentHashMap<>();
  private final Map<Integer, Long> fingerprints = new ConcurrentHashMap<>();
  private final Map<Integer, Long> storedFingerprints;
  private final AvroSubjects avroSubjects;
  private final Set<Integer> deletedIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private volatile long nextRefreshNanos = System.nanoTime() + REFRESH_INTERVAL.toNanos();

  /**
   * The options of {@code source} are decrypted.
   *
   * @param storedFingerprints of the schemas that the source has read, by id; or their {@linkplain
   *     Response#computeSchemaDigest digests}
   */
  public SchemaRegistry(
      String url, SourceDefinition source, Map<Integer, Long> storedFingerprints) {
    this.url = url;
    client =
        new RegistryClient(
            url,
            source.options().get(SourceEncoding.REGISTRY_USERNAME),
            source.options().get(SourceEncoding.REGISTRY_PASSWORD));
    this.source = source;
    avroSubjects = new AvroSubjects(url, client, KafkaSettings.getTopic(source));
    this.storedFingerprints = Map.copyOf(storedFingerprints);
  }

  /** Returns a live view of the fingerprints of the loaded schemas, by id. */
  public Map<Integer, Long> getFingerprints() {
    return Collections.unmodifiableMap(fingerprints);
  }

  /**
   * Returns, by the id of each loaded Avro schema, the last version of its subject whose defaults
   * and names apply to messages from now on; 0 if there is none. The map is immutable.
   */
  public Map<Integer, Integer> getAppliedVersions() {
    return avroSubjects.getAppliedVersions();
  }

  /**
   * Returns a selected field that a message of {@code schemaId} lacked while {@code version} was
   * the last applied one, and that it has now.
   */
  public Optional<String> findLaterField(int schemaId, int version, FieldSelection selection) {
    return avroSubjects
        .findSchema(schemaId)
        .flatMap(schema -> schema.findLaterField(version, selection));
  }

  /**
   * At most once per {@link #REFRESH_INTERVAL}, applies the new versions of the subjects on another
   * thread, so that an unreachable registry delays no record with a loaded schema.
   */
  public void startRefresh(String topicId) {
    if (System.nanoTime() - nextRefreshNanos < 0 || !isRefreshing.compareAndSet(false, true)) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        for (int schemaId : storedFingerprints.keySet()) {
          // An output can have read the last message of a schema before this reader started.
          if (!schemasById.containsKey(schemaId)
              && !deletedIds.contains(schemaId)
              && !tryLoadSchema(topicId, schemaId)) {
            deletedIds.add(schemaId);
          }
        }
        avroSubjects.refreshSubjects();
      } catch (IOException | InterruptedException | RuntimeException e) {
        LOGGER.debug("Could not refresh the schemas of source {}: {}", source.name(), e.toString());
      } finally {
        nextRefreshNanos = System.nanoTime() + REFRESH_INTERVAL.toNanos();
        isRefreshing.set(false);
      }
    });
  }

  /**
   * Loads those of {@code schemaIds} that exist, and returns the others. Blocks.
   *
   * @param sampler returns the ids of other records of the topic, which can confirm the registry
   * @throws QueryException with SQLSTATE 58000 unless the registry returns each schema, or is the
   *     topic's registry and has none
   */
  public Set<Integer> loadSchemas(
      String topicId, Set<Integer> schemaIds, Supplier<Set<Integer>> sampler)
      throws InterruptedException {
    Set<Integer> missingIds = new TreeSet<>();
    for (int schemaId : schemaIds) {
      if (schemaId > 0 && !schemasById.containsKey(schemaId) && !tryLoadSchema(topicId, schemaId)) {
        missingIds.add(schemaId);
      }
    }
    if (!missingIds.isEmpty()) {
      SchemaHistory history = new SchemaHistory(url, topicId);
      if (history.findLatestId() == null
          && storedFingerprints.isEmpty()
          && !skipsUnknownSchemas()) {
        for (int sampledId : sampler.get()) {
          if (!missingIds.contains(sampledId) && tryLoadSchema(topicId, sampledId)) {
            break;
          }
        }
      }
      checkIdentity(history, missingIds.iterator().next());
    }
    return missingIds;
  }

  /**
   * Throws 58000 if the value of another record had the same missing id. Damage does not repeat an
   * id, so such records are valid in another registry.
   */
  public void checkUnknownId(String topicId, int schemaId, int partitionId, long offset) {
    if (!new SchemaHistory(url, topicId).recordUnknownId(schemaId, partitionId, offset)
        && !skipsUnknownSchemas()) {
      throw createLoadFailure(
          schemaId,
          new IOException(
              "the registry lacks it, but several records have it. If it is the right registry, set %s = 'skip' on the source to omit them"
                  .formatted(SourceEncoding.ON_UNSUPPORTED_CHANGE)));
    }
  }

  private boolean skipsUnknownSchemas() {
    return SourceEncoding.parseOptions(source.options()).skipsUnsupportedChanges();
  }

  /**
   * Throws unless this is the topic's registry. One that has lost its data, or another one at the
   * same address, must not invalidate every record.
   */
  private void checkIdentity(SchemaHistory history, int missingId) throws InterruptedException {
    try {
      if (client.sendRequest("/subjects").requireBody().isEmpty()) {
        throw new IOException("the registry has no subjects");
      }
      String topic = KafkaSettings.getTopic(source);
      Integer knownId = history.findLatestId();
      boolean isConfirmed = knownId != null && compareSchema(history, knownId).orElse(false);
      if (!isConfirmed && !skipsUnknownSchemas()) {
        throw new IOException(
            "the registry lacks it and the other schemas of topic \"%s\". If it is the right registry, set %s = 'skip' on the source to omit the record"
                .formatted(topic, SourceEncoding.ON_UNSUPPORTED_CHANGE));
      }
    } catch (IOException | RuntimeException e) {
      throw createLoadFailure(missingId, e);
    }
  }

  /** Returns whether a known id still has its schema, or empty if the registry lacks the id. */
  private Optional<Boolean> compareSchema(SchemaHistory history, int knownId)
      throws IOException, InterruptedException {
    Response response = client.sendRequest("/schemas/ids/" + knownId);
    return response.isNotFound()
        ? Optional.empty()
        : Optional.of(
            history.recordSchema(knownId, response.requireBody().path("schema").asString()));
  }

  private QueryException createLoadFailure(int schemaId, Exception cause) {
    return new QueryException(
        SqlState.SYSTEM_ERROR,
        "cannot load schema %d of source \"%s\" from the schema registry %s: %s"
            .formatted(schemaId, source.name(), url, cause.getMessage()),
        cause);
  }

  /**
   * Returns the {@linkplain MessageJson message value}. Requires a call of {@link #loadSchemas}
   * with the message's id.
   */
  public @Nullable Object decodeMessage(byte[] message, FieldSelection selection) {
    int schemaId = RegistryClient.findSchemaId(ByteBuffer.wrap(message));
    MessageSchema schema = schemasById.get(schemaId);
    if (schema == null) {
      throw MessageJson.createInvalid(
          schemaId > 0
              ? "the schema registry has no schema " + schemaId
              : "the message does not start with a zero byte and a schema id");
    }
    try {
      return schema.decodeMessage(message, RegistryClient.PREFIX_BYTES, selection);
    } catch (IOException e) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the message does not match schema %d: %s"
              .formatted(schemaId, e instanceof EOFException ? "it is truncated" : e.getMessage()),
          e);
    }
  }

  /** Returns false if the registry has no such schema. */
  private synchronized boolean tryLoadSchema(String topicId, int schemaId)
      throws InterruptedException {
    try {
      if (schemasById.isEmpty()
          && !storedFingerprints.isEmpty()
          && schemaId != Collections.max(storedFingerprints.keySet())) {
        // This compares a stored fingerprint, unless the registry has deleted its schema.
        tryRequestSchema(topicId, Collections.max(storedFingerprints.keySet()));
      }
      return tryRequestSchema(topicId, schemaId);
    } catch (IOException | DescriptorValidationException | RuntimeException e) {
      throw createLoadFailure(schemaId, e);
    }
  }

  private boolean tryRequestSchema(String topicId, int schemaId)
      throws IOException, InterruptedException, DescriptorValidationException {
    if (schemasById.containsKey(schemaId)) {
      return true;
    }
    Response response = client.sendRequest("/schemas/ids/" + schemaId);
    if (response.isNotFound() && response.body().path("error_code").asInt(0) == SCHEMA_NOT_FOUND) {
      return false;
    }
    MessageSchema schema =
        parseSchema(
            response.requireBody(),
            SchemaTexts.collectTexts(client, "schema " + schemaId, response.body()));
    long fingerprint = schema.computeFingerprint();
    // This precedes the history, which would keep the schema of a wrong registry.
    long storedFingerprint = storedFingerprints.getOrDefault(schemaId, fingerprint);
    if (storedFingerprint != fingerprint && storedFingerprint != response.computeSchemaDigest()) {
      throw new IOException(
          "the source has read another schema for id %d before. If it is the right registry now, restart the workers, and then pause the outputs and resume them with SKIP MISSING OFFSETS, or create the source again"
              .formatted(schemaId));
    }
    SchemaHistory history = new SchemaHistory(url, topicId);
    Integer knownId = history.hasSchema(schemaId) ? null : history.findLatestId();
    // The right registry can have deleted the earlier schema.
    if ((knownId != null && !compareSchema(history, knownId).orElse(true))
        || !history.recordSchema(schemaId, response.body().path("schema").asString())) {
      throw new IOException(
          "the registry returned another schema for an id of the topic before. If it is the right registry now, restart the workers");
    }
    if (schema instanceof AvroSchema avro) {
      avroSubjects.addSchema(schemaId, avro);
    }
    schemasById.put(schemaId, schema);
    fingerprints.put(schemaId, fingerprint);
    return true;
  }

  private static MessageSchema parseSchema(JsonNode body, Map<String, String> textsByName)
      throws IOException, DescriptorValidationException {
    String type = SchemaTexts.getType(body);
    return switch (type) {
      case "AVRO" -> new AvroSchema(List.copyOf(textsByName.values()));
      case "PROTOBUF" -> new ProtobufSchema(textsByName);
      case "JSON" -> (message, start, _) -> MessageJson.parseJson(message, start, message.length);
      default -> throw new IOException("its type %s is not supported".formatted(type));
    };
  }
}
