package io.crossdock.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.sql.CatalogRows;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog has 10 schemas with 10 tables each. A row of each relation is (id, id / 10). */
final class CatalogRowPrunerTest implements RelationResolver {
  private int describedTableCount;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          100 | SELECT * FROM attributes
          1   | SELECT * FROM attributes WHERE id = 7
          10  | SELECT * FROM attributes a JOIN tables t USING (id) WHERE t.parent = 3
          20  | SELECT * FROM attributes a, tables t, schemas s WHERE a.id = t.id AND t.parent = s.id AND s.id::text ~ '[12]'
          10  | SELECT * FROM tables t LEFT JOIN attributes a USING (id) WHERE t.parent = 3
          10  | SELECT * FROM attributes WHERE id IN (SELECT id FROM tables WHERE parent = 3)
          1   | SELECT * FROM attributes WHERE id = (SELECT id FROM tables WHERE id::text = '7')
          10  | SELECT (SELECT count(*) FROM attributes a WHERE a.id = t.id) FROM tables t WHERE parent = 3
          2   | SELECT * FROM attributes JOIN (VALUES (1::bigint), (2)) v(id) USING (id)
          1   | WITH w AS (SELECT *, random() FROM attributes WHERE id = 7) SELECT * FROM w, w x
          100 | SELECT * FROM attributes a LEFT JOIN tables t ON a.id = t.id AND t.parent = 3 AND a.id = 31
          100 | SELECT * FROM attributes a FULL JOIN (SELECT * FROM tables WHERE parent = 3) t USING (id)
          100 | SELECT * FROM attributes a WHERE NOT EXISTS (SELECT FROM tables t WHERE t.id = a.id AND t.parent = 3)
          100 | SELECT * FROM tables t LEFT JOIN attributes a ON a.id = t.id WHERE a.id IS NULL
          100 | SELECT * FROM (SELECT * FROM attributes ORDER BY id LIMIT 5) a WHERE id = 7
          100 | SELECT * FROM (SELECT id, count(*) OVER () FROM attributes) a WHERE id = 7
          100 | SELECT * FROM attributes WHERE 1 / id = 1
          """)
  void describesOnlyTablesThatCanAffectResult(int expectedCount, String sql) {
    EvaluationContext context = new EvaluationContext(0, 0, "UTC", "admin");
    IdAllocator ids = new IdAllocator();
    new Optimizer(
            new FreightSchema(1, Map.of()), ids, context, new OptimizerSettings(1, 1, 1L << 30))
        .optimize(
            new SqlPlanner(this, context, ids)
                .planClientQuery(new ParsedQuery(sql), List.of())
                .root());
    assertThat(describedTableCount).isEqualTo(expectedCount);
  }

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    List<List<ScalarValue>> rows =
        LongStream.range(0, name.name().equals("schemas") ? 10 : 100)
            .mapToObj(id -> List.<ScalarValue>of(new LongValue(id), new LongValue(id / 10)))
            .toList();
    return Optional.of(
        new Relation.Rows(
            List.of(
                new DataType.Field("id", DataType.BIGINT),
                new DataType.Field("parent", DataType.BIGINT)),
            name.name().equals("attributes")
                ? new CatalogRows(
                    1,
                    rows.stream().map(row -> row.subList(0, 1)).toList(),
                    indexRows -> {
                      describedTableCount += indexRows.size();
                      return rows.stream()
                          .filter(row -> indexRows.contains(row.subList(0, 1)))
                          .toList();
                    })
                : new CatalogRows(2, rows, indexRows -> indexRows)));
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    throw new UnsupportedOperationException(functionName);
  }
}
