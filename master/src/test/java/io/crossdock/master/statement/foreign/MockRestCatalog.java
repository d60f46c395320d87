package io.crossdock.master.statement.foreign;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

/**
 * An Iceberg REST catalog of local tables in the namespace "sales", for the bearer token {@link
 * #TOKEN}.
 */
final class MockRestCatalog implements AutoCloseable {
  static final String TOKEN = "token-4711";
  private static final String TABLES_PATH = "/v1/namespaces/sales/tables";

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final Path directory;
  private final Map<String, LocalOperations> tables = new ConcurrentHashMap<>();
  private volatile Runnable loadListener = () -> {};
  private volatile int commitStatusCode = 200;
  private volatile boolean dropsCommitReplies;

  MockRestCatalog(Path directory) throws IOException {
    this.directory = directory;
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Replaces a table of that name. */
  Table createTable(String name, Schema schema, PartitionSpec spec, int formatVersion) {
    LocalOperations operations = new LocalOperations();
    operations.commit(
        null,
        TableMetadata.newTableMetadata(
            schema,
            spec,
            directory.resolve(name).toString(),
            Map.of("format-version", Integer.toString(formatVersion))));
    tables.put(name, operations);
    return new BaseTable(operations, name);
  }

  /** {@code listener} runs after the version of each load has been chosen. */
  void setLoadListener(Runnable listener) {
    loadListener = listener;
  }

  /** Later commits are applied, and then answered with {@code statusCode}. */
  void setCommitStatusCode(int statusCode) {
    commitStatusCode = statusCode;
  }

  /** Later commits are applied, and then their connection is closed. */
  void setDropsCommitReplies(boolean isEnabled) {
    dropsCommitReplies = isEnabled;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    LocalOperations table =
        path.startsWith(TABLES_PATH + "/")
            ? tables.get(path.substring(TABLES_PATH.length() + 1))
            : null;
    if (!("Bearer " + TOKEN).equals(authorization)) {
      sendError(exchange, 401, "NotAuthorizedException", "invalid header " + authorization);
    } else if (path.equals("/v1/config")) {
      sendResponse(exchange, 200, "{\"defaults\": {}, \"overrides\": {}}");
    } else if (path.equals("/v1/namespaces")) {
      boolean hasParent = String.valueOf(exchange.getRequestURI().getQuery()).contains("parent=");
      sendResponse(
          exchange, 200, "{\"namespaces\": [%s]}".formatted(hasParent ? "" : "[\"sales\"]"));
    } else if (path.equals(TABLES_PATH)) {
      sendResponse(
          exchange,
          200,
          tables.keySet().stream()
              .map("{\"namespace\": [\"sales\"], \"name\": \"%s\"}"::formatted)
              .collect(Collectors.joining(",", "{\"identifiers\": [", "]}")));
    } else if (table == null) {
      sendError(exchange, 404, "NoSuchTableException", "no such table");
    } else if (exchange.getRequestMethod().equals("POST")) {
      commitUpdates(exchange, table);
    } else {
      String body = formatTable(table);
      loadListener.run();
      sendResponse(exchange, 200, body);
    }
  }

  private void commitUpdates(HttpExchange exchange, LocalOperations table) throws IOException {
    UpdateTableRequest request =
        UpdateTableRequestParser.fromJson(
            new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    TableMetadata base = table.current();
    try {
      request.requirements().forEach(requirement -> requirement.validate(base));
    } catch (CommitFailedException _) {
      sendError(exchange, 409, "CommitFailedException", "the table has changed");
      return;
    }
    TableMetadata.Builder builder = TableMetadata.buildFrom(base);
    request.updates().forEach(update -> update.applyTo(builder));
    table.commit(base, builder.build());
    if (dropsCommitReplies) {
      throw new IOException("the server closes the connection");
    } else if (commitStatusCode == 200) {
      sendResponse(exchange, 200, formatTable(table));
    } else {
      sendError(exchange, commitStatusCode, "ServiceFailureException", "the gateway timed out");
    }
  }

  private static String formatTable(LocalOperations table) {
    return LoadTableResponseParser.toJson(
        LoadTableResponse.builder().withTableMetadata(table.current()).build());
  }

  private static void sendError(HttpExchange exchange, int statusCode, String type, String message)
      throws IOException {
    sendResponse(
        exchange,
        statusCode,
        "{\"error\": {\"code\": %d, \"type\": \"%s\", \"message\": \"%s\"}}"
            .formatted(statusCode, type, message));
  }

  static void sendResponse(HttpExchange exchange, int statusCode, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(statusCode, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static final class LocalFileIo implements FileIO {
    @Override
    public InputFile newInputFile(String path) {
      return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      return org.apache.iceberg.Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
      var _ = new File(path).delete();
    }
  }

  /** Its files have the names v1.metadata.json and so on, which a later table uses again. */
  private static final class LocalOperations implements TableOperations {
    private final FileIO fileIo = new LocalFileIo();
    private volatile TableMetadata metadata;
    private int version;

    @Override
    public TableMetadata current() {
      return metadata;
    }

    @Override
    public TableMetadata refresh() {
      return metadata;
    }

    @Override
    public synchronized void commit(TableMetadata base, TableMetadata changed) {
      String location = "%s/metadata/v%d.metadata.json".formatted(changed.location(), ++version);
      TableMetadataParser.overwrite(changed, fileIo.newOutputFile(location));
      metadata = TableMetadataParser.read(fileIo, location);
    }

    @Override
    public FileIO io() {
      return fileIo;
    }

    @Override
    public String metadataFileLocation(String fileName) {
      return metadata.location() + "/metadata/" + fileName;
    }

    @Override
    public LocationProvider locationProvider() {
      return LocationProviders.locationsFor(metadata.location(), metadata.properties());
    }
  }
}
