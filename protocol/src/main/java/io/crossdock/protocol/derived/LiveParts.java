package io.crossdock.protocol.derived;

import java.util.Set;

/**
 * The parts of projections in the masters' log. One-way, at a registration and after each change. A
 * worker keeps the highest {@code logIndex}, and deletes the buckets of all other parts.
 */
public record LiveParts(long logIndex, Set<String> partIds) {}
