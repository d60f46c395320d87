package io.crossdock.testing;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Generates nested streaming queries with one right answer. Each input and each subquery has the
 * {@link #COLUMNS}, so any operator can follow any other.
 */
public final class NestedQueryGenerator {
  /** The columns after {@code ts TIMESTAMP}. */
  public static final String COLUMNS = "k INTEGER, s TEXT, v BIGINT, d DOUBLE PRECISION";

  /** In a template, each {@code $} is a subquery, and {@code {x|y}} is one of its alternatives. */
  private static final List<String> UNARY_TEMPLATES =
      List.of(
          "SELECT * FROM $ a WHERE {v % 3 <> 0|k IS NOT NULL|s < 'c'|d >= 0 OR k = 1}",
          "SELECT ts, {k % 3|k|1} AS k, {s|left(s, 1)} AS s, {v % 5|v} AS v, -d AS d FROM $ a",
          "SELECT {ts|date_trunc('minute', ts)} AS ts, k, s, u AS v, d FROM $ a, unnest(ARRAY[v % 4, 1]) t (u)",
          "SELECT DISTINCT {ts|date_trunc('hour', ts)} AS ts, k, s, v % 3 AS v, {d|1::float8} AS d FROM $ a",
          "SELECT DISTINCT ON (k) * FROM $ a ORDER BY k, {ts|ts DESC}, v, s, d::text",
          "SELECT ts, k, s, {v|r} AS v, d FROM (SELECT *, row_number() OVER ({PARTITION BY k|PARTITION BY s, k|} ORDER BY v DESC, ts, k, s, d::text) AS r FROM $ a) b WHERE r {= 1|<= 3|< 4|= 2|<= 5 AND v > 3}",
          "SELECT ts, k, s, {v|r} AS v, d FROM (SELECT *, {rank|dense_rank}() OVER (PARTITION BY {k|s|d} ORDER BY {v|ts DESC|k}) AS r FROM $ a) b WHERE r {= 1|<= 2|> 1}",
          "SELECT * FROM $ a ORDER BY {v|v DESC}, ts, k, s, d::text LIMIT {1|7|60} {|OFFSET 3}",
          "SELECT ts, k, s, ({lag(v)|lead(v, 2)|sum(v % 100)|count(*)|ntile(3)} OVER (PARTITION BY {k|s} ORDER BY ts, k, s, v, d::text))::bigint AS v, d FROM $ a",
          "SELECT ts, k, j::text AS s, v, d FROM (SELECT ts, k, v, d, {first_value|lag}({to_json(s)|ARRAY[to_jsonb(v)]|ARRAY[d]|v * INTERVAL '1 hour'|round(1.0, k % 3)}) OVER (PARTITION BY k ORDER BY ts, v, s, d::text) AS j FROM $ a) b",
          "SELECT max(ts) AS ts, k, md5({array_agg(v ORDER BY v)|string_agg(s, ',' ORDER BY ts, s)|mode() WITHIN GROUP (ORDER BY d)|sum(DISTINCT round(v % 3, (v % 2)::integer))|stddev(v)}::text) AS s, count(*) AS v, 0::float8 AS d FROM $ a GROUP BY k",
          "SELECT ts, k, max(s) OVER (PARTITION BY k) AS s, count(*) OVER (PARTITION BY {k, s|s}) AS v, d FROM $ a",
          "SELECT TIMESTAMP '2026-01-01' AS ts, k, {count(*)|count(s)|avg(v)|avg(k)|sum(v::numeric(20, 2))|avg(v::numeric(30, 9))}::text AS s, sum(v % 1000) {|FILTER (WHERE s > 'b')}::bigint AS v, 0::float8 AS d FROM $ a GROUP BY {k|k, s|ROLLUP (k, s)} {|HAVING count(*) % 3 > 0}",
          "SELECT {min|max}(ts) AS ts, k, {max(s)|string_agg(DISTINCT left(s, 1), '' ORDER BY left(s, 1))} AS s, {min(v)|count(DISTINCT v)|percentile_disc(0.5) WITHIN GROUP (ORDER BY v)} AS v, {sum|min}(d) AS d FROM $ a GROUP BY k",
          "SELECT {max(ts)|TIMESTAMP '2026-01-01'} AS ts, (count(*) % 5)::integer AS k, 'a' AS s, sum(v % 1000)::bigint AS v, 0::float8 AS d FROM $ a",
          "SELECT window_{start|end} AS ts, k, {'b'|min(s)} AS s, {count(*)|count(DISTINCT v)} AS v, 1::float8 AS d FROM TABLE({TUMBLE(TABLE $, DESCRIPTOR(ts)|HOP(TABLE $, DESCRIPTOR(ts), INTERVAL '1' MINUTE}, INTERVAL '2' MINUTE)) GROUP BY window_start, window_end, k",
          "SELECT window_{start|end} AS ts, k, 'c' AS s, count(*) AS v, 2::float8 AS d FROM TABLE(SESSION(TABLE $ PARTITION BY {k|(k, s)}, DESCRIPTOR(ts), INTERVAL '{5|40}' SECOND)) GROUP BY window_start, window_end, k",
          "SELECT a.ts, a.k, t.s, a.v, a.d FROM $ a {|LEFT} JOIN (VALUES (1, 'a'), (2, 'b'), (2, 'c')) t (k, s) ON t.k = a.k % 4");

  private static final String JOIN_CONDITION =
      "{a.k = b.k|a.k IS NOT DISTINCT FROM b.k|a.s = b.s AND a.d = b.d} AND {a.v = b.v|a.v % 17 = b.v % 17 AND a.ts < b.ts|b.ts BETWEEN a.ts AND a.ts + INTERVAL '9' SECOND AND (a.v + b.v) % 7 = 0}";

  private static final List<String> BINARY_TEMPLATES =
      List.of(
          "SELECT * FROM $ a {UNION ALL|UNION ALL|UNION|EXCEPT|INTERSECT|EXCEPT ALL} SELECT * FROM $ b",
          "SELECT coalesce(a.ts, b.ts) AS ts, {a|b}.k, b.s, a.v, {a|b}.d FROM $ a {|LEFT|RIGHT|FULL} JOIN $ b ON "
              + JOIN_CONDITION,
          "SELECT ts, k, ({v|nullif(v, 1)|3} {|NOT} IN (SELECT {v|nullif(v, 2)} FROM $ b {|WHERE b.k = a.k|WHERE a.s = b.s}))::text AS s, v, d FROM $ a",
          "SELECT * FROM $ a WHERE {|NOT} EXISTS (SELECT FROM $ b WHERE " + JOIN_CONDITION + ")",
          "SELECT * FROM $ a WHERE {v IN (SELECT v + 1|v > (SELECT avg(v)|v = (SELECT max(v)} FROM $ b {|WHERE b.k = a.k})");

  /** Subqueries that can be empty or need a domain, and joins that follow a revising operator. */
  private static final List<String> SUBQUERY_TEMPLATES =
      List.of(
          "SELECT ts, k, ({|NOT} EXISTS (SELECT FROM $ b WHERE {b.v > 95|b.v < 0|b.v > 50 AND a.k > 1}))::text AS s, v, d FROM $ a",
          "SELECT * FROM $ a WHERE v > 70 OR {|NOT} EXISTS (SELECT FROM $ b WHERE {b.v > 90|b.k = a.k})",
          "SELECT ts, k, s, (SELECT {count(*)|sum(b.v % 9)|avg(b.v)} FROM $ b {|WHERE b.v > 90})::bigint AS v, d FROM $ a",
          "SELECT ts, k, s, (SELECT {count(*)|max(b.v)} FROM $ b WHERE b.k <= a.k {|AND b.s = a.s}) AS v, d FROM $ a",
          "SELECT a.ts, a.k, a.s, r.v, a.d FROM $ a {|LEFT} JOIN LATERAL (SELECT b.v FROM $ b WHERE b.s = a.s AND b.k <= a.k ORDER BY b.k DESC, b.v LIMIT 1) r ON true",
          "SELECT * FROM $ a WHERE {v IN (SELECT b.v FROM $ b WHERE b.k <= a.k UNION SELECT 0)|EXISTS (SELECT FROM $ b WHERE b.k < a.k HAVING count(*) > 2)}",
          "SELECT a.ts, a.k, b.s, c.v, a.d FROM $ a {LEFT|FULL} JOIN $ b ON b.v = a.v {|LEFT} JOIN $ c ON c.v = a.v + 1",
          "SELECT a.ts, a.k, b.s, a.v, a.d FROM $ a JOIN $ b ON b.v = a.v WHERE {|NOT} EXISTS (SELECT FROM $ c WHERE c.k = a.k)");

  private static final Pattern ALTERNATIVES = Pattern.compile("\\{([^}]*)}");

  private final Random random;

  public NestedQueryGenerator(Random random) {
    this.random = random;
  }

  /**
   * Returns a query of up to {@code depth} levels over {@code inputs}, which are names or
   * subqueries.
   */
  public String generateQuery(List<String> inputs, int depth) {
    return fillTemplate(
        chooseElement(random.nextInt(3) == 0 ? BINARY_TEMPLATES : UNARY_TEMPLATES), inputs, depth);
  }

  /** Like {@link #generateQuery}, but the top level has a subquery or several joins. */
  public String generateSubqueries(List<String> inputs, int depth) {
    return fillTemplate(chooseElement(SUBQUERY_TEMPLATES), inputs, depth);
  }

  private String fillTemplate(String template, List<String> inputs, int depth) {
    String text =
        ALTERNATIVES
            .matcher(template)
            .replaceAll(match ->
                Matcher.quoteReplacement(chooseElement(List.of(match.group(1).split("\\|", -1)))));
    return Pattern.compile("\\$")
        .matcher(text)
        .replaceAll(_ ->
            depth == 1 || random.nextInt(4) == 0
                ? chooseElement(inputs)
                : "(" + generateQuery(inputs, depth - 1) + ")");
  }

  /**
   * Returns the values of an event. Its time, in microseconds, is a whole second near {@code
   * micros}, or up to 10 minutes earlier.
   */
  public List<@Nullable Object> generateEvent(long micros, int keyCount) {
    long second = micros / 1_000_000 - random.nextInt(random.nextInt(8) == 0 ? 600 : 60);
    return Arrays.asList(
        second * 1_000_000,
        replaceSomeByNull((long) random.nextInt(1 + random.nextInt(keyCount))),
        replaceSomeByNull(chooseElement(List.of("a", "b", "bb", "c", "", "d".repeat(200)))),
        replaceSomeByNull((long) random.nextInt(100)),
        replaceSomeByNull(chooseElement(List.of(0.0, -0.0, 1.5, -2.0, 1e9))));
  }

  private @Nullable Object replaceSomeByNull(Object value) {
    return random.nextInt(15) == 0 ? null : value;
  }

  private <T> T chooseElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
