package io.crossdock.master.statement.stream;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Validates the options of a Kafka sink, and turns the rows of its query into messages. */
final class KafkaSinkPlanner {
  private static final String ENVELOPE = "envelope";
  private static final String KEY = "key";
  private static final String PROGRESS_TOPIC = "progress_topic";
  private static final String MAX_MESSAGE_BYTES = "max_message_bytes";

  /** With its headers, such a message is below the default limit of a topic. */
  private static final int DEFAULT_MESSAGE_BYTES = 1_000_000;

  private static final int MESSAGE_BYTES_LIMIT = 16 << 20;

  private final SourceDefinition connection;
  private final IdAllocator ids;
  private final boolean isUpsert;
  private final List<String> keyNames;

  KafkaSinkPlanner(QualifiedName name, Map<String, String> options, IdAllocator ids) {
    this.ids = ids;
    StreamOptions.checkOptionNames(
        Maps.filterKeys(options, option -> !option.startsWith(KafkaSettings.PROPERTY_PREFIX)),
        Set.of(
            "connector",
            "bootstrap_servers",
            "topic",
            "format",
            "sasl_username",
            "sasl_password",
            StreamOptions.ALLOWED_LATENESS,
            StreamOptions.ALLOW_DUPLICATES,
            StartupOptions.MODE,
            ENVELOPE,
            KEY,
            PROGRESS_TOPIC,
            MAX_MESSAGE_BYTES));
    connection = new SourceDefinition(name.toString(), List.of(), null, 0, options);
    StreamOptions.checkOnlyValue(options, SourceEncoding.FORMAT, "json");
    StreamOptions.checkConnectionOptions("Kafka sink", connection);
    if (!options.getOrDefault("format", "json").equalsIgnoreCase("json")) {
      throw QueryException.createUnsupported(
          "format '%s' in a sink".formatted(options.get("format")));
    }
    isUpsert = StreamOptions.parseSwitch(options, ENVELOPE, "none", "upsert");
    keyNames =
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(options.getOrDefault(KEY, ""));
    if (isUpsert && keyNames.isEmpty()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "envelope 'upsert' requires the option key");
    }
  }

  boolean isUpsert() {
    return isUpsert;
  }

  /** Returns the key and the value of each row of {@code query}, as JSON objects. */
  PlanNode encodeRows(LogicalPlan query) {
    Expression key =
        keyNames.isEmpty()
            ? Expression.Literal.ofNull(DataType.TEXT)
            : encodeObject(
                Maps.transformValues(
                    findKeyColumns(query),
                    column -> isUpsert ? UpsertKeys.normalizeKey(column) : column));
    return new PlanNode.Project(
        query.root(),
        List.of(
            new PlanNode.Assignment(ids.createColumn("key", DataType.TEXT), key),
            new PlanNode.Assignment(
                ids.createColumn("value", DataType.TEXT), encodeObject(indexColumns(query)))));
  }

  /** Returns true if the key includes all group keys of the query's final aggregation. */
  boolean hasUniqueKeys(LogicalPlan query) {
    Set<Expression> keys = new HashSet<>(findKeyColumns(query).values());
    // NULL and JSON's null are different groups with the same message key.
    keys.removeIf(key -> key.type().containsType(DataType::isJson));
    PlanNode node = query.root();
    for (;
        node instanceof PlanNode.Project || node instanceof PlanNode.Filter;
        node = node.getInputs().getFirst()) {
      if (node instanceof PlanNode.Project project) {
        keys.addAll(
            project.assignments().stream()
                .filter(assignment -> keys.contains(assignment.column()))
                .map(PlanNode.Assignment::expression)
                .toList());
      }
    }
    return node instanceof PlanNode.Aggregate aggregate && keys.containsAll(aggregate.groupKeys());
  }

  private static Map<String, Column> indexColumns(LogicalPlan query) {
    Map<String, Column> columns = new LinkedHashMap<>();
    for (DataType.Field field : query.fields()) {
      if (columns.put(field.name(), query.root().getOutputColumns().get(columns.size())) != null) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" specified more than once".formatted(field.name()));
      }
    }
    return columns;
  }

  private Map<String, Column> findKeyColumns(LogicalPlan query) {
    Map<String, Column> columns = indexColumns(query);
    Map<String, Column> keyColumns = new LinkedHashMap<>();
    for (String written : keyNames) {
      String name = columns.containsKey(written) ? written : written.toLowerCase(Locale.ROOT);
      Column column = columns.get(name);
      if (column == null) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of the option key is not in the query's result".formatted(written));
      }
      keyColumns.put(name, column);
    }
    return keyColumns;
  }

  private static Expression encodeObject(Map<String, ? extends Expression> columns) {
    DataType type =
        DataType.ofRow(
            columns.entrySet().stream()
                .map(column -> new DataType.Field(column.getKey(), column.getValue().type()))
                .toList());
    Expression row =
        new Expression.Cast(
            FunctionRegistry.createCall("row", List.<Expression>copyOf(columns.values())), type);
    return new Expression.Cast(FunctionRegistry.createCall("to_json", List.of(row)), DataType.TEXT);
  }

  /**
   * Returns {@code messages} without the keys that have several rows, which fail. Otherwise the
   * retraction of one value would delete the key from the topic.
   */
  PlanNode requireUniqueKeys(PlanNode messages) {
    Column key = messages.getOutputColumns().getFirst();
    Column value = ids.createColumn("value", DataType.TEXT);
    Column rowCount = ids.createColumn("row_count", DataType.BIGINT);
    PlanNode groups =
        new PlanNode.Aggregate(
            messages,
            List.of(key),
            List.of(
                AggregateCall.of(value, "max", List.of(messages.getOutputColumns().getLast())),
                AggregateCall.of(rowCount, "count", List.of())),
            PlanNode.AggregateStep.SINGLE);
    return PlanNode.Project.ofColumns(
        new PlanNode.Filter(
            groups, FunctionRegistry.createCall("check_unique_key", List.of(rowCount))),
        List.of(key, value));
  }

  TopicTarget createTarget(StreamPlan plan) {
    Map<String, String> options = connection.options();
    String topic = KafkaSettings.getTopic(connection);
    String progressTopic = options.getOrDefault(PROGRESS_TOPIC, "crossdock-progress-" + topic);
    if (progressTopic.equals(topic)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s '%s' is the sink's own topic".formatted(PROGRESS_TOPIC, topic));
    }
    Integer maxBytes =
        Ints.tryParse(
            options.getOrDefault(MAX_MESSAGE_BYTES, Integer.toString(DEFAULT_MESSAGE_BYTES)));
    if (maxBytes == null || maxBytes < 1 || maxBytes > MESSAGE_BYTES_LIMIT) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s '%s' is not an integer from 1 to %d"
              .formatted(MAX_MESSAGE_BYTES, options.get(MAX_MESSAGE_BYTES), MESSAGE_BYTES_LIMIT));
    }
    return new TopicTarget(connection, progressTopic, "", !plan.isAppendOnly(), maxBytes, List.of())
        .withNewTransactionalId();
  }
}
