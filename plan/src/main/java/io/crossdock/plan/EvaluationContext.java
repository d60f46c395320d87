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
 * @param functionVersion the {@link #FUNCTION_VERSION} of the release that planned the job
 */
public record EvaluationContext(
    long nowMicros,
    long scheduledTimeMicros,
    String timeZone,
    String userName,
    boolean isProfiled,
    long operatorMemoryBytes,
    Boolean isStream,
    int functionVersion) {
  /** Increases when a release changes the result of a function, which a stored plan must keep. */
  public static final int FUNCTION_VERSION = 2;

  /** The function version of 39e6f95 and earlier releases. */
  public static final int LEGACY_FUNCTION_VERSION = 1;

  /**
   * Derives a {@code functionVersion} that a stored plan lacks. The decoder passes null for a
   * missing {@code isStream}, which only code with the results of version 2 stored without a
   * version.
   */
  public EvaluationContext {
    if (functionVersion == 0) {
      functionVersion = isStream == null ? LEGACY_FUNCTION_VERSION : 2;
    }
    isStream = isStream != null && isStream;
  }

  public EvaluationContext(
      long nowMicros,
      long scheduledTimeMicros,
      String timeZone,
      String userName,
      boolean isProfiled,
      long operatorMemoryBytes) {
    this(
        nowMicros,
        scheduledTimeMicros,
        timeZone,
        userName,
        isProfiled,
        operatorMemoryBytes,
        false,
        FUNCTION_VERSION);
  }

  public EvaluationContext(
      long nowMicros, long scheduledTimeMicros, String timeZone, String userName) {
    this(nowMicros, scheduledTimeMicros, timeZone, userName, false, 0);
  }

  public EvaluationContext withUserName(String name) {
    return new EvaluationContext(
        nowMicros,
        scheduledTimeMicros,
        timeZone,
        name,
        isProfiled,
        operatorMemoryBytes,
        isStream,
        functionVersion);
  }

  EvaluationContext withProfiling() {
    return new EvaluationContext(
        nowMicros,
        scheduledTimeMicros,
        timeZone,
        userName,
        true,
        operatorMemoryBytes,
        isStream,
        functionVersion);
  }

  public EvaluationContext toStreamContext() {
    return new EvaluationContext(
        nowMicros,
        scheduledTimeMicros,
        timeZone,
        userName,
        isProfiled,
        operatorMemoryBytes,
        true,
        functionVersion);
  }
}
