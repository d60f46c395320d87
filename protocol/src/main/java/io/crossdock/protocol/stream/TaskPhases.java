package io.crossdock.protocol.stream;

/**
 * The consecutive phases of one task in one checkpoint.
 *
 * @param waitNanos from the trigger's arrival until the task starts its checkpoint. A source task
 *     first finishes its current events, and a keyed task receives all barriers
 * @param computeNanos from then until the task has produced all its output
 * @param writeNanos from then until its files are durable
 */
public record TaskPhases(long waitNanos, long computeNanos, long writeNanos) {
  public static final TaskPhases NONE = new TaskPhases(0, 0, 0);
}
