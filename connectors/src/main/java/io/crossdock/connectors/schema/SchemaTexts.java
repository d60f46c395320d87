package io.crossdock.connectors.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.kafka.RegistryClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Reads a registry's response for one schema, and requests the schemas that it refers to. */
final class SchemaTexts {
  private static final int MAX_REFERENCE_COUNT = 256;

  private final RegistryClient client;
  private final Set<String> visitedNames = new HashSet<>();
  private final Map<String, String> textsByName = new LinkedHashMap<>();

  private SchemaTexts(RegistryClient client) {
    this.client = client;
  }

  /** Returns the texts by name. Each follows those that it refers to. Blocks. */
  static Map<String, String> collectTexts(RegistryClient client, String name, JsonNode schema)
      throws IOException, InterruptedException {
    SchemaTexts texts = new SchemaTexts(client);
    texts.addText(name, schema);
    return texts.textsByName;
  }

  static String getType(JsonNode schema) {
    return schema.hasNonNull("schemaType") ? schema.path("schemaType").asString() : "AVRO";
  }

  static String formatSubjectPath(String subject) {
    return "/subjects/" + URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  /** Adds the text of {@code schema} after those of its references. */
  private void addText(String name, JsonNode schema) throws IOException, InterruptedException {
    if (!schema.path("schema").isString()) {
      throw new IOException("the response for %s has no schema".formatted(name));
    }
    if (visitedNames.size() > MAX_REFERENCE_COUNT) {
      throw new IOException("it has more than %d references".formatted(MAX_REFERENCE_COUNT));
    }
    for (JsonNode reference : schema.path("references")) {
      String referenceName = reference.path("name").asString();
      if (visitedNames.add(referenceName)) {
        String path =
            "%s/versions/%d?deleted=true"
                .formatted(
                    formatSubjectPath(reference.path("subject").asString()),
                    reference.path("version").asInt());
        addText(referenceName, client.sendRequest(path).requireBody());
      }
    }
    textsByName.put(name, schema.path("schema").asString());
  }
}
