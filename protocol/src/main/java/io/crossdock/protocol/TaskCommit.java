package io.crossdock.protocol;

import io.crossdock.exchange.SegmentRef;
import org.jspecify.annotations.Nullable;

/**
 * The committed result of a task. A later commit of the same task replaces an earlier one.
 *
 * @param output null if the task has no rows
 */
public record TaskCommit(int taskIndex, @Nullable SegmentRef output) {}
