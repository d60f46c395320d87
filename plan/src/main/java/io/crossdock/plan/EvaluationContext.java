package io.crossdock.plan;

/**
 * The values that expressions can observe and that are fixed for a job, so that a rerun sees them
 * too.
 *
 * @param nowMicros the result of {@code now()}, in microseconds since the Unix epoch
 * @param scheduledTimeMicros the result of {@code scheduled_time()}
 * @param timeZone the session's time zone id
 * @param isProfiled whether tasks measure each operator, which costs two clock reads per batch
 * @param operatorMemoryBytes the size above which an operator spills even if the pool has free
 *     memory; 0 for none
 * @param isStream whether the job outlives {@code nowMicros}, so that no text can be cast to a time
 *     that is relative to it
 */
public record EvaluationContext(
    long nowMicros,
    long scheduledTimeMicros,
    String timeZone,
    String userName,
    boolean isProfiled,
    long operatorMemoryBytes,
    boolean isStream) {
  public EvaluationContext(
      long nowMicros,
      long scheduledTimeMicros,
      String timeZone,
      String userName,
      boolean isProfiled,
      long operatorMemoryBytes) {
    this(
        nowMicros, scheduledTimeMicros, timeZone, userName, isProfiled, operatorMemoryBytes, false);
  }

  public EvaluationContext(
      long nowMicros, long scheduledTimeMicros, String timeZone, String userName) {
    this(nowMicros, scheduledTimeMicros, timeZone, userName, false, 0);
  }

  public EvaluationContext withUserName(String name) {
    return new EvaluationContext(
        nowMicros, scheduledTimeMicros, timeZone, name, isProfiled, operatorMemoryBytes, isStream);
  }

  EvaluationContext withProfiling() {
    return new EvaluationContext(
        nowMicros, scheduledTimeMicros, timeZone, userName, true, operatorMemoryBytes, isStream);
  }

  public EvaluationContext toStreamContext() {
    return new EvaluationContext(
        nowMicros, scheduledTimeMicros, timeZone, userName, isProfiled, operatorMemoryBytes, true);
  }
}
