package io.crossdock.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.master.session.SessionFactory;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** The connection settings of a local cluster, as environment variables. */
public final class ClusterEnvironment {
  private ClusterEnvironment() {}

  public static Map<String, String> readVariables(Path clusterDirectory) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
    ClusterSpec spec = directory.readSpec();
    String password = directory.readSecret(ClusterDirectory.Secret.ADMIN_PASSWORD);
    Map<String, String> variables = new LinkedHashMap<>();
    variables.put("PGHOST", spec.joinNodes(NodeRole.MASTER, spec::getHost));
    variables.put(
        "PGPORT",
        spec.joinNodes(
            NodeRole.MASTER, node -> Integer.toString(spec.getPort(Endpoint.SQL, node))));
    variables.put("PGUSER", EngineNodes.ADMIN_USER);
    variables.put("PGPASSWORD", password);
    variables.put("PGDATABASE", SessionFactory.DATABASE_NAME);
    if (spec.isDistributed()) {
      // 'cluster create' has required --allow-plaintext.
      variables.put("PGSSLMODE", "prefer");
    }
    variables.put(
        "CROSSDOCK_JDBC_URL",
        "jdbc:postgresql://%s/%s?user=%s&password=%s"
            .formatted(
                spec.joinAddresses(Endpoint.SQL),
                SessionFactory.DATABASE_NAME,
                EngineNodes.ADMIN_USER,
                URLEncoder.encode(password, UTF_8)));
    variables.put(
        "CROSSDOCK_HTTP_URL",
        "http://" + spec.getAddress(Endpoint.HTTP, spec.listNodes(NodeRole.MASTER).getFirst()));
    variables.put("KAFKA_BOOTSTRAP_SERVERS", spec.joinAddresses(Endpoint.KAFKA));
    if (spec.blobStore() == ClusterSpec.BlobStoreKind.GARAGE) {
      variables.put("CROSSDOCK_S3_ENDPOINTS", GarageNodes.joinEndpoints(spec));
      variables.put(
          "CROSSDOCK_S3_ACCESS_KEY_ID_FILE",
          directory.getSecretFile(ClusterDirectory.Secret.S3_ACCESS_KEY_ID).toString());
      variables.put(
          "CROSSDOCK_S3_SECRET_ACCESS_KEY_FILE",
          directory.getSecretFile(ClusterDirectory.Secret.S3_SECRET_ACCESS_KEY).toString());
    }
    return variables;
  }
}
