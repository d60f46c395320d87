package io.crossdock.faulttests.sql;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates tables and queries whose results, as multisets, do not depend on the plan. Queries nest
 * joins, correlated subqueries, grouping sets, windows and set operations.
 */
final class QueryGenerator {
  private static final int TABLE_COUNT = 3;
  private static final List<String> COMPARISONS =
      List.of("=", "=", "=", "<>", "<", "<=", ">", ">=");

  /**
   * A type, the values of its columns, and its expressions, in which a letter in braces is an
   * operand.
   */
  private enum Type {
    INTEGER(
        "i",
        "integer",
        "0 1 1 2 2 3 4 -1 7",
        "({i} + {i});({i} - {i});({i} * {i});({i} % 3);({i} / 2);abs({i});length({t});(- {i});({b})::integer;({d} - {d});greatest({i}, {i})"),
    NUMERIC(
        "n",
        "numeric(30,2)",
        "0 1 1.5 2 2.25 -0.01 3 9999999999999999999999.99",
        "({n} + {n});({n} - {i});({n} * {i});round({n}, 1);({i})::numeric;floor({n})"),
    DOUBLE(
        "f",
        "double precision",
        "0 -0 1 1.5 2 NaN Infinity -2.25",
        "({f} + {f});({f} * {i});abs({f});({i})::float8;least({f}, {f})"),
    TEXT(
        "t",
        "text",
        "a a b ab B ä 日本 𝄞 1",
        "({t} || {t});substring({t}, 2);({i})::text;replace({t}, 'a', {t});left({t}, {i})"),
    DATE(
        "d",
        "date",
        "1969-12-31 2024-02-29 2024-03-01 2024-03-01 2026-01-01",
        "({d} + {i});date_trunc('month', {d})::date"),
    BOOLEAN(
        "b",
        "boolean",
        "true false",
        "({b} AND {b});({b} AND {b});({b} OR {b});({b} OR {b});(NOT {b});({b} IS TRUE);({b} IS NOT FALSE);({i} IS NULL);({t} IS NOT NULL);"
            + "({i} IN (1, 2, {i}));({i} NOT IN (0, 3));({t} IN ('a', 'ä', NULL));({i} BETWEEN {i} AND {n});({t} LIKE '%a_');"
            + "({i} IS DISTINCT FROM {i});({f} IS NOT DISTINCT FROM {f});({i} = {n});({i} < {f});(({i}, {t}) < ({i}, {t}))");

    final String letter;
    final String sqlName;
    final ImmutableList<String> values;
    final ImmutableList<String> templates;

    Type(String letter, String sqlName, String values, String templates) {
      this.letter = letter;
      this.sqlName = sqlName;
      this.values = ImmutableList.copyOf(values.split(" "));
      this.templates = ImmutableList.copyOf(templates.split(";"));
    }
  }

  /** An expression that a query can use as a column. */
  private record Value(String sql, Type type) {}

  private record FromItem(String sql, List<Value> columns) {}

  private static final List<Type> TABLE_TYPES =
      List.of(
          Type.INTEGER,
          Type.INTEGER,
          Type.NUMERIC,
          Type.DOUBLE,
          Type.TEXT,
          Type.DATE,
          Type.BOOLEAN);
  private static final Pattern OPERAND = Pattern.compile("\\{(.)}");

  private final Random random;
  private int aliasCount;

  QueryGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  /** Returns the statements that create the tables, each of which has several files. */
  List<String> generateTables() {
    List<String> statements = new ArrayList<>();
    for (int table = 0; table < TABLE_COUNT; table++) {
      statements.add(
          "CREATE TABLE t%d (%s)"
              .formatted(
                  table,
                  joinIndexes(
                      TABLE_TYPES.size(), i -> "c" + i + " " + TABLE_TYPES.get(i).sqlName)));
      for (int file = 0; file <= table; file++) {
        statements.add(
            "INSERT INTO t%d VALUES %s"
                .formatted(table, joinIndexes(4, _ -> generateRow(TABLE_TYPES))));
      }
    }
    return statements;
  }

  String generateQuery() {
    return generateQuery(chooseTypes(), List.of(), 1 + random.nextInt(3));
  }

  private String generateQuery(List<Type> types, List<Value> outerValues, int depth) {
    String query =
        depth > 0 && isChosen(12)
            ? "(%s) %s (%s)"
                .formatted(
                    generateQuery(types, outerValues, depth - 1),
                    choose(
                        List.of(
                            "UNION",
                            "UNION ALL",
                            "UNION ALL",
                            "INTERSECT",
                            "INTERSECT ALL",
                            "EXCEPT",
                            "EXCEPT ALL")),
                    generateQuery(types, outerValues, depth - 1))
            : generateSelect(types, outerValues, depth);
    return isChosen(15) ? query + generateLimit(types.size(), 1 + random.nextInt(4)) : query;
  }

  private String generateLimit(int columnCount, int rowCount) {
    return " ORDER BY %s LIMIT %d%s"
        .formatted(
            joinIndexes(columnCount, i -> (i + 1) + generateDirection()),
            rowCount,
            isChosen(20) ? " OFFSET 1" : "");
  }

  private String generateDirection() {
    return choose(List.of("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
  }

  private String generateSelect(List<Type> types, List<Value> outerValues, int depth) {
    FromItem from = generateFromItem(outerValues, depth);
    for (int i = 0; i < 2 && isChosen(30); i++) {
      from = generateJoin(from, outerValues, depth);
    }
    List<Value> inputs = from.columns();
    String clauses =
        " FROM "
            + from.sql()
            + (isChosen(outerValues.isEmpty() ? 50 : 85)
                ? " WHERE " + generateCondition(inputs, outerValues, depth)
                : "");
    List<Value> values = new ArrayList<>(inputs);
    if (isChosen(30)) {
      List<Value> keys =
          IntStream.range(0, random.nextInt(3)).mapToObj(_ -> choose(inputs)).distinct().toList();
      values = new ArrayList<>(keys);
      for (Type type : Stream.concat(types.stream(), Stream.of(Type.INTEGER)).toList()) {
        values.add(
            new Value(generateAggregate(type, inputs, isChosen(15) ? "DISTINCT " : "", ""), type));
      }
      String keyList = joinIndexes(keys.size(), i -> keys.get(i).sql());
      clauses +=
          " GROUP BY "
              + (keys.isEmpty()
                  ? "()"
                  : choose(
                          List.of(
                              "%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s)"))
                      .formatted(keyList));
      clauses +=
          isChosen(25)
              ? " HAVING "
                  + generateExpression(Type.BOOLEAN, concatenate(values, outerValues), 2, 0)
              : "";
      // An aggregate cannot be repeated inside a subquery, so only a query's keys are passed on.
      depth = 0;
      if (!keys.isEmpty() && isChosen(20)) {
        values.add(new Value(generateSubquery(types.getFirst(), keys, 0), types.getFirst()));
      }
    } else if (isChosen(15)) {
      values = types.stream().map(type -> new Value(generateWindow(type, inputs), type)).toList();
      depth = 0;
    }
    List<Value> scope = concatenate(values, isChosen(25) ? outerValues : List.of());
    int subqueryDepth = depth;
    return "SELECT "
        + (isChosen(10) ? "DISTINCT " : "")
        + joinIndexes(
            types.size(),
            i ->
                generateExpression(types.get(i), scope, random.nextInt(3), subqueryDepth)
                    + " AS c"
                    + i)
        + clauses;
  }

  private FromItem generateJoin(FromItem left, List<Value> outerValues, int depth) {
    String kind =
        choose(
            List.of(
                "JOIN",
                "JOIN",
                "LEFT JOIN",
                "LEFT JOIN",
                "RIGHT JOIN",
                "FULL JOIN",
                "JOIN LATERAL",
                "LEFT JOIN LATERAL"));
    FromItem right =
        kind.endsWith("LATERAL")
            ? generateDerivedTable(concatenate(left.columns(), outerValues), depth)
            : generateFromItem(outerValues, depth);
    List<Value> columns = concatenate(left.columns(), right.columns());
    String condition =
        kind.endsWith("LATERAL") && isChosen(70)
            ? "true"
            : generateComparison(
                    left.columns(),
                    right.columns(),
                    kind.startsWith("FULL") ? "=" : choose(COMPARISONS))
                + (isChosen(30)
                    ? " AND "
                        + generateExpression(
                            Type.BOOLEAN,
                            concatenate(columns, outerValues),
                            2,
                            kind.startsWith("FULL") ? 0 : depth)
                    : "");
    return new FromItem(
        "%s %s %s ON %s".formatted(left.sql(), kind, right.sql(), condition), columns);
  }

  private FromItem generateFromItem(List<Value> outerValues, int depth) {
    if (depth > 0 && isChosen(25)) {
      return generateDerivedTable(outerValues, depth);
    }
    return createItem(
        isChosen(10)
            ? "(VALUES " + joinIndexes(3, _ -> generateRow(TABLE_TYPES)) + ")"
            : "t" + random.nextInt(TABLE_COUNT),
        TABLE_TYPES);
  }

  private FromItem generateDerivedTable(List<Value> outerValues, int depth) {
    List<Type> types = concatenate(List.of(Type.INTEGER), chooseTypes());
    return createItem("(" + generateQuery(types, outerValues, Math.max(depth - 1, 0)) + ")", types);
  }

  private FromItem createItem(String sql, List<Type> types) {
    String alias = "a" + aliasCount++;
    return new FromItem(
        sql
            + " "
            + alias
            + (sql.startsWith("(VALUES")
                ? " (" + joinIndexes(types.size(), i -> "c" + i) + ")"
                : ""),
        IntStream.range(0, types.size())
            .mapToObj(i -> new Value(alias + ".c" + i, types.get(i)))
            .toList());
  }

  private String generateCondition(List<Value> inputs, List<Value> outerValues, int depth) {
    List<Value> scope = concatenate(inputs, outerValues);
    return String.join(
        " AND ",
        IntStream.range(0, 1 + random.nextInt(2))
            .mapToObj(_ ->
                !outerValues.isEmpty() && isChosen(60)
                    ? generateComparison(inputs, outerValues, choose(COMPARISONS))
                    : depth > 0 && isChosen(40)
                        ? generateSubquery(Type.BOOLEAN, scope, depth - 1)
                        : generateExpression(Type.BOOLEAN, scope, 2, depth))
            .toList());
  }

  private String generateComparison(List<Value> left, List<Value> right, String operator) {
    Type type = isChosen(60) ? Type.INTEGER : choose(right).type();
    return "(%s %s %s)"
        .formatted(
            generateExpression(type, left, isChosen(20) ? 1 : 0, 0),
            operator,
            generateExpression(type, right, 0, 0));
  }

  private String generateExpression(Type type, List<Value> scope, int height, int depth) {
    if (height == 0) {
      List<Value> candidates = scope.stream().filter(value -> value.type() == type).toList();
      return candidates.isEmpty() || isChosen(10)
          ? generateLiteral(type)
          : choose(candidates).sql();
    } else if (depth > 0 && isChosen(20)) {
      return generateSubquery(type, scope, depth - 1);
    } else if (type == Type.BOOLEAN && isChosen(40)) {
      return generateComparison(scope, scope, choose(COMPARISONS));
    }
    String template =
        isChosen(25)
            ? choose(
                List.of(
                    "CASE WHEN {b} THEN {x} ELSE {x} END",
                    "CASE {i} WHEN 1 THEN {x} END",
                    "coalesce({x}, {x})",
                    "nullif({x}, {x})"))
            : choose(type.templates);
    return OPERAND
        .matcher(template)
        .replaceAll(operand ->
            generateExpression(
                Stream.of(Type.values())
                    .filter(candidate -> candidate.letter.equals(operand.group(1)))
                    .findFirst()
                    .orElse(type),
                scope,
                random.nextInt(height),
                depth));
  }

  private String generateSubquery(Type type, List<Value> scope, int depth) {
    List<Value> outerValues = isChosen(75) ? scope : List.of();
    if (type != Type.BOOLEAN) {
      if (isChosen(40)) {
        return "(" + generateSelect(List.of(type), outerValues, depth) + generateLimit(1, 1) + ")";
      }
      FromItem from = generateFromItem(outerValues, depth);
      return "(SELECT %s FROM %s WHERE %s)"
          .formatted(
              generateAggregate(type, from.columns(), "", ""),
              from.sql(),
              generateCondition(from.columns(), outerValues, depth));
    } else if (isChosen(40)) {
      return "(%sEXISTS (%s))"
          .formatted(isChosen(40) ? "NOT " : "", generateQuery(chooseTypes(), outerValues, depth));
    }
    List<Type> types =
        isChosen(15) ? List.of(Type.INTEGER, choose(TABLE_TYPES)) : List.of(choose(TABLE_TYPES));
    String operator =
        isChosen(60) || types.size() > 1
            ? choose(List.of("IN", "NOT IN"))
            : choose(COMPARISONS) + choose(List.of(" ANY", " ALL"));
    return "((%s) %s (%s))"
        .formatted(
            joinIndexes(types.size(), i -> generateExpression(types.get(i), scope, 0, 0)),
            operator,
            generateQuery(types, outerValues, depth));
  }

  private String generateAggregate(
      Type type, List<Value> inputs, String quantifier, String window) {
    String name =
        switch (type) {
          case INTEGER -> choose(List.of("count", "count", "sum", "min", "max"));
          case NUMERIC, DOUBLE -> choose(List.of("sum", "min", "max"));
          case BOOLEAN -> choose(List.of("bool_and", "bool_or"));
          case TEXT, DATE -> choose(List.of("min", "max"));
        };
    String argument =
        name.equals("count") && isChosen(50)
            ? "*"
            : quantifier + generateExpression(type, inputs, random.nextInt(2), 0);
    String call =
        "%s(%s)%s%s"
            .formatted(
                name,
                argument,
                isChosen(15)
                    ? " FILTER (WHERE " + generateExpression(Type.BOOLEAN, inputs, 1, 0) + ")"
                    : "",
                window);
    return type == Type.INTEGER ? "(" + call + ")::integer" : call;
  }

  /** Returns a window call that gives peers the same result. */
  private String generateWindow(Type type, List<Value> inputs) {
    String keys =
        (isChosen(60) ? "PARTITION BY " + choose(inputs).sql() : "")
            + " ORDER BY "
            + generateExpression(Type.INTEGER, inputs, 1, 0)
            + generateDirection();
    if (type == Type.INTEGER && isChosen(40)) {
      return "(%s() OVER (%s))::integer".formatted(choose(List.of("rank", "dense_rank")), keys);
    }
    String frame =
        isChosen(40)
            ? ""
            : " %s BETWEEN %s%s"
                .formatted(
                    choose(List.of("RANGE", "GROUPS")),
                    choose(
                        List.of(
                            "1 PRECEDING AND 1 FOLLOWING",
                            "2 PRECEDING AND 1 PRECEDING",
                            "CURRENT ROW AND UNBOUNDED FOLLOWING",
                            "UNBOUNDED PRECEDING AND 1 FOLLOWING")),
                    choose(
                        List.of(
                            "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES")));
    return generateAggregate(type, inputs, "", " OVER (" + keys + frame + ")");
  }

  private String generateRow(List<Type> types) {
    return "(" + joinIndexes(types.size(), i -> generateLiteral(types.get(i))) + ")";
  }

  private String generateLiteral(Type type) {
    return (isChosen(15) ? "NULL" : "'" + choose(type.values) + "'") + "::" + type.sqlName;
  }

  private List<Type> chooseTypes() {
    return IntStream.range(0, 1 + random.nextInt(3)).mapToObj(_ -> choose(TABLE_TYPES)).toList();
  }

  private <T> T choose(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private boolean isChosen(int percent) {
    return random.nextInt(100) < percent;
  }

  private static String joinIndexes(int count, IntFunction<String> format) {
    return IntStream.range(0, count).mapToObj(format).collect(Collectors.joining(", "));
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
