package io.crossdock.sql.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.TimeBound;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The limits that follow from a join condition that keeps the times of both inputs close to each
 * other.
 */
record JoinBounds(@Nullable TimeBound left, @Nullable TimeBound right, TimeDelays outputDelays) {
  /**
   * One input of the join.
   *
   * @param leadMicros the most by which its time exceeds that of the other input in a match
   */
  private record Side(Flow flow, Column time, long leadMicros) {
    long getDelayMicros() {
      return flow.delays().getMicros(time);
    }

    /** Returns the delay of the rows that are new, or that a new row of {@code other} matches. */
    long getChangedMicros(Side other) {
      return Math.max(getDelayMicros(), other.getDelayMicros() + other.leadMicros);
    }

    TimeBound createBound(Side other, boolean recountsMatches) {
      long probeMicros = recountsMatches ? other.getChangedMicros(this) : other.getDelayMicros();
      return new TimeBound(
          flow.columns().indexOf(time), false, getDelayMicros(), probeMicros + other.leadMicros);
    }
  }

  static JoinBounds findBounds(PlanNode.Join join, Flow left, Flow right) {
    for (Column leftTime : left.delays().listTimes(left.columns())) {
      for (Column rightTime : right.delays().listTimes(right.columns())) {
        OptionalLong leftLead = TimeDelays.findMaxDifference(join, leftTime, rightTime);
        OptionalLong rightLead = TimeDelays.findMaxDifference(join, rightTime, leftTime);
        if (leftLead.isPresent() && rightLead.isPresent()) {
          return createBounds(
              join.type(),
              new Side(left, leftTime, leftLead.getAsLong()),
              new Side(right, rightTime, rightLead.getAsLong()));
        }
      }
    }
    return new JoinBounds(null, null, TimeDelays.NONE);
  }

  private static JoinBounds createBounds(JoinType type, Side left, Side right) {
    Map<Column, Long> delays = new HashMap<>();
    if (type != JoinType.RIGHT && type != JoinType.FULL) {
      delays.put(left.time(), left.getChangedMicros(right));
    }
    if (type != JoinType.LEFT && type != JoinType.FULL) {
      delays.put(right.time(), right.getChangedMicros(left));
    }
    boolean recountsMatches = type != JoinType.INNER;
    return new JoinBounds(
        left.createBound(right, recountsMatches),
        right.createBound(left, recountsMatches),
        new TimeDelays(delays));
  }
}
