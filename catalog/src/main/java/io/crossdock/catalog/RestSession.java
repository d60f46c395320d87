package io.crossdock.catalog;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;

/** A REST catalog, through Iceberg's client, which pages, retries and refreshes its token. */
final class RestSession implements CatalogSession {
  private static final Map<String, String> FIXED_PROPERTIES =
      Map.of(
          "rest.client.connection-timeout-ms", "10000",
          "rest.client.socket-timeout-ms", "60000",
          "rest.client.max-retries", "3",
          "rest-metrics-reporting-enabled", "false");

  private final RESTSessionCatalog session;

  RestSession(String name, Map<String, String> properties, FileIO fileIo) throws IOException {
    session =
        new RESTSessionCatalog(
            config ->
                HTTPClient.builder(config)
                    .uri(config.get(CatalogProperties.URI))
                    .withHeaders(RESTUtil.configHeaders(config))
                    .build(),
            (_, _) -> fileIo);
    Map<String, String> allProperties = new HashMap<>(FIXED_PROPERTIES);
    allProperties.putAll(properties);
    try {
      session.initialize(name, allProperties);
    } catch (RuntimeException failure) {
      session.close();
      throw failure;
    }
  }

  @Override
  public Table loadTable(String namespace, String name) {
    return session.loadTable(
        SessionContext.createEmpty(),
        TableIdentifier.of(Namespace.of(namespace.split("\\.", -1)), name));
  }

  @Override
  public Map<String, List<String>> listTables() {
    Map<String, List<String>> names = new TreeMap<>();
    collectTables(session.asCatalog(SessionContext.createEmpty()), Namespace.empty(), names);
    return names;
  }

  private static void collectTables(
      Catalog catalog, Namespace parent, Map<String, List<String>> names) {
    for (Namespace namespace : ((SupportsNamespaces) catalog).listNamespaces(parent)) {
      if (namespace.length() > parent.length() && !names.containsKey(namespace.toString())) {
        names.put(
            namespace.toString(),
            catalog.listTables(namespace).stream().map(TableIdentifier::name).toList());
        collectTables(catalog, namespace, names);
      }
    }
  }

  @Override
  public void close() throws IOException {
    session.close();
  }
}
