package io.crossdock.master.system;

import com.google.common.base.Splitter;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.history.StoredErrors;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.scheduler.stage.StageSummary;
import io.crossdock.sql.Relation.Rows;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Reads the system tables for one role. A value in a row of another role is private unless this
 * class lists it as public.
 */
public final class SystemTableReader {
  private static final ScalarValue HIDDEN_TEXT = ScalarValue.ofText("<insufficient privilege>");
  private static final Splitter NAME_SPLITTER =
      Splitter.on(StageSummary.NAME_SEPARATOR).omitEmptyStrings();

  /** The tables whose rows belong to no role. */
  private static final Set<String> PUBLIC_TABLES =
      Set.of(
          "node_versions",
          "catalogs",
          "default_privileges",
          "load_samples",
          "resource_groups",
          "source_offsets");

  private static final Map<String, Set<String>> PUBLIC_COLUMNS =
      Map.of(
          // The increase of a total during a query has the figures that its own counters hide.
          "worker_counters",
          Set.of("worker_name", "incarnation", "name"),
          "nodes",
          Set.of(
              "name",
              "role",
              "state",
              "is_leader",
              "address",
              "incarnation",
              "core_count",
              "memory_limit_bytes",
              "disk_limit_bytes",
              "task_count",
              "http_port",
              "is_draining"),
          "shards",
          Set.of("shard", "role", "worker_name", "map_version"),
          "sessions",
          Set.of("pid", "user_name", "master_name", "application_name"),
          "jobs",
          Set.of(
              "job_id",
              "name",
              "kind",
              "state",
              "user_name",
              "submitted_at",
              "queue_ms",
              "elapsed_ms"),
          "job_runs",
          Set.of(
              "job_id",
              "job_name",
              "run_number",
              "state",
              "scheduled_time",
              "started_at",
              "finished_at",
              "epoch",
              "sql_state"),
          "tables",
          Set.of("schema_name", "name", "kind", "owner_name", "metadata_location", "job_id"),
          "streams",
          Set.of(
              "job_id",
              "schema_name",
              "name",
              "state",
              "user_name",
              "checkpoint_interval_ms",
              "publication_lag_seconds",
              "has_source"),
          "checkpoints",
          Set.of(
              "job_id",
              "checkpoint_id",
              "state",
              "completed_at",
              "duration_ms",
              "alignment_ms",
              "max_buffered_bytes",
              "snapshot_bytes",
              "trigger_delay_ms",
              "source_wait_ms",
              "source_compute_ms",
              "source_write_ms",
              "keyed_wait_ms",
              "keyed_compute_ms",
              "keyed_write_ms",
              "acknowledgement_ms",
              "metadata_ms",
              "log_ms",
              "file_count",
              "cpu_ms"));

  private static final List<DataType.Field> COUNTER_COLUMNS =
      RecordColumns.getColumns(JobCounters.class, false);

  private record Row(List<String> columnNames, List<ScalarValue> values) {
    /** Returns NULL for the last columns if the row's master has a release without them. */
    ScalarValue getValue(String columnName) {
      int index = columnNames.indexOf(columnName);
      return index < values.size() ? values.get(index) : ScalarValue.ofNull();
    }

    boolean hasHiddenRows() {
      return columnNames.contains("has_hidden_rows")
          && getValue("has_hidden_rows").equals(new ScalarValue.BooleanValue(true));
    }

    /** Returns the empty string for NULL. */
    String getText(String columnName) {
      ScalarValue value = getValue(columnName);
      return value.isNull() ? "" : ValueText.format(DataType.TEXT, value, ZoneOffset.UTC);
    }
  }

  private final SystemCatalog catalog;
  private final StoredErrors errors;
  private final MetadataView metadata;
  private final AccessControl access;

  /** System tables are always current, so {@code metadata} must not be a transaction's snapshot. */
  public SystemTableReader(
      SystemCatalog catalog, StoredErrors errors, MetadataView metadata, String userName) {
    this.errors = errors;
    this.catalog = catalog;
    this.metadata = metadata;
    access = new AccessControl(metadata, userName);
  }

  /** Returns the rows of an existing table. Blocks. */
  public Rows readTable(String tableName) {
    if (tableName.equals("audit_log") || tableName.equals("projections")) {
      access.checkSuperuser("read system." + tableName);
    }
    String policyName = tableName.equals("query_history") ? "jobs" : tableName;
    List<DataType.Field> columns = catalog.findColumns(tableName).orElseThrow();
    List<List<ScalarValue>> rows =
        readVisibleRows(tableName).stream().map(row -> maskRow(policyName, row, columns)).toList();
    int errorIndex = columns.indexOf(new DataType.Field("error", DataType.TEXT));
    return new Rows(columns, errorIndex < 0 ? rows : loadErrors(rows, errorIndex));
  }

  /** Replaces the references to {@link StoredErrors} with their messages. */
  private List<List<ScalarValue>> loadErrors(List<List<ScalarValue>> rows, int errorIndex) {
    UnaryOperator<String> messages =
        errors.loadMessages(
            metadata,
            rows.stream()
                .map(row -> row.get(errorIndex))
                .filter(error -> !error.isNull())
                .map(ScalarValue::toString)
                .toList());
    return rows.stream()
        .map(row -> {
          if (row.get(errorIndex).isNull()) {
            return row;
          }
          List<ScalarValue> values = new ArrayList<>(row);
          values.set(
              errorIndex,
              ScalarValue.ofText(Utf8.replaceNul(messages.apply(row.get(errorIndex).toString()))));
          return values;
        })
        .toList();
  }

  private List<Row> readVisibleRows(String tableName) {
    List<String> columnNames = catalog.listRowColumnNames(tableName);
    List<Row> rows =
        catalog.readRows(tableName).stream().map(values -> new Row(columnNames, values)).toList();
    if (access.canActAs(null)) {
      return rows;
    }
    return switch (tableName) {
      case "stages", "finished_stages" -> filterStages(rows);
      case "tasks" -> filterByVisibleJobs(rows, "stages");
      case "stage_workers" -> filterByVisibleJobs(rows, "finished_stages");
      default -> rows;
    };
  }

  private List<Row> filterByVisibleJobs(List<Row> rows, String stageTableName) {
    Set<String> jobIds =
        readVisibleRows(stageTableName).stream()
            .map(stage -> stage.getText("job_id"))
            .collect(Collectors.toSet());
    return rows.stream().filter(row -> jobIds.contains(row.getText("job_id"))).toList();
  }

  /**
   * Keeps the jobs that the role owns, if it may select every table that they read: the counters of
   * a stage within a view include the rows that the view hides.
   */
  private List<Row> filterStages(List<Row> stages) {
    Set<String> selectableNames =
        metadata.list(Relations.KEYSPACE).values().stream()
            .filter(access::canSelect)
            .map(Relation::getQualifiedName)
            .collect(Collectors.toSet());
    Set<String> hiddenJobIds =
        stages.stream()
            .filter(stage ->
                !canActAsSubmitter(stage)
                    || stage.hasHiddenRows()
                    || !selectableNames.containsAll(
                        NAME_SPLITTER.splitToList(stage.getText("table_names"))))
            .map(stage -> stage.getText("job_id"))
            .collect(Collectors.toSet());
    return stages.stream()
        .filter(stage -> !hiddenJobIds.contains(stage.getText("job_id")))
        .toList();
  }

  private List<ScalarValue> maskRow(String tableName, Row row, List<DataType.Field> columns) {
    boolean isReadable = access.canActAs(null) || canReadWholeRow(tableName, row);
    boolean hidesCounters = !access.canActAs(null) && row.hasHiddenRows();
    return columns.stream()
        .map(column -> {
          // An error table can have rows that its stream's owner may not read.
          if ((hidesCounters && COUNTER_COLUMNS.contains(column))
              || (column.name().equals("error_row_count") && !access.canActAs(null))) {
            return ScalarValue.ofNull();
          }
          ScalarValue value = row.getValue(column.name());
          if (isReadable || value.isNull() || isPublic(tableName, row, column.name())) {
            // An error can quote NUL, which would make the table unreadable for clients.
            return value instanceof ScalarValue.BytesValue && column.type().equals(DataType.TEXT)
                ? ScalarValue.ofText(Utf8.replaceNul(value.toString()))
                : value;
          }
          return column.type().equals(DataType.TEXT) ? HIDDEN_TEXT : ScalarValue.ofNull();
        })
        .toList();
  }

  private boolean canReadWholeRow(String tableName, Row row) {
    return switch (tableName) {
      // readVisibleRows has removed the others.
      case "stages", "finished_stages", "stage_workers", "tasks" -> true;
      // A role cannot be dropped while it owns a durable job or a stream, which are the jobs with a
      // name.
      case "jobs", "streams" ->
          row.getValue("name").isNull()
              ? canActAsSubmitter(row)
              : access.canActAs(row.getText("user_name"));
      case "sessions" -> canActAsSubmitter(row);
      case "job_runs" ->
          metadata
              .get(DurableJob.KEYSPACE, row.getText("job_name"))
              .filter(job ->
                  job.jobId().equals(row.getText("job_id")) && access.canActAs(job.userName()))
              .isPresent();
      case "tables" ->
          Relations.findRelation(metadata, row.getText("schema_name"), row.getText("name"))
              .filter(access::canReadDefinition)
              .isPresent();
      default -> PUBLIC_TABLES.contains(tableName);
    };
  }

  /** The record of a job outlives its role, whose name another role can take. */
  private boolean canActAsSubmitter(Row row) {
    String userName = row.getText("user_name");
    return access.canActAs(userName)
        && Objects.requireNonNullElse(Role.findId(metadata, userName), "")
            .equals(row.getText("role_id"));
  }

  private static boolean isPublic(String tableName, Row row, String columnName) {
    if (columnName.equals("queue_reason")) {
      // These two refine the state. Another reason can quote an error.
      String reason = row.getText(columnName);
      return reason.equals("paused")
          || reason.startsWith("first due at ")
          || reason.startsWith("next due at ");
    }
    return PUBLIC_COLUMNS.getOrDefault(tableName, Set.of()).contains(columnName);
  }
}
