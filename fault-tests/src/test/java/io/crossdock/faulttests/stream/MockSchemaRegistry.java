package io.crossdock.faulttests.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The read requests of Confluent's REST API, for the user "reader" with the password "p:ss". */
final class MockSchemaRegistry implements AutoCloseable {
  /** A status code and a body that replace every response. */
  record Fault(int statusCode, String body) {}

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final Map<String, String> bodiesByPath =
      new ConcurrentHashMap<>(Map.of("/subjects", "[\"events-value\"]"));
  private final Map<String, CompletableFuture<Void>> denialsByPath = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> requestsByPath = new ConcurrentHashMap<>();
  private final Map<String, Integer> versionCounts = new HashMap<>();
  private volatile @Nullable Fault fault;
  private int lastSchemaId;

  MockSchemaRegistry() throws IOException {
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns the schema's id. Each reference has the name of its subject. */
  int registerSchema(String subject, String type, String text, String... references) {
    Map<String, Object> body =
        new HashMap<>(
            Map.of(
                "schema",
                text.replace('\'', '"'),
                "references",
                Stream.of(references)
                    .map(name ->
                        Map.of(
                            "name",
                            name,
                            "subject",
                            name,
                            "version",
                            versionCounts.getOrDefault(name, 1)))
                    .toList()));
    if (!type.equals("AVRO")) {
      body.put("schemaType", type);
    }
    bodiesByPath.put(
        "/schemas/ids/" + ++lastSchemaId, JsonMapper.shared().writeValueAsString(body));
    int version = versionCounts.merge(subject, 1, Integer::sum);
    body.put("version", version);
    String path = "/subjects/" + subject + "/versions";
    bodiesByPath.put(path + "/" + version, JsonMapper.shared().writeValueAsString(body));
    bodiesByPath.put(path, IntStream.rangeClosed(1, version).boxed().toList().toString());
    bodiesByPath.put(path + "/latest", JsonMapper.shared().writeValueAsString(body));
    return lastSchemaId;
  }

  /** Makes the registry return the schema of {@code otherId} for {@code schemaId}. */
  void replaceSchema(int schemaId, int otherId) {
    bodiesByPath.put(
        "/schemas/ids/" + schemaId, requireNonNull(bodiesByPath.get("/schemas/ids/" + otherId)));
  }

  /** Denies the next request for the schema, as a lagging replica does, and then completes. */
  CompletableFuture<Void> hideSchemaOnce(int schemaId) {
    CompletableFuture<Void> denial = new CompletableFuture<>();
    denialsByPath.put("/schemas/ids/" + schemaId, denial);
    return denial;
  }

  /** Completes at the next request for the schema. */
  CompletableFuture<Void> watchRequest(int schemaId) {
    return requestsByPath.computeIfAbsent(
        "/schemas/ids/" + schemaId, _ -> new CompletableFuture<>());
  }

  void setFault(@Nullable Fault newFault) {
    fault = newFault;
  }

  static byte[] addPrefix(int schemaId, byte[] message) {
    return ByteBuffer.allocate(5 + message.length)
        .put((byte) 0)
        .putInt(schemaId)
        .put(message)
        .array();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Fault current = fault;
    CompletableFuture<Void> denial = denialsByPath.remove(exchange.getRequestURI().getPath());
    String body = denial == null ? bodiesByPath.get(exchange.getRequestURI().getPath()) : null;
    Stream.of(denial, requestsByPath.remove(exchange.getRequestURI().getPath()))
        .filter(Objects::nonNull)
        .forEach(future -> future.complete(null));
    String expectedAuthorization =
        "Basic " + Base64.getEncoder().encodeToString("reader:p:ss".getBytes(UTF_8));
    if (current != null) {
      sendResponse(exchange, current.statusCode(), current.body());
    } else if (!expectedAuthorization.equals(
        exchange.getRequestHeaders().getFirst("Authorization"))) {
      sendResponse(exchange, 401, "{\"error_code\": 401}");
    } else {
      sendResponse(
          exchange, body == null ? 404 : 200, body == null ? "{\"error_code\": 40403}" : body);
    }
  }

  private static void sendResponse(HttpExchange exchange, int statusCode, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(statusCode, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
