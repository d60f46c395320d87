package io.crossdock.bench.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Distribution;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The oracle accepts views that DuckDB computes from the JSON events, and rejects damaged ones. */
class ViewVerifierTest {
  private static final EventSettings SETTINGS =
      new EventSettings(5, 40, 1_800_000_000_000L, 1, 0.1, 0.05, 30_000, 2);
  private static final int EVENT_COUNT = 2_000;
  private static final long[] PREFIX = {700, 200};
  private static final List<ViewModel> VIEWS =
      List.of(
          ViewModel.HUB_ACTIVITY,
          ViewModel.ROUTE_DELAYS,
          ViewModel.CUSTOMER_SPEND,
          ViewModel.HISTORY);
  private static final String VIEW_DEFINITIONS =
      """
      CREATE TABLE stream_history AS FROM events;
      CREATE MACRO assign_windows(slide, size) AS TABLE
        SELECT *, time_bucket(to_seconds(slide), event_time) - to_seconds(i * slide) AS window_start,
          window_start + to_seconds(size) AS window_end FROM stream_history, range(size // slide) r(i);
      CREATE VIEW hub_activity AS SELECT window_start, window_end, hub_id, event_type, count(*) AS event_count,
        sum(weight_kg) AS total_weight_kg, sum(charge) AS total_charge, max(event_time) AS last_event_time
        FROM assign_windows(10, 10) GROUP BY ALL;
      CREATE VIEW route_delays AS SELECT window_start, window_end, route_id, count(*) AS event_count,
        avg(delay_seconds) AS average_delay_seconds, max(delay_seconds) AS max_delay_seconds
        FROM assign_windows(10, 60) GROUP BY ALL;
      CREATE VIEW customer_spend AS SELECT window_start, window_end, customer_id, count(*) AS event_count,
        sum(charge) AS total_charge, max(event_time) AS last_event_time FROM assign_windows(600, 600) GROUP BY ALL
      """;

  private final SqlClient client = new SqlClient(() -> DuckDb.openDatabase(new Properties()));
  private final long[] endOffsets = new long[2];

  @BeforeEach
  void loadEvents() throws SQLException {
    client.executeSql(
        "CREATE TABLE log (partition_id INTEGER, log_offset BIGINT, payload VARCHAR)");
    EventGenerator generator = new EventGenerator(SETTINGS);
    EventEncoder encoder = new EventEncoder();
    StringJoiner rows = new StringJoiner(", ");
    for (int index = 0; index < EVENT_COUNT; index++) {
      ShipmentEvent event = generator.generateEvent();
      int partition = ShipmentEvent.selectPartition(event.encodeKey(), 2);
      rows.add(
          "(%d, %d, %s)"
              .formatted(
                  partition,
                  endOffsets[partition]++,
                  SqlResources.quoteLiteral(new String(encoder.encodeEvent(event), UTF_8))));
    }
    client.executeSql("INSERT INTO log VALUES " + rows);
    client.executeSql(
        """
        CREATE TABLE events AS SELECT partition_id, log_offset, unnest(from_json_strict(payload,
          '{"event_id": "BIGINT", "event_time": "TIMESTAMP", "event_type": "VARCHAR", "hub_id": "INTEGER",
            "route_id": "INTEGER", "carrier_id": "INTEGER", "customer_id": "INTEGER", "weight_kg": "DECIMAL(10,2)",
            "charge": "DECIMAL(12,2)", "delay_seconds": "INTEGER"}')) FROM log
        """);
    client.executeSql(VIEW_DEFINITIONS);
    for (ViewModel view : VIEWS) {
      client.executeSql("CREATE TABLE " + view.jobName() + "_errors (reason VARCHAR)");
    }
  }

  @AfterEach
  void closeDatabase() {
    client.close();
  }

  @Test
  void acceptsPrefixesAndTheFinalContents() throws SQLException {
    for (ViewModel view : VIEWS) {
      selectEvents("log_offset < [700, 200][partition_id + 1]");
      long firstWindowMillis = SETTINGS.startMillis() - 20_000;
      Execution topKeys = runQuery(ViewState.formatTopKeysQuery(view, firstWindowMillis, 5), 1.5);
      List<Observation> observations =
          List.of(
              observeDigest(view, 1.5),
              new Observation(
                  view,
                  topKeys,
                  OptionalLong.of(900),
                  state -> state.computeTopKeys(firstWindowMillis, 5)));
      selectEvents("true");
      ViewVerifier.Verdict verdict = verifyView(view, observations);
      assertThat(verdict.failures()).isEmpty();
      assertThat(verdict.checkedStateCount()).isEqualTo(2);
      assertThat(verdict.finalGroupCount()).isPositive();
    }
  }

  @Test
  void rejectsIntermediateStatesThatNoCheckpointHad() throws SQLException {
    assertDigestFailure(
        "log_offset < [701, 199][partition_id + 1]", 1.5, "differs from checkpoint 1");
    assertDigestFailure(
        "log_offset < [700, 201][partition_id + 1]", 2.5, "which no checkpoint has");
    assertDigestFailure("log_offset < [700, 200][partition_id + 1]", 3.5, "is stale");
    assertDigestFailure("true", 1.5, "more than were committed");
  }

  @Test
  void rejectsALostOrDuplicatedEvent() throws SQLException {
    for (ViewModel view : VIEWS) {
      selectEvents("event_id <> 17");
      assertThat(verifyView(view, List.of()).failures()).isNotEmpty();
      selectEvents("true UNION ALL FROM events WHERE event_id = 17");
      assertThat(verifyView(view, List.of()).failures()).isNotEmpty();
    }
  }

  @Test
  void measuresFreshnessFromTheSendTime() {
    List<EventProducer.Marker> markers =
        List.of(
            new EventProducer.Marker(0, new long[2]),
            new EventProducer.Marker(0.5, new long[] {699, 200}));
    Freshness freshness = new Freshness();
    freshness.addView(
        new EventProducer.Production(SETTINGS, markers, endOffsets, 0), listCheckpoints());
    assertThat(freshness.summarizeDelays(_ -> true))
        .isEqualTo(new Distribution(4, 1, 2.5, 2.5, 2.5));
    assertThat(freshness.measureResumption(0.25)).isEqualTo(2.75);
  }

  private void assertDigestFailure(String condition, double seconds, String expectedMessage)
      throws SQLException {
    selectEvents(condition);
    Observation observation = observeDigest(ViewModel.HUB_ACTIVITY, seconds);
    selectEvents("true");
    assertThat(verifyView(ViewModel.HUB_ACTIVITY, List.of(observation)).failures())
        .singleElement()
        .asString()
        .contains(expectedMessage);
  }

  private void selectEvents(String condition) throws SQLException {
    client.executeSql("CREATE OR REPLACE TABLE stream_history AS FROM events WHERE " + condition);
  }

  private Execution runQuery(String sql, double seconds) throws SQLException {
    return new Execution(
        new Query("test", "check", sql), seconds, seconds, client.executeSql(sql), null);
  }

  private Observation observeDigest(ViewModel view, double seconds) throws SQLException {
    Execution execution =
        runQuery(ViewState.formatDigestQuery(view, DigestScope.EACH_WINDOW), seconds);
    return new Observation(
        view,
        execution,
        OptionalLong.of(ViewState.countDigestEvents(view, execution.result())),
        state -> state.computeDigest(DigestScope.EACH_WINDOW));
  }

  private List<Checkpoint> listCheckpoints() {
    return List.of(
        new Checkpoint(-1, new long[2], -1, -1),
        new Checkpoint(1, PREFIX, 0.5, 1),
        new Checkpoint(2, endOffsets, 2, 3));
  }

  private ViewVerifier.Verdict verifyView(ViewModel view, List<Observation> observations)
      throws SQLException {
    ViewVerifier verifier = new ViewVerifier(view, SETTINGS, listCheckpoints());
    verifier.checkObservations(observations);
    verifier.checkFinalContents(client, endOffsets);
    return verifier.getVerdict();
  }
}
