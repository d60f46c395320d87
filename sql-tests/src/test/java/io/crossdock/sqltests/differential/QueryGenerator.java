package io.crossdock.sqltests.differential;

import static io.crossdock.sqltests.differential.ValueType.BIGINT;
import static io.crossdock.sqltests.differential.ValueType.BOOLEAN;
import static io.crossdock.sqltests.differential.ValueType.INTEGER;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates one random query over {@link RandomTables} whose result and row order are defined. */
final class QueryGenerator {
  /** A FROM clause and the columns that it offers. */
  private record Relation(String sql, List<Term> columns) {}

  private final Random random;
  private final ExpressionGenerator expressions;
  private int aliasCount;
  private boolean mayUseLargeTable;

  QueryGenerator(long seed) {
    // Consecutive seeds of Random start with nearly equal values.
    random = new Random(new SplittableRandom(seed).nextLong());
    expressions = new ExpressionGenerator(random);
    mayUseLargeTable = isChosen(8);
  }

  String createQuery() {
    List<ValueType> types = pickTypes(random.nextInt(1, 4));
    return "SELECT * FROM (%s) result ORDER BY %s"
        .formatted(
            createSelect(types, List.of(), random.nextInt(3)), createTotalOrder(types.size()));
  }

  private boolean isChosen(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  private String pickOne(String... choices) {
    return expressions.pickOne(List.of(choices));
  }

  private List<ValueType> pickTypes(int count) {
    return Stream.generate(() -> isChosen(3) ? INTEGER : expressions.pickType(List.of()))
        .limit(count)
        .toList();
  }

  private String pickDirection() {
    return pickOne("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
  }

  private String createTotalOrder(int columnCount) {
    return IntStream.rangeClosed(1, columnCount)
        .mapToObj(i -> i + pickDirection())
        .collect(Collectors.joining(", "));
  }

  /**
   * Returns a query with columns c0, c1, ... of {@code types}, which may refer to {@code outer}.
   */
  private String createSelect(List<ValueType> types, List<Term> outer, int depth) {
    if (depth > 0 && isChosen(7)) {
      return "(%s) %s %s (%s)"
          .formatted(
              createSelect(types, outer, depth - 1),
              pickOne("UNION", "UNION", "INTERSECT", "EXCEPT"),
              pickOne("", "ALL"),
              createSelect(types, outer, depth - 1));
    }
    if (depth > 0 && isChosen(15)) {
      String name = "w" + aliasCount++;
      return "WITH %1$s AS (%2$s) SELECT a.* FROM %1$s a %3$s JOIN (SELECT DISTINCT c0 FROM %1$s) b ON a.c0 = b.c0"
          .formatted(
              name, createSelect(types, outer, depth - 1), pickOne("INNER", "LEFT", "RIGHT"));
    }
    if (depth > 0 && isChosen(15)) {
      String alias = "u" + aliasCount++;
      return isChosen(2) && types.size() > 1
          ? "SELECT DISTINCT ON (c0) * FROM (%s) %s ORDER BY %s"
              .formatted(
                  createSelect(types, outer, depth - 1), alias, createTotalOrder(types.size()))
          : "SELECT * FROM (%s) %s %s JOIN (%s) %2$sb USING (c0)"
              .formatted(
                  createSelect(types, outer, depth - 1),
                  alias,
                  pickOne("INNER", "LEFT", "RIGHT", "FULL"),
                  createSelect(types.subList(0, 1), outer, depth - 1));
    }
    Relation from = createFrom(outer, depth);
    List<Term> visible = concatenate(from.columns(), outer);
    String body = " FROM " + from.sql() + createWhere(from.columns(), outer, depth);
    String select =
        isChosen(3)
            ? createAggregation(types, from.columns(), body)
            : (isChosen(6) ? "SELECT DISTINCT " : "SELECT ")
                + formatOutputs(types, type -> createOutput(type, from.columns(), visible, depth))
                + body;
    return isChosen(6)
        ? "%s ORDER BY %s LIMIT %d OFFSET %d"
            .formatted(
                select,
                createTotalOrder(types.size()),
                random.nextInt(12),
                isChosen(3) ? random.nextInt(4) : 0)
        : select;
  }

  private static String formatOutputs(List<ValueType> types, Function<ValueType, String> output) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> output.apply(types.get(i)) + " AS c" + i)
        .collect(Collectors.joining(", "));
  }

  private String createOutput(ValueType type, List<Term> own, List<Term> visible, int depth) {
    if (isChosen(6)) {
      return createWindowCall(type, own);
    }
    if (depth > 0 && isChosen(6)) {
      return type == BOOLEAN
          ? createSubqueryPredicate(visible, depth)
          : createScalarSubquery(type, visible, depth);
    }
    return expressions.createScalar(type, visible, random.nextInt(3));
  }

  private String createAggregation(List<ValueType> types, List<Term> columns, String body) {
    List<Term> keys =
        Stream.generate(() -> expressions.pickOne(columns))
            .limit(random.nextInt(4))
            .distinct()
            .toList();
    String keyList = keys.stream().map(Term::sql).collect(Collectors.joining(", "));
    Function<ValueType, String> output =
        type ->
            isChosen(2) && keys.stream().anyMatch(key -> key.type() == type)
                ? expressions.createScalar(type, keys, 1)
                : expressions.createAggregate(type, columns, false);
    String grouping =
        pickOne("%s", "%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS ((%s), ())")
            .replace("%s", keyList);
    return "SELECT "
        + formatOutputs(
            types,
            type ->
                type == INTEGER && !keys.isEmpty() && isChosen(8)
                    ? "grouping(" + keyList + ")"
                    : output.apply(type))
        + body
        + (keys.isEmpty() ? "" : " GROUP BY " + grouping)
        + (isChosen(4) ? " HAVING " + createComparison(output, expressions.pickType(columns)) : "");
  }

  private String createComparison(Function<ValueType, String> operand, ValueType type) {
    return operand.apply(type)
        + pickOne(" = ", " < ", " >= ", " <> ")
        + type.createLiteral(random, 0);
  }

  /** Functions that depend on row position order by all columns, so tied rows are equal. */
  private String createWindowCall(ValueType type, List<Term> columns) {
    String partition = isChosen(3) ? "" : "PARTITION BY " + expressions.pickOne(columns).sql();
    Term key = expressions.pickOne(columns);
    String order = " ORDER BY " + key.sql() + pickDirection();
    if (type == BIGINT && isChosen(2)) {
      return "%s OVER (%s%s)".formatted(pickOne("rank()", "dense_rank()"), partition, order);
    }
    if (isChosen(3)) {
      String totalOrder =
          order + columns.stream().map(column -> ", " + column.sql()).collect(Collectors.joining());
      String value = expressions.createScalar(type, columns, 0);
      String call =
          type == BIGINT && isChosen(2)
              ? "row_number()"
              : pickOne(
                      "lag(%s)",
                      "lead(%s, 2)",
                      "lag(%s, 1, %s)",
                      "first_value(%s)",
                      "last_value(%s)",
                      "nth_value(%s, 2)",
                      expressions.createAggregate(type, columns, true))
                  .replace("%s", value);
      return "%s OVER (%s%s %s)".formatted(call, partition, totalOrder, createFrame("ROWS", "2"));
    }
    String offset =
        switch (key.type()) {
          case INTEGER, BIGINT, NUMERIC, WIDE, DOUBLE -> "2";
          case DATE, TIMESTAMP -> "INTERVAL '1 day'";
          default -> null;
        };
    String frame =
        isChosen(2)
            ? ""
            : offset == null || isChosen(3)
                ? createFrame("GROUPS", "1")
                : createFrame("RANGE", offset);
    return "%s OVER (%s%s %s)"
        .formatted(
            expressions.createAggregate(type, columns, true),
            partition,
            frame.isEmpty() && isChosen(2) ? "" : order,
            frame);
  }

  private String createFrame(String mode, String offset) {
    List<String> bounds =
        List.of(
            "UNBOUNDED PRECEDING",
            offset + " PRECEDING",
            "CURRENT ROW",
            offset + " FOLLOWING",
            "UNBOUNDED FOLLOWING");
    int start = random.nextInt(4);
    return "%s BETWEEN %s AND %s%s"
        .formatted(
            mode,
            bounds.get(start),
            bounds.get(random.nextInt(Math.max(start, 1), 5)),
            pickOne("", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"));
  }

  private String createWhere(List<Term> own, List<Term> outer, int depth) {
    List<Term> visible = concatenate(own, outer);
    List<String> terms = new ArrayList<>();
    if (!outer.isEmpty() && !isChosen(4)) {
      terms.add(
          createJoinTerm(
              own, outer, pickOne(" = ", " = ", " = ", " < ", " <> ", " IS NOT DISTINCT FROM ")));
    }
    if (isChosen(2)) {
      terms.add(expressions.createScalar(BOOLEAN, visible, random.nextInt(1, 4)));
    }
    if (depth > 0 && isChosen(3)) {
      terms.add(createSubqueryPredicate(visible, depth));
    }
    return terms.isEmpty() ? "" : " WHERE " + String.join(isChosen(5) ? " OR " : " AND ", terms);
  }

  private String createJoinTerm(List<Term> left, List<Term> right, String operator) {
    Term column = expressions.pickOne(right);
    return "("
        + expressions.createScalar(column.type(), left, isChosen(5) ? 1 : 0)
        + operator
        + column.sql()
        + ")";
  }

  private String createSubqueryPredicate(List<Term> visible, int depth) {
    ValueType type = expressions.pickType(visible);
    String operand = expressions.createScalar(type, visible, 1);
    if (isChosen(5)) {
      return "("
          + operand
          + pickOne(" = ", " < ")
          + createScalarSubquery(type, visible, depth)
          + ")";
    }
    if (isChosen(8)) {
      return "((%s, %s) %s (%s))"
          .formatted(
              operand,
              expressions.createScalar(INTEGER, visible, 0),
              pickOne("IN", "NOT IN"),
              createSelect(List.of(type, INTEGER), visible, depth - 1));
    }
    String subquery = createSelect(List.of(type), isChosen(3) ? List.of() : visible, depth - 1);
    return "(%s (%s))"
        .formatted(
            pickOne(
                "EXISTS",
                "NOT EXISTS",
                operand + " IN",
                operand + " NOT IN",
                operand + " < ANY",
                operand + " >= ALL"),
            subquery);
  }

  private String createScalarSubquery(ValueType type, List<Term> visible, int depth) {
    List<Term> outer = isChosen(4) ? List.of() : visible;
    if (isChosen(3)) {
      return "(SELECT * FROM (%s) s%d ORDER BY 1 LIMIT 1)"
          .formatted(createSelect(List.of(type), outer, depth - 1), aliasCount++);
    }
    Relation from = createTable(outer, 0);
    return "(SELECT %s FROM %s%s)"
        .formatted(
            expressions.createAggregate(type, from.columns(), false),
            from.sql(),
            createWhere(from.columns(), outer, depth - 1));
  }

  private Relation createFrom(List<Term> outer, int depth) {
    Relation left = createTable(outer, depth);
    for (int i = 0; i < 2 && isChosen(outer.isEmpty() ? 2 : 5); i++) {
      String kind = pickOne("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
      boolean isLateral = depth > 0 && kind.matches("INNER|LEFT") && isChosen(8);
      Relation right =
          isLateral
              ? createDerivedTable(concatenate(left.columns(), outer), depth)
              : createTable(outer, depth);
      List<Term> columns = concatenate(left.columns(), right.columns());
      String condition =
          isLateral
              ? "true"
              : createJoinTerm(
                  left.columns(),
                  right.columns(),
                  isChosen(6) ? pickOne(" < ", " IS NOT DISTINCT FROM ") : " = ");
      if (isChosen(2)) {
        condition +=
            isChosen(2)
                ? " AND " + createJoinTerm(left.columns(), right.columns(), pickOne(" = ", " <= "))
                : pickOne(" AND ", " AND ", " OR ") + expressions.createScalar(BOOLEAN, columns, 2);
      }
      if (depth > 0 && !kind.equals("FULL") && isChosen(10)) {
        condition += " AND " + createSubqueryPredicate(columns, depth);
      }
      left =
          new Relation(
              "%s %s JOIN %s%s ON %s"
                  .formatted(left.sql(), kind, isLateral ? "LATERAL " : "", right.sql(), condition),
              columns);
    }
    return left;
  }

  private Relation createTable(List<Term> outer, int depth) {
    if (depth > 0 && isChosen(3)) {
      return createDerivedTable(outer, depth);
    }
    if (isChosen(12)) {
      ValueType type = expressions.pickType(outer);
      String first = expressions.createScalar(type, outer, 1);
      String second = expressions.createScalar(type, outer, 0);
      String alias = "v" + aliasCount++;
      String form =
          pickOne(
              "(VALUES (%s, 1::bigint), (%s, 2)) %s (c, n)",
              "unnest(ARRAY[%s, %s]) WITH ORDINALITY %s (c, n)");
      return new Relation(
          form.formatted(first, second, alias),
          List.of(new Term(alias + ".c", type), new Term(alias + ".n", BIGINT)));
    }
    String name =
        mayUseLargeTable && outer.isEmpty()
            ? "large"
            : isChosen(30)
                ? "vacant"
                : pickOne("tiny", "tiny", "small", "small", outer.isEmpty() ? "medium" : "tiny");
    mayUseLargeTable = false;
    String alias = "t" + aliasCount++;
    return new Relation(name + " " + alias, RandomTables.getColumns(alias + "."));
  }

  private Relation createDerivedTable(List<Term> outer, int depth) {
    List<ValueType> types = pickTypes(random.nextInt(2, 5));
    String alias = "d" + aliasCount++;
    return new Relation(
        "(%s) %s".formatted(createSelect(types, outer, depth - 1), alias),
        IntStream.range(0, types.size())
            .mapToObj(i -> new Term(alias + ".c" + i, types.get(i)))
            .toList());
  }

  private static List<Term> concatenate(List<Term> first, List<Term> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
