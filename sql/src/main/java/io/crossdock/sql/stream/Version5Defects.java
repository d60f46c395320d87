package io.crossdock.sql.stream;

import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the plans of 75268793 and earlier whose results have been corrected since. */
public final class Version5Defects {
  /** After the first group, the word is the name of a table or an explicit alias. */
  private static final Pattern JOIN_WORD =
      Pattern.compile(
          "(?i)(\\bas|\\bfrom|\\bjoin|[,.(])?\\s*+\\b(?:semi|anti|asof)\\s++(?=(?:(?:inner|left|right|full|outer)\\s++)*join\\b)");

  private Version5Defects() {}

  /** {@code sqlTexts} are the queries from which {@code stored} was planned. */
  public static Optional<String> findDefect(StreamPlan stored, Stream<String> sqlTexts) {
    PlanConversions conversions = new PlanConversions(stored);
    if (sqlTexts.anyMatch(Version5Defects::hasJoinWord)) {
      return Optional.of("takes SEMI, ANTI or ASOF for an alias");
    } else if (conversions.losesDimensions()) {
      return Optional.of("converts the inner arrays of a matrix to text");
    } else if (conversions.getCalls().stream().anyMatch(Version5Defects::hasNegativeIndex)) {
      return Optional.of("has rows in which element_at is NULL for a negative index");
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

  private static boolean hasNegativeIndex(Expression.Call call) {
    return call.name().equals("element_at")
        && call.arguments().getFirst().type().kind() == TypeKind.ARRAY
        && call.arguments().getLast()
            instanceof Expression.Literal(_, ScalarValue.LongValue(long index))
        && index < 0;
  }

  /** Both releases round whole microseconds alike. */
  private static boolean roundsFloatingPointEpoch(Expression.Call call) {
    return call.name().equals("to_timestamp")
        && call.arguments().size() == 1
        && Expressions.findColumns(call).stream()
            .anyMatch(column -> column.type().isFloatingPoint());
  }
}
