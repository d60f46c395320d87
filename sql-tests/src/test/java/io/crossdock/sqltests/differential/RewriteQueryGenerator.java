package io.crossdock.sqltests.differential;

import static io.crossdock.sqltests.differential.ValueType.BIGINT;
import static io.crossdock.sqltests.differential.ValueType.BOOLEAN;
import static io.crossdock.sqltests.differential.ValueType.INTEGER;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates one query of the shapes that the optimizer's cost-based rewrites need: aggregations
 * above joins, joins and groups on a clustered key, filters on ranks, and subqueries that are read
 * twice.
 */
final class RewriteQueryGenerator {
  /** A query with the columns c0, c1, ... */
  private record Select(String sql, List<ValueType> types) {
    List<Term> getColumns(String alias) {
      return IntStream.range(0, types.size())
          .mapToObj(i -> new Term(alias + ".c" + i, types.get(i)))
          .toList();
    }
  }

  private static final String[] JOIN_KINDS = {"INNER", "INNER", "INNER", "LEFT", "RIGHT", "FULL"};

  private final Random random;
  private final ExpressionGenerator expressions;

  RewriteQueryGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    expressions = new ExpressionGenerator(random);
  }

  String createQuery() {
    Select select =
        switch (random.nextInt(6)) {
          case 4 -> createRankedQuery();
          case 0, 1 -> createStarAggregation();
          case 2, 3 -> createClusteredQuery();
          default -> readTwice(isChosen(2) ? createStarAggregation() : createClusteredQuery());
        };
    return "SELECT * FROM (%s) result ORDER BY %s"
        .formatted(
            select.sql(),
            IntStream.rangeClosed(1, select.types().size())
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", ")));
  }

  private Select createStarAggregation() {
    List<Term> facts = RandomTables.getColumns("f.");
    List<Term> dimensions = new ArrayList<>();
    StringBuilder from = new StringBuilder("large f");
    for (int i = random.nextInt(2); i < 2; i++) {
      List<Term> columns = RandomTables.getColumns("d" + i + ".");
      dimensions.addAll(columns);
      Term key = expressions.pickOne(columns);
      from.append(
          " %s JOIN %s d%d ON %s %s %s%s"
              .formatted(
                  pickOne(JOIN_KINDS),
                  isChosen(15) ? "vacant" : pickOne("tiny", "tiny", "small"),
                  i,
                  expressions.createScalar(key.type(), facts, isChosen(6) ? 1 : 0),
                  isChosen(8) ? "IS NOT DISTINCT FROM" : "=",
                  key.sql(),
                  createCondition(" AND ", concatenate(facts, columns))));
    }
    from.append(
        isChosen(6)
            ? " WHERE f.c_integer %s (SELECT c_integer FROM tiny WHERE k > %d)"
                .formatted(pickOne("IN", "NOT IN"), random.nextInt(6))
            : createCondition(" WHERE ", concatenate(facts, dimensions)));
    List<Term> keys =
        Stream.generate(() -> expressions.pickOne(isChosen(4) ? facts : dimensions))
            .limit(random.nextInt(4))
            .distinct()
            .toList();
    return aggregateRows(
        from.toString(),
        keys,
        isChosen(8) ? dimensions : facts,
        pickOne("%s", "%s", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS ((), (%s), ())"));
  }

  private Select createClusteredQuery() {
    List<Term> left = RandomTables.getColumns("a.");
    List<Term> right = RandomTables.getColumns("b.");
    String from = pickClusteredTable() + " a";
    List<Term> columns = left;
    if (isChosen(3)) {
      Select groups = aggregateRows(pickClusteredTable() + " b", right.subList(0, 1), right, "%s");
      from += " %s JOIN (%s) g ON a.k = g.c0".formatted(pickOne(JOIN_KINDS), groups.sql());
      columns = concatenate(columns, groups.getColumns("g"));
    }
    if (isChosen(2)) {
      columns = concatenate(columns, right);
      from +=
          " %s JOIN %s b ON a.k = b.k%s"
              .formatted(
                  pickOne(JOIN_KINDS), pickClusteredTable(), createCondition(" AND ", columns));
    }
    from +=
        isChosen(3)
            ? " WHERE %s (SELECT s.k FROM %s s WHERE s.k = a.k%s)"
                .formatted(
                    pickOne("EXISTS", "NOT EXISTS", "a.k NOT IN", "a.c_boolean OR EXISTS"),
                    pickClusteredTable(),
                    createCondition(" AND ", concatenate(left, RandomTables.getColumns("s."))))
            : createCondition(" WHERE ", columns);
    Term key = columns.containsAll(right) && isChosen(2) ? right.getFirst() : left.getFirst();
    Term value = expressions.pickOne(columns);
    return switch (random.nextInt(4)) {
      case 0 -> selectTerms(List.of(key, value), from);
      case 1 ->
          selectTerms(
              List.of(
                  key,
                  value,
                  new Term(
                      "rank() OVER (PARTITION BY %s ORDER BY %s)".formatted(key.sql(), value.sql()),
                      BIGINT)),
              from);
      default ->
          aggregateRows(
              from,
              Stream.of(key, value).limit(random.nextInt(1, 3)).distinct().toList(),
              columns,
              "%s");
    };
  }

  /** Orders row numbers by all selected columns, so that tied rows are equal. */
  private Select createRankedQuery() {
    List<Term> columns = RandomTables.getColumns("f.");
    Term key = expressions.pickOne(columns);
    Term value = expressions.pickOne(columns);
    String window =
        " OVER (%s ORDER BY %s %s, %s)"
            .formatted(
                isChosen(3) ? "" : "PARTITION BY " + key.sql(),
                value.sql(),
                pickOne("", "DESC", "NULLS FIRST"),
                key.sql());
    Select ranked =
        selectTerms(
            List.of(
                key,
                value,
                new Term(pickOne("row_number()", "rank()", "dense_rank()") + window, BIGINT),
                new Term(
                    pickOne("rank()", "dense_rank()", "dense_rank()", "count(*)") + window,
                    BIGINT)),
            "large f" + createCondition(" WHERE ", columns));
    return new Select(
        "SELECT * FROM (%s) r WHERE c2 %s %d"
            .formatted(ranked.sql(), pickOne("<", "<=", "=", "<=", ">"), random.nextInt(5)),
        ranked.types());
  }

  private Select readTwice(Select shared) {
    String sql =
        pickOne(
            "SELECT x.* FROM w x %1$s JOIN w y ON x.c0 = y.c0 AND x.c%2$d = y.c%2$d",
            "SELECT x.* FROM w x WHERE x.c%2$d >= ALL (SELECT c%2$d FROM w WHERE c%2$d IS NOT NULL)",
            "SELECT * FROM w UNION ALL SELECT * FROM w",
            "SELECT x.* FROM w x %1$s JOIN (SELECT DISTINCT c%2$d FROM w) y ON x.c%2$d = y.c%2$d");
    return new Select(
        "WITH w AS ("
            + shared.sql()
            + ") "
            + sql.formatted(pickOne(JOIN_KINDS), random.nextInt(shared.types().size())),
        shared.types());
  }

  private Select aggregateRows(String from, List<Term> keys, List<Term> columns, String grouping) {
    List<Term> outputs = new ArrayList<>(keys);
    for (int i = random.nextInt(3); i < 3; i++) {
      ValueType type = isChosen(3) ? INTEGER : expressions.pickType(columns);
      Term column = expressions.pickOne(columns);
      outputs.add(
          switch (random.nextInt(4)) {
            case 0 -> new Term(expressions.createAggregate(type, columns, false), type);
            case 1 ->
                new Term(
                    "count(" + pickOne("*", column.sql(), "DISTINCT " + column.sql()) + ")",
                    BIGINT);
            case 2 -> new Term("sum(" + columns.getFirst().sql() + ")", BIGINT);
            default ->
                new Term(
                    (column.type() == BOOLEAN ? "bool_or(" : "max(") + column.sql() + ")",
                    column.type());
          });
    }
    String keyList = keys.stream().map(Term::sql).collect(Collectors.joining(", "));
    return selectTerms(
        outputs, keys.isEmpty() ? from : from + " GROUP BY " + grouping.replace("%s", keyList));
  }

  private static Select selectTerms(List<Term> outputs, String from) {
    return new Select(
        IntStream.range(0, outputs.size())
            .mapToObj(i -> outputs.get(i).sql() + " AS c" + i)
            .collect(Collectors.joining(", ", "SELECT ", " FROM " + from)),
        outputs.stream().map(Term::type).toList());
  }

  private String createCondition(String prefix, List<Term> columns) {
    return isChosen(3) ? prefix + expressions.createScalar(BOOLEAN, columns, 1) : "";
  }

  private String pickClusteredTable() {
    return expressions.pickOne(RandomTables.CLUSTERED_TABLES);
  }

  private boolean isChosen(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  private String pickOne(String... choices) {
    return expressions.pickOne(List.of(choices));
  }

  private static List<Term> concatenate(List<Term> first, List<Term> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
