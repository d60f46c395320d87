package io.crossdock.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves health, metrics, the web UI, its API and the Iceberg REST catalog. All but health need a
 * SQL user's password.
 */
public final class WebServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WebServer.class);
  private static final int MAX_BODY_BYTES = 1_024;
  private static final String CANCEL_PATH = "/api/cancel";

  /** A browser sends this header only from the UI's own origin, which prevents request forgery. */
  private static final String FORGERY_GUARD_HEADER = "X-Requested-With";

  private final HttpServer server;
  private final SessionFactory sessionFactory;
  private final IcebergRestCatalog restCatalog;
  private final Supplier<MasterHealth> healthSupplier;

  private WebServer(
      HttpServer server,
      SessionFactory sessionFactory,
      ExternalCatalog catalog,
      Supplier<MasterHealth> healthSupplier) {
    restCatalog = new IcebergRestCatalog(catalog, sessionFactory);
    this.server = server;
    this.sessionFactory = sessionFactory;
    this.healthSupplier = healthSupplier;
  }

  /** Serves HTTPS if {@code tlsContext} is not null. */
  public static WebServer start(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      SessionFactory sessionFactory,
      ExternalCatalog catalog,
      Supplier<MasterHealth> healthSupplier)
      throws IOException {
    HttpServer server =
        tlsContext == null ? HttpServer.create(address, 0) : HttpsServer.create(address, 0);
    if (server instanceof HttpsServer httpsServer) {
      httpsServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
    }
    WebServer webServer = new WebServer(server, sessionFactory, catalog, healthSupplier);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", webServer::handleExchange);
    server.start();
    return webServer;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply = createReply(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      if (reply.status() == 401) {
        headers.set("WWW-Authenticate", "Basic realm=\"Crossdock\", charset=\"UTF-8\"");
      }
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD") && reply.body().length > 0;
      exchange.sendResponseHeaders(reply.status(), hasBody ? reply.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(reply.body());
      }
    }
  }

  private Reply createReply(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    Set<String> allowedMethods = path.equals(CANCEL_PATH) ? Set.of("POST") : Set.of("GET", "HEAD");
    if (exchange.getRequestURI().getRawPath().startsWith(IcebergRestCatalog.PATH_PREFIX)) {
      return restCatalog.createReply(exchange);
    }
    if (!allowedMethods.contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", String.join(", ", allowedMethods));
      return Reply.ofError(405, "method not allowed");
    }
    if (path.equals("/health")) {
      return readHealth(exchange);
    }
    try (SessionClient client =
        SessionClient.logIn(
                sessionFactory,
                exchange.getRemoteAddress().getAddress().getHostAddress(),
                exchange.getRequestHeaders().getFirst("Authorization"))
            .orElse(null)) {
      if (client == null) {
        return Reply.ofError(
            401, "log in with the name and password of a SQL user (HTTP Basic authentication)");
      }
      return routeRequest(path, exchange, client);
    } catch (RuntimeException exception) {
      QueryException error = QueryException.from(exception);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("An HTTP request failed", exception);
      }
      int status =
          switch (error.getSqlState()) {
            case INSUFFICIENT_PRIVILEGE -> 403;
            case UNDEFINED_OBJECT, UNDEFINED_TABLE -> 404;
            case SYNTAX_ERROR, WRONG_OBJECT_TYPE, FEATURE_NOT_SUPPORTED -> 400;
            case INTERNAL_ERROR -> 500;
            default -> 503;
          };
      return Reply.ofError(status, error.getMessage());
    }
  }

  private Reply readHealth(HttpExchange exchange) {
    Long minIncarnation = Longs.tryParse(getParameter(exchange, "min_incarnation", "0"));
    if (minIncarnation == null) {
      return Reply.ofError(400, "the parameter min_incarnation must be an integer");
    }
    MasterHealth health = healthSupplier.get();
    return Reply.ofJson(
        health.isReady() ? 200 : 503,
        Map.of(
            "status",
            health.isReady() ? "ready" : "unavailable",
            "worker_count",
            health.workerIncarnations().stream().filter(value -> value >= minIncarnation).count()));
  }

  private static Reply routeRequest(String path, HttpExchange exchange, SessionClient client)
      throws IOException {
    return switch (path) {
      case "/" -> Reply.ofResource("index.html", "text/html");
      case "/app.js",
          "/dom.js",
          "/format.js",
          "/jobs.js",
          "/load.js",
          "/nodes.js",
          "/projections.js",
          "/stages.js",
          "/streams.js" ->
          Reply.ofResource(path.substring(1), "text/javascript");
      case "/app.css" -> Reply.ofResource("app.css", "text/css");
      case "/metrics" ->
          new Reply(
              200,
              PrometheusMetrics.CONTENT_TYPE,
              PrometheusMetrics.renderMetrics(client::readSystemTable).getBytes(UTF_8));
      case "/api/jobs" -> Reply.ofJson(200, JobPage.selectJobs(client.readSystemTable("jobs"), 0));
      case "/api/job_page" -> readJobPage(exchange, client);
      case "/api/job_stages" -> readJobStages(getParameter(exchange, "job_id", ""), client);
      case "/api/user" -> Reply.ofJson(200, client.readUser());
      case "/api/nodes",
          "/api/stages",
          "/api/load_samples",
          "/api/tasks",
          "/api/checkpoints",
          "/api/projections",
          "/api/source_offsets",
          "/api/streams" ->
          Reply.ofJson(200, client.readSystemTable(path.substring("/api/".length())));
      case CANCEL_PATH -> cancelJob(exchange, client);
      default -> Reply.ofError(404, "not found");
    };
  }

  private static String getParameter(HttpExchange exchange, String name, String defaultValue) {
    return QueryParameters.findValue(exchange.getRequestURI(), name).orElse(defaultValue);
  }

  private static Reply readJobPage(HttpExchange exchange, SessionClient client) {
    Integer pageIndex = Ints.tryParse(getParameter(exchange, "page", "0"));
    if (pageIndex == null || pageIndex < 0) {
      return Reply.ofError(400, "the parameter page must be a non-negative integer");
    }
    return Reply.ofJson(
        200,
        JobPage.buildPage(
            client.readSystemTable("jobs"),
            client.readSystemTable("job_runs"),
            getParameter(exchange, "state", ""),
            getParameter(exchange, "search", ""),
            pageIndex));
  }

  /** Returns the finished stages and then the active ones, of all runs and queries of the job. */
  private static Reply readJobStages(String jobId, SessionClient client) {
    // In this order, a job that ends between the two reads is in both results and not in neither.
    List<Map<String, @Nullable Object>> activeStages = client.readSystemTable("stages");
    return Reply.ofJson(
        200,
        Stream.concat(client.readSystemTable("finished_stages").stream(), activeStages.stream())
            .filter(stage ->
                stage.get("job_id") instanceof String id
                    && (id.equals(jobId) || id.startsWith(jobId + ".")))
            .toList());
  }

  /** The body is a job's name or id. */
  private static Reply cancelJob(HttpExchange exchange, SessionClient client) throws IOException {
    if (!exchange.getRequestHeaders().containsKey(FORGERY_GUARD_HEADER)) {
      return Reply.ofError(403, "the header " + FORGERY_GUARD_HEADER + " is required");
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      return Reply.ofError(413, "the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    return client
        .cancelJob(new String(body, UTF_8))
        .map(reason -> Reply.ofError(409, reason))
        .orElseGet(() -> Reply.ofJson(200, Map.of("status", "cancelled")));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
