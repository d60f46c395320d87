package io.crossdock.master.statement.foreign;

import static io.crossdock.master.statement.foreign.MockRestCatalog.sendResponse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Glue's JSON protocol for the Iceberg table sales.parcels and the Hive table sales.hive. */
final class MockGlue implements AutoCloseable {
  /** What happens to the next UpdateTable. */
  enum Fault {
    NONE,
    /** Another writer has changed the table's version since it was read. */
    CONFLICT,
    THROTTLING,
    /** The update is applied, and answered with status 500. */
    LOST_REPLY
  }

  private static final JsonMapper MAPPER = JsonMapper.shared();
  private static final String HIVE_TABLE = "{\"Name\": \"hive\"}";

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private ObjectNode table =
      MAPPER.createObjectNode().put("Name", "parcels").put("Description", "kept");
  private int versionId;
  private Fault nextFault = Fault.NONE;

  MockGlue(String metadataLocation) throws IOException {
    table
        .putObject("Parameters")
        .put("table_type", "ICEBERG")
        .put("metadata_location", metadataLocation);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  synchronized JsonNode getTable() {
    return table.deepCopy().put("VersionId", Integer.toString(versionId));
  }

  synchronized void setNextFault(Fault fault) {
    nextFault = fault;
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    JsonNode request = MAPPER.readTree(exchange.getRequestBody().readAllBytes());
    switch (exchange.getRequestHeaders().getFirst("X-Amz-Target")) {
      case "AWSGlue.GetDatabases" ->
          sendResponse(exchange, 200, "{\"DatabaseList\": [{\"Name\": \"sales\"}]}");
      case "AWSGlue.GetTables" ->
          sendResponse(
              exchange,
              200,
              request.has("NextToken")
                  ? "{\"TableList\": [%s]}".formatted(getTable())
                  : "{\"TableList\": [%s], \"NextToken\": \"2\"}".formatted(HIVE_TABLE));
      case "AWSGlue.UpdateTable" -> updateTable(exchange, request);
      default -> {
        String name = request.path("Name").asString();
        if (name.equals("missing")) {
          sendError(exchange, 400, "EntityNotFoundException");
        } else {
          sendResponse(
              exchange,
              200,
              "{\"Table\": %s}".formatted(name.equals("hive") ? HIVE_TABLE : getTable()));
        }
      }
    }
  }

  private void updateTable(HttpExchange exchange, JsonNode request) throws IOException {
    Fault fault = nextFault;
    nextFault = Fault.NONE;
    versionId += fault == Fault.CONFLICT ? 1 : 0;
    if (fault == Fault.THROTTLING) {
      sendError(exchange, 400, "ThrottlingException");
    } else if (!request.path("VersionId").asString("").equals(Integer.toString(versionId))) {
      sendError(exchange, 400, "ConcurrentModificationException");
    } else {
      table = (ObjectNode) request.path("TableInput");
      versionId++;
      if (fault == Fault.LOST_REPLY) {
        sendError(exchange, 500, "InternalServiceException");
      } else {
        sendResponse(exchange, 200, "{}");
      }
    }
  }

  private static void sendError(HttpExchange exchange, int statusCode, String type)
      throws IOException {
    sendResponse(exchange, statusCode, "{\"__type\": \"%s\"}".formatted(type));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
