package io.crossdock.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.util.RawValue;

/**
 * The read operations of the Iceberg REST catalog protocol. A namespace is a schema, and has no
 * children. Lists are never paged, which the protocol permits.
 */
final class IcebergRestCatalog {
  static final String PATH_PREFIX = "/iceberg/";

  /** A client does not call the endpoints that are absent here, such as those for views. */
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

  private static final Reply NO_CONTENT = new Reply(204, "application/json", new byte[0]);

  private final ExternalCatalog catalog;

  IcebergRestCatalog(ExternalCatalog catalog) {
    this.catalog = catalog;
  }

  /** Answers a request of the authenticated user {@code userName}. */
  Reply createReply(String method, URI uri, String userName) {
    if (!method.equals("GET") && !method.equals("HEAD")) {
      return createError(403, "the catalog is read-only; change tables with SQL");
    }
    // Routes have the form "v1/namespaces/*/tables/*".
    List<String> segments =
        Splitter.on('/')
            .omitEmptyStrings()
            .splitToList(uri.getRawPath().substring(PATH_PREFIX.length()));
    StringBuilder route = new StringBuilder();
    for (int i = 0; i < segments.size(); i++) {
      route.append('/').append(i > 0 && i % 2 == 0 ? "*" : segments.get(i));
    }
    boolean isHead = method.equals("HEAD");
    try {
      return switch (route.toString()) {
        case "/v1/config" ->
            Reply.ofJson(
                200, Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS));
        case "/v1/namespaces" -> listNamespaces(uri);
        case "/v1/namespaces/*" -> loadNamespace(decodeName(segments.get(2)), isHead);
        case "/v1/namespaces/*/tables" -> listTables(decodeName(segments.get(2)));
        case "/v1/namespaces/*/tables/*" ->
            loadTable(userName, decodeName(segments.get(2)), decodeName(segments.get(4)), isHead);
        default -> createError(404, "the catalog has no such endpoint");
      };
    } catch (QueryException failure) {
      if (failure.getSqlState() == SqlState.INVALID_SCHEMA_NAME) {
        return createError(404, "NoSuchNamespaceException", failure.getMessage());
      } else if (failure.getSqlState() == SqlState.UNDEFINED_TABLE) {
        return createError(404, "NoSuchTableException", failure.getMessage());
      }
      throw failure;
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
    return isHead
        ? NO_CONTENT
        : Reply.ofJson(200, Map.of("namespace", List.of(schemaName), "properties", Map.of()));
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

  private Reply loadTable(String userName, String schemaName, String tableName, boolean isHead) {
    if (isHead) {
      catalog.checkTableExists(schemaName, tableName);
      return NO_CONTENT;
    }
    ExternalCatalog.TableVersion version = catalog.loadTable(userName, schemaName, tableName);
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

  /** Returns an error in the protocol's format. */
  static Reply createError(int status, String message) {
    String type =
        switch (status) {
          case 401 -> "NotAuthorizedException";
          case 403 -> "ForbiddenException";
          case 503 -> "ServiceUnavailableException";
          default -> "RESTException";
        };
    return createError(status, type, message);
  }

  private static Reply createError(int status, String type, String message) {
    return Reply.ofJson(
        status, Map.of("error", Map.of("message", message, "type", type, "code", status)));
  }
}
