package io.crossdock.faulttests.stream;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded events with edge-case values, and seeded queries of every shape that a view supports. */
final class RandomViewGenerator {
  static final String COLUMNS =
      "i INTEGER, b BIGINT, d NUMERIC(18, 2), w NUMERIC(30, 4), x DOUBLE, s VARCHAR, flag BOOLEAN, day DATE";
  static final String DIMENSION_QUERY =
      "SELECT NULLIF(n % 9, 8) AS dk, 'região ' || n % 4 AS region, n * 1.5 AS weight FROM generate_series(1, 11) AS t(n)";

  private static final List<String> KEYS =
      List.of(
          "i",
          "i % 3",
          "b",
          "d",
          "w",
          "s",
          "upper(s)",
          "left(s, 1)",
          "flag",
          "day",
          "x",
          "CASE WHEN flag THEN INTERVAL '1 day' ELSE INTERVAL '24 hours' END",
          "x > 0",
          "date_trunc('minute', ts)",
          "coalesce(i, -1)",
          "CASE WHEN d > 0 THEN s END");
  private static final List<String> PREDICATES =
      List.of(
          "i > 2",
          "i IN (1, 2, 5)",
          "s LIKE '%a%'",
          "flag",
          "x < 0.5",
          "d IS NOT NULL",
          "(b < 0 OR s IS NULL)",
          "day >= DATE '2026-01-03'",
          "ts < TIMESTAMP '1970-01-01 00:01:00'",
          "i < -5");
  private static final List<String> AGGREGATES =
      List.of(
          "count(*)",
          "count(%sx)",
          "count(%ss)",
          "count(%sw)",
          "sum(%si)",
          "sum(%sb)",
          "sum(%sd)",
          "sum(%sw)",
          "avg(%si)",
          "avg(%sd)",
          "sum(x)",
          "avg(x)",
          "stddev(i)",
          "var_pop(x)",
          "min(s)",
          "max(s)",
          "min(x + 0.0)",
          "max(x + 0.0)",
          "min(w)",
          "max(d)",
          "max(ts)",
          "min(day)",
          "bool_and(flag)",
          "bool_or(flag)",
          "bit_xor(i)",
          "corr(x, i)",
          "any_value(s)",
          "approx_count_distinct(b)");
  private static final List<String> TEXTS =
      List.of(
          "''",
          "'a'",
          "'A'",
          "'ä'",
          "'straße'",
          "'日本語'",
          "'🚚'",
          "'a b'",
          "'a long value that exceeds sixteen bytes'");

  private final SplittableRandom random;

  RandomViewGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Event times straddle the Unix epoch in any order, so most events are late. */
  String generateEvent() {
    return "{'ts': '%s', 'i': %s, 'b': %s, 'd': %s, 'w': %s, 'x': %s, 's': %s, 'flag': %s, 'day': %s}"
        .formatted(
            Instant.ofEpochMilli(random.nextLong(-100_000, 200_000)),
            drawNullable(random.nextInt(10)),
            drawValue(random.nextInt(40), Long.MAX_VALUE, Long.MIN_VALUE),
            drawValue(
                BigDecimal.valueOf(random.nextInt(-20, 20), 2),
                "9999999999999999.99",
                "-9999999999999999.99"),
            drawValue(
                BigDecimal.valueOf(random.nextInt(30), 4),
                "99999999999999999999999999.9999",
                "-99999999999999999999999999.9999"),
            random.nextInt(300) == 0
                ? drawElement(List.of("'NaN'", "'Infinity'", "'-Infinity'"))
                : drawValue(random.nextInt(-30, 30) / 7.0, "-0.0", "1e100", "4.9e-324"),
            drawNullable(drawElement(TEXTS)),
            drawNullable(random.nextBoolean()),
            drawNullable("'2026-01-0%d'".formatted(random.nextInt(1, 6))));
  }

  String generateOptions() {
    return "parallelism = %d, update_mode = '%s'"
        .formatted(
            random.nextInt(1, 4), random.nextInt(4) == 0 ? "copy-on-write" : "merge-on-read");
  }

  /** Returns a query whose expressions cannot fail. */
  String generateQuery(String source, String dimensionTable) {
    List<String> keys = new ArrayList<>();
    List<String> predicates = new ArrayList<>(drawElements(PREDICATES, random.nextInt(2)));
    String from = source;
    if (random.nextInt(3) > 0) {
      int sizeSeconds = random.nextInt(5, 90);
      from =
          random.nextBoolean()
              ? "TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '%d' SECOND))"
                  .formatted(source, sizeSeconds)
              : "TABLE(HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND))"
                  .formatted(source, random.nextInt(10, 60), sizeSeconds);
      keys.addAll(
          drawElements(
              List.of("window_start", "window_end"),
              random.nextInt(8) == 0 ? 0 : random.nextInt(1, 3)));
      if (random.nextInt(6) == 0) {
        predicates.add("window_end > ts + INTERVAL '3' SECOND");
      }
    }
    if (random.nextInt(4) == 0) {
      from +=
          " AS e %s JOIN %s ON i = dk%s"
              .formatted(
                  random.nextBoolean() ? "LEFT" : "INNER",
                  dimensionTable,
                  random.nextBoolean() ? "" : " AND weight > i");
      keys.addAll(drawElements(List.of("region", "weight"), random.nextInt(2)));
    }
    keys.addAll(drawElements(KEYS, random.nextInt(3)));
    String body =
        " FROM "
            + from
            + (predicates.isEmpty() ? "" : " WHERE " + String.join(" AND ", predicates));
    if (!keys.isEmpty() && random.nextInt(8) == 0) {
      return (random.nextBoolean() ? "SELECT DISTINCT " : "SELECT ") + formatOutputs(keys) + body;
    }
    List<String> outputs = new ArrayList<>(keys);
    drawElements(AGGREGATES, random.nextInt(1, 5))
        .forEach(call ->
            outputs.add(
                call.replace("%s", random.nextInt(3) == 0 ? "DISTINCT " : "")
                    + (random.nextInt(5) == 0
                        ? " FILTER (WHERE %s)".formatted(drawElement(PREDICATES))
                        : "")));
    return "SELECT "
        + formatOutputs(outputs)
        + body
        + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys))
        + (random.nextInt(4) == 0
            ? " HAVING " + drawElement(List.of("count(*) % 3 <> 1", "count(*) < 4", "max(i) > 7"))
            : "");
  }

  private static String formatOutputs(List<String> expressions) {
    return IntStream.range(0, expressions.size())
        .mapToObj(i -> expressions.get(i) + " AS c" + i)
        .collect(Collectors.joining(", "));
  }

  private String drawValue(Object common, Object... extremes) {
    return drawNullable(random.nextInt(20) == 0 ? drawElement(List.of(extremes)) : common);
  }

  private String drawNullable(Object value) {
    return random.nextInt(8) == 0 ? "null" : value.toString();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private List<String> drawElements(List<String> elements, int count) {
    return random.ints(0, elements.size()).distinct().limit(count).mapToObj(elements::get).toList();
  }
}
