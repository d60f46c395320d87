package io.crossdock.frontend.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.crossdock.master.session.SessionFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/** Serves a master's HTTP endpoints. */
public final class WebServer implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();

  private final HttpServer server;
  private final Supplier<MasterHealth> healthSupplier;

  private WebServer(HttpServer server, Supplier<MasterHealth> healthSupplier) {
    this.server = server;
    this.healthSupplier = healthSupplier;
  }

  public static WebServer start(
      InetSocketAddress address,
      SessionFactory sessionFactory,
      Supplier<MasterHealth> healthSupplier)
      throws IOException {
    HttpServer server = HttpServer.create(address, 0);
    WebServer webServer = new WebServer(server, healthSupplier);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/health", webServer::sendHealth);
    server.start();
    return webServer;
  }

  private void sendHealth(HttpExchange exchange) throws IOException {
    try (exchange) {
      MasterHealth health = healthSupplier.get();
      byte[] body =
          JSON.writeValueAsBytes(
              Map.of(
                  "status",
                  health.isReady() ? "ready" : "unavailable",
                  "worker_count",
                  health.workerCount()));
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(health.isReady() ? 200 : 503, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
