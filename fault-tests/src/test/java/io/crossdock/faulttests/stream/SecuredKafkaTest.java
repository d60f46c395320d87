package io.crossdock.faulttests.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import io.crossdock.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads from a broker of its own, through a listener that requires TLS and SASL. */
class SecuredKafkaTest {
  private static final String PASSWORD = "correct-horse-battery";
  private static final String KEYSTORE_PASSWORD = "test-keystore";
  private static final int BROKER_STARTUP_TIMEOUT_MILLIS = 180_000;

  @TempDir Path directory;

  @Test
  void readsWithSaslOverTlsAndReportsRejectedLogins() throws Exception {
    int basePort = TestPorts.takeBasePort();
    String plaintextAddress = "127.0.0.1:" + basePort;
    String securedAddress = "127.0.0.1:" + (basePort + 1);
    String controllerAddress = "127.0.0.1:" + (basePort + 2);
    String certificate = createKeystore();
    try (TestCluster cluster = TestCluster.start("secured-kafka", "--masters=1", "--workers=1")) {
      Process broker = startBroker(cluster, plaintextAddress, securedAddress, controllerAddress);
      try {
        prepareTopic(plaintextAddress);
        cluster.executeSql(
            "CREATE SECRET right_password AS '%s'".formatted(PASSWORD),
            "CREATE SECRET wrong_password AS 'not-%s'".formatted(PASSWORD));
        String trust =
            ", \"properties.ssl.truststore.type\" = 'PEM', \"properties.ssl.truststore.certificates\" = '%s'"
                .formatted(certificate);
        createView(cluster, "plain", securedAddress, "right_password" + trust);
        createView(
            cluster,
            "scram",
            securedAddress,
            "right_password, \"properties.sasl.mechanism\" = 'SCRAM-SHA-256'" + trust);
        assertThatThrownBy(
                () -> createView(cluster, "rejected", securedAddress, "wrong_password" + trust))
            .hasMessageContaining("Authentication failed")
            .hasMessageNotContaining(PASSWORD);
        assertThatThrownBy(() -> createView(cluster, "untrusted", securedAddress, "right_password"))
            .hasMessageContaining("handshake");

        for (String source : List.of("plain", "scram")) {
          TestCluster.waitUntil(
              source + " is read",
              () ->
                  cluster
                      .queryRows("SELECT * FROM %s_view".formatted(source))
                      .equals(List.of("7")));
          assertThat(cluster.queryRows("SELECT v FROM " + source)).containsExactly("7");
        }
        cluster.executeSql(
            "ALTER SECRET wrong_password AS '%s'".formatted(PASSWORD),
            "BEGIN; CREATE MATERIALIZED VIEW rejected_view AS SELECT sum(v) FROM rejected; PAUSE JOB rejected_view; COMMIT",
            "ALTER SECRET wrong_password AS 'not-%s'".formatted(PASSWORD),
            "RESUME JOB rejected_view");
        assertThat(waitForError(cluster, "rejected_view"))
            .containsIgnoringCase("authentication failed");
        cluster.executeSql(
            "ALTER SECRET wrong_password AS '%s'".formatted(PASSWORD.replace("'", "''")));
        TestCluster.waitUntil(
            "the source uses the changed secret",
            () -> cluster.queryRows("SELECT * FROM rejected_view").equals(List.of("7")));
        assertThat(cluster.queryRows("EXPLAIN SELECT * FROM plain"))
            .noneMatch(line -> line.contains(PASSWORD));
        assertThat(cluster.queryRows("SELECT sql, error FROM system.jobs"))
            .noneMatch(line -> line.contains(PASSWORD));
        try (Stream<Path> logs = Files.list(cluster.getCommands().getDirectory().resolve("logs"))) {
          assertThat(logs)
              .allSatisfy(log -> assertThat(Files.readString(log)).doesNotContain(PASSWORD));
        }
        cluster.executeSql(
            "CREATE JOB copy AS CREATE TABLE copied AS SELECT * FROM plain", "WAIT FOR JOB copy");
        cluster.getCommands().stopCluster();
        try (Stream<Path> files =
            Files.walk(cluster.getCommands().getDirectory().resolve("nodes"))) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            assertThat(Files.readString(file, ISO_8859_1).contains(PASSWORD))
                .as("%s contains the password", file)
                .isFalse();
          }
        }
      } finally {
        broker.destroyForcibly().waitFor();
      }
    }
  }

  private static void createView(
      TestCluster cluster, String source, String address, String secretAndOptions)
      throws SQLException {
    cluster.executeSql(
        "CREATE SOURCE %s (v INTEGER) WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'secured', sasl_username = 'etl', sasl_password = SECRET %s)"
            .formatted(source, address, secretAndOptions),
        "CREATE MATERIALIZED VIEW %1$s_view AS SELECT sum(v) AS total FROM %1$s".formatted(source));
  }

  private static String waitForError(TestCluster cluster, String view) throws Exception {
    List<String> errors = new ArrayList<>();
    TestCluster.waitUntil(
        view + " reports an error",
        () ->
            errors.addAll(
                cluster.queryRows(
                    "SELECT error FROM system.jobs WHERE name = '%s' AND error IS NOT NULL"
                        .formatted(view))));
    return errors.getFirst();
  }

  private static void prepareTopic(String address) throws Exception {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers", address, "default.api.timeout.ms", BROKER_STARTUP_TIMEOUT_MILLIS);
    try (Admin admin = Admin.create(properties);
        KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      admin.createTopics(List.of(new NewTopic("secured", 1, (short) 1))).all().get();
      admin
          .alterUserScramCredentials(
              List.of(
                  new UserScramCredentialUpsertion(
                      "etl",
                      new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096),
                      PASSWORD)))
          .all()
          .get();
      producer.send(StreamFixture.createRecord("secured", 0, "{'v': 7}")).get();
    }
  }

  /** Creates a self-signed key for the loopback address, and returns its certificate as PEM. */
  private String createKeystore() throws Exception {
    runKeytool("-genkeypair", "-keyalg", "EC", "-dname", "CN=broker", "-ext", "SAN=IP:127.0.0.1");
    runKeytool("-exportcert", "-rfc", "-file", directory.resolve("broker.pem").toString());
    return Files.readString(directory.resolve("broker.pem"));
  }

  private void runKeytool(String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                getJdkProgram("keytool"),
                "-keystore",
                directory.resolve("broker.p12").toString(),
                "-storepass",
                KEYSTORE_PASSWORD,
                "-alias",
                "broker"));
    command.addAll(List.of(arguments));
    CommandResult result = CommandResult.runCommand(new ProcessBuilder(command), "");
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  private Process startBroker(
      TestCluster cluster, String plaintextAddress, String securedAddress, String controllerAddress)
      throws IOException {
    String listeners = "PLAINTEXT://%s,SASL_SSL://%s".formatted(plaintextAddress, securedAddress);
    Path config =
        Files.write(
            directory.resolve("broker.properties"),
            List.of(
                "process.roles=broker,controller",
                "node.id=1",
                "controller.quorum.voters=1@" + controllerAddress,
                "controller.listener.names=CONTROLLER",
                "listeners=" + listeners + ",CONTROLLER://" + controllerAddress,
                "advertised.listeners=" + listeners,
                "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL",
                "log.dirs=" + directory.resolve("data"),
                "ssl.keystore.type=PKCS12",
                "ssl.keystore.location=" + directory.resolve("broker.p12"),
                "ssl.keystore.password=" + KEYSTORE_PASSWORD,
                "sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256",
                "listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_etl=\""
                    + PASSWORD
                    + "\";",
                "listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;"));
    String classPath =
        cluster.getCommands().getDirectory().resolve("lib/broker").resolve("*").toString();
    return new ProcessBuilder(
            getJdkProgram("java"),
            "-Xmx512m",
            "-cp",
            classPath,
            "io.crossdock.broker.BrokerMain",
            config.toString(),
            Uuid.randomUuid().toString())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("broker.log").toFile())
        .start();
  }

  private static String getJdkProgram(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }
}
