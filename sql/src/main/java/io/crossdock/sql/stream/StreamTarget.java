package io.crossdock.sql.stream;

import org.jspecify.annotations.Nullable;

/**
 * What receives the result of a streaming query.
 *
 * @param retentionMicros 0 if nothing expires by the clock
 * @param allowedLatenessMicros null if an event counts however late it is
 * @param followsFalls whether the plan can have a time filter that follows a falling threshold
 */
public record StreamTarget(
    Kind kind, long retentionMicros, @Nullable Long allowedLatenessMicros, boolean followsFalls) {
  public StreamTarget(Kind kind, long retentionMicros, @Nullable Long allowedLatenessMicros) {
    this(kind, retentionMicros, allowedLatenessMicros, false);
  }

  /** Returns the target of a new output of cluster version 5. */
  public StreamTarget enableFalls() {
    return new StreamTarget(kind, retentionMicros, allowedLatenessMicros, kind != Kind.APPEND);
  }

  /** How the target treats retractions. */
  public enum Kind {
    /** The plan maintains the rows of a table. */
    VIEW,
    /** The result must only gain rows. */
    APPEND,
    /** The final stages can have weights. */
    CHANGES
  }
}
