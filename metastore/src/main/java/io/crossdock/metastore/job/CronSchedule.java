package io.crossdock.metastore.job;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.google.common.collect.Comparators;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.TimeZones;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/** The due times of a job: a five-field cron expression in a time zone. */
public record CronSchedule(String expression, String timeZone) {
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final Duration MAX_GAP_DURATION = Duration.ofDays(1);

  /**
   * Returns the first due time after {@code time}. A local time that a clock change skips has the
   * offset before the change. One that it repeats is due once, unless the schedule is also due in
   * the hours before and after.
   *
   * @throws QueryException if the expression or the zone is invalid, or no such time exists
   */
  public Instant getNextDueTime(Instant time) {
    try {
      // The parser reads SUN as 7, which cannot start a range that ends on another day.
      ExecutionTime times =
          ExecutionTime.forCron(PARSER.parse(expression.replaceAll("(?i)SUN-(?!SUN|7)", "0-")));
      return findNextDueTime(times, time, TimeZones.parseZone(timeZone).getRules());
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid schedule '%s' in time zone '%s': %s"
              .formatted(expression, timeZone, e.getMessage()),
          e);
    }
  }

  /** Searches each period of a constant offset, because the library skips times near a gap. */
  private static Instant findNextDueTime(ExecutionTime times, Instant time, ZoneRules rules) {
    Instant dueTime = Instant.MAX;
    for (Instant periodStart = time.minus(MAX_GAP_DURATION); periodStart.isBefore(dueTime); ) {
      ZoneOffset offset = rules.getOffset(periodStart);
      ZoneOffsetTransition end = rules.nextTransition(periodStart);
      ZonedDateTime candidate = Comparators.max(time, periodStart.minusSeconds(1)).atZone(offset);
      do {
        candidate = findNextMatch(times, candidate);
      } while (isRepeated(candidate, rules) && !isHourly(times, candidate));
      if (end == null
          || candidate.toInstant().isBefore(end.getInstant())
          || candidate.toLocalDateTime().isBefore(end.getDateTimeAfter())) {
        dueTime = Comparators.min(dueTime, candidate.toInstant());
      }
      periodStart = end == null ? Instant.MAX : end.getInstant();
    }
    return dueTime;
  }

  private static boolean isRepeated(ZonedDateTime time, ZoneRules rules) {
    return rules.getValidOffsets(time.toLocalDateTime()).indexOf(time.getOffset()) == 1;
  }

  private static boolean isHourly(ExecutionTime times, ZonedDateTime time) {
    return times.isMatch(time.minusHours(1)) && times.isMatch(time.plusHours(1));
  }

  private static ZonedDateTime findNextMatch(ExecutionTime times, ZonedDateTime time) {
    return times
        .nextExecution(time.truncatedTo(ChronoUnit.SECONDS))
        .orElseThrow(() -> new IllegalArgumentException("it is never due"));
  }
}
