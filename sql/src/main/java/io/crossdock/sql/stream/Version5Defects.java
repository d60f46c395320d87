package io.crossdock.sql.stream;

import com.google.common.collect.Multisets;
import io.crossdock.execution.function.array.ArrayDimensions;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the plans of 75268793 and earlier whose results have been corrected since. */
public final class Version5Defects {
  /** After the first group, the word is the name of a table or an explicit alias. */
  private static final Pattern JOIN_WORD =
      Pattern.compile(
          "(?i)(\\bas|\\bfrom|\\bjoin|[,.(])?\\s*+\\b(?:semi|anti|asof)\\s++(?=(?:(?:inner|left|right|full|outer)\\s++)*join\\b)");

  private static final Pattern STRING_LITERAL = Pattern.compile("'(?:[^']++|'')*+'");
  private static final Pattern MINUTE_TO_SECOND = Pattern.compile("(?i)\\bminute\\s+to\\s+second");

  /** Two time fields without a fraction, in a literal that has other fields too. */
  private static final Pattern DAYS_AND_TIME =
      Pattern.compile("^(?!'[+-]?\\d+:\\d+'$).*(?<![\\d:.])\\d+:\\d+(?![\\d:.])");

  private static final Pattern TO_TIMESTAMP = Pattern.compile("(?i)\\bto_timestamp\\b");
  private static final Pattern ZONE_MINUTES_ALONE = Pattern.compile("(?is)^(?!.*TZH).*TZM");
  private static final Pattern ELEMENT_AT = Pattern.compile("(?i)\\belement_at\\b");
  private static final Pattern GENERATE_SUBSCRIPTS =
      Pattern.compile("(?i)\\bgenerate_subscripts\\b");
  private static final Pattern GROUPING_SETS =
      Pattern.compile("(?i)\\b(?:grouping\\s+sets|rollup|cube)\\b");

  /** A parenthesis that starts a join, and a later lateral item or table function. */
  private static final Pattern NESTED_LATERAL =
      Pattern.compile(
          "(?is)(?:,|\\bjoin)\\s*+\\(\\s*+(?!select\\b|values\\b|with\\b).*\\bjoin\\s++(?:lateral\\b|\\w++\\s*+\\()");

  private Version5Defects() {}

  /**
   * Returns why {@code stored} can give wrong rows.
   *
   * @param current today's plan of the same query; null if that is invalid now
   * @param sqlTexts the queries from which {@code stored} was planned
   */
  public static Optional<String> findDefect(
      StreamPlan stored, @Nullable StreamPlan current, Stream<String> sqlTexts) {
    String sql = sqlTexts.collect(Collectors.joining(";\n"));
    PlanConversions conversions = new PlanConversions(stored);
    if (hasJoinWord(sql)) {
      return Optional.of("takes SEMI, ANTI or ASOF for an alias");
    } else if (conversions.losesDimensions()) {
      return Optional.of("converts the inner arrays of a matrix to text");
    } else if (conversions.getCalls().stream().anyMatch(Version5Defects::hasNegativeIndex)) {
      return Optional.of("can have rows in which element_at is NULL for a negative index");
    } else if (MINUTE_TO_SECOND.matcher(sql).find() && hasLiteral(sql, DAYS_AND_TIME)) {
      return Optional.of("reads the time of a MINUTE TO SECOND interval as hours and minutes");
    } else if (TO_TIMESTAMP.matcher(sql).find() && hasLiteral(sql, ZONE_MINUTES_ALONE)) {
      return Optional.of("has rows in which to_timestamp ignored TZM without TZH");
    } else if (hasWrongSubscripts(sql, conversions, current)) {
      return Optional.of("computes generate_subscripts only for a first dimension, ascending");
    } else if (current != null) {
      Optional<String> difference = findDifference(sql, stored, current);
      if (difference.isPresent()) {
        return difference;
      }
    }
    // A retraction computes the value again, and would not match the row that it removes.
    List<StreamStage> revisingStages =
        stored.stages().stream().filter(stage -> stage.weight() != null).toList();
    return new PlanConversions(new StreamPlan(revisingStages, stored.context()))
        .getCalls().stream()
            .filter(Version5Defects::roundsFloatingPointEpoch)
            .findFirst()
            .map(_ -> "revises rows in which to_timestamp can have rounded to another microsecond");
  }

  private static boolean hasJoinWord(String sql) {
    return JOIN_WORD.matcher(sql).results().anyMatch(word -> word.group(1) == null);
  }

  /** Each rule needs a corrected construct in the query, because the optimizer has changed too. */
  private static Optional<String> findDifference(
      String sql, StreamPlan stored, StreamPlan current) {
    PlanShape storedShape = new PlanShape(stored);
    PlanShape currentShape = new PlanShape(current);
    boolean lacksConstants =
        !Multisets.containsOccurrences(storedShape.listConstants(), currentShape.listConstants());
    if (GROUPING_SETS.matcher(sql).find()
        && (!storedShape.listNullKeyCounts().equals(currentShape.listNullKeyCounts())
            || (currentShape.hasConstantKey() && lacksConstants))) {
      return Optional.of("takes an expression for another key of its grouping sets");
    } else if (ELEMENT_AT.matcher(sql).results().count()
            > countCalls(new PlanConversions(current), "element_at")
        && lacksConstants) {
      return Optional.of("has a constant element_at that is NULL for a negative index");
    } else if (NESTED_LATERAL.matcher(sql).find()
        && !storedShape.listScannedColumns().equals(currentShape.listScannedColumns())) {
      return Optional.of(
          "reads an enclosing query's column in LATERAL within a parenthesized join");
    }
    return Optional.empty();
  }

  private static boolean hasLiteral(String sql, Pattern pattern) {
    return STRING_LITERAL
        .matcher(sql)
        .results()
        .map(MatchResult::group)
        .anyMatch(pattern.asPredicate());
  }

  /** The earlier definition was right for the cardinality of one dimension, without a step. */
  private static boolean hasWrongSubscripts(
      String sql, PlanConversions stored, @Nullable StreamPlan current) {
    long callCount = GENERATE_SUBSCRIPTS.matcher(sql).results().count();
    return callCount > 0
        && (countCalls(stored, "cardinality") < callCount
            || stored.getCalls().stream()
                .anyMatch(call ->
                    Set.of("cardinality", "flatten_array").contains(call.name())
                        && ArrayDimensions.isMultidimensional(call.arguments().getFirst().type()))
            || (current != null
                && countSteppedSeries(new PlanConversions(current)) > countSteppedSeries(stored)));
  }

  private static long countCalls(PlanConversions plan, String name) {
    return plan.getCalls().stream().filter(call -> call.name().equals(name)).count();
  }

  private static long countSteppedSeries(PlanConversions plan) {
    return plan.getCalls().stream()
        .filter(call ->
            call.name().equals("generate_series_array")
                && !(call.arguments().getLast()
                        instanceof Expression.Literal(_, ScalarValue.LongValue(long step))
                    && step == 1))
        .count();
  }

  private static boolean hasNegativeIndex(Expression.Call call) {
    return call.name().equals("element_at")
        && call.arguments().getFirst().type().kind() == TypeKind.ARRAY
        && canBeNegative(call.arguments().getLast());
  }

  private static boolean canBeNegative(Expression value) {
    return switch (value) {
      case Expression.Literal(_, ScalarValue.LongValue(long number)) -> number < 0;
      case Expression.Cast cast -> canBeNegative(cast.operand());
      case Expression.Call call when Set.of("+", "*").contains(call.name()) ->
          call.arguments().stream().anyMatch(Version5Defects::canBeNegative);
      case Expression.Call call ->
          !Set.of("abs", "array_length", "array_position", "cardinality").contains(call.name());
      default -> true;
    };
  }

  /** Both releases round whole microseconds alike. */
  private static boolean roundsFloatingPointEpoch(Expression.Call call) {
    return call.name().equals("to_timestamp")
        && call.arguments().size() == 1
        && Expressions.findColumns(call).stream()
            .anyMatch(column -> column.type().isFloatingPoint());
  }
}
