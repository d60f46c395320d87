package io.crossdock.plan;

/**
 * The values that expressions can observe and that are fixed for a job, so that a rerun sees them
 * too.
 *
 * @param nowMicros the result of {@code now()}, in microseconds since the Unix epoch
 * @param scheduledTimeMicros the result of {@code scheduled_time()}
 * @param timeZone the session's time zone id
 * @param isProfiled whether tasks measure each operator, which costs two clock reads per batch
 */
public record EvaluationContext(
    long nowMicros,
    long scheduledTimeMicros,
    String timeZone,
    String userName,
    boolean isProfiled) {

  public EvaluationContext(
      long nowMicros, long scheduledTimeMicros, String timeZone, String userName) {
    this(nowMicros, scheduledTimeMicros, timeZone, userName, false);
  }
}
