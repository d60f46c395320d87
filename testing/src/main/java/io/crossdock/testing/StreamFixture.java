package io.crossdock.testing;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.query.SqlClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** A test cluster with Kafka clients for its broker. Each source has the name of its topic. */
public final class StreamFixture implements AutoCloseable {
  private final TestCluster cluster;
  private final Admin admin;
  private final KafkaProducer<byte[], byte[]> producer;

  public StreamFixture(String name, String... options) throws IOException {
    this(
        TestCluster.start(
            name,
            Stream.concat(Stream.of("--brokers=1"), Stream.of(options)).toArray(String[]::new)));
  }

  public StreamFixture(TestCluster cluster) {
    this.cluster = cluster;
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
    producer = createProducer(Map.of());
  }

  public TestCluster getCluster() {
    return cluster;
  }

  public Admin getAdmin() {
    return admin;
  }

  public KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> extraProperties) {
    Map<String, Object> properties = new HashMap<>(extraProperties);
    properties.put("bootstrap.servers", cluster.getBootstrapServers());
    properties.put("metadata.max.age.ms", 500);
    properties.put("delivery.timeout.ms", 600_000);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  public void createTopic(String topic, int partitionCount) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
    // A new partition rejects writes until its leader has opened the log, and listOffsets retries
    // until then.
    TestCluster.waitUntil(
        "topic " + topic + " has leaders",
        () ->
            admin
                .listOffsets(
                    IntStream.range(0, partitionCount)
                        .boxed()
                        .collect(
                            Collectors.toMap(
                                partition -> new TopicPartition(topic, partition),
                                _ -> OffsetSpec.latest())))
                .all()
                .toCompletionStage()
                .handle((_, failure) -> failure == null)
                .toCompletableFuture()
                .get());
  }

  /**
   * Creates a topic and its source, which has {@code columns} after an event time column {@code
   * ts}.
   */
  public void createSource(String topic, int partitionCount, String columns) throws Exception {
    createTopic(topic, partitionCount);
    executeSql(
        """
        CREATE SOURCE %s (ts TIMESTAMP, %s, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
        WITH (connector = 'kafka', bootstrap_servers = '%s', topic = '%s', format = 'json', checkpoint_interval = '300 milliseconds', on_invalid_event = 'skip')\
        """
            .formatted(topic, columns, cluster.getBootstrapServers(), topic));
  }

  /**
   * Returns the statement for a source without a watermark. Each option is {@code name = value}.
   */
  public String formatCreateSource(String name, String topic, String columns, String... options) {
    return "CREATE SOURCE %s (%s) WITH (connector = 'kafka', bootstrap_servers = '%s', topic = '%s', checkpoint_interval = '300 milliseconds', on_invalid_event = 'skip'%s)"
        .formatted(
            name,
            columns,
            cluster.getBootstrapServers(),
            topic,
            Stream.of(options).map(", "::concat).collect(Collectors.joining()));
  }

  /** Appends one event to partition 0 for each of {@code values}, as its field {@code v}. */
  public void sendValues(String topic, int... values) throws Exception {
    sendEvents(
        topic,
        0,
        IntStream.of(values)
            .mapToObj("{'ts': '2026-01-01 00:00:00', 'v': %d}"::formatted)
            .toArray(String[]::new));
  }

  /** Appends events and waits for the broker. Single quotes in them stand for double quotes. */
  public void sendEvents(String topic, int partition, @Nullable String... events) throws Exception {
    List<Future<?>> results = new ArrayList<>();
    for (String event : events) {
      results.add(producer.send(createRecord(topic, partition, event)));
    }
    for (Future<?> result : results) {
      result.get();
    }
  }

  /** Like {@link #sendEvents}, for one record with a key. */
  public void sendChange(String topic, int partition, @Nullable String key, @Nullable String value)
      throws Exception {
    sendRecord(new ProducerRecord<>(topic, partition, encodeJson(key), encodeJson(value)));
  }

  public RecordMetadata sendRecord(ProducerRecord<byte[], byte[]> record) throws Exception {
    return producer.send(record).get();
  }

  public static byte @Nullable [] encodeJson(@Nullable String json) {
    return json == null ? null : json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  public static ProducerRecord<byte[], byte[]> createRecord(
      String topic, int partition, @Nullable String event) {
    return new ProducerRecord<>(topic, partition, null, encodeJson(event));
  }

  /** Runs a statement that creates tables, and returns their directories. */
  public List<Path> createTables(String sql) throws IOException, SQLException {
    Set<Path> previous = listTableDirectories();
    executeSql(sql);
    return listTableDirectories().stream()
        .filter(directory -> !previous.contains(directory))
        .toList();
  }

  public static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).toList();
    }
  }

  /** Returns {@link Long#MAX_VALUE} if a deletion interferes with the count. */
  public static long countFiles(List<Path> directories, String suffix) {
    long fileCount = 0;
    for (Path directory : directories) {
      try (Stream<Path> paths = Files.walk(directory)) {
        fileCount += paths.filter(path -> path.toString().endsWith(suffix)).count();
      } catch (IOException | UncheckedIOException _) {
        return Long.MAX_VALUE;
      }
    }
    return fileCount;
  }

  private Set<Path> listTableDirectories() throws IOException {
    Path warehouse = cluster.getCommands().getDirectory().resolve("blobs");
    try (Stream<Path> paths = Files.exists(warehouse) ? Files.list(warehouse) : Stream.empty()) {
      return paths.collect(Collectors.toSet());
    }
  }

  public void executeSql(String... statements) throws SQLException {
    cluster.executeSql(statements);
  }

  /** Runs {@code sql} as a role whose password is its name. */
  public void executeAsRole(String roleName, String sql) throws SQLException {
    try (SqlClient client =
        new SqlClient(() ->
            DriverManager.getConnection(
                cluster.getJdbcUrl() + "&user=%1$s&password=%1$s".formatted(roleName)))) {
      client.executeSql(sql);
    }
  }

  public List<String> queryRows(String sql) throws SQLException {
    return cluster.queryRows(sql);
  }

  public void assertRows(String sql, String... expectedRows) throws SQLException {
    assertThat(queryRows(sql)).as(sql).containsExactlyInAnyOrder(expectedRows);
  }

  /** Waits until {@code sql} returns {@code expectedRows}, in any order. */
  public void waitForRows(String sql, String... expectedRows) throws Exception {
    List<String> expected = Stream.of(expectedRows).sorted().toList();
    TestCluster.waitUntil(
        sql + " returns " + expected,
        () -> queryRows(sql).stream().sorted().toList().equals(expected));
  }

  public void assertRefused(String sql, String expectedCode) {
    assertSqlError(() -> executeSql(sql), expectedCode, sql);
  }

  public void deleteRecordsBefore(String topic, int partition, long offset) throws Exception {
    admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  /** Waits until a completed checkpoint of each view or sink covers its whole topic. */
  public void waitUntilCommitted(String... outputNames) throws Exception {
    for (String name : outputNames) {
      TestCluster.waitUntil(
          name + " has committed every event",
          () -> {
            assertThat(
                    queryRows(
                        "SELECT error FROM system.jobs WHERE state = 'failed' AND name = '%s'"
                            .formatted(name)))
                .isEmpty();
            return queryRows(
                    "SELECT bool_and(coalesce(committed_offset = end_offset AND checkpoint_id IS NOT NULL, false)) FROM system.source_offsets WHERE view_name = '%s'"
                        .formatted(name))
                .equals(List.of("t"));
          });
    }
  }

  /** Waits until the view or sink has stopped, and returns its error. */
  public String waitForFailure(String outputName) throws Exception {
    String sql =
        "SELECT error FROM system.jobs WHERE state = 'failed' AND name = '%s'"
            .formatted(outputName);
    TestCluster.waitUntil(outputName + " has failed", () -> !queryRows(sql).isEmpty());
    return queryRows(sql).getFirst();
  }

  /** Waits until an output has completed {@code count} more checkpoints. */
  public void waitForCheckpoints(String outputName, int count) throws Exception {
    Set<List<String>> checkpointIds = new HashSet<>();
    TestCluster.waitUntil(
        outputName + " has completed checkpoints",
        () -> {
          checkpointIds.add(
              queryRows(
                  "SELECT max(checkpoint_id) FROM system.source_offsets WHERE view_name = '%s'"
                      .formatted(outputName)));
          return checkpointIds.size() > count;
        });
  }

  /** Leaves the cluster running. */
  public void closeClients() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
  }

  @Override
  public void close() {
    closeClients();
    cluster.close();
  }
}
