package io.crossdock.master.job;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.TimeZones;
import java.time.DateTimeException;
import java.time.Instant;

/** The due times of a job: a five-field cron expression in a time zone. */
public record CronSchedule(String expression, String timeZone) {
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));

  /**
   * Returns the first due time after {@code time}.
   *
   * @throws QueryException if the expression or the zone is invalid, or no such time exists
   */
  public Instant getNextDueTime(Instant time) {
    try {
      return ExecutionTime.forCron(PARSER.parse(expression))
          .nextExecution(
              time.truncatedTo(java.time.temporal.ChronoUnit.SECONDS)
                  .atZone(TimeZones.parseZone(timeZone)))
          .orElseThrow(() -> new IllegalArgumentException("it is never due"))
          .toInstant();
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid schedule '%s' in time zone '%s': %s"
              .formatted(expression, timeZone, e.getMessage()),
          e);
    }
  }
}
