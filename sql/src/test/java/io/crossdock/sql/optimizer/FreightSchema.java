package io.crossdock.sql.optimizer;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.FileBuckets;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.TableStatistics.ColumnStatistics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.optimizer.cost.SizeFeedback;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.stage.ProjectionAdvisor;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The freight tables with their statistics at scale 5, for planning on 4 workers of 4 cores. */
final class FreightSchema implements RelationResolver, ScanPlanner {
  private static final long FIRST_MICROS = 20_454 * Intervals.MICROS_PER_DAY;
  private static final DataType MONEY = DataType.ofNumeric(12, 2);

  private record TestColumn(String name, DataType type, ColumnStatistics statistics) {}

  private record TestTable(long rowCount, List<TestColumn> columns) {}

  private static final Map<String, TestTable> TABLES =
      Map.of(
          "shipment_events",
              new TestTable(
                  50_000_000,
                  List.of(
                      createRange("event_id", DataType.BIGINT, 50_000_000),
                      createRange("shipment_id", DataType.BIGINT, 6_500_000),
                      createTime("event_time"),
                      createText("event_type", 6),
                      createRange("hub_id", DataType.INTEGER, 2000),
                      createRange("route_id", DataType.INTEGER, 100_000),
                      createRange("carrier_id", DataType.INTEGER, 200),
                      createRange("customer_id", DataType.INTEGER, 1_000_000),
                      createRange("weight_kg", MONEY, 200_000),
                      createRange("charge", MONEY, 30_000),
                      createRange("delay_seconds", DataType.INTEGER, 86_400),
                      createRange("temperature_c", DataType.DOUBLE, 140),
                      createText("tracking_code", 6_500_000),
                      createText("note", 700_000))),
          "route_plans",
              new TestTable(
                  6_500_000,
                  List.of(
                      createRange("shipment_id", DataType.BIGINT, 6_500_000),
                      createRange("route_id", DataType.INTEGER, 100_000),
                      createText("service_level", 4),
                      createTime("promised_time"),
                      createRange("quoted_charge", MONEY, 200_000),
                      createText("consignee", 4_000_000))),
          "routes",
              new TestTable(
                  100_000,
                  List.of(
                      createRange("route_id", DataType.INTEGER, 100_000),
                      createRange("origin_hub_id", DataType.INTEGER, 2000),
                      createRange("destination_hub_id", DataType.INTEGER, 2000),
                      createText("transport_mode", 4),
                      createRange("distance_km", DataType.INTEGER, 3000))),
          "hubs",
              new TestTable(
                  2000,
                  List.of(
                      createRange("hub_id", DataType.INTEGER, 2000),
                      createText("name", 2000),
                      createText("region", 8),
                      createText("country", 16))),
          "carriers",
              new TestTable(
                  200,
                  List.of(
                      createRange("carrier_id", DataType.INTEGER, 200),
                      createText("name", 200),
                      createText("country", 16))),
          "customers",
              new TestTable(
                  1_000_000,
                  List.of(
                      createRange("customer_id", DataType.INTEGER, 1_000_000),
                      createText("name", 1_000_000),
                      createText("segment", 6),
                      createText("country", 16))));

  /** Counts from this size on are those of events and shipments. */
  private static final long MIN_SCALED_COUNT = 4_000_000;

  private final int historyFactor;
  private final Map<String, Integer> bucketCountsByColumn;

  /**
   * Creates the tables.
   *
   * @param historyFactor multiplies the events and shipments
   * @param bucketCountsByColumn the bucket partitions, by {@code table.column}
   */
  FreightSchema(int historyFactor, Map<String, Integer> bucketCountsByColumn) {
    this.historyFactor = historyFactor;
    this.bucketCountsByColumn = bucketCountsByColumn;
  }

  /** Returns the {@code EXPLAIN} text of a query. */
  static String explainQuery(String sql) {
    return explainPlan(sql, plan -> plan, 1);
  }

  static String explainQuery(
      String sql,
      FreightSchema schema,
      OptimizerSettings settings,
      @Nullable ProjectionAdvisor projectionAdvisor) {
    return explainPlan(sql, plan -> plan, schema, settings, projectionAdvisor);
  }

  /** Returns the {@code EXPLAIN} text of a write of a query's rows to {@code directory}. */
  static String explainWrite(String directory, String sql) {
    return explainWrite(directory, sql, 1, List.of());
  }

  static String explainWrite(
      String directory,
      String sql,
      int historyFactor,
      List<WriteTarget.PartitionField> partitionFields) {
    return explainPlan(
        sql,
        plan ->
            new PlanNode.TableWrite(
                plan,
                new WriteTarget(
                    directory,
                    plan.getOutputColumns().stream()
                        .map(column -> TableColumn.of(column.name(), column.type()))
                        .toList(),
                    partitionFields,
                    List.of(),
                    WriteTarget.Compression.ZSTD,
                    WriteTarget.DEFAULT_FILE_SIZE_BYTES),
                plan.getOutputColumns(),
                null),
        historyFactor);
  }

  private static String explainPlan(
      String sql, UnaryOperator<PlanNode> addRoot, int historyFactor) {
    return explainPlan(
        sql,
        addRoot,
        new FreightSchema(historyFactor, Map.of()),
        new OptimizerSettings(4, 16, 8L << 30),
        null);
  }

  private static String explainPlan(
      String sql,
      UnaryOperator<PlanNode> addRoot,
      FreightSchema schema,
      OptimizerSettings settings,
      @Nullable ProjectionAdvisor projectionAdvisor) {
    IdAllocator idAllocator = new IdAllocator();
    EvaluationContext context = new EvaluationContext(0, 0, "UTC", "analyst");
    PlanNode plan =
        new SqlPlanner(schema, context, idAllocator)
            .planQuery(SqlParser.parseQuery(sql), List.of())
            .root();
    DistributedPlan stages =
        new Optimizer(schema, idAllocator, context, settings)
            .optimize(addRoot.apply(plan), projectionAdvisor, new SizeFeedback());
    return String.join("\n", PlanPrinter.formatPlan(stages)) + "\n";
  }

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    return Optional.ofNullable(TABLES.get(name.name()))
        .map(table ->
            new Relation.Scan(
                new ScanSource.IcebergTable(name.name(), name.name()),
                table.columns().stream()
                    .map(column -> TableColumn.of(column.name(), column.type()))
                    .toList()));
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    throw new UnsupportedOperationException(functionName);
  }

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    TestTable table = TABLES.get(((ScanSource.IcebergTable) source).name());
    return new TableStatistics(
        scaleCount(table.rowCount()),
        table.columns().stream()
            .collect(
                Collectors.toMap(
                    TestColumn::name, column -> scaleStatistics(column.statistics()))));
  }

  private long scaleCount(long count) {
    return count < MIN_SCALED_COUNT ? count : count * historyFactor;
  }

  private ColumnStatistics scaleStatistics(ColumnStatistics column) {
    long distinctCount = scaleCount(column.distinctCount());
    boolean isId = column.maximum().equals(new LongValue(column.distinctCount()));
    return new ColumnStatistics(
        distinctCount, 0, column.minimum(), isId ? new LongValue(distinctCount) : column.maximum());
  }

  @Override
  public @Nullable FileBuckets findFileBuckets(PlanNode.TableScan scan, Column key) {
    Integer bucketCount =
        bucketCountsByColumn.get(
            ((ScanSource.IcebergTable) scan.source()).name() + "." + key.name());
    if (bucketCount == null) {
      return null;
    }
    long rowCount = getStatistics(scan.source()).rowCount() / bucketCount;
    return new FileBuckets(
        bucketCount,
        LongStream.range(0, bucketCount)
            .mapToObj(bucket -> new KeyBounds("bucket-" + bucket, rowCount, bucket, bucket))
            .toList());
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    throw new UnsupportedOperationException("the optimizer plans no splits");
  }

  /** The events have a file per day, in which the shipments of four days occur. */
  @Override
  public List<KeyBounds> listKeyBounds(PlanNode.TableScan scan, Column key) {
    boolean isClustered =
        ((ScanSource.IcebergTable) scan.source()).name().equals("shipment_events")
            && key.name().equals("shipment_id");
    return LongStream.range(findFirstDay(scan), isClustered ? 90 : 0)
        .mapToObj(day ->
            new KeyBounds(
                "day-" + day,
                555_000L * historyFactor,
                day * 70_000 * historyFactor,
                (day + 4) * 70_000 * historyFactor))
        .toList();
  }

  @Override
  public List<KeyBounds> listFileBounds(PlanNode.TableScan scan, Column key) {
    return !key.name().equals("event_time")
        ? listKeyBounds(scan, key)
        : LongStream.range(0, 90)
            .map(day -> FIRST_MICROS + day * Intervals.MICROS_PER_DAY)
            .mapToObj(micros ->
                new KeyBounds(
                    "file-" + micros,
                    555_000L * historyFactor,
                    micros,
                    micros + Intervals.MICROS_PER_DAY - 1))
            .toList();
  }

  private static long findFirstDay(PlanNode.TableScan scan) {
    for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
      if (conjunct
              instanceof
              Expression.Comparison(
                  ComparisonOperator operator,
                  Column column,
                  Expression.Literal bound)
          && operator == ComparisonOperator.GREATER
          && column.name().equals("event_time")
          && bound.value() instanceof LongValue(long micros)) {
        return (micros - FIRST_MICROS) / Intervals.MICROS_PER_DAY;
      }
    }
    return 0;
  }

  private static TestColumn createRange(String name, DataType type, long count) {
    return new TestColumn(
        name, type, new ColumnStatistics(count, 0, new LongValue(1), new LongValue(count)));
  }

  private static TestColumn createTime(String name) {
    return new TestColumn(
        name,
        DataType.TIMESTAMP,
        new ColumnStatistics(
            6_000_000,
            0,
            new LongValue(FIRST_MICROS),
            new LongValue(FIRST_MICROS + 90 * Intervals.MICROS_PER_DAY)));
  }

  private static TestColumn createText(String name, long distinctCount) {
    return new TestColumn(
        name,
        DataType.TEXT,
        new ColumnStatistics(distinctCount, 0, ScalarValue.ofNull(), ScalarValue.ofNull()));
  }
}
