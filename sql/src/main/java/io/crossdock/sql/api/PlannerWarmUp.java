package io.crossdock.sql.api;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.optimizer.Optimizer;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue.LongValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Plans queries over imaginary tables, so that the first real query meets compiled code. */
final class PlannerWarmUp implements RelationResolver, ScanPlanner {
  /** More than the calls after which a master's JVM compiles a method. */
  private static final int ROUND_COUNT = 50;

  private static final List<String> QUERIES =
      List.of(
          """
          SELECT date_trunc('hour', a.time) AS hour, b.name, count(*), sum(a.amount * 2), avg(a.id),
            sum(CASE WHEN a.time > b.time + INTERVAL '1' HOUR THEN 1 ELSE 0 END), count(DISTINCT a.id)
          FROM large a JOIN large b ON a.id = b.id
          WHERE a.time >= TIMESTAMP '2026-01-01 00:00:00' AND a.name LIKE '%a%' AND b.name IN ('a', 'b')
          GROUP BY 1, b.name HAVING count(*) > 1 ORDER BY hour DESC LIMIT 10\
          """,
          """
          SELECT b.name, min(a.time), sum(a.amount) AS total
          FROM large a JOIN small b ON a.id = b.id JOIN small c ON b.name = c.name
          WHERE c.id = 7 AND a.amount > 1.5 GROUP BY b.name ORDER BY total DESC, b.name LIMIT 10\
          """,
          """
          WITH r AS (SELECT id, CAST(time AS date) AS day, rank() OVER (PARTITION BY name ORDER BY amount) FROM large)
          SELECT id, day FROM r WHERE rank < 3.5 AND EXISTS (SELECT 1 FROM small WHERE small.id = r.id)
          UNION SELECT max(id), NULL FROM large WHERE amount BETWEEN 1 AND (SELECT avg(amount) FROM small)\
          """);

  private PlannerWarmUp() {}

  static void planSampleQueries(Consumer<DistributedPlan> planConsumer) {
    PlannerWarmUp tables = new PlannerWarmUp();
    EvaluationContext context = new EvaluationContext(0, 0, "UTC", "");
    OptimizerSettings settings = new OptimizerSettings(4, 16, 1L << 30);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String sql : QUERIES) {
        IdAllocator ids = new IdAllocator();
        LogicalPlan plan =
            new SqlPlanner(tables, context, ids).planQuery(SqlParser.parseQuery(sql), List.of());
        planConsumer.accept(new Optimizer(tables, ids, context, settings).optimize(plan.root()));
      }
    }
  }

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    return Optional.of(resolveFiles("read_parquet", name.name(), Map.of()));
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    return new Relation.Scan(
        new ScanSource.ParquetFiles(pattern),
        List.of(
            TableColumn.of("id", DataType.INTEGER),
            TableColumn.of("name", DataType.TEXT),
            TableColumn.of("time", DataType.TIMESTAMP),
            TableColumn.of("amount", DataType.ofNumeric(12, 2))));
  }

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    TableStatistics.ColumnStatistics column =
        new TableStatistics.ColumnStatistics(1000, 0, new LongValue(1), new LongValue(1000));
    return new TableStatistics(
        source.equals(new ScanSource.ParquetFiles("large")) ? 10_000_000 : 1000,
        Map.of("id", column, "amount", column));
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return List.of();
  }
}
