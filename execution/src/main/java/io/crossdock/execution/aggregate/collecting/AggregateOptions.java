package io.crossdock.execution.aggregate.collecting;

import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.plan.Expression;
import io.crossdock.plan.SortKey;
import java.util.List;

/**
 * What a call adds to its signature.
 *
 * @param sortKeys the order of the call; the accumulator's input has their columns after the
 *     arguments
 */
public record AggregateOptions(
    List<Expression> arguments, List<SortKey> sortKeys, boolean isDistinct, StateWords store) {}
