package io.crossdock.sql.stream;

import io.crossdock.plan.Expression;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the calls whose results have been corrected since 5caccb41. New events would get today's
 * results, beside the wrong rows and state of earlier ones.
 */
public final class CorrectedFunctions {
  private static final Pattern ZONE_NAME = Pattern.compile("\\p{L}.*");
  private static final Pattern CORRECTED_TEMPLATE =
      Pattern.compile("(?i)TZ(?![HM])|TM(?!MON|DAY|DY)|(?:MS|US|FF[1-6]|Y,YYY)TH");

  /** An octal escape, the corrected classes, and negated brackets under the option n. */
  private static final Pattern CORRECTED_REGEX =
      Pattern.compile(
          "\\\\(?:0|[0-7]{2})|\\[[^]]*\\\\[WS]|\\[:(?:print|graph|punct|cntrl):]|^\\(\\?\\w*n\\w*\\).*\\[\\^");

  private static final Pattern PADDED_LITERAL =
      Pattern.compile("(?i)(?:(?<![\\w'])N|\\bnullif\\s*\\(\\s*)'(?:[^']++|'')*+(?<= )'");

  private CorrectedFunctions() {}

  /**
   * Finds {@code N'...'} and {@code nullif('...', column)} with trailing spaces, which had another
   * type. The plan need not show them, because constants are folded.
   */
  public static Optional<String> findLiteralDefect(Stream<String> sqlTexts) {
    return sqlTexts
        .filter(PADDED_LITERAL.asPredicate())
        .findFirst()
        .map(_ -> "can compare the literal of N'...' or nullif with the wrong trailing spaces");
  }

  /** Returns why the rows of {@code stored}, a plan of 5caccb41 or earlier, can be wrong. */
  public static Optional<String> findDefect(StreamPlan stored) {
    return new PlanConversions(stored)
        .getCalls().stream()
            .filter(CorrectedFunctions::isCorrected)
            .findFirst()
            .map(call ->
                "has rows with results of %s that have since been corrected"
                    .formatted(call.name()));
  }

  private static boolean isCorrected(Expression.Call call) {
    List<String> constants =
        call.arguments().stream()
            .flatMap(argument ->
                argument instanceof Expression.Literal(DataType type, ScalarValue value)
                        && type.kind() == TypeKind.TEXT
                    ? Stream.of(value.toString())
                    : Stream.empty())
            .toList();
    return switch (call.name()) {
      // NaN and infinity were errors instead of NULL.
      case "try_cast" ->
          Set.of(TypeKind.NUMERIC, TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)
              .contains(call.type().kind());
      case "make_timestamptz" ->
          call.arguments().size() == 7
              && constants.stream().noneMatch(ZONE_NAME.asMatchPredicate());
      case "to_char" ->
          !call.arguments().getFirst().type().isNumber()
              && (constants.isEmpty()
                  || constants.stream().anyMatch(CORRECTED_TEMPLATE.asPredicate()));
      case String name when name.contains("similar") ->
          constants.stream().anyMatch(pattern -> pattern.contains("[:"));
      case String name
          when name.startsWith("regexp_") || name.contains("~") || name.equals("substring") ->
          constants.stream().anyMatch(CORRECTED_REGEX.asPredicate())
              || (constants.stream()
                      .skip(1)
                      .anyMatch(flags -> flags.matches("[a-z]{0,2}n[a-z]{0,2}"))
                  && constants.getFirst().contains("[^"));
      default -> false;
    };
  }
}
