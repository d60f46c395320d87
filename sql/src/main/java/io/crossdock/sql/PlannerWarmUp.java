package io.crossdock.sql;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Plans queries over an imaginary table, so that the first real query meets compiled code. */
final class PlannerWarmUp implements RelationResolver {
  private static final int ROUND_COUNT = 300;
  private static final List<String> QUERIES =
      List.of(
          """
          SELECT date_trunc('hour', a.time) AS hour, b.name, count(*), sum(a.amount * 2), avg(a.id),
            sum(CASE WHEN a.time > b.time + INTERVAL '1' HOUR THEN 1 ELSE 0 END), count(DISTINCT a.id)
          FROM t a JOIN t b ON a.id = b.id
          WHERE a.time >= TIMESTAMP '2026-01-01 00:00:00' AND a.name LIKE '%a%' AND b.name IN ('a', 'b')
          GROUP BY 1, b.name HAVING count(*) > 1 ORDER BY hour DESC LIMIT 10\
          """,
          """
          WITH r AS (SELECT id, CAST(time AS date) AS day, rank() OVER (PARTITION BY name ORDER BY amount) FROM t)
          SELECT id, day FROM r WHERE rank < 3.5 AND EXISTS (SELECT 1 FROM t WHERE t.id = r.id)
          UNION SELECT max(id), NULL FROM t WHERE amount BETWEEN 1 AND (SELECT avg(amount) FROM t)\
          """);

  private PlannerWarmUp() {}

  static void planSampleQueries() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String sql : QUERIES) {
        new SqlPlanner(
                new PlannerWarmUp(), new EvaluationContext(0, 0, "UTC", ""), new IdAllocator())
            .planQuery(SqlParser.parseQuery(sql), List.of());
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
}
