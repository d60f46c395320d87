package io.crossdock.sqltests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.stream.PlanDefects;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  @ExpectedFailure("the defect of the padded literal")
  void findsALiteralOfASetOperationThatHasTheScaleOfAColumn() {
    String items = "rate FROM scans UNION ALL SELECT ";
    assertThat(findDefect(items + "1.00", items + "1"))
        .as("the defect of the padded literal")
        .isPresent();
  }

  private static Optional<String> findDefect(String storedItems, String currentItems) {
    return PlanDefects.findDefect(
        planItems(storedItems), Set.of(), () -> Optional.of(planItems(currentItems)));
  }

  private static StreamPlan planItems(String selectItems) {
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
    return catalog.planOutput("v", "SELECT " + selectItems + " FROM scans", SimulatedJob.VIEW);
  }
}
