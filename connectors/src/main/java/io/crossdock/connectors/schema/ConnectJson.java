package io.crossdock.connectors.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.kafka.RegistryClient;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.TextBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads JSON messages, which Kafka Connect can wrap as {@code {"schema": ..., "payload": ...}}. Not
 * thread-safe.
 */
public final class ConnectJson {
  private final JsonScanner scanner = new JsonScanner();
  private final TextBuffer name = new TextBuffer();

  // A schema is most of its message, and nearly always that of the previous one.
  private byte[] schemaText = "{}".getBytes(UTF_8);
  private JsonNode schema = MissingNode.getInstance();
  private int payloadStart;
  private int payloadEnd;
  private boolean hasAppliedSchema;

  /** Returns the {@linkplain MessageJson message value}, without any wrapper. */
  public @Nullable Object decodeMessage(byte[] message) {
    boolean isWrapped = isWrapped(message);
    hasAppliedSchema = isWrapped && !schema.isNull();
    return isWrapped
        ? applySchema(schema, MessageJson.parseJson(message, payloadStart, payloadEnd))
        : MessageJson.parseJson(message, findStart(message), message.length);
  }

  /** Returns true if the message of the latest {@link #decodeMessage} had a schema. */
  public boolean hasAppliedSchema() {
    return hasAppliedSchema;
  }

  /** Returns true if {@code message} is an object with only a schema and a payload. */
  public boolean isWrapped(byte[] message) {
    int start = findStart(message);
    if (scanner.reset(message, start, message.length - start).peekToken() != '{') {
      return false;
    }
    boolean hasSchema = false;
    payloadStart = -1;
    for (boolean hasMember = scanner.enterContainer('{');
        hasMember;
        hasMember = scanner.advanceMember('}')) {
      scanner.readString(name);
      scanner.expectToken(':');
      int token = scanner.peekToken();
      if (name.toString().equals("payload")) {
        payloadStart = scanner.getPosition();
        scanner.skipValue();
        payloadEnd = scanner.getPosition();
      } else if (name.toString().equals("schema") && (token == '{' || token == 'n')) {
        readSchema(message);
        hasSchema = schema.isNull() || schema.has("optional");
      } else {
        return false;
      }
    }
    scanner.expectEnd();
    return hasSchema && payloadStart >= 0;
  }

  static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "a binary value is not Base64: " + e.getMessage(),
          e);
    }
  }

  private static int findStart(byte[] message) {
    return RegistryClient.findSchemaId(ByteBuffer.wrap(message)) > 0
        ? RegistryClient.PREFIX_BYTES
        : 0;
  }

  private void readSchema(byte[] message) {
    int start = scanner.getPosition();
    int end = Math.min(message.length, start + schemaText.length);
    if (Arrays.equals(message, start, end, schemaText, 0, schemaText.length)) {
      scanner.setPosition(end);
      return;
    }
    scanner.skipValue();
    schema =
        MessageJson.MAPPER.valueToTree(
            MessageJson.parseJson(message, start, scanner.getPosition()));
    schemaText = Arrays.copyOfRange(message, start, scanner.getPosition());
  }

  /** A value that does not match {@code type} stays unchanged. */
  private static @Nullable Object applySchema(JsonNode type, @Nullable Object value) {
    String typeName = type.path("type").asString("");
    Object converted =
        switch (value) {
          case String text when typeName.equals("bytes") -> decodeBase64(text);
          case Map<?, ?> members -> applyMemberSchemas(type, members);
          // A map whose keys are not strings is an array of pairs.
          case List<?> pairs when typeName.equals("map") -> {
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            for (Object element : pairs) {
              if (!(element instanceof List<?> pair && pair.size() == 2)) {
                throw MessageJson.createInvalid("an entry of a map is not a pair");
              }
              entries.put(pair.getFirst(), pair.getLast());
            }
            yield applyMemberSchemas(type, entries);
          }
          case List<?> elements ->
              elements.stream().map(element -> applySchema(type.path("items"), element)).toList();
          case null, default -> value;
        };
    return type.has("name")
        ? LogicalTypes.applyType(
            type.path("name").asString(""),
            type.path("parameters").path("scale").asInt(0),
            converted)
        : converted;
  }

  private static Map<?, ?> applyMemberSchemas(JsonNode type, Map<?, ?> members) {
    Map<Object, @Nullable Object> converted = new LinkedHashMap<>(members);
    if (type.has("values")) {
      members.forEach((key, value) -> converted.put(key, applySchema(type.path("values"), value)));
    }
    for (JsonNode field : type.path("fields")) {
      String fieldName = field.path("field").asString("");
      // The removal keeps a schema that repeats a field from converting its value again.
      Object value = members.remove(fieldName);
      if (value != null) {
        converted.put(fieldName, applySchema(field, value));
      }
    }
    return converted;
  }
}
