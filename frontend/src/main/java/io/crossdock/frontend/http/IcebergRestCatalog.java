package io.crossdock.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.RawValue;

/**
 * The Iceberg REST catalog protocol. A namespace is a schema, and has no children. Lists are never
 * paged, which the protocol permits.
 */
final class IcebergRestCatalog {
  static final String PATH_PREFIX = "/iceberg/";

  private static final Logger LOGGER = LoggerFactory.getLogger(IcebergRestCatalog.class);

  /**
   * A client does not call the endpoints that are absent here. That of a view's existence marks the
   * start of a table's replacement.
   */
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "POST /v1/{prefix}/namespaces",
          "DELETE /v1/{prefix}/namespaces/{namespace}",
          "POST /v1/{prefix}/namespaces/{namespace}/tables",
          "POST /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "DELETE /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "POST /v1/{prefix}/tables/rename",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "POST /v1/{prefix}/namespaces/{namespace}/tables/{table}/metrics",
          "HEAD /v1/{prefix}/namespaces/{namespace}/views/{view}");

  /** Each reply to a request for the configuration has a new value, which the client repeats. */
  private static final String SESSION_HEADER = "X-Crossdock-Session";

  private static final Reply NO_CONTENT = new Reply(204, "application/json", new byte[0]);

  private static final int MAX_BODY_BYTES = 4 << 20;
  private static final int MAX_SESSION_ID_LENGTH = 36;
  private static final int MAX_FORM_BYTES = 16 << 10;
  private static final JsonMapper JSON = new JsonMapper();

  /** The classes of SQLSTATE that a repetition of the request would get again. */
  private static final Set<String> CLIENT_ERROR_CLASSES =
      Set.of("0A", "22", "23", "2B", "42", "54", "55");

  private final ExternalCatalog catalog;
  private final CatalogLogin login;

  IcebergRestCatalog(ExternalCatalog catalog, SessionFactory sessionFactory) {
    this.catalog = catalog;
    login = new CatalogLogin(sessionFactory, catalog.getAccessTokens());
  }

  Reply createReply(HttpExchange exchange) throws IOException {
    String address = exchange.getRemoteAddress().getAddress().getHostAddress();
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    try {
      if (exchange.getRequestMethod().equals("POST")
          && exchange.getRequestURI().getPath().equals(PATH_PREFIX + "v1/oauth/tokens")) {
        return login.issueToken(address, authorization, readBody(exchange, MAX_FORM_BYTES));
      }
      Optional<String> userName = login.findUserName(address, authorization);
      return userName.isPresent()
          ? routeRequest(
              exchange,
              new ExternalCatalog.Client(userName.get(), address, findSessionId(exchange)))
          : createError(
              401,
              "NotAuthorizedException",
              "log in with the name and password of a SQL user (HTTP Basic authentication or OAuth 2)");
    } catch (RuntimeException exception) {
      QueryException failure = QueryException.from(exception);
      if (failure.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("A request to the REST catalog failed", exception);
      }
      return createError(failure);
    }
  }

  private static @Nullable String findSessionId(HttpExchange exchange) {
    String id = exchange.getRequestHeaders().getFirst(SESSION_HEADER);
    return id != null && id.length() <= MAX_SESSION_ID_LENGTH ? id : null;
  }

  private Reply routeRequest(HttpExchange exchange, ExternalCatalog.Client client)
      throws IOException {
    // Routes have the form "GET /v1/namespaces/*/tables/*".
    List<String> segments =
        Splitter.on('/')
            .omitEmptyStrings()
            .splitToStream(exchange.getRequestURI().getRawPath().substring(PATH_PREFIX.length()))
            .map(IcebergRestCatalog::decodeName)
            .toList();
    boolean isHead = exchange.getRequestMethod().equals("HEAD");
    StringBuilder route =
        new StringBuilder(isHead ? "GET" : exchange.getRequestMethod()).append(' ');
    for (int i = 0; i < segments.size(); i++) {
      route
          .append('/')
          .append(
              i > 0 && i % 2 == 0 && segments.get(1).equals("namespaces")
                  ? "*"
                  : URLEncoder.encode(segments.get(i), UTF_8));
    }
    String body = readBody(exchange, MAX_BODY_BYTES);
    return switch (route.toString()) {
      case "GET /v1/config" ->
          Reply.ofJson(
              200,
              Map.of(
                  "defaults",
                  Map.of(),
                  "overrides",
                  Map.of("header." + SESSION_HEADER, UUID.randomUUID().toString()),
                  "endpoints",
                  ENDPOINTS));
      case "GET /v1/namespaces" -> listNamespaces(exchange.getRequestURI());
      case "GET /v1/namespaces/*" -> loadNamespace(segments.get(2), isHead);
      case "GET /v1/namespaces/*/tables" -> listTables(segments.get(2));
      case "GET /v1/namespaces/*/tables/*" -> {
        if (isHead) {
          catalog.checkTableExists(client, segments.get(2), segments.get(4));
          yield NO_CONTENT;
        }
        // Iceberg's Java library omits the parameter when it refreshes a table.
        boolean isRefresh =
            QueryParameters.findValue(exchange.getRequestURI(), "snapshots").isEmpty();
        yield loadTable(client, segments.get(2), segments.get(4), isRefresh);
      }
      case "GET /v1/namespaces/*/views/*" -> {
        if (isHead) {
          catalog.recordViewCheck(client, new QualifiedName(segments.get(2), segments.get(4)));
        }
        yield createError(404, "NoSuchViewException", "the catalog has no Iceberg views");
      }
      case "POST /v1/namespaces/*/tables/*/metrics" -> {
        JsonNode report = parseJson(body);
        if (report.path("report-type").asString("").equals("scan-report")) {
          catalog.recordScan(
              client,
              new QualifiedName(segments.get(2), segments.get(4)),
              new ExternalCatalog.ScanReport(
                  report.path("snapshot-id").asLong(-1),
                  report.at("/metrics/result-data-files/value").asLong(0),
                  report.at("/metrics/total-file-size-in-bytes/value").asLong(0),
                  report
                      .path("projected-field-names")
                      .valueStream()
                      .anyMatch(name -> name.asString("").equals("_file"))));
        }
        yield NO_CONTENT;
      }
      case "POST /v1/namespaces" -> {
        String schemaName = parseSchemaName(parseJson(body));
        catalog.createSchema(client, schemaName);
        yield describeNamespace(schemaName);
      }
      case "DELETE /v1/namespaces/*" -> {
        catalog.dropSchema(client, segments.get(2));
        yield NO_CONTENT;
      }
      case "POST /v1/namespaces/*/tables" -> createTable(client, segments.get(2), body);
      case "POST /v1/namespaces/*/tables/*" -> {
        catalog.updateTable(client, new QualifiedName(segments.get(2), segments.get(4)), body);
        yield loadCommittedTable(client, segments.get(2), segments.get(4));
      }
      case "DELETE /v1/namespaces/*/tables/*" -> {
        catalog.dropTable(client, new QualifiedName(segments.get(2), segments.get(4)));
        yield NO_CONTENT;
      }
      case "POST /v1/tables/rename" -> {
        JsonNode request = parseJson(body);
        catalog.renameTable(
            client,
            parseTableName(request.path("source")),
            parseTableName(request.path("destination")));
        yield NO_CONTENT;
      }
      default -> createError(404, "RESTException", "the catalog has no such endpoint");
    };
  }

  private static String readBody(HttpExchange exchange, int maxBytes) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(maxBytes + 1);
    if (body.length > maxBytes) {
      throw createInvalidRequest("its body exceeds %d bytes".formatted(maxBytes));
    }
    return new String(body, UTF_8);
  }

  private static QueryException createInvalidRequest(String problem) {
    return new QueryException(SqlState.INVALID_PARAMETER_VALUE, "invalid request: " + problem);
  }

  private static JsonNode parseJson(String body) {
    try {
      return JSON.readTree(body);
    } catch (JacksonException failure) {
      throw createInvalidRequest(failure.getOriginalMessage());
    }
  }

  private static String parseName(JsonNode name) {
    if (!name.isString() || name.asString().isEmpty() || name.asString().indexOf(0) >= 0) {
      throw createInvalidRequest("a name must be a string that is not empty and has no NUL");
    }
    return name.asString();
  }

  private static String parseSchemaName(JsonNode identifier) {
    if (identifier.path("namespace").size() > 1) {
      throw QueryException.createUnsupported("nested namespaces");
    }
    return parseName(identifier.path("namespace").path(0));
  }

  private static QualifiedName parseTableName(JsonNode identifier) {
    return new QualifiedName(parseSchemaName(identifier), parseName(identifier.path("name")));
  }

  private Reply createTable(ExternalCatalog.Client client, String schemaName, String body) {
    JsonNode request = parseJson(body);
    if (request.path("stage-create").asBoolean(false)) {
      return Reply.ofJson(
          200, Map.of("metadata", new RawValue(catalog.prepareTable(client, schemaName, body))));
    }
    String tableName = parseName(request.path("name"));
    catalog.createTable(client, new QualifiedName(schemaName, tableName), body);
    return loadCommittedTable(client, schemaName, tableName);
  }

  /** A status below 500 would tell the client that its commit has failed. */
  private Reply loadCommittedTable(
      ExternalCatalog.Client client, String schemaName, String tableName) {
    try {
      return loadTable(client, schemaName, tableName, false);
    } catch (QueryException failure) {
      return createError(
          500,
          "CommitStateUnknownException",
          "the commit succeeded, but the table could not be loaded: " + failure.getMessage());
    }
  }

  private Reply listNamespaces(URI uri) {
    Optional<String> parent =
        QueryParameters.findValue(uri, "parent").filter(name -> !name.isEmpty());
    parent.ifPresent(catalog::checkSchemaExists);
    List<String> names = parent.isPresent() ? List.of() : catalog.listSchemas();
    return Reply.ofJson(200, Map.of("namespaces", names.stream().map(List::of).toList()));
  }

  private Reply loadNamespace(String schemaName, boolean isHead) {
    catalog.checkSchemaExists(schemaName);
    return isHead ? NO_CONTENT : describeNamespace(schemaName);
  }

  private static Reply describeNamespace(String schemaName) {
    return Reply.ofJson(200, Map.of("namespace", List.of(schemaName), "properties", Map.of()));
  }

  private Reply listTables(String schemaName) {
    return Reply.ofJson(
        200,
        Map.of(
            "identifiers",
            catalog.listTables(schemaName).stream()
                .map(name -> Map.of("namespace", List.of(schemaName), "name", name))
                .toList()));
  }

  private Reply loadTable(
      ExternalCatalog.Client client, String schemaName, String tableName, boolean isRefresh) {
    ExternalCatalog.TableVersion version =
        catalog.loadTable(client, schemaName, tableName, isRefresh);
    return Reply.ofJson(
        200,
        Map.of(
            "metadata-location", version.metadataLocation(),
            "metadata", new RawValue(version.metadataJson()),
            "config", Map.of()));
  }

  /** Iceberg's Java client encodes a space as a plus sign, also in a path. */
  private static String decodeName(String encodedName) {
    return URLDecoder.decode(encodedName, UTF_8);
  }

  /** After a status of 500 or more, a client treats the outcome of its commit as unknown. */
  private static Reply createError(QueryException failure) {
    String message = failure.getMessage();
    return switch (failure.getSqlState()) {
      case INSUFFICIENT_PRIVILEGE -> createError(403, "ForbiddenException", message);
      case INVALID_SCHEMA_NAME -> createError(404, "NoSuchNamespaceException", message);
      case UNDEFINED_TABLE -> createError(404, "NoSuchTableException", message);
      case DUPLICATE_TABLE, DUPLICATE_SCHEMA -> createError(409, "AlreadyExistsException", message);
      case SERIALIZATION_FAILURE -> createError(409, "CommitFailedException", message);
      case INTERNAL_ERROR, STATEMENT_COMPLETION_UNKNOWN ->
          createError(500, "RESTException", message);
      default ->
          CLIENT_ERROR_CLASSES.contains(failure.getSqlState().getCode().substring(0, 2))
              ? createError(400, "BadRequestException", message)
              : createError(503, "ServiceUnavailableException", message);
    };
  }

  private static Reply createError(int status, String type, String message) {
    return Reply.ofJson(
        status, Map.of("error", Map.of("message", message, "type", type, "code", status)));
  }
}
