package io.crossdock.compatibilitytests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import io.crossdock.testing.TestPorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LdapLoginTest {
  private static final String SLAPD = "/usr/sbin/slapd";

  @Test
  void verifiesTheMembersOfTheLdapRoleWithOpenLdap(@TempDir Path directory) throws Exception {
    Prerequisites.requireProgram("test -x " + SLAPD, "slapd");
    Path configFile =
        Files.writeString(
            directory.resolve("slapd.conf"),
            """
            include /etc/ldap/schema/core.schema
            allow bind_anon_dn
            database ldif
            suffix "o=freight"
            directory %s
            """
                .formatted(Files.createDirectory(directory.resolve("data"))));
    String entries =
        "dn: o=freight\nobjectClass: organization\no: freight\n"
            + Stream.of("ana", "bo")
                .map(
                    "\ndn: cn=%1$s,o=freight\nobjectClass: person\ncn: %1$s\nsn: %1$s\nuserPassword: directory\n"
                        ::formatted)
                .collect(Collectors.joining());
    CommandResult load =
        CommandResult.runCommand(
            new ProcessBuilder(SLAPD, "-T", "add", "-f", configFile.toString()), entries);
    assertThat(load.exitCode()).as(load.errorOutput()).isZero();
    String url = "ldap://127.0.0.1:" + TestPorts.takeFreePort();
    // The server allocates memory for every permitted file descriptor.
    Process server =
        new ProcessBuilder(
                "prlimit",
                "--nofile=1024",
                SLAPD,
                "-d",
                "0",
                "-f",
                configFile.toString(),
                "-h",
                url)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("slapd.log").toFile())
            .start();
    try (TestCluster cluster =
        TestCluster.startIn(
            directory.resolve("cluster"),
            List.of(
                "--base-port=" + TestPorts.takeBasePort(),
                "--brokers=0",
                "--masters=1",
                "--workers=1",
                "--master-setting=ldap-urls=" + url,
                "--master-setting=ldap-user-dn=cn={user},o=freight"))) {
      cluster.executeSql(
          "CREATE ROLE ldap_users",
          "CREATE USER ana PASSWORD 'local' IN ROLE ldap_users",
          "CREATE USER bo");
      TestCluster.waitUntil(
          "ana can log in", () -> tryLogIn(cluster, "ana", "directory").equals("00000"));
      assertThat(
              List.of(
                  tryLogIn(cluster, "ana", "local"),
                  tryLogIn(cluster, "ana", ""),
                  tryLogIn(cluster, "bo", "directory")))
          .containsOnly("28P01");
      assertThat(
              List.of(
                  requestUser(cluster, "ana:directory"),
                  requestUser(cluster, "ana:"),
                  requestUser(cluster, "bo:directory")))
          .containsExactly(200, 401, 401);
      String token = requestToken(cluster, "ana", "directory");
      assertThat(listNamespaces(cluster, token)).isEqualTo(200);
      cluster.executeSql("REVOKE ldap_users FROM ana");
      assertThat(listNamespaces(cluster, token)).isEqualTo(401);
      String localToken = requestToken(cluster, "ana", "local");
      cluster.executeSql("GRANT ldap_users TO ana");
      assertThat(listNamespaces(cluster, localToken)).isEqualTo(401);
      assertThat(listNamespaces(cluster, token)).isEqualTo(200);

      server.destroyForcibly().waitFor();
      assertThat(tryLogIn(cluster, "ana", "directory")).isEqualTo("57P03");
      assertThat(listNamespaces(cluster, token)).as("each request binds again").isEqualTo(503);
      assertThat(
              cluster.queryRows(
                  "SELECT DISTINCT kind, client_address, outcome, sql_state FROM system.audit_log WHERE user_name = 'bo' ORDER BY 1"))
          .containsExactly("http_login|127.0.0.1|failed|28P01", "login|127.0.0.1|failed|28P01");
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static String tryLogIn(TestCluster cluster, String userName, String password) {
    try (Connection _ =
        DriverManager.getConnection(
            cluster.getJdbcUrl().replaceFirst("[?].*", ""), userName, password)) {
      return "00000";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static String requestToken(TestCluster cluster, String userName, String password)
      throws Exception {
    String form =
        "grant_type=client_credentials&client_id=%s&client_secret=%s".formatted(userName, password);
    String reply =
        sendRequest(
                createRequest(cluster, "/iceberg/v1/oauth/tokens")
                    .POST(HttpRequest.BodyPublishers.ofString(form)))
            .body();
    return Pattern.compile("\"access_token\" *: *\"([^\"]+)")
        .matcher(reply)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private static int listNamespaces(TestCluster cluster, String token) throws Exception {
    return sendRequest(
            createRequest(cluster, "/iceberg/v1/namespaces")
                .header("Authorization", "Bearer " + token))
        .statusCode();
  }

  private static int requestUser(TestCluster cluster, String credentials) throws Exception {
    return sendRequest(
            createRequest(cluster, "/api/user")
                .header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8))))
        .statusCode();
  }

  private static HttpRequest.Builder createRequest(TestCluster cluster, String path) {
    return HttpRequest.newBuilder(
        URI.create(cluster.getEnvironment().get("CROSSDOCK_HTTP_URL") + path));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
