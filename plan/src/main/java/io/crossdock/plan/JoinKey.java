package io.crossdock.plan;

/**
 * An equality between a left and a right column of the same type.
 *
 * @param matchesNull true for {@code IS NOT DISTINCT FROM}, false for {@code =}
 */
public record JoinKey(Column left, Column right, boolean matchesNull) {}
