package io.crossdock.faulttests.promises;

import java.util.List;
import java.util.Locale;

/**
 * The views and the sinks of the workload. Each is read, together with its error table, as rows of
 * partition, group id, event count, sum of sequence numbers and count of distinct values. The event
 * counts of a partition therefore add up to the length of the prefix that the state claims.
 */
enum StreamOutput {
  WINDOW_TOTALS(
      """
      CREATE MATERIALIZED VIEW $window_totals AS
      SELECT window_start, hub_id, partition_index, count(*) AS event_count, sum(sequence_number) AS sequence_sum,
        count(DISTINCT sequence_number % 1000) AS distinct_count
      FROM TABLE(TUMBLE(TABLE $first_source, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
      GROUP BY window_start, hub_id, partition_index\
      """,
      """
      SELECT partition_index, (CAST(extract(epoch FROM window_start) AS BIGINT) / 60 - %d) * %d + hub_id,
        event_count, sequence_sum, distinct_count
      FROM $window_totals\
      """
          .formatted(Event.FIRST_WINDOW_MINUTE, Event.HUB_COUNT)),

  /** Reads the second source, and so checkpoints independently of the other view. */
  PARCEL_TOTALS(
      """
      CREATE MATERIALIZED VIEW $parcel_totals AS
      SELECT e.parcel_id, h.region_id, e.partition_index, count(*) AS event_count, sum(e.sequence_number) AS sequence_sum
      FROM $second_source e JOIN $hubs h ON e.hub_id = h.hub_id
      GROUP BY e.parcel_id, h.region_id, e.partition_index\
      """,
      """
      SELECT partition_index, region_id, sum(event_count), sum(sequence_sum), count(*)
      FROM $parcel_totals GROUP BY 1, 2\
      """),

  INGEST(
      "CREATE SINK $ingest INTO $events AS SELECT partition_index, sequence_number, hub_id FROM $first_source",
      """
      SELECT partition_index, hub_id, count(*), sum(sequence_number), count(DISTINCT sequence_number)
      FROM $events GROUP BY 1, 2\
      """),

  /**
   * The only output of its source. Its checkpoints remove no file, so no table conflict rejects the
   * commit of a superseded master, only the fencing.
   */
  APPEND_ONLY_INGEST(
      "CREATE SINK $append_only_ingest INTO $appended AS SELECT partition_index, sequence_number, hub_id FROM $third_source",
      """
      SELECT partition_index, hub_id, count(*), sum(sequence_number), count(DISTINCT sequence_number)
      FROM $appended GROUP BY 1, 2\
      """),

  /** Shares its table with {@link RewriteStatements}. */
  REWRITTEN_INGEST(
      "CREATE SINK $rewritten_ingest INTO $rewritten AS SELECT partition_index, sequence_number, hub_id, 0 FROM $second_source",
      """
      SELECT partition_index, hub_id, count(*), sum(sequence_number), count(DISTINCT sequence_number)
      FROM $rewritten WHERE partition_index >= 0 GROUP BY 1, 2\
      """),

  /**
   * Joins the changes of another view with themselves. Invalid events are in that view's error
   * table.
   */
  JOINED_TOTALS(
      """
      CREATE MATERIALIZED VIEW $joined_totals WITH (parallelism = 2) AS
      SELECT partition_index, b.hub_id, count(*) AS event_count, sum(sequence_number) AS sequence_sum
      FROM $event_counts a JOIN $event_counts b USING (partition_index, sequence_number)
      WHERE a.copy_count = 1 GROUP BY 1, 2\
      """,
      "SELECT partition_index, hub_id, event_count, sequence_sum, event_count FROM $joined_totals"),

  /**
   * Must reject no event as late. The sender waits for all partitions after 500 ms of {@code
   * send_time}, so none is further behind the others in Kafka.
   */
  PUNCTUAL_TOTALS(
      """
      CREATE MATERIALIZED VIEW $punctual_totals WITH (allowed_lateness = '1 second', parallelism = 1) AS
      SELECT window_start, hub_id, partition_index, count(*) AS event_count, sum(sequence_number) AS sequence_sum
      FROM TABLE(TUMBLE(TABLE $punctual_source, DESCRIPTOR(send_time), INTERVAL '5' SECOND))
      GROUP BY window_start, hub_id, partition_index\
      """,
      """
      SELECT partition_index, hub_id, sum(event_count), sum(sequence_sum), sum(event_count)
      FROM $punctual_totals GROUP BY 1, 2\
      """);

  private static final long ERROR_GROUP_ID = -1;

  private final String createSql;
  private final String selectSql;

  StreamOutput(String createSql, String selectSql) {
    this.createSql = createSql;
    this.selectSql = selectSql;
  }

  /** Returns the statements that must precede those of {@link #getCreateSql}. */
  static List<String> listSetupStatements(String bootstrapServers, String topic) {
    String sourceDefinition =
        """
        (event_time TIMESTAMP, partition_index BIGINT, sequence_number BIGINT, parcel_id BIGINT, hub_id BIGINT,
          WATERMARK FOR event_time AS event_time - INTERVAL '5' SECOND)
        WITH (connector = 'kafka', bootstrap_servers = '%s', topic = '%s', format = 'json',
          checkpoint_interval = '500 milliseconds')\
        """
            .formatted(bootstrapServers.replace("'", "''"), topic);
    return List.of(
        "CREATE TABLE $hubs AS SELECT CAST(x AS BIGINT) AS hub_id, CAST(x / 2 AS BIGINT) AS region_id FROM generate_series(0, %d) g(x)"
            .formatted(Event.HUB_COUNT - 1),
        "CREATE TABLE $events (partition_index BIGINT, sequence_number BIGINT, hub_id BIGINT)",
        "CREATE TABLE $appended (partition_index BIGINT, sequence_number BIGINT, hub_id BIGINT)",
        "CREATE TABLE $rewritten (partition_index BIGINT, sequence_number BIGINT, hub_id BIGINT, write_id BIGINT) WITH (update_mode = 'merge-on-read')",
        "CREATE SOURCE $first_source " + sourceDefinition,
        "CREATE SOURCE $second_source " + sourceDefinition,
        "CREATE SOURCE $third_source " + sourceDefinition,
        "CREATE SOURCE $punctual_source " + sourceDefinition.replace("event_time", "send_time"),
        """
        CREATE MATERIALIZED VIEW $event_counts WITH (parallelism = 1) AS
        SELECT partition_index, sequence_number, hub_id, count(*) AS copy_count FROM $first_source GROUP BY 1, 2, 3\
        """);
  }

  String getCreateSql() {
    return createSql;
  }

  String formatDropSql() {
    return (createSql.startsWith("CREATE SINK") ? "DROP SINK " : "DROP MATERIALIZED VIEW ")
        + getSqlName();
  }

  String formatStateQuery() {
    return """
    %s UNION ALL
    SELECT "partition", %d, count(*), sum("offset"), count(DISTINCT "offset") FROM %s_errors GROUP BY 1\
    """
        .formatted(
            selectSql, ERROR_GROUP_ID, this == JOINED_TOTALS ? "$event_counts" : getSqlName());
  }

  String formatOffsetQuery() {
    return "SELECT partition_id, committed_offset FROM system.source_offsets WHERE view_name = '%s' AND committed_offset IS NOT NULL"
        .formatted(getSqlName());
  }

  long computeGroupId(Event event) {
    if (!event.isValid()) {
      return ERROR_GROUP_ID;
    }
    return switch (this) {
      case WINDOW_TOTALS -> event.computeWindowIndex() * Event.HUB_COUNT + event.computeHubId();
      case PARCEL_TOTALS -> event.computeHubId() / 2;
      case INGEST, APPEND_ONLY_INGEST, REWRITTEN_INGEST, JOINED_TOTALS, PUNCTUAL_TOTALS ->
          event.computeHubId();
    };
  }

  long computeDistinctValue(Event event) {
    if (!event.isValid()) {
      return event.sequence();
    }
    return switch (this) {
      case WINDOW_TOTALS -> event.sequence() % 1000;
      case PARCEL_TOTALS -> event.computeParcelId();
      case INGEST, APPEND_ONLY_INGEST, REWRITTEN_INGEST, JOINED_TOTALS, PUNCTUAL_TOTALS ->
          event.sequence();
    };
  }

  private String getSqlName() {
    return "$" + name().toLowerCase(Locale.ROOT);
  }
}
