package io.crossdock.faulttests.promises;

import static io.crossdock.faulttests.promises.IsolatedNode.runScript;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;

/**
 * Three masters, three workers, Kafka and Garage as {@link IsolatedNode}s on one bridge. The
 * processes and disks end with the namespaces of the calling JVM.
 */
final class IsolatedCluster {
  private static final int SQL_PORT = 30_000;
  private static final int NODE_PORT = 30_001;
  private static final int HTTP_PORT = 30_002;
  private static final int KAFKA_PORT = 30_003;
  private static final int S3_PORT = 30_004;
  private static final int MAX_WARNING_COUNT = 20;
  private static final Path DATA_DIRECTORY = Path.of("/run/cluster");

  /** In a heap that is still growing, G1 starts a marking cycle every few seconds. */
  private static final String JVM_OPTIONS =
      "-Xms384m -Xmx384m -XX:ActiveProcessorCount=2 -XX:-UsePerfData "
          + String.join(" ", TestCluster.SHORT_RUN_JVM_OPTIONS);

  /** Saves compilation time. Workers need the optimizing compiler for the Vector API. */
  private static final String QUICK_JVM_OPTIONS = JVM_OPTIONS + " -XX:TieredStopAtLevel=1";

  private final Path logDirectory;
  private final String secret = createHexString(32);
  private final String accessKeyId = "GK" + createHexString(12);
  private final Path secretFile = DATA_DIRECTORY.resolve("secret");
  private final Path accessKeyIdFile = DATA_DIRECTORY.resolve("access-key-id");
  private final List<IsolatedNode> nodes = new ArrayList<>();
  private final List<IsolatedNode> masters;
  private final List<IsolatedNode> workers;
  private final List<IsolatedNode> brokers;
  private final List<IsolatedNode> blobStores;

  /** Starts the cluster and waits until it is healthy. */
  IsolatedCluster(Path logDirectory, String garageExecutable, int brokerCount, int blobStoreCount)
      throws Exception {
    this.logDirectory = logDirectory;
    runScript(
        """
        mount -t tmpfs run /run
        mkdir $3
        ip link set lo up
        ip link add $1 address 02:00:00:00:00:01 type bridge
        ip address add $2/24 dev $1
        ip link set $1 up
        """,
        IsolatedNode.BRIDGE,
        IsolatedNode.CLIENT_HOST,
        DATA_DIRECTORY);
    Files.writeString(secretFile, secret);
    Files.writeString(accessKeyIdFile, accessKeyId);
    masters = createNodes("master", 3);
    workers = createNodes("worker", 3);
    brokers = createNodes("broker", brokerCount);
    blobStores = createNodes("blob-store", blobStoreCount);
    startBrokers();
    startBlobStores(garageExecutable);
    startEngineNodes();
    waitUntilHealthy();
  }

  List<IsolatedNode> getNodes() {
    return nodes;
  }

  List<IsolatedNode> getMasters() {
    return masters;
  }

  List<IsolatedNode> getWorkers() {
    return workers;
  }

  List<IsolatedNode> getBrokers() {
    return brokers;
  }

  List<IsolatedNode> getBlobStores() {
    return blobStores;
  }

  static String getSqlAddress(IsolatedNode master) {
    return master.getHost() + ":" + SQL_PORT;
  }

  String getJdbcUrl() {
    return formatJdbcUrl(masters);
  }

  String getBootstrapServers() {
    return joinNodes(brokers, broker -> broker.getHost() + ":" + KAFKA_PORT);
  }

  IsolatedNode findLeader() throws Exception {
    List<IsolatedNode> leaders = new ArrayList<>();
    TestCluster.waitUntil(
        "a master is the leader",
        () -> {
          List<String> names = queryRows(masters, "SELECT name FROM system.nodes WHERE is_leader");
          masters.stream().filter(node -> names.contains(node.getName())).forEach(leaders::add);
          return !leaders.isEmpty();
        });
    return leaders.getFirst();
  }

  /**
   * Waits until each master accepts clients and sees all masters and workers. A timeout writes
   * their thread dumps.
   */
  void waitUntilHealthy() throws Exception {
    try {
      waitForAllNodes();
    } catch (AssertionError timeout) {
      writeThreadDumps();
      throw timeout;
    }
  }

  /** Writes the threads of each master and worker, also the virtual ones, beside its log. */
  void writeThreadDumps() {
    for (IsolatedNode node : Stream.concat(masters.stream(), workers.stream()).toList()) {
      try {
        node.writeThreadDump(logDirectory.resolve(node + ".threads"));
      } catch (BenchmarkException failure) {
        System.out.println(node + " has no thread dump: " + failure.getMessage());
      }
    }
  }

  /**
   * Returns the last warnings of the stream coordinators and of failed threads, the latest first.
   */
  List<String> listStreamWarnings() throws IOException {
    List<String> warnings = new ArrayList<>();
    for (IsolatedNode node : Stream.concat(masters.stream(), workers.stream()).toList()) {
      Files.readAllLines(logDirectory.resolve(node + ".log"), ISO_8859_1).stream()
          .filter(line -> line.matches("\\S+ (WARN +\\[stream-|ERROR .*Thread .* failed).*"))
          .forEach(warnings::add);
    }
    return warnings.stream().sorted(Comparator.reverseOrder()).limit(MAX_WARNING_COUNT).toList();
  }

  private void waitForAllNodes() throws Exception {
    for (IsolatedNode master : masters) {
      TestCluster.waitUntil(
          master + " sees every node",
          () ->
              queryRows(List.of(master), "SELECT name FROM system.nodes WHERE state = 'running'")
                      .size()
                  == masters.size() + workers.size());
    }
  }

  /** Returns the leader of partition 0, which must have one. */
  IsolatedNode findPartitionLeader(String topic) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", getBootstrapServers()))) {
      return brokers.get(
          admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
              .flatMap(description -> description.partitions().stream())
              .findFirst()
              .orElseThrow()
              .leader()
              .id());
    }
  }

  /** Waits until every partition of every topic is on all brokers. */
  void waitUntilBrokersInSync() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", getBootstrapServers()))) {
      TestCluster.waitUntil(
          "all Kafka replicas are in sync",
          () -> {
            try {
              return admin
                  .describeTopics(admin.listTopics().names().get())
                  .allTopicNames()
                  .get()
                  .values()
                  .stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .allMatch(partition -> partition.isr().size() == brokers.size());
            } catch (ExecutionException _) {
              return false;
            }
          });
    }
  }

  /** Returns no rows if the query fails. */
  private List<String> queryRows(List<IsolatedNode> candidates, String sql) {
    String url = formatJdbcUrl(candidates) + "&socketTimeout=30";
    try (SqlClient client = new SqlClient(() -> DriverManager.getConnection(url))) {
      return client.mapRows(sql, TestCluster::formatRow);
    } catch (SQLException _) {
      return List.of();
    }
  }

  private String formatJdbcUrl(List<IsolatedNode> candidates) {
    return "jdbc:postgresql://%s/crossdock?user=admin&password=%s"
        .formatted(joinNodes(candidates, IsolatedCluster::getSqlAddress), secret);
  }

  private List<IsolatedNode> createNodes(String role, int count) throws IOException {
    for (int number = 1; number <= count; number++) {
      nodes.add(
          new IsolatedNode(role + "-" + number, nodes.size() + 11, DATA_DIRECTORY, logDirectory));
    }
    return List.copyOf(nodes.subList(nodes.size() - count, nodes.size()));
  }

  private void startEngineNodes() throws IOException {
    for (IsolatedNode master : masters) {
      setEngineCommand(
          master,
          "master",
          "--warehouse=s3://crossdock/warehouse",
          "--admin-password-file=" + secretFile,
          "--listen-host=" + master.getHost(),
          "--sql-port=" + SQL_PORT,
          "--http-port=" + HTTP_PORT);
      master.startProcess("--startup-mode=create_cluster");
    }
    for (IsolatedNode worker : workers) {
      setEngineCommand(
          worker, "worker", "--host=" + worker.getHost(), "--port=" + NODE_PORT, "--cores=2");
      worker.startProcess();
    }
  }

  private void setEngineCommand(IsolatedNode node, String role, String... options) {
    Stream<String> commonArguments =
        Stream.of(
            LocalCluster.getLauncher(),
            role,
            "--name=" + node,
            "--data-directory=" + node.getDataDirectory(),
            "--masters="
                + joinNodes(masters, master -> master + "=" + master.getHost() + ":" + NODE_PORT),
            "--node-secret-file=" + secretFile,
            "--allow-plaintext",
            "--s3-endpoints="
                + joinNodes(blobStores, store -> "http://" + store.getHost() + ":" + S3_PORT),
            "--s3-access-key-id-file=" + accessKeyIdFile,
            "--s3-secret-access-key-file=" + secretFile);
    node.setCommand(
        Stream.concat(commonArguments, Stream.of(options)).toList(),
        Map.of("CROSSDOCK_JAVA_OPTS", workers.contains(node) ? JVM_OPTIONS : QUICK_JVM_OPTIONS));
  }

  private void startBrokers() throws IOException {
    String clusterId = Uuid.randomUuid().toString();
    for (IsolatedNode broker : brokers) {
      Path configFile = DATA_DIRECTORY.resolve(broker + ".properties");
      Files.writeString(
          configFile,
          """
          node.id=%d
          process.roles=broker,controller
          listeners=PLAINTEXT://%s:%d,CONTROLLER://%2$s:%d
          controller.listener.names=CONTROLLER
          controller.quorum.voters=%s
          log.dirs=%s
          default.replication.factor=%d
          min.insync.replicas=%d
          transaction.state.log.replication.factor=%7$d
          transaction.state.log.min.isr=%8$d
          broker.heartbeat.interval.ms=500
          broker.session.timeout.ms=6000
          log.cleaner.dedupe.buffer.size=16777216
          """
              .formatted(
                  brokers.indexOf(broker),
                  broker.getHost(),
                  KAFKA_PORT,
                  NODE_PORT,
                  joinNodes(
                      brokers,
                      voter -> brokers.indexOf(voter) + "@" + voter.getHost() + ":" + NODE_PORT),
                  broker.getDataDirectory(),
                  brokers.size(),
                  brokers.size() / 2 + 1));
      broker.setCommand(
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-cp",
              System.getenv("CROSSDOCK_LIB") + "/broker/*",
              "io.crossdock.broker.BrokerMain",
              configFile.toString(),
              clusterId),
          Map.of("JDK_JAVA_OPTIONS", QUICK_JVM_OPTIONS));
      broker.startProcess();
    }
  }

  private void startBlobStores(String executable) throws Exception {
    List<String> peers = new ArrayList<>();
    Path configFile = null;
    for (IsolatedNode store : blobStores) {
      configFile = DATA_DIRECTORY.resolve(store + ".toml");
      Files.writeString(
          configFile,
          """
          metadata_dir = "%s/metadata"
          data_dir = "%1$s/data"
          db_engine = "lmdb"
          replication_factor = %d
          compression_level = "none"
          rpc_bind_addr = "%s:%d"
          rpc_public_addr = "%3$s:%4$d"
          rpc_secret = "%s"
          rpc_timeout_msec = 3000
          rpc_ping_timeout_msec = 2000
          bootstrap_peers = [%s]
          [s3_api]
          s3_region = "us-east-1"
          api_bind_addr = "%3$s:%d"
          """
              .formatted(
                  store.getDataDirectory(),
                  blobStores.size(),
                  store.getHost(),
                  NODE_PORT,
                  secret,
                  peers.stream().map(peer -> '"' + peer + '"').collect(joining(",")),
                  S3_PORT));
      store.setCommand(
          List.of(executable, "-c", configFile.toString(), "server"),
          Map.of("RUST_LOG", "warn", "TOKIO_WORKER_THREADS", "2"));
      store.startProcess();
      peers.add(runGarage(executable, configFile, "node id --quiet").strip());
    }
    for (int index = 0; index < peers.size(); index++) {
      String nodeId = peers.get(index).substring(0, 16);
      runGarage(
          executable, configFile, "layout assign -c 1G -z zone%d %s".formatted(index, nodeId));
    }
    for (String arguments :
        List.of(
            "layout apply --version 1",
            "bucket create crossdock",
            "key import --yes " + accessKeyId + " " + secret,
            "bucket allow --read --write crossdock --key " + accessKeyId)) {
      runGarage(executable, configFile, arguments);
    }
  }

  /** Retries, because each command needs the nodes to have applied the previous one. */
  private static String runGarage(String executable, Path configFile, String arguments)
      throws Exception {
    StringBuilder output = new StringBuilder();
    TestCluster.waitUntil(
        "garage accepts a command",
        () -> {
          try {
            output.append(runScript("\"$1\" -c \"$2\" $3", executable, configFile, arguments));
            return true;
          } catch (BenchmarkException _) {
            return false;
          }
        });
    return output.toString();
  }

  private static String joinNodes(
      List<IsolatedNode> members, Function<IsolatedNode, String> formatter) {
    return members.stream().map(formatter).collect(joining(","));
  }

  private static String createHexString(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
