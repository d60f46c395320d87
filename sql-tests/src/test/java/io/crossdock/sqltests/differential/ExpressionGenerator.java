package io.crossdock.sqltests.differential;

import static io.crossdock.sqltests.differential.ValueType.BIGINT;
import static io.crossdock.sqltests.differential.ValueType.BOOLEAN;
import static io.crossdock.sqltests.differential.ValueType.DATE;
import static io.crossdock.sqltests.differential.ValueType.DOUBLE;
import static io.crossdock.sqltests.differential.ValueType.INTEGER;
import static io.crossdock.sqltests.differential.ValueType.NUMERIC;
import static io.crossdock.sqltests.differential.ValueType.QUOTIENT;
import static io.crossdock.sqltests.differential.ValueType.TEXT;
import static io.crossdock.sqltests.differential.ValueType.TIMESTAMP;
import static io.crossdock.sqltests.differential.ValueType.WIDE;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates expressions from templates, in which {@code {TYPE}} is an operand and {@code {T}} an
 * operand of one type that is chosen per template. PostgreSQL defines every result: none depends on
 * row order, evaluation order, rounding or which of two equal values represents a group.
 */
final class ExpressionGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final List<String> GENERIC =
      List.of(
          "coalesce({T}, {T})",
          "nullif({T}, {T})",
          "CASE WHEN {BOOLEAN} THEN {T} ELSE {T} END",
          "CASE WHEN {BOOLEAN} THEN {T} WHEN {BOOLEAN} THEN {T} END",
          "greatest({T}, {T})",
          "least({T}, {T}, {T})");
  private static final Map<ValueType, List<String>> SCALARS =
      Map.of(
          INTEGER,
          List.of(
              "{INTEGER} + {INTEGER}",
              "{INTEGER} - {INTEGER}",
              "{INTEGER} % 50 * 3",
              "{INTEGER} / nullif({INTEGER}, 0)",
              "{INTEGER} % nullif({INTEGER}, 0)",
              "abs({INTEGER})",
              "- {INTEGER}",
              "length({TEXT})",
              "strpos({TEXT}, {TEXT})",
              "{DATE} - {DATE}",
              "{BOOLEAN}::integer",
              "({NUMERIC} % 1000)::integer",
              "extract(month FROM {TIMESTAMP})::integer"),
          BIGINT,
          List.of(
              "{BIGINT} + {INTEGER}",
              "{BIGINT} - {BIGINT}",
              "{BIGINT} / 3",
              "{BIGINT} % 4",
              "{INTEGER}::bigint",
              "{BIGINT} & 6"),
          NUMERIC,
          List.of(
              "{NUMERIC} + {NUMERIC}",
              "{NUMERIC} - {INTEGER}",
              "{NUMERIC} * {INTEGER}",
              "round({NUMERIC} * 0.37, 2)",
              "round({NUMERIC} / 8, 1)",
              "floor({NUMERIC})",
              "abs({NUMERIC})",
              "{BIGINT} + {NUMERIC}",
              "extract(dow FROM {DATE})"),
          QUOTIENT,
          List.of(
              "{NUMERIC} / nullif({NUMERIC}, 0)",
              "{NUMERIC} / 70000003",
              "{BIGINT} / 7.0",
              "{QUOTIENT} * ({INTEGER} / 3.0)",
              "{QUOTIENT} + {QUOTIENT}",
              "{NUMERIC} - {QUOTIENT}",
              "sqrt(abs({NUMERIC}))",
              "round({QUOTIENT}, 22)"),
          WIDE,
          List.of("- {WIDE}", "{WIDE} + {NUMERIC}", "{WIDE} - {WIDE}", "trunc({WIDE})"),
          DOUBLE,
          List.of(
              "{DOUBLE} + {DOUBLE}",
              "{DOUBLE} - {INTEGER}",
              "{DOUBLE} * 2",
              "- {DOUBLE}",
              "abs({DOUBLE})",
              "round({DOUBLE})",
              "{INTEGER}::double precision"),
          TEXT,
          List.of(
              "{TEXT} || {TEXT}",
              "upper({TEXT})",
              "lower({TEXT})",
              "substr({TEXT}, {INTEGER}, 2)",
              "left({TEXT}, {INTEGER})",
              "trim({TEXT})",
              "replace({TEXT}, 'a', {TEXT})",
              "concat({TEXT}, {INTEGER})",
              "{BIGINT}::text",
              "to_char({TIMESTAMP}, 'YYYY-MM')"),
          DATE,
          List.of("{DATE} + {INTEGER} % 100", "{TIMESTAMP}::date"),
          TIMESTAMP,
          List.of(
              "{TIMESTAMP} + INTERVAL '1 month'",
              "{TIMESTAMP} - INTERVAL '12 hours'",
              "date_trunc('day', {TIMESTAMP})",
              "date_trunc('month', {TIMESTAMP})",
              "{DATE}::timestamp"),
          BOOLEAN,
          List.of(
              "{T} = {T}",
              "{T} = {T}",
              "{T} <> {T}",
              "{T} < {T}",
              "{T} >= {T}",
              "{T} <= {T}",
              "{T} IS NULL",
              "{T} IS NOT NULL",
              "{T} IS DISTINCT FROM {T}",
              "{T} IS NOT DISTINCT FROM {T}",
              "{T} BETWEEN {T} AND {T}",
              "{T} IN ({LITERAL}, {LITERAL}, {LITERAL})",
              "{T} NOT IN ({LITERAL}, {T})",
              "{BOOLEAN} AND {BOOLEAN}",
              "{BOOLEAN} OR {BOOLEAN}",
              "{BOOLEAN} OR {BOOLEAN}",
              "NOT {BOOLEAN}",
              "{BOOLEAN} IS NOT TRUE",
              "{INTEGER} < {NUMERIC}",
              "{QUOTIENT} >= {NUMERIC}",
              "{INTEGER} = {QUOTIENT}",
              "to_jsonb({NUMERIC}) <= to_jsonb({INTEGER})",
              "jsonb_build_array({TEXT}, {NUMERIC}) > jsonb_build_array({TEXT}, {BIGINT})",
              "to_jsonb({NUMERIC}) IN ('1', '2.5', '7.000')",
              "{TEXT}::char(3) = ({TEXT} || ' ')::varchar",
              "{INTEGER} = {BIGINT}",
              "{NUMERIC} >= {WIDE}",
              "{DOUBLE} > {INTEGER}",
              "{DATE} <= {TIMESTAMP}",
              "{TIMESTAMP}::date = {DATE}",
              "{TEXT} LIKE 'a%'",
              "{TEXT} ILIKE '%O_'",
              "{TEXT} ~ '[a-z] '",
              "({T}, {INTEGER}) < ({T}, {INTEGER})"));
  private static final Map<ValueType, List<String>> AGGREGATES =
      Map.of(
          BIGINT,
          List.of(
              "count(*)",
              "count({T})",
              "count(DISTINCT {T})",
              "sum({INTEGER})",
              "sum(DISTINCT {INTEGER})"),
          NUMERIC,
          List.of("sum({NUMERIC})", "sum({BIGINT})", "sum(DISTINCT {NUMERIC})", "max({NUMERIC})"),
          QUOTIENT,
          List.of("avg({NUMERIC})", "avg({BIGINT})", "sum({QUOTIENT})", "min({QUOTIENT})"),
          WIDE,
          List.of("sum({WIDE})", "min({WIDE})"),
          DOUBLE,
          List.of("sum({DOUBLE})", "min({DOUBLE})", "max({DOUBLE})"),
          BOOLEAN,
          List.of("bool_and({BOOLEAN})", "bool_or({BOOLEAN})"));

  private final Random random;

  ExpressionGenerator(Random random) {
    this.random = random;
  }

  <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns the type of one of {@code columns}, or sometimes any type. */
  ValueType pickType(List<Term> columns) {
    return columns.isEmpty() || random.nextInt(8) == 0
        ? pickOne(List.of(ValueType.values()))
        : pickOne(columns).type();
  }

  String createScalar(ValueType type, List<Term> columns, int depth) {
    if (depth > 0 && random.nextInt(type == BOOLEAN ? 12 : 2) != 0) {
      boolean isGeneric = random.nextInt(type == BOOLEAN ? 12 : 4) == 0;
      return "("
          + fillTemplate(
              pickOne(isGeneric ? GENERIC : SCALARS.get(type)),
              isGeneric ? type : pickType(columns),
              columns,
              depth - 1)
          + ")";
    }
    List<Term> candidates = columns.stream().filter(column -> column.type() == type).toList();
    return candidates.isEmpty() || random.nextInt(5) == 0
        ? "(" + type.createLiteral(random, 0.05) + ")"
        : pickOne(candidates).sql();
  }

  /** Returns an aggregate call. A window aggregate cannot have DISTINCT or its own order. */
  String createAggregate(ValueType type, List<Term> columns, boolean isWindow) {
    String template =
        pickOne(
            AGGREGATES.getOrDefault(type, List.of("min({" + type + "})", "max({" + type + "})")));
    String call =
        fillTemplate(
            isWindow ? template.replace("DISTINCT ", "") : template, pickType(columns), columns, 1);
    if (type == TEXT && !isWindow && random.nextInt(3) == 0) {
      call = "string_agg(%1$s, ',' ORDER BY %1$s DESC)".formatted(createScalar(TEXT, columns, 1));
    }
    return random.nextInt(5) == 0
        ? call + " FILTER (WHERE " + createScalar(BOOLEAN, columns, 1) + ")"
        : call;
  }

  private String fillTemplate(
      String template, ValueType genericType, List<Term> columns, int depth) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                switch (match.group(1)) {
                  case "T" -> createScalar(genericType, columns, depth);
                  case "LITERAL" -> genericType.createLiteral(random, 0.1);
                  default -> createScalar(ValueType.valueOf(match.group(1)), columns, depth);
                }));
  }
}
