package io.crossdock.faulttests.differential;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Generates queries over tables that exceed a small worker's memory. Each operator maps the columns
 * (k, t, n, d, g) to the same five, so operators compose freely, and the result is a checksum.
 *
 * <p>In {@code facts}, k and t are nearly unique apart from one hot value and NULL, and g has few
 * values. In {@code details}, k and t are unique or NULL, which bounds the size of every join.
 */
final class SpillQueryGenerator {
  static final List<String> TABLE_DEFINITIONS =
      List.of(
          defineTable(
              "facts",
              "CASE WHEN i % 10 < 3 THEN 0 WHEN i % 10 > 3 THEN (i::bigint * 7919 % 700001)::integer END"),
          defineTable("details", "CASE WHEN i % 50000 <> 7 THEN i END"));

  /** {@code {in}} is the input, {@code {key}} a wide key and {@code {part}} a partition clause. */
  private static final List<String> OPERATORS =
      List.of(
          "SELECT DISTINCT k, t, n, d, g FROM {in}",
          "SELECT min(k), max(t), sum(n), sum(d), count(*)::integer FROM {in} GROUP BY {key}",
          "SELECT min(k), min(t), count(DISTINCT t)::numeric, max(d), g FROM {in} GROUP BY g",
          "SELECT k, max(t), sum(n), min(d), g FROM {in} GROUP BY ROLLUP (g, k)",
          "SELECT min(k), md5(string_agg(t, ',' ORDER BY t)), n, max(d), max(g) FROM {in} GROUP BY n",
          "SELECT k, t, sum(n) OVER ({part} ORDER BY {key}), d, g FROM {in}",
          "SELECT k, t, n, max(d) OVER ({part}), rank() OVER ({part} ORDER BY {key} DESC)::integer FROM {in}",
          "SELECT k, lag(t, 3) OVER ({part} ORDER BY t, k, n, d, g), n, d, g FROM {in}",
          "SELECT DISTINCT ON (t) k, t, n, d, g FROM {in} ORDER BY t DESC, k, n, d, g",
          "SELECT k, t, n, d, g FROM {in} ORDER BY {key}, t DESC, k, n, d, g OFFSET 300000",
          "SELECT k, t, n, d, g FROM {in} {setOperator} SELECT k, t, n, d, g FROM facts WHERE g <> 2",
          "SELECT a.k, b.t, a.n - b.n, b.d, a.g FROM {in} {joinType} JOIN details b ON a.{column} = b.{column}",
          "SELECT b.k, a.t, b.n, a.d, b.g FROM details b {joinType} JOIN {in} ON a.{column} = b.{column} AND a.g <= b.g",
          "SELECT k, t, n, d, g FROM details b WHERE {not} EXISTS (SELECT FROM {in} WHERE a.{column} = b.{column} AND a.n <> b.n)",
          "SELECT k, t, n, d, ({column} {not} IN (SELECT {column} FROM details WHERE g > 0))::integer FROM {in}");

  private final Random random;

  SpillQueryGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  String createQuery() {
    String input = "facts a";
    for (int depth = random.nextInt(1, 3); depth > 0; depth--) {
      String operator =
          pickOne(OPERATORS)
              .replace("{key}", pickOne(List.of("t", "k", "t, d", "g, n, t")))
              .replace("{part}", pickOne(List.of("", "PARTITION BY g", "PARTITION BY k")))
              .replace("{column}", pickOne(List.of("k", "t")))
              .replace("{joinType}", pickOne(List.of("INNER", "LEFT", "RIGHT", "FULL")))
              .replace(
                  "{setOperator}",
                  pickOne(List.of("UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")))
              .replace("{not}", pickOne(List.of("", "NOT")));
      input = "(" + operator.replace("{in}", input) + ") a (k, t, n, d, g)";
    }
    // Adding 0 turns -0.0 into 0.0, either of which can represent a group.
    return """
    SELECT count(*), min(h), max(h), sum(ascii(h) * strpos(h, '7')), sum(strpos(h, 'a') * strpos(h, 'c'))
    FROM (SELECT md5(concat(k, '|', t, '|', round(n, 2), '|', d + 0, '|', g)) AS h FROM %s OFFSET 0) hashes\
    """
        .formatted(input);
  }

  private String pickOne(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String defineTable(String name, String key) {
    return "CREATE TABLE "
        + name
        + """
         AS SELECT k, repeat(md5(k::text), 3) || 'ä' AS t, (nullif(i % 1001, 5) * 92233720368547758.25)::numeric(30, 2) AS n,
          CASE i % 100003 WHEN 1 THEN 'NaN' WHEN 2 THEN '-0' WHEN 3 THEN NULL ELSE i % 64 / 4::float8 END AS d,
          CASE WHEN i % 3 > 0 THEN 1 ELSE nullif(i % 7, 6) END AS g
        FROM (SELECT i, {key} AS k FROM generate_series(0, 799999) i) keys\
        """
            .replace("{key}", key);
  }
}
