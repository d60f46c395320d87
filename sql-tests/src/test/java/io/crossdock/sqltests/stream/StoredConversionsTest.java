package io.crossdock.sqltests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.stream.CorrectedFunctions;
import io.crossdock.sql.stream.PlanDefects;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sql.stream.Version5Defects;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first expression of each case spells out the plan that 5caccb41 made of the second. */
class StoredConversionsTest {
  private static final DataType RATE = DataType.ofNumeric(6, 2);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          code::char(5)::text IN ('HAM  ', 'ULM'); code::char(5) IN ('HAM  '::text, 'ULM'); IN list
          code::char(9) IN ('HAM', 'ULM'); code IN ('HAM'::char(5), 'ULM'); IN list
          nullif(rate, 0.00), rate + 0.004; nullif(rate, '0.004'), rate + 0.004; quoted number
          rates || '{0.13}'; rates || '{0.125}'; quoted number
          rates = '{1.00}'; rates = '{1.004}'; quoted number
          lag(rate, 1, 0.13) OVER (PARTITION BY code ORDER BY ts); lag(rate, 1, '0.125') OVER (PARTITION BY code ORDER BY ts); quoted number
          ARRAY[rate]; ARRAY[rate]::numeric(6,1)[]; array constructor
          ARRAY[0.125]; ARRAY[0.125]::numeric(6,1)[]; array constructor
          ARRAY[rate, 1.00]; ARRAY[rate, 1]; scale of a column
          code = 'a '; code = N'a '; trailing spaces
          size::ROW(height int, width int); size; fields
          """)
  void findsWrongConversion(String stored, String query, String expectedCause) {
    assertThat(findDefect(stored, query)).get().asString().contains(expectedCause);
    assertThat(findDefect(stored, stored)).isEmpty();
    assertThat(findDefect(query, query)).isEmpty();
  }

  @Test
  void acceptsAnotherConversionWithTheSameResult() {
    assertThat(findDefect("code::char(5)::text IN ('A', 'B')", "code::char(5) IN ('A'::text, 'B')"))
        .isEmpty();
    assertThat(findDefect("nullif(rate, 0.50)", "nullif(rate, '0.5')")).isEmpty();
    assertThat(findDefect("ARRAY[rate, 1.00]", "ARRAY[rate, 1]::numeric(6,2)[]")).isEmpty();
    // The stored plan of a sink also converts to the columns of its table.
    assertThat(
            findDefect("0.125::numeric(6,2), (rate * 0.125)::numeric(6,2)", "0.125, rate * 0.125"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "r FROM scans, LATERAL (VALUES (rate), (%s)) v(r) UNION ALL SELECT rate",
        "(SELECT max(r) FROM (VALUES (rate), (%s)) v(r))"
      })
  void findsAResultThatHasTheScaleOfAColumn(String items) {
    StreamPlan padded = planItems(items.formatted("1.00"));
    StreamPlan exact = planItems(items.formatted("1"));
    assertThat(PlanDefects.findPaddedResult(padded, exact)).isPresent();
    assertThat(PlanDefects.findPaddedResult(padded, padded)).isEmpty();
    assertThat(PlanDefects.findPaddedResult(exact, exact)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          try_cast(code AS numeric); try_cast(code AS int)
          try_cast(code AS date); code::date
          make_timestamptz(2026, 1, 1, rate::int, 0, 0, '+02:00'); make_timestamptz(2026, 1, 1, rate::int, 0, 0, 'Europe/Berlin')
          to_char(ts, 'HH24 TZ'); to_char(ts, 'HH24 TZH')
          to_char(ts, 'TMYYYY'); to_char(ts, 'TMMonth')
          to_char(ts, 'MSth'); to_char(ts, 'DDth')
          code ~ '\\101'; code ~ '(a)\\1'
          regexp_replace(code, '[a\\W]', ''); regexp_replace(code, '[a]\\W', '')
          regexp_like(code, '[^a]', 'n'); regexp_like(code, '[^a]', 'i')
          code !~* '[[:punct:]]'; code !~* '[[:alpha:]]'
          code SIMILAR TO '[[:alpha:]]%'; code SIMILAR TO '[a-z]%'
          """)
  void findsCorrectedFunction(String correctedCall, String unchangedCall) {
    assertThat(CorrectedFunctions.findDefect(planItems(correctedCall))).isPresent();
    assertThat(CorrectedFunctions.findDefect(planItems(unchangedCall))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT length(N'it''s '); true
          SELECT code = NULLIF( 'a ', note); true
          SELECT N'a', 'in' || ' ', nullif('a', note), nullif(note, ' '); false
          """)
  void findsALiteralWhoseTrailingSpacesWereSignificant(String sql, boolean expected) {
    assertThat(CorrectedFunctions.findLiteralDefect(Stream.of(sql)).isPresent())
        .isEqualTo(expected);
  }

  /** The plan of a sink that only appends keeps the highest threshold, as earlier views did. */
  @ParameterizedTest
  @CsvSource({"1 month, true", "720 hours, false"})
  void findsAnIgnoredFall(String interval, boolean expected) {
    String query = "SELECT code FROM scans WHERE ts < now() - INTERVAL '%s'".formatted(interval);
    StreamTarget sink = new StreamTarget(StreamTarget.Kind.APPEND, 0, null);
    assertThat(PlanDefects.findIgnoredFall(planQuery(query, sink)).isPresent()).isEqualTo(expected);
    assertThat(PlanDefects.findIgnoredFall(planQuery(query, SimulatedJob.VIEW))).isEmpty();
  }

  private static Optional<String> findDefect(String storedItems, String currentItems) {
    return PlanDefects.findDefect(
        planItems(storedItems), Set.of(), () -> Optional.of(planItems(currentItems)));
  }

  private static StreamPlan planItems(String selectItems) {
    return planQuery("SELECT " + selectItems + " FROM scans", SimulatedJob.VIEW);
  }

  private static StreamPlan planQuery(String query, StreamTarget target) {
    SimulatedCatalog catalog = new SimulatedCatalog();
    catalog.addSource(
        "scans",
        List.of(
            new DataType.Field("ts", DataType.TIMESTAMP),
            new DataType.Field("code", DataType.TEXT),
            new DataType.Field("rate", RATE),
            new DataType.Field("rates", DataType.ofArray(RATE)),
            new DataType.Field(
                "size",
                DataType.ofRow(
                    List.of(
                        new DataType.Field("width", DataType.INTEGER),
                        new DataType.Field("height", DataType.INTEGER))))));
    return catalog.planOutput("v", query, target);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          element_at(rates, -1); element_at(rates, 1); element_at
          element_at(rates, -length(code) * 2); element_at(rates, cardinality(rates)); element_at
          INTERVAL '2 05:30' MINUTE TO SECOND; INTERVAL '05:30' MINUTE TO SECOND; MINUTE TO SECOND
          to_timestamp(code, 'YYYY TZM'); to_timestamp(code, 'YYYY TZH:TZM'); TZM
          to_timestamp(max(rate::float8)); to_timestamp(max(rate)); to_timestamp
          to_timestamp(sum(rate::float8)); to_timestamp(sqrt(rate::float8)); to_timestamp
          """)
  void findsTheCallsThatVersion5ComputedDifferently(
      String items, String unaffectedItems, String expectedCause) {
    assertThat(findVersion5Defect(items).orElse("")).contains(expectedCause);
    assertThat(findVersion5Defect(unaffectedItems)).isEmpty();
  }

  @Test
  void findsAJoinWordThatWasAnAlias() {
    StreamPlan plan = planItems("rate");
    assertThat(Version5Defects.findDefect(plan, plan, Stream.of("TABLE a", "FROM a Anti\n JOIN b")))
        .isPresent();
    assertThat(Version5Defects.findDefect(plan, plan, Stream.of("FROM a asof LEFT JOIN b")))
        .isPresent();
    assertThat(
            Version5Defects.findDefect(
                plan, plan, Stream.of("FROM a AS  anti JOIN semi JOIN c, anti JOIN d")))
        .isEmpty();
  }

  /** The first query spells out the plan that 75268793 made of the second. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          k, k FROM (SELECT rate > 1 k FROM scans) s GROUP BY GROUPING SETS ((k), (k)); rate BETWEEN 1 AND 2, rate >= 1 AND rate <= 2 FROM scans GROUP BY GROUPING SETS ((1), (2)); true
          k, n + k FROM (SELECT 1 k, length(code) n FROM scans) s GROUP BY GROUPING SETS ((k, n), (n)); 1, n + 1 FROM (SELECT length(code) n FROM scans) s GROUP BY GROUPING SETS ((1, n), (n)); true
          1, code FROM scans GROUP BY ROLLUP (1, 2); 1, code FROM scans GROUP BY ROLLUP (1, 2); false
          NULL::int FROM scans; element_at(ARRAY[7, 8], -1) FROM scans; true
          8 FROM scans; element_at(ARRAY[7, 8], 2) FROM scans; false
          generate_series(1, 0) FROM scans; generate_subscripts(ARRAY[rates], 2) FROM scans; true
          generate_series(1, cardinality(ARRAY[rates])) FROM scans; generate_subscripts(ARRAY[rates], 1) FROM scans; true
          generate_series(1, cardinality(rates)) FROM scans; generate_subscripts(rates, 1, true) FROM scans; true
          generate_series(1, cardinality(rates)) FROM scans; generate_subscripts(rates, 1) FROM scans; false
          """)
  void comparesACorrectedConstructWithItsCurrentPlan(
      String stored, String query, boolean expected) {
    assertThat(
            Version5Defects.findDefect(
                    planQuery("SELECT " + stored, SimulatedJob.VIEW),
                    planQuery("SELECT " + query, SimulatedJob.VIEW),
                    Stream.of(query))
                .isPresent())
        .isEqualTo(expected);
  }

  private static Optional<String> findVersion5Defect(String items) {
    StreamPlan plan = planItems(items);
    return Version5Defects.findDefect(plan, plan, Stream.of(items));
  }
}
