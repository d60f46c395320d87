package io.crossdock.protocol.placement;

import io.crossdock.plan.scan.PlacementMap;

/**
 * A logged map, which a master sends at a registration and after each change. A worker uses the
 * highest version of its masters. An outdated map costs cache misses, and never changes a result.
 */
public record UpdateMap(PlacementMap map) {}
