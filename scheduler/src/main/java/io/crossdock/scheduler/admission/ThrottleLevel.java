package io.crossdock.scheduler.admission;

/** How far other work yields to lagging streams. Each level includes the one before it. */
public enum ThrottleLevel {
  NONE,
  BATCH,
  QUERIES
}
