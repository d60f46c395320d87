package io.crossdock.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Sends requests to a schema registry with Confluent's REST API. Thread-safe. */
public final class RegistryClient {
  /** A zero byte and the schema id. */
  public static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_RESPONSE_BYTES = 16 << 20;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED).build();
  private static final Supplier<HttpClient> CLIENT =
      Suppliers.memoize(() -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());

  /** The body is missing unless it is JSON. */
  public record Response(String path, int statusCode, JsonNode body) {
    public boolean isNotFound() {
      return statusCode == HttpURLConnection.HTTP_NOT_FOUND;
    }

    /**
     * Returns a hash of the reply's schema, for a master, which does not parse schemas. It ignores
     * white space and the order of JSON members. The log stores it.
     */
    public long computeSchemaDigest() throws IOException {
      String text = requireBody().path("schema").asString("");
      JsonNode json = parseJson(text.getBytes(UTF_8));
      return Hashing.sha256()
          .hashString(
              CharMatcher.whitespace()
                  .removeFrom(json.isMissingNode() ? text : MAPPER.writeValueAsString(json)),
              UTF_8)
          .asLong();
    }

    public JsonNode requireBody() throws IOException {
      if (statusCode != HttpURLConnection.HTTP_OK) {
        throw new IOException("GET %s returned HTTP status %d".formatted(path, statusCode));
      }
      return body;
    }
  }

  private final String url;
  private final @Nullable String userName;
  private final @Nullable String password;

  public RegistryClient(String url, @Nullable String userName, @Nullable String password) {
    this.url = url;
    this.userName = userName;
    this.password = password;
  }

  /** Returns a number that is not positive unless {@code message} has a registry's prefix. */
  public static int findSchemaId(@Nullable ByteBuffer message) {
    return message != null
            && message.remaining() >= PREFIX_BYTES
            && message.get(message.position()) == 0
        ? message.getInt(message.position() + 1)
        : 0;
  }

  /** Blocks. */
  public Response sendRequest(String path) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    if (userName != null) {
      String credentials = userName + ":" + password;
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }

    // The timeout of a request would not cover its response's body.
    CompletableFuture<HttpResponse<byte[]>> future =
        CLIENT
            .get()
            .sendAsync(
                request.build(),
                HttpResponse.BodyHandlers.limiting(
                    HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
    try {
      HttpResponse<byte[]> response = future.get(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      return new Response(path, response.statusCode(), parseJson(response.body()));
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new IOException("no response within %d s".formatted(REQUEST_TIMEOUT.toSeconds()), e);
    } finally {
      future.cancel(true);
    }
  }

  /** The error page of a proxy is not JSON. */
  private static JsonNode parseJson(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }
}
