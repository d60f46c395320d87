package io.crossdock.protocol;

import java.util.List;

/**
 * Tells a worker that the files at or below {@code locations} were deleted. One-way.
 *
 * @param isIncomplete true if the worker may have missed deletions that the master no longer knows
 */
public record EvictFiles(List<String> locations, boolean isIncomplete) {}
