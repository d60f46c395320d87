package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.streaming.offset.AdminClients;
import io.crossdock.streaming.offset.StartupOffsets;
import io.crossdock.streaming.offset.TopicInspector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets that Kafka cannot confirm, because it is unreachable, is stale or has no topic ids. */
@Timeout(300)
class StreamOffsetsTest {
  private static final String ZERO_ID = Uuid.ZERO_UUID.toString();
  private static final String CREATE_SINK = "CREATE SINK ingest INTO history AS TABLE events";
  private static final Keyspace<SourceDefinition> SOURCES =
      new Keyspace<>("stream_sources", SourceDefinition.class);
  private static final Keyspace<SourceOffsets> OFFSETS =
      new Keyspace<>("stream_offsets", SourceOffsets.class);
  private static final List<Keyspace<SourceOffsets>> OFFSET_KEYSPACES =
      List.of(OFFSETS, new Keyspace<>("stream_start_offsets", SourceOffsets.class));

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static int schemaCount;
  private StubKafkaBroker broker;
  private Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startBroker() throws IOException {
    broker = new StubKafkaBroker();
    session = cluster.openSession("master-1");
    runSql(session, "CREATE SCHEMA s%1$d; SET search_path = s%1$d".formatted(++schemaCount));
    runSql(session, "CREATE TABLE history (id int)");
  }

  @AfterEach
  void stopBroker() throws IOException {
    runSql(session, "DROP SOURCE IF EXISTS events CASCADE");
    session.close();
    broker.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "latest"})
  void refusesSourceWithoutTopicId(String startupMode) {
    broker.setTopicId(Uuid.ZERO_UUID);
    assertThatThrownBy(() -> createSource(startupMode)).hasMessageContaining("without topic ids");
  }

  @Test
  void sinkContinuesAfterReplyOfStaleLeader() throws IOException {
    createPausedSinkAtEpochTwo();
    broker.setLeader(1);
    try (StubKafkaBroker leader = broker.startNextLeader()) {
      broker.setLeader(1, 1);
      runSql(session, "RESUME JOB ingest");
      // A consumer can also learn of the new leader before it asks the stale one.
      waitUntil(() ->
          broker.getUnknownEpochCount() >= 8
              || leader.getFetchCount() > 0
              || !listErrors().isEmpty());
      assertThat(listErrors()).isEmpty();
      broker.followLeader(leader);
      appendAndAssertHistory(3, "1", "2", "3");
    }
  }

  @Test
  void skipDoesNotRewindToEndOfStaleLeader() throws IOException {
    createPausedSinkAtEpochTwo();
    broker.setLeader(1);
    try (StubKafkaBroker leader = broker.startNextLeader()) {
      broker.setLeader(1, 1);
      try {
        runSql(session, "RESUME JOB ingest SKIP MISSING OFFSETS");
      } catch (QueryException e) {
        assertThat(e.getSqlState()).isEqualTo(SqlState.IO_ERROR);
      }
      broker.followLeader(leader);
      runSql(session, "PAUSE JOB ingest; RESUME JOB ingest SKIP MISSING OFFSETS");
      appendAndAssertHistory(3, "1", "2", "3");
    }
  }

  @Test
  void staleLeaderAloneGivesNoEndOffset() throws IOException {
    broker.setLeader(1);
    createSource("earliest");
    SourceDefinition source =
        Iterables.getOnlyElement(cluster.getLog("master-1").readSnapshot().list(SOURCES).values());
    try (StubKafkaBroker leader = broker.startNextLeader();
        AdminClients clients = new AdminClients(new SecretCipher("secret"))) {
      leader.appendEvents(1);
      leader.setSilent(true);
      // A statement would wait for several attempts.
      assertThatThrownBy(
              () -> StartupOffsets.readQueryRanges(source, new TopicInspector(clients, 1)))
          .isInstanceOfSatisfying(
              QueryException.class, e -> assertThat(e.getSqlState()).isEqualTo(SqlState.IO_ERROR));
    }
  }

  @Test
  void scansOfOneStatementReadTheSameOffsets() {
    createSource("earliest");
    AtomicInteger lastId = new AtomicInteger(1);
    broker.appendEvents(1);
    broker.runAfterEachOffsetRequest(() -> broker.appendEvents(lastId.incrementAndGet()));
    assertThat(
            runSql(
                session,
                "SELECT (SELECT count(*) FROM events WHERE id > 0) = (SELECT max(id) FROM events)::bigint"))
        .containsExactly("t");
  }

  @Test
  void sinkFailsAfterRestoreOfKafkaAndSkipsToCurrentEpoch() {
    createPausedSinkAtEpochTwo();
    broker.setLeader(1);
    broker.truncateLog(1);
    broker.setEpochStartOffset(1);
    broker.appendEvents(3, 4);
    assertThat(resumeUntilFailure()).contains("returned to leader epoch 1");
    runSql(session, "RESUME JOB ingest SKIP MISSING OFFSETS");
    appendAndAssertHistory(5, "1", "2", "3", "4", "5");
  }

  @Test
  void sinkFailsAfterTruncationByLaterLeader() {
    createPausedSinkAtEpochTwo();
    broker.setLeader(3, 1);
    assertThat(resumeUntilFailure()).contains("truncated to offset 1");
  }

  @Test
  void latestSourceStartsAtEndOfCurrentLeader() throws IOException {
    broker.setLeader(1);
    broker.appendEvents(1);
    try (StubKafkaBroker leader = broker.startNextLeader()) {
      leader.appendEvents(2);
      for (int index = 0; index < 10; index++) {
        runSql(session, "DROP SOURCE IF EXISTS events");
        createSource("latest");
        assertThat(cluster.getLog("master-1").readSnapshot().list(SOURCES).values())
            .singleElement()
            .satisfies(source -> assertThat(source.options()).containsValue("0:2"));
      }
    }
  }

  @Test
  void queryReadsToEndOfCurrentLeader() throws IOException {
    broker.setLeader(1);
    broker.appendEvents(1);
    createSource("earliest");
    try (StubKafkaBroker leader = broker.startNextLeader()) {
      leader.appendEvents(2);
      int fetchCount = broker.getFetchCount() + leader.getFetchCount();
      CompletableFuture<List<String>> rows =
          CompletableFuture.supplyAsync(() -> runSql(session, "TABLE events"));
      // The end offset is fixed before the first fetch.
      waitUntil(() -> broker.getFetchCount() + leader.getFetchCount() > fetchCount);
      broker.followLeader(leader);
      assertThat(rows.join()).containsExactly("1", "2");
    }
  }

  @Test
  void sinkIgnoresTopicIdOfStaleBroker() throws IOException {
    broker.setLeader(1);
    createSource("earliest");
    runSql(session, CREATE_SINK);
    appendAndAssertHistory(1, "1");
    runSql(session, "PAUSE JOB ingest");
    try (StubKafkaBroker leader = broker.startNextLeader()) {
      broker.setTopicId(Uuid.randomUuid());
      runSql(session, "RESUME JOB ingest");
      int checkpointCount = runSql(session, "TABLE system.checkpoints").size();
      waitUntil(() ->
          runSql(session, "TABLE system.checkpoints").size() > checkpointCount + 20
              || !listErrors().isEmpty());
      broker.followLeader(leader);
      appendAndAssertHistory(2, "1", "2");
    }
  }

  private void createPausedSinkAtEpochTwo() {
    broker.setLeader(2);
    createSource("earliest");
    runSql(session, CREATE_SINK);
    broker.appendEvents(1);
    appendAndAssertHistory(2, "1", "2");
    runSql(session, "PAUSE JOB ingest");
  }

  @Test
  void refusesOutputWithoutTopicId() {
    createSource("earliest");
    broker.setTopicId(Uuid.ZERO_UUID);
    assertSqlState(session, CREATE_SINK, "0A000");
    assertSqlState(session, "CREATE MATERIALIZED VIEW received AS TABLE events", "0A000");
  }

  @Test
  void sinkWithoutTopicIdStopsUntilBrokerUpgrade() {
    createPausedSinkWithoutTopicId();
    broker.appendEvents(2);
    assertThat(resumeUntilFailure()).contains("reports no id");
    assertThat(runSql(session, "TABLE history")).containsExactly("1");
    assertSqlState(session, "TABLE events", "0A000");
    broker.setTopicId(Uuid.randomUuid());
    assertThat(runSql(session, "TABLE events")).containsExactly("1", "2");
    runSql(session, "RESUME JOB ingest");
    appendAndAssertHistory(3, "1", "2", "3");
  }

  @Test
  void pausedSinkWithoutTopicIdReportsTheCause() {
    createPausedSinkWithoutTopicId();
    waitUntil(() -> !listErrors().isEmpty());
    assertThat(listErrors().getFirst()).contains("reports no id", "RESUME JOB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESUME JOB ingest", "RESUME JOB ingest SKIP MISSING OFFSETS"})
  void pausedSinkSurvivesBrokerUpgrade(String resumeSql) {
    createPausedSinkWithoutTopicId();
    broker.setTopicId(Uuid.randomUuid());
    runSql(session, resumeSql);
    appendAndAssertHistory(2, "1", "2");
  }

  @Test
  void droppedSinkSurvivesBrokerUpgrade() {
    createPausedSinkWithoutTopicId();
    runSql(session, "DROP SINK ingest");
    broker.setTopicId(Uuid.randomUuid());
    assertSqlState(session, CREATE_SINK, "55000");
    String resume = "CREATE SINK %s INTO history WITH (startup_mode = 'resume') AS TABLE events";
    assertSqlState(session, resume.formatted("unrelated"), "55000");
    runSql(session, resume.formatted("ingest"));
    appendAndAssertHistory(2, "1", "2");
  }

  @Test
  void detectsTopicThatIsRecreatedAfterBrokerUpgrade() {
    createPausedSinkWithoutTopicId();
    broker.setTopicId(Uuid.randomUuid());
    waitUntil(StreamOffsetsTest::hasStoredTopicId);
    broker.setTopicId(Uuid.randomUuid());
    assertThat(runSql(session, "TABLE events")).containsExactly("0", "1");
    assertThat(resumeUntilFailure()).contains("deleted and created again");
  }

  @Test
  void brokerThatLosesTopicIdsRepeatsNoEvent() {
    createPausedSink();
    broker.setTopicId(Uuid.ZERO_UUID);
    assertSqlState(session, "RESUME JOB ingest SKIP MISSING OFFSETS", "0A000");
    assertSqlState(session, "TABLE events", "0A000");
    assertThat(resumeUntilFailure()).contains("reports no id");
  }

  @Test
  void refusesOutputWhileKafkaIsUnreachable() {
    // With an invalid port, a Kafka client fails at once instead of after its timeout.
    runSql(
        session,
        "CREATE SOURCE events (id int) WITH (connector = 'kafka', topic = 'events', bootstrap_servers = '127.0.0.1:99999')");
    assertSqlState(session, CREATE_SINK, "58030");
    assertSqlState(session, "CREATE MATERIALIZED VIEW received AS TABLE events", "58030");
    assertThat(runSql(session, "TABLE system.streams")).isEmpty();
  }

  @Test
  void storedSinkWithoutOffsetsStartsAtStartupOffsets() {
    broker.appendEvents(0);
    createPausedSinkWithoutOffsets("latest");
    runSql(session, "RESUME JOB ingest");
    appendAndAssertHistory(1, "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "latest"})
  void storedSinkWithoutOffsetsReportsDeletedBackdatedRecords(String startupMode) {
    createPausedSinkWithoutOffsets(startupMode);
    broker.appendEvents(0, 1);
    broker.deleteRecordsBefore(1);
    assertThat(resumeUntilFailure()).contains("offsets 0 to 0 were deleted");
    runSql(session, "RESUME JOB ingest SKIP MISSING OFFSETS");
    appendAndAssertHistory(2, "1", "2");
  }

  private void createSource(String startupMode) {
    runSql(
        session,
        "CREATE SOURCE events (id int) WITH (%s, startup_mode = '%s', checkpoint_interval = '100 milliseconds')"
            .formatted(broker.formatSourceOptions(), startupMode));
  }

  /** The source starts after event 0, and the sink has event 1. */
  private void createPausedSink() {
    broker.appendEvents(0);
    createSource("latest");
    runSql(session, CREATE_SINK);
    appendAndAssertHistory(1, "1");
    runSql(session, "PAUSE JOB ingest");
  }

  /** Stores what an earlier release stored for a broker without topic ids. */
  private void createPausedSinkWithoutTopicId() {
    createPausedSink();
    broker.setTopicId(Uuid.ZERO_UUID);
    cluster.getLog("master-1").update(StreamOffsetsTest::clearTopicIds);
  }

  private static void clearTopicIds(MetadataTransaction transaction) {
    for (Keyspace<SourceOffsets> keyspace : OFFSET_KEYSPACES) {
      transaction
          .list(keyspace)
          .forEach((id, offsets) ->
              transaction.put(keyspace, id, new SourceOffsets(ZERO_ID, offsets.positions())));
    }
    transaction
        .list(SOURCES)
        .forEach((id, source) -> {
          Map<String, String> options = new TreeMap<>(source.options());
          options.put("startup_topic_id", ZERO_ID);
          transaction.put(SOURCES, id, source.withOptions(options));
        });
  }

  /** Stores what an earlier release stored while Kafka was unreachable. */
  private void createPausedSinkWithoutOffsets(String startupMode) {
    createSource(startupMode);
    runSql(session, CREATE_SINK + "; PAUSE JOB ingest");
    cluster
        .getLog("master-1")
        .update(transaction -> {
          for (Keyspace<SourceOffsets> keyspace : OFFSET_KEYSPACES) {
            transaction.list(keyspace).keySet().forEach(id -> transaction.remove(keyspace, id));
          }
        });
  }

  private static boolean hasStoredTopicId() {
    return cluster.getLog("master-1").readSnapshot().list(OFFSETS).values().stream()
        .noneMatch(offsets -> ZERO_ID.equals(offsets.topicId()));
  }

  private void appendAndAssertHistory(int id, String... expectedIds) {
    broker.appendEvents(id);
    waitUntil(() ->
        runSql(session, "TABLE history").contains(String.valueOf(id)) || !listErrors().isEmpty());
    assertThat(listErrors()).isEmpty();
    assertThat(runSql(session, "TABLE history")).containsExactlyInAnyOrder(expectedIds);
  }

  private String resumeUntilFailure() {
    runSql(session, "RESUME JOB ingest");
    waitUntil(() -> !listErrors().isEmpty());
    return listErrors().getFirst();
  }

  private List<String> listErrors() {
    return runSql(session, "SELECT error FROM system.streams WHERE state = 'failed'");
  }
}
