package io.crossdock.sqltests.differential;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Generates one query with a join that is not a plain equality, or whose inputs are skewed and
 * correlated, so that their estimates are wrong.
 */
final class JoinFormGenerator {
  private static final List<ValueType> KEY_TYPES =
      List.of(
          ValueType.INTEGER,
          ValueType.BIGINT,
          ValueType.NUMERIC,
          ValueType.DOUBLE,
          ValueType.TEXT,
          ValueType.DATE,
          ValueType.TIMESTAMP);

  private final Random random;
  private final ExpressionGenerator expressions;

  JoinFormGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    expressions = new ExpressionGenerator(random);
  }

  String createQuery() {
    return switch (random.nextInt(7)) {
      case 0, 1 -> createNearestRowQuery();
      case 2 -> createSkewedQuery();
      case 3 -> createSubqueryBoundQuery();
      case 4 ->
          "SELECT a.k, a.%1$s NOT IN (SELECT b.%1$s FROM %2$s b WHERE %3$s) FROM medium a ORDER BY 1"
              .formatted(pickColumn(), pickOne("small", "medium", "skewed"), createCondition("b"));
      default -> createHiddenKeyQuery();
    };
  }

  private String createNearestRowQuery() {
    String time = pickOne("k", pickColumn());
    String key = pickColumn();
    boolean isEarlier = random.nextBoolean();
    String rows =
        "FROM %s b WHERE b.%s %s a.%s AND b.%s %s%s a.%s AND %s"
            .formatted(
                pickTable(),
                key,
                pickOne("=", "=", "IS NOT DISTINCT FROM"),
                key,
                time,
                isEarlier ? "<" : ">",
                pickOne("", "="),
                time,
                createCondition("b"));
    // The opposite direction selects the farthest row.
    boolean isDescending = isEarlier != (random.nextInt(5) == 0);
    String firstRow =
        "SELECT b.k %s ORDER BY b.%s %s, b.k %s LIMIT 1"
            .formatted(rows, time, isDescending ? "DESC" : "ASC", pickOne("ASC", "DESC"));
    return switch (random.nextInt(4)) {
          case 0 -> "SELECT a.k, (%s) FROM medium a".formatted(firstRow);
          case 1 ->
              "SELECT a.k, (SELECT %s(b.%s) %s) FROM medium a"
                  .formatted(isDescending ? "max" : "min", time, rows);
          default ->
              "SELECT a.k, n.k FROM medium a %s JOIN LATERAL (%s) n ON %s"
                  .formatted(pickOne("INNER", "LEFT"), firstRow, pickOne("true", "n.k > 20"));
        }
        + " ORDER BY 1, 2";
  }

  private String createHiddenKeyQuery() {
    String first = pickColumn();
    String second = pickColumn();
    String condition =
        pickOne(
                "a.%1$s = b.%1$s OR (a.%1$s IS NULL AND b.%1$s IS NULL)",
                "(b.%1$s IS NULL AND a.%2$s IS NULL) OR b.%1$s = a.%1$s",
                "a.%1$s = b.%1$s OR b.%2$s = a.%2$s",
                "a.k = b.k OR (a.%1$s = b.%1$s AND a.%2$s <> b.%2$s) OR a.%2$s = b.%2$s",
                "a.c_integer = ANY (b.numbers)",
                "b.c_integer = ANY (a.numbers)")
            .formatted(first, second);
    String input =
        "(SELECT *, CASE WHEN k %% 9 > 0 THEN ARRAY[c_integer, k, c_integer] END AS numbers FROM %s OFFSET 0)";
    String left = input.formatted(pickTable()) + " a";
    String right = input.formatted(pickTable()) + " b";
    String filter = "(%s) AND %s".formatted(condition, createCondition(pickOne("a", "b")));
    return random.nextInt(4) == 0
        ? "SELECT a.k FROM %s WHERE %s (SELECT FROM %s WHERE %s) ORDER BY 1"
            .formatted(left, pickOne("EXISTS", "NOT EXISTS"), right, filter)
        : "SELECT a.k, count(*), sum(b.k) FROM %s %s JOIN %s ON %s GROUP BY 1 ORDER BY 1"
            .formatted(left, pickOne("INNER", "INNER", "LEFT", "RIGHT"), right, filter);
  }

  /**
   * The filters and the join with the first row of {@code tiny} keep most rows of {@code skewed}.
   */
  private String createSkewedQuery() {
    String filter =
        pickOne(
            "s.c_integer = 1 AND s.c_bigint = 1 AND s.c_text = 'a'",
            "s.c_bigint - 1 IN (SELECT k FROM tiny WHERE k * 2 = 0)");
    return pickOne(
            "SELECT k, lag(c_date) OVER w, lead(k, 1, -1) OVER w, rank() OVER w, sum(c_bigint) OVER w FROM skewed a WHERE %2$s WINDOW w AS (PARTITION BY c_integer ORDER BY k DESC) ORDER BY 1",
            "SELECT s.k, count(a.k) FROM skewed s LEFT JOIN large a ON a.k = s.c_integer AND %s AND %s GROUP BY 1 ORDER BY 1",
            "SELECT a.c_integer, count(*), sum(s.k) FROM large a JOIN skewed s ON a.k = s.k WHERE %s AND %s GROUP BY 1 ORDER BY 1",
            "SELECT a.k, count(*), min(s.c_text) FROM skewed s, large a WHERE a.k = s.k + 1 AND %s AND %s GROUP BY 1 ORDER BY 1")
        .formatted(filter, createCondition("a"));
  }

  private String createSubqueryBoundQuery() {
    String values = "FROM tiny b WHERE " + createCondition("b");
    String operator = pickOne("<", "<=", "=", ">=", ">");
    return "SELECT count(*), sum(a.k) FROM skewed a "
        + pickOne(
                "WHERE a.k %s (SELECT max(b.c_integer) %s)",
                "WHERE a.k %s ANY (SELECT b.c_integer %s)",
                "WHERE NOT EXISTS (SELECT FROM (SELECT b.c_integer %2$s) v WHERE a.k %1$s v.c_integer)",
                "RIGHT JOIN (SELECT b.c_integer %2$s) v ON a.k %1$s v.c_integer",
                "LEFT JOIN (SELECT b.c_integer %2$s) v ON a.k %1$s v.c_integer")
            .formatted(operator, values);
  }

  private String createCondition(String alias) {
    return random.nextBoolean()
        ? "true"
        : expressions.createScalar(ValueType.BOOLEAN, RandomTables.getColumns(alias + "."), 1);
  }

  private String pickColumn() {
    return "c_" + expressions.pickOne(KEY_TYPES).name().toLowerCase(Locale.ROOT);
  }

  private String pickTable() {
    return pickOne("small", "medium", "overlapping");
  }

  private String pickOne(String... choices) {
    return expressions.pickOne(List.of(choices));
  }
}
