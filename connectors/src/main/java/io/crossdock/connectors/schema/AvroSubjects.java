package io.crossdock.connectors.schema;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.crossdock.connectors.schema.AvroEvolution.Version;
import io.crossdock.kafka.RegistryClient;
import io.crossdock.kafka.RegistryClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Gives each Avro schema of one reader the other versions of its subject. Thread-safe. */
final class AvroSubjects {
  private static final int MAX_CACHED_SUBJECT_COUNT = 256;

  /** {@code latest} is the response for the subject's latest version. */
  private record SubjectState(String registryUrl, String subject, JsonNode latest) {}

  /** Saves each query a request per version. */
  private static final Cache<SubjectState, List<Version>> VERSIONS =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_SUBJECT_COUNT)
          .expireAfterAccess(Duration.ofHours(1))
          .build();

  private final String url;
  private final RegistryClient client;
  private final String topic;

  /** By subject and schema id. */
  private final Table<String, Integer, AvroSchema> schemas = HashBasedTable.create();

  private final Map<Integer, AvroSchema> schemasById = new ConcurrentHashMap<>();
  private volatile Map<Integer, Integer> appliedVersions = Map.of();

  AvroSubjects(String url, RegistryClient client, String topic) {
    this.url = url;
    this.client = client;
    this.topic = topic;
  }

  /** See {@link SchemaRegistry#getAppliedVersions}. */
  Map<Integer, Integer> getAppliedVersions() {
    return appliedVersions;
  }

  Optional<AvroSchema> findSchema(int schemaId) {
    return Optional.ofNullable(schemasById.get(schemaId));
  }

  /** A new schema can show that its subject has evolved, so this updates the earlier ones too. */
  synchronized void addSchema(int schemaId, AvroSchema schema)
      throws IOException, InterruptedException {
    String subject = findSubject(schemaId);
    schemas.put(subject, schemaId, schema);
    schemasById.put(schemaId, schema);
    refreshSubject(subject);
  }

  synchronized void refreshSubjects() throws IOException, InterruptedException {
    for (String subject : schemas.rowKeySet()) {
      refreshSubject(subject);
    }
  }

  private void refreshSubject(String subject) throws IOException, InterruptedException {
    List<Version> versions = listVersions(subject);
    int latestNumber = versions.isEmpty() ? 0 : versions.getLast().number();
    Map<Integer, Integer> applied = new HashMap<>(appliedVersions);
    for (Map.Entry<Integer, AvroSchema> entry : schemas.row(subject).entrySet()) {
      if (applied.getOrDefault(entry.getKey(), -1) < latestNumber) {
        entry.getValue().setVersions(versions);
        applied.put(entry.getKey(), latestNumber);
      }
    }
    if (!applied.equals(appliedVersions)) {
      appliedVersions = Map.copyOf(applied);
    }
  }

  /** Returns the Avro versions in ascending order, with the soft-deleted ones. */
  private List<Version> listVersions(String subject) throws IOException, InterruptedException {
    String path = SchemaTexts.formatSubjectPath(subject) + "/versions";
    Response latest = client.sendRequest(path + "/latest");
    if (latest.isNotFound()) {
      return List.of();
    }
    SubjectState state = new SubjectState(url, subject, latest.requireBody());
    List<Version> cached = VERSIONS.getIfPresent(state);
    if (cached != null) {
      return cached;
    }
    int latestNumber = latest.body().path("version").asInt(1);
    List<Version> versions = new ArrayList<>();
    for (int number : listEarlierNumbers(path, latestNumber)) {
      Response response = client.sendRequest(path + "/" + number + "?deleted=true");
      if (!response.isNotFound()) {
        addVersion(subject, number, response.requireBody(), versions);
      }
    }
    addVersion(subject, latestNumber, latest.body(), versions);
    VERSIONS.put(state, List.copyOf(versions));
    return versions;
  }

  private List<Integer> listEarlierNumbers(String path, int latestNumber)
      throws IOException, InterruptedException {
    Response response = client.sendRequest(path + "?deleted=true");
    return response.isNotFound() || !response.requireBody().isArray()
        ? List.of()
        : response
            .body()
            .valueStream()
            .map(JsonNode::asInt)
            .filter(number -> number < latestNumber)
            .sorted()
            .toList();
  }

  private void addVersion(String subject, int number, JsonNode body, List<Version> versions)
      throws IOException, InterruptedException {
    if (SchemaTexts.getType(body).equals("AVRO")) {
      Map<String, String> texts =
          SchemaTexts.collectTexts(client, "version %d of %s".formatted(number, subject), body);
      versions.add(new AvroSchema(List.copyOf(texts.values())).toVersion(number));
    }
  }

  /** Prefers the subjects that have the name of the topic. */
  private String findSubject(int schemaId) throws IOException, InterruptedException {
    Response response = client.sendRequest("/schemas/ids/%d/versions".formatted(schemaId));
    List<String> subjects =
        response.isNotFound()
            ? List.of()
            : response
                .requireBody()
                .valueStream()
                .map(version -> version.path("subject").asString(""))
                .filter(subject -> !subject.isEmpty())
                .toList();
    return Stream.concat(
            Stream.of(topic + "-value", topic + "-key").filter(subjects::contains),
            subjects.stream())
        .findFirst()
        .orElse(topic + "-value");
  }
}
